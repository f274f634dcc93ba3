package read

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxPageLoadCount bounds the threads of a node that wait for the index pages of commits, and those for others.
const maxPageLoadCount = 64

// PageLoader reads the index pages that a lookup on an event loop has missed. It is safe for concurrent use.
type PageLoader struct{ pageLoadSlots, bucketLoadSlots *sched.Semaphore }

// NewPageLoader returns the PageLoader of a node.
func NewPageLoader(runtime sched.Runtime) *PageLoader {
	return &PageLoader{sched.NewSemaphore(runtime, maxPageLoadCount), sched.NewSemaphore(runtime, maxPageLoadCount)}
}

// LoadPages adds the page of miss, and others that write probably needs, to pages. It releases source,
// and runs outside the event loop.
func (l *PageLoader) LoadPages(
	ctx context.Context, source *tree.Tree, spilled spillindex.Index,
	miss *tree.PageMissError, pages tree.Pages, write *backend.Write, isLocalOnly bool,
) (tree.Pages, error) {
	defer source.Release()
	slots := l.pageLoadSlots
	if !isLocalOnly {
		slots = l.bucketLoadSlots // In a store outage, these loads would otherwise take the slots of all commits.
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	source.PrefetchFilters(miss, keyspace.HashSessionID(write.SessionID))
	return source.LoadPages(miss, pages, isLocalOnly, func(view *tree.Tree) {
		// The next evaluation repeats the lookups that it needs, and reports their errors.
		if _, isFound, _ := spilled.GetHead(view, write.SessionID); !isFound {
			_, _, _ = view.GetHead(write.SessionID)
		}
		if write.HasCommitID {
			_, _, _ = spilled.FindDedup(view, write.SessionHash, write.DedupKey, write.CommitIDTime)
			_, _, _ = view.FindDedup(write.DedupKey, write.CommitIDTime)
		}
		if write.HasCommitID && write.CommitIDTime == 0 {
			_, _ = IsRememberedRequest(view, write)
		}
	})
}

func NewIndexError(err error) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "cannot read an index file: %v", err)
}

// IsRememberedRequest needs only the flushed tree, because an unflushed write still has its deduplication record.
func IsRememberedRequest(flushed *tree.Tree, write *backend.Write) (bool, error) {
	return flushed.HasRequest(write.SessionHash, format.GetRequestDigest(&write.DedupKey, write.Fingerprint))
}

package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/backlog"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxPageLoadCount bounds the threads of a node that wait for the index pages of commits, and those for others.
	maxPageLoadCount = 64
)

var errPageLoadTimeout = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the leader has not read the session's index pages within %s", timeouts.PageLoad)

// pageLoad is a write whose evaluation has missed the page cache.
type pageLoad struct {
	// writes holds that write, and then the later ones to its session. It is nil once the load has ended.
	writes   []queuedWrite
	deadline time.Duration
	cancel   context.CancelFunc
}

// pageLoads holds writes back while other tasks read their index pages, so that the event loop never
// waits for the disk. See journal/event-loop-reads.md.
type pageLoads struct {
	handler pageLoadHandler
	// wakeGroup is called when a load ends, because other writes may have waited for it.
	wakeGroup func()
	sessions  map[session.Key]*pageLoad
	// ordered is sorted by deadline, and may contain loads that have ended.
	ordered []*pageLoad
}

// pageLoadHandler takes back the writes of a load that has ended.
type pageLoadHandler interface {
	resumeWrites(writes []queuedWrite, pages tree.Pages)
	refuseWrites(writes []queuedWrite, err *pb.Error)
}

// addLoad requires that the session of write has no load, and that no other load has a later deadline.
func (l *pageLoads) addLoad(write queuedWrite, deadline time.Duration, cancel context.CancelFunc) *pageLoad {
	load := &pageLoad{writes: []queuedWrite{write}, deadline: deadline, cancel: cancel}
	if l.sessions == nil {
		l.sessions = map[session.Key]*pageLoad{}
	}
	l.sessions[write.Key] = load
	l.ordered = append(l.ordered, load)
	return load
}

func (l *pageLoads) hasSession(key session.Key) bool { return l.sessions[key] != nil }

func (l *pageLoads) addSuccessor(write queuedWrite) {
	load := l.sessions[write.Key]
	load.writes = append(load.writes, write)
}

// completeLoad ignores a load that has already ended, whose session may have a newer one.
func (l *pageLoads) completeLoad(load *pageLoad, pages tree.Pages, err error) {
	if load.writes == nil {
		return
	}
	writes := l.endLoad(load.writes[0].Key)
	if err != nil {
		l.handler.refuseWrites(writes, newIndexError(err))
	} else {
		l.handler.resumeWrites(writes, pages)
	}
}

// endLoad ends the load of a session, if it has one, and returns its writes.
func (l *pageLoads) endLoad(key session.Key) (writes []queuedWrite) {
	if load := l.sessions[key]; load != nil {
		load.cancel()
		writes, load.writes = load.writes, nil
		delete(l.sessions, key)
		l.wakeGroup()
	}
	return writes
}

// refuseExpiredLoads refuses the writes of the loads with a deadline up to maxDeadline.
func (l *pageLoads) refuseExpiredLoads(maxDeadline time.Duration, err *pb.Error) {
	for ; len(l.ordered) > 0; l.ordered = l.ordered[1:] {
		switch oldest := l.ordered[0]; {
		case oldest.writes == nil:
		case oldest.deadline > maxDeadline:
			return
		default:
			writes := l.endLoad(oldest.writes[0].Key)
			l.handler.refuseWrites(writes, err)
		}
	}
}

func newIndexError(err error) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "cannot read an index file: %v", err)
}

// getCachedTree returns the tree for lookups on the event loop, which can return a *tree.PageMissError.
func (p *partition) getCachedTree(pages tree.Pages) *tree.Tree {
	return p.cachedView.GetTree(p.tree, pages)
}

// loadPages adds the page of miss, and others that write probably needs, to pages. It releases source,
// and runs outside the event loop.
func (m *Manager) loadPages(
	ctx context.Context, source *tree.Tree, spilled backlog.Index,
	miss *tree.PageMissError, pages tree.Pages, write *backend.Write, isLocalOnly bool,
) (tree.Pages, error) {
	defer source.Release()
	slots := m.pageLoadSlots
	if !isLocalOnly {
		slots = m.bucketLoadSlots // In a store outage, these loads would otherwise take the slots of all commits.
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
			_, _ = isRememberedRequest(view, write)
		}
	})
}

// handleIndexError evaluates write again later if err is a page miss, and otherwise answers it.
func (w *writer) handleIndexError(write queuedWrite, err error) {
	miss, isMiss := errors.AsType[*tree.PageMissError](err)
	if !isMiss {
		w.refuse(write, newIndexError(err))
		return
	}
	m, source := w.partition.manager, w.partition.tree
	ctx, cancel := context.WithCancel(m.ctx)
	load := w.pageLoads.addLoad(write, m.host.Now()+timeouts.PageLoad, cancel)
	source.Retain()
	spilled := w.partition.backlog.index
	m.startTask(func() {
		// No commit waits for the store. A delete may, because it frees the space that the disk lacks.
		pages, err := m.loadPages(ctx, source, spilled, miss, write.pages, write.Write, !write.IsDelete)
		m.host.Post(func() { w.pageLoads.completeLoad(load, pages, err) })
	})
}

// resumeWrites puts the writes of a load before all later ones. The record of a large write has stayed
// largeWrites.current, so that no seal separates it from its fragments.
func (w *writer) resumeWrites(writes []queuedWrite, pages tree.Pages) {
	if writes[0].IsFragmented {
		w.largeWrites.current.pages = pages
		return
	}
	writes[0].pages = pages
	w.partition.queue = slices.Insert(w.partition.queue, 0, writes...)
}

func (w *writer) refuseWrites(writes []queuedWrite, err *pb.Error) {
	for _, write := range writes {
		w.refuse(write, err)
		if write.IsFragmented {
			w.endLargeWrite(w.largeWrites.current)
		}
	}
}

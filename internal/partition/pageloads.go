package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/backlog"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxPageLoadCount bounds the threads of a node that wait for index pages.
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
	sessions map[sessionKey]*pageLoad
	// ordered is sorted by deadline, and may contain loads that have ended.
	ordered []*pageLoad
}

// getCachedTree returns the tree for lookups on the event loop, which can return a *tree.PageMissError.
func (p *partition) getCachedTree(pages tree.Pages) *tree.Tree {
	return p.cachedView.GetTree(p.tree, pages)
}

// loadPages adds the page of miss, and others that write probably needs, to pages. It releases source,
// and runs outside the event loop.
func (m *Manager) loadPages(
	ctx context.Context, source *tree.Tree, spilled backlog.Index,
	miss *tree.PageMissError, pages tree.Pages, write *backend.Write,
) (tree.Pages, error) {
	defer source.Release()
	if err := m.pageLoadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer m.pageLoadSlots.Release(1)
	source.PrefetchFilters(miss, backend.HashSessionID(write.SessionID))
	return source.LoadPages(miss, pages, func(view *tree.Tree) {
		// The next evaluation repeats the lookups that it needs, and reports their errors.
		if _, isFound, _ := spilled.GetHead(view, write.SessionID); !isFound {
			_, _, _ = view.GetHead(write.SessionID)
		}
		if write.HasCommitID {
			_, _, _ = spilled.FindDedup(view, write.SessionHash, write.DedupKey, write.CommitIDTime)
			_, _, _ = view.FindDedup(write.DedupKey, write.CommitIDTime)
		}
		if write.HasCommitID && write.CommitIDTime == 0 {
			_, _ = isHarmfulReplay(view, spilled, write, false)
		}
	})
}

// handleIndexError evaluates write again later if err is a page miss, and otherwise answers it. It
// returns false.
func (w *writer) handleIndexError(write queuedWrite, err error) bool {
	miss, isMiss := errors.AsType[*tree.PageMissError](err)
	if !isMiss {
		return w.refuse(write, newIndexError(err))
	}
	m, source, loads := w.partition.manager, w.partition.tree, &w.pageLoads
	ctx, cancel := context.WithCancel(m.ctx)
	load := &pageLoad{writes: []queuedWrite{write}, deadline: m.host.Now() + timeouts.PageLoad, cancel: cancel}
	if loads.sessions == nil {
		loads.sessions = map[sessionKey]*pageLoad{}
	}
	loads.sessions[write.key] = load
	loads.ordered = append(loads.ordered, load)
	source.Retain()
	spilled := w.partition.backlog.index
	m.startTask(func() {
		pages, err := m.loadPages(ctx, source, spilled, miss, write.pages, write.Write)
		m.host.Post(func() {
			switch {
			case load.writes == nil:
			case err != nil:
				w.refusePageLoad(write.key, newIndexError(err))
			default:
				w.resumeWrites(write.key, pages)
			}
		})
	})
	return false
}

func (w *writer) isLoadingPages(key sessionKey) bool { return w.pageLoads.sessions[key] != nil }

// cancelPageLoad ends the load of a session, if it has one, and returns its writes.
func (w *writer) cancelPageLoad(key sessionKey) (writes []queuedWrite) {
	if load := w.pageLoads.sessions[key]; load != nil {
		load.cancel()
		writes, load.writes = load.writes, nil
		delete(w.pageLoads.sessions, key)
		w.partition.group.Wake()
	}
	return writes
}

// resumeWrites puts the writes of a load before all later ones. The record of a large write has stayed
// largeWrites.current, so that no seal separates it from its fragments.
func (w *writer) resumeWrites(key sessionKey, pages tree.Pages) {
	writes := w.cancelPageLoad(key)
	if writes[0].isFragmented {
		w.largeWrites.current.pages = pages
		return
	}
	writes[0].pages = pages
	w.partition.queue = slices.Insert(w.partition.queue, 0, writes...)
}

func (w *writer) refusePageLoad(key sessionKey, err *pb.Error) {
	for _, write := range w.cancelPageLoad(key) {
		w.refuse(write, err)
		if write.isFragmented {
			w.endLargeWrite(w.largeWrites.current)
		}
	}
}

// refusePageLoads answers the writes of the loads with a deadline up to maxDeadline.
func (w *writer) refusePageLoads(maxDeadline time.Duration, err *pb.Error) {
	for loads := &w.pageLoads; len(loads.ordered) > 0; loads.ordered = loads.ordered[1:] {
		switch oldest := loads.ordered[0]; {
		case oldest.writes == nil:
		case oldest.deadline > maxDeadline:
			return
		default:
			w.refusePageLoad(oldest.writes[0].key, err)
		}
	}
}

package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/partition/read"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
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
		l.handler.refuseWrites(writes, read.NewIndexError(err))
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

// handleIndexError evaluates write again later if err is a page miss, and otherwise answers it.
func (w *writer) handleIndexError(write queuedWrite, err error) {
	miss, isMiss := errors.AsType[*tree.PageMissError](err)
	if !isMiss {
		w.refuse(write, read.NewIndexError(err))
		return
	}
	source := w.state.Tree
	ctx, cancel := context.WithCancel(w.node.Context)
	load := w.pageLoads.addLoad(write, w.shard.host.Now()+timeouts.PageLoad, cancel)
	source.Retain()
	spilled := w.state.Spilled.Index
	w.node.StartTask(func() {
		// No commit waits for the store. A delete may, because it frees the space that the disk lacks.
		pages, err := w.shard.manager.pageLoader.LoadPages(ctx,
			source, spilled, miss, write.pages, write.Write, !write.IsDelete)
		w.shard.host.Post(func() { w.pageLoads.completeLoad(load, pages, err) })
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

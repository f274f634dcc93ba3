package cachefill

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// cacheWarming is a replica's progress in downloading what it could not copy from its log to the disk cache.
type cacheWarming struct {
	// gapEndIndex is 0, or requests a pass over a tree that has the log entries before that index. A start, a snapshot
	// and a discarded cacheFill set it.
	gapEndIndex uint64
	// pass is nil between passes, and cancelStep between steps.
	pass       *tree.WarmingPass
	cancelStep context.CancelFunc
	// dueAt orders the replicas, which therefore take turns.
	dueAt time.Duration
}

// RequestWarming reports that the cache may lack commits up to logIndex.
func (r *Replica) RequestWarming(logIndex uint64) {
	r.warming.gapEndIndex = max(r.warming.gapEndIndex, logIndex+1)
}

func (r *Replica) NeedsWarming() bool {
	return r.state.Node.DiskCache.IsEnabled() && (r.warming.pass != nil || r.warming.gapEndIndex != 0)
}

func (r *Replica) hasLastFlush(manifest *format.Manifest) bool {
	return manifest.FlushedIndex == r.state.Published.FlushedIndex
}

func (r *Replica) canStartWarmingStep() bool {
	return r.NeedsWarming() && r.isReady() && r.hasLastFlush(r.state.Tree.Manifest()) &&
		r.scheduler.shouldFillCache(r.state.Group.IsLeading()) &&
		(r.warming.pass != nil || r.warming.gapEndIndex <= r.state.GetBufferStartIndex()+1)
}

// advanceCacheWarming starts a step unless one runs, or the node has more urgent work for its disk or the store.
func (s *Scheduler) advanceCacheWarming() {
	var next *Replica
	for r := range s.replicas {
		if r.warming.cancelStep != nil {
			return
		}
		if r.canStartWarmingStep() && (next == nil || r.warming.dueAt < next.warming.dueAt) {
			next = r
		}
	}
	if next != nil && next.warming.dueAt <= s.host.Now() && !s.congestion.isActive(s.host.Now()) &&
		!s.node.IsFlushLate.Load() {
		next.startWarmingStep()
	}
}

func (r *Replica) startWarmingStep() {
	w, source := &r.warming, r.state.Tree
	if w.pass == nil {
		w.pass, w.gapEndIndex = &tree.WarmingPass{}, 0
	}
	ctx, cancel := context.WithCancel(r.state.Node.Context)
	w.cancelStep = cancel
	// The step keeps the index files of source, so its duration counts toward the erase deadline.
	timeout := r.state.Node.Settings.Get().GetEraseSchedule().MaxPause
	pass, replicaCount := *w.pass, r.state.Node.ReplicaCount.Load()
	source.Retain()
	r.state.Node.StartTask(func() {
		pass.CacheShare = r.state.Node.DiskCache.GetCapacity() / replicaCount
		err := sched.RunWithTimeout(ctx, r.state.Node.Runtime, timeout, func(ctx context.Context) (err error) {
			pass, err = source.WarmCache(ctx, pass)
			return err
		})
		source.Release()
		r.state.Host.Post(func() { r.finishWarmingStep(source.Manifest(), pass, err) })
	})
}

// finishWarmingStep does not report err, because the store's client and the cache count their own failures.
func (r *Replica) finishWarmingStep(manifest *format.Manifest, pass tree.WarmingPass, err error) {
	w := &r.warming
	w.cancelStep()
	w.cancelStep, w.dueAt = nil, r.state.Host.Now()
	if !r.hasLastFlush(manifest) {
		pass.RepeatWrites(w.pass) // The cache ignores commits that precede two truncations.
	}
	switch {
	case err != nil:
		w.dueAt += timeouts.WarmingRetryDelay
	case pass.IsFinished:
		w.pass = nil
	default:
		w.pass = &pass
	}
	r.scheduler.advanceCacheWarming()
}

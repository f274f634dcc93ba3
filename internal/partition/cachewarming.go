package partition

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// warmingRetryDelay follows a failed step.
const warmingRetryDelay = 2 * time.Second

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

// requestWarming reports that the cache may lack commits up to logIndex.
func (p *partition) requestWarming(logIndex uint64) {
	p.warming.gapEndIndex = max(p.warming.gapEndIndex, logIndex+1)
}

func (p *partition) needsWarming() bool {
	return p.manager.options.DiskCache.IsEnabled() && (p.warming.pass != nil || p.warming.gapEndIndex != 0)
}

func (p *partition) hasLastFlush(manifest *format.Manifest) bool {
	return manifest.FlushedIndex == p.published.FlushedIndex
}

func (p *partition) canStartWarmingStep() bool {
	return p.needsWarming() && p.IsReady() && p.hasLastFlush(p.tree.Manifest()) &&
		(p.warming.pass != nil || p.warming.gapEndIndex <= p.getBufferStartIndex()+1)
}

// advanceCacheWarming starts a step unless the node runs one, or has more urgent work for its disk or the store.
func (m *Manager) advanceCacheWarming() {
	if slices.ContainsFunc(m.partitions, func(p *partition) bool { return p.warming.cancelStep != nil }) {
		return
	}
	var next *partition
	for _, p := range m.partitions {
		if p.canStartWarmingStep() && (next == nil || p.warming.dueAt < next.warming.dueAt) {
			next = p
		}
	}
	if next != nil && next.warming.dueAt <= m.host.Now() && m.shouldFillCache() && !m.isFlushLate.Load() {
		next.startWarmingStep()
	}
}

func (p *partition) startWarmingStep() {
	m, w, source := p.manager, &p.warming, p.tree
	if w.pass == nil {
		w.pass, w.gapEndIndex = &tree.WarmingPass{}, 0
	}
	ctx, cancel := context.WithCancel(m.ctx)
	w.cancelStep = cancel
	// The step keeps the index files of source, so its duration counts toward the erase deadline.
	timeout := m.options.Settings.Get().GetEraseSchedule().MaxPause
	pass, replicaCount := *w.pass, int64(len(m.partitions))
	source.Retain()
	m.startTask(func() {
		pass.CacheShare = m.options.DiskCache.GetCapacity() / replicaCount
		err := sched.RunWithTimeout(ctx, m.options.Runtime, timeout, func(ctx context.Context) (err error) {
			pass, err = source.WarmCache(ctx, pass)
			return err
		})
		source.Release()
		m.host.Post(func() { p.finishWarmingStep(source.Manifest(), pass, err) })
	})
}

// finishWarmingStep does not report err, because the store's client and the cache count their own failures.
func (p *partition) finishWarmingStep(manifest *format.Manifest, pass tree.WarmingPass, err error) {
	w := &p.warming
	w.cancelStep()
	w.cancelStep, w.dueAt = nil, p.manager.host.Now()
	if !p.hasLastFlush(manifest) {
		pass.RepeatWrites(w.pass) // The cache ignores commits that precede two truncations.
	}
	switch {
	case err != nil:
		w.dueAt += warmingRetryDelay
	case pass.IsFinished:
		w.pass = nil
	default:
		w.pass = &pass
	}
	p.manager.advanceCacheWarming()
}

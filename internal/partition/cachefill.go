package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// Only the last maxCopiedBacklogSize bytes of a backlog are copied. At the rate of a drain, the copies of all
// replicas delay the syncs of the WAL and the release of the buffer.
const maxCopiedBacklogSize = 256 << 20

func (m *Manager) shouldFillCache() bool {
	return m.options.DiskCache.IsEnabled() && !m.options.Scheduler.IsDiskBusy() &&
		!m.congestion.isActive(m.host.Now()) && m.budget.GetUsage().SpilledBytes <= maxCopiedBacklogSize
}

// updatePinLimit lets followers keep entries in memory only while a cacheFill will use them.
func (m *Manager) updatePinLimit() {
	var limit int64
	if m.shouldFillCache() {
		limit = m.options.PinLimit
	}
	m.options.Log.SetPinLimit(limit)
}

// cacheFill copies sealed memtables from the log to the disk cache, before the replica releases them. Every
// replica does so, which lets a follower serve the live sessions without the store as soon as it leads.
type cacheFill struct {
	manager *Manager
	log     *logstore.Group
	// previous is nil or the tree that the memtables follow. manifest has every edit that was applied at the start.
	previous *tree.Tree
	manifest *format.Manifest
	// Earlier fills have copied the first copiedCount memtables.
	memtables   []*session.Memtable
	copiedCount int
}

// cacheFillTask is the handle of a started cacheFill.
type cacheFillTask struct {
	// startIndex is that of the first memtable that it copies.
	startIndex uint64
	cancel     context.CancelFunc
	finished   *sched.Future[struct{}]
}

// waitOrCancel returns when the task has finished, and cancels it after timeout or with ctx. It accepts nil.
func (t *cacheFillTask) waitOrCancel(ctx context.Context, timeout time.Duration) {
	if t == nil {
		return
	}
	_, _ = t.finished.Wait(ctx, timeout) // The next steps are the same for each result.
	t.cancel()
	_, _ = t.finished.Wait(context.WithoutCancel(ctx), sched.NoTimeout) // The task sets no error.
}

// cacheFillQueue holds a replica's fills. Each waits for the one before it, and cancels it if it is canceled itself.
type cacheFillQueue struct {
	// tasks is in log order. A task leaves it when a later one starts after its end.
	tasks []*cacheFillTask
	// sealIndex is that of the last memtable that a fill has taken or that was discarded.
	sealIndex uint64
}

// findLastTask returns nil or the last task that copies entries up to logIndex.
func (q *cacheFillQueue) findLastTask(logIndex uint64) *cacheFillTask {
	for _, task := range slices.Backward(q.tasks) {
		if task.startIndex < logIndex {
			return task
		}
	}
	return nil
}

func (q *cacheFillQueue) cancelTasks() {
	for _, task := range q.tasks {
		task.cancel()
	}
	q.sealIndex = 0
}

// getCacheFillTimeout bounds the time for which fills delay the next tree. Until then the log keeps removed
// messages, and the memtables that accumulate meanwhile would make each fill longer than the one before.
func (m *Manager) getCacheFillTimeout() time.Duration {
	// The objects of the previous tree are collected this long after their replacement, at the earliest.
	const maxTimeout = 5 * time.Second
	return min(maxTimeout, m.options.Settings.Get().GetEraseSchedule().MaxPause)
}

// startEarlyCacheFill copies a memtable while the leader uploads it, so that its entries leave memory early.
// Only the one that follows the open tree qualifies, so a backlog displaces nothing in the cache. The cache also serves
// only one previous rewrite version of a session, which must be that of the tree.
func (p *partition) startEarlyCacheFill(sealed *session.Memtable) {
	if p.tree != nil && sealed.StartIndex <= p.getBufferStartIndex() {
		p.startCacheFill(sealed.SealIndex)
	}
}

// startCacheFill starts to copy the remaining memtables up to sealIndex.
func (p *partition) startCacheFill(sealIndex uint64) {
	m, queue := p.manager, &p.cacheFills
	fill := &cacheFill{manager: m, log: p.group.Log(), previous: p.tree, manifest: p.manifest}
	for table := p.findSealedMemtable(0); table != nil && table.SealIndex <= sealIndex; {
		fill.memtables = append(fill.memtables, table)
		if table.SealIndex <= queue.sealIndex {
			fill.copiedCount++
		}
		table = p.findSealedMemtable(table.SealIndex)
	}
	if fill.copiedCount == len(fill.memtables) || !m.options.DiskCache.IsEnabled() {
		return
	}
	queue.sealIndex = fill.memtables[len(fill.memtables)-1].SealIndex
	if fill.memtables[0].IsSpilled {
		p.requestWarming(queue.sealIndex) // Without findPreviousHead, a truncation drops the earlier messages.
	}
	if !m.shouldFillCache() {
		p.discardCacheFill(fill.memtables[fill.copiedCount:]...)
		return
	}
	queue.tasks = slices.DeleteFunc(queue.tasks, func(task *cacheFillTask) bool { return task.finished.IsSet() })
	predecessor := queue.findLastTask(sealIndex)
	queue.tasks = append(queue.tasks, p.startCacheFillTask(fill, predecessor))
}

func (p *partition) startCacheFillTask(f *cacheFill, predecessor *cacheFillTask) *cacheFillTask {
	m := p.manager
	ctx, cancel := context.WithCancel(m.ctx)
	task := &cacheFillTask{f.memtables[f.copiedCount].StartIndex, cancel, sched.NewFuture[struct{}](m.options.Runtime)}
	if f.previous != nil {
		f.previous.Retain()
	}
	m.startTask(func() {
		defer cancel()
		predecessor.waitOrCancel(ctx, sched.NoTimeout)
		for index := f.copiedCount; index < len(f.memtables); index++ {
			if err := f.copyMemtable(ctx, index); err != nil {
				m.host.Post(func() { p.discardCacheFill(f.memtables[index]) })
			}
			f.log.UnpinEntries(f.memtables[index].SealIndex)
		}
		if f.previous != nil {
			f.previous.Release()
		}
		task.finished.Set(struct{}{}, nil)
	})
	return task
}

// discardCacheFill leaves the commits of tables to the warming of the cache.
func (p *partition) discardCacheFill(tables ...*session.Memtable) {
	for _, table := range tables {
		p.manager.options.DiskCache.CountDiscardedBytes(table.Size)
		p.requestWarming(table.SealIndex)
	}
}

func (f *cacheFill) copyMemtable(ctx context.Context, index int) error {
	m := f.manager
	if err := m.cacheFillLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.cacheFillLock.Release(1)
	if err := ctx.Err(); err != nil {
		return err
	}
	source := runSource{table: f.memtables[index], pacer: m.options.Scheduler.NewPacer(ctx, pacing.CacheFill)}
	defer source.arena.Release()
	if err := source.readEntries(f.log); err != nil {
		return err
	}
	hashRange, writer := keyspace.GetRange(f.manifest), m.options.DiskCache.NewWriter(ctx)
	for sessionIndex, sessionID := range source.table.IterateSessions() {
		if !hashRange.ContainsSession(keyspace.HashSessionID(sessionID)) {
			continue
		}
		change := source.getChange(sessionIndex)
		if source.err != nil || writer.Err() != nil {
			break
		}
		rewrite := f.describeRewrite(index, change)
		if rewrite.Version != 0 {
			writer.AddCommits(sessionID, rewrite, change.Commits)
		}
	}
	return errors.Join(writer.Close(), source.err)
}

// describeRewrite tells the cache which older messages survive the change in the memtable at index.
func (f *cacheFill) describeRewrite(index int, change tree.SessionChange) commitcache.Rewrite {
	rewrite := commitcache.Rewrite{Version: format.GetCacheVersion(f.manifest, change.Head)}
	keptIndex := change.Head.NextIndex
	if len(change.Commits) > 0 {
		keptIndex = change.Commits[0].FirstIndex
	}
	if f.previous == nil || keptIndex <= change.Head.FirstIndex {
		return rewrite
	}
	previousManifest := f.previous.Manifest()
	if rewrite.Version <= format.GetVersionCounter(previousManifest) {
		return rewrite // It has not changed since the previous tree.
	}
	if head, isFound := f.findPreviousHead(index, change.ID); isFound {
		rewrite.PreviousVersion, rewrite.KeptIndex = format.GetCacheVersion(previousManifest, head), keptIndex
	}
	return rewrite
}

// findPreviousHead returns the session's head before the memtable at index. It finds none behind a spilled
// memtable, whose records are not in memory.
func (f *cacheFill) findPreviousHead(index int, sessionID string) (format.Head, bool) {
	for index--; index >= 0; index-- {
		if f.memtables[index].IsSpilled {
			return format.Head{}, false
		}
		if head, isFound := f.memtables[index].FindHead(session.NewKey(sessionID)); isFound {
			return head, true
		}
	}
	head, isFound, err := f.previous.GetHead(sessionID)
	return head, isFound && err == nil
}

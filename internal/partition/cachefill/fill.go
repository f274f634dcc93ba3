package cachefill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// Only the last maxCopiedBacklogSize bytes of a backlog are copied. At the rate of a drain, the copies of all
// replicas delay the syncs of the WAL and the release of the buffer.
const maxCopiedBacklogSize = 256 << 20

// shouldFillCache is more often true for a leader. It serves the reads, and each commit that it does not copy costs
// more processor time as a store call. A follower's copy only prepares for a failover, and yields to a high load.
func (s *Scheduler) shouldFillCache(isLeading bool) bool {
	return s.node.DiskCache.IsEnabled() && s.node.Budget.GetUsage().SpilledBytes <= maxCopiedBacklogSize &&
		(isLeading || !s.node.Scheduler.IsDiskBusy() && !s.congestion.isActive(s.host.Now()))
}

// updatePinLimit lets followers keep entries in memory only while a cacheFill will use them.
func (s *Scheduler) updatePinLimit() {
	var limit int64
	if s.shouldFillCache(false) {
		limit = s.node.PinLimit
	}
	s.node.Log.SetPinLimit(limit)
}

// cacheFill copies sealed memtables from the log to the disk cache, before the replica releases them. Every
// replica does so, which lets a follower serve the live sessions without the store as soon as it leads.
type cacheFill struct {
	scheduler *Scheduler
	log       *logstore.Group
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
func (s *Scheduler) getCacheFillTimeout() time.Duration {
	return min(timeouts.CacheFill, s.node.Settings.Get().GetEraseSchedule().MaxPause)
}

// StartEarlyFill copies a memtable while the leader uploads it, so that its entries leave memory early.
// Only the one that follows the open tree qualifies, so a backlog displaces nothing in the cache. The cache also serves
// only one previous rewrite version of a session, which must be that of the tree.
func (r *Replica) StartEarlyFill(sealed *session.Memtable) {
	if r.state.Tree != nil && sealed.StartIndex <= r.state.GetBufferStartIndex() {
		r.startCacheFill(sealed.SealIndex)
	}
}

// startCacheFill starts to copy the remaining memtables up to sealIndex.
func (r *Replica) startCacheFill(sealIndex uint64) {
	queue := &r.cacheFills
	fill := &cacheFill{
		scheduler: r.scheduler, log: r.state.Group.Log(), previous: r.state.Tree, manifest: r.state.Manifest,
	}
	for table := r.state.FindSealedMemtable(0); table != nil && table.SealIndex <= sealIndex; {
		fill.memtables = append(fill.memtables, table)
		if table.SealIndex <= queue.sealIndex {
			fill.copiedCount++
		}
		table = r.state.FindSealedMemtable(table.SealIndex)
	}
	if fill.copiedCount == len(fill.memtables) || !r.state.Node.DiskCache.IsEnabled() {
		return
	}
	queue.sealIndex = fill.memtables[len(fill.memtables)-1].SealIndex
	if fill.memtables[0].IsSpilled {
		r.RequestWarming(queue.sealIndex) // Without findPreviousHead, a truncation drops the earlier messages.
	}
	if !r.scheduler.shouldFillCache(r.state.Group.IsLeading()) {
		r.discardCacheFill(fill.memtables[fill.copiedCount:]...)
		return
	}
	queue.tasks = slices.DeleteFunc(queue.tasks, func(task *cacheFillTask) bool { return task.finished.IsSet() })
	predecessor := queue.findLastTask(sealIndex)
	queue.tasks = append(queue.tasks, r.startCacheFillTask(fill, predecessor))
}

func (r *Replica) startCacheFillTask(f *cacheFill, predecessor *cacheFillTask) *cacheFillTask {
	ctx, cancel := context.WithCancel(r.state.Node.Context)
	finished := sched.NewFuture[struct{}](r.state.Node.Runtime)
	task := &cacheFillTask{f.memtables[f.copiedCount].StartIndex, cancel, finished}
	if f.previous != nil {
		f.previous.Retain()
	}
	r.state.Node.StartTask(func() {
		defer cancel()
		predecessor.waitOrCancel(ctx, sched.NoTimeout)
		for index := f.copiedCount; index < len(f.memtables); index++ {
			if err := f.copyMemtable(ctx, index); err != nil {
				r.state.Host.Post(func() { r.discardCacheFill(f.memtables[index]) })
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
func (r *Replica) discardCacheFill(tables ...*session.Memtable) {
	for _, table := range tables {
		r.state.Node.DiskCache.CountDiscardedBytes(table.Size)
		r.RequestWarming(table.SealIndex)
	}
}

func (f *cacheFill) copyMemtable(ctx context.Context, index int) error {
	if err := f.scheduler.copyLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.scheduler.copyLock.Release(1)
	if err := ctx.Err(); err != nil {
		return err
	}
	pacer := f.scheduler.node.Scheduler.NewPacer(ctx, pacing.CacheFill)
	source := replica.NewSource(f.memtables[index], keyspace.GetRange(f.manifest), pacer)
	defer source.Close()
	defer source.ReleaseEntries()
	if err := source.ReadEntries(f.log); err != nil {
		return err
	}
	writer := f.scheduler.node.DiskCache.NewWriter(ctx)
	for change := range source.YieldUnsortedChanges {
		if writer.Err() != nil {
			break
		}
		rewrite := f.describeRewrite(index, change)
		if rewrite.Version != 0 {
			writer.AddCommits(change.ID, rewrite, change.Commits)
		}
	}
	return errors.Join(writer.Close(), source.Err)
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

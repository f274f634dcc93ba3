package partition

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// busyWriteRate is the WAL's bytes per second from which the disk cache leaves the disk to it.
	busyWriteRate = 100_000_000
	// Only the last maxCopiedBacklogSize bytes of a backlog are copied. At the rate of a drain, the copies of all
	// replicas delay the syncs of the WAL and the release of the buffer.
	maxCopiedBacklogSize = 256 << 20
	// cacheFillRate counts each byte twice: when it is copied and when it is written.
	cacheFillRate = 256 << 20
	// A backlog is copied at backlogFillFactor times the node's drain rate, so that the copy does not slow the drain:
	// a node has three replicas for each leader, and each byte counts twice.
	backlogFillFactor = 8
)

// cacheFill copies published memtables from the log to the disk cache, before the replica releases them. Every
// replica does so, which lets a follower serve the live sessions without the store as soon as it leads.
type cacheFill struct {
	manager *Manager
	log     *logstore.Group
	// previous is nil or the tree that the memtables follow, and manifest the one that contains them.
	previous  *tree.Tree
	manifest  *format.Manifest
	memtables []*memtable
}

// newCacheFill selects the memtables that manifest replaces. The caller releases the result.
func (p *partition) newCacheFill(manifest *format.Manifest) *cacheFill {
	fill := &cacheFill{manager: p.manager, log: p.group.Log(), previous: p.tree, manifest: manifest}
	if p.tree != nil {
		p.tree.Retain()
	}
	if !p.manager.options.DiskCache.IsEnabled() {
		return fill
	}
	if p.manager.spilledBytes > maxCopiedBacklogSize {
		return fill
	}
	table := p.findSealedMemtable(0)
	for table != nil && table.sealIndex <= manifest.FlushedIndex {
		fill.memtables = append(fill.memtables, table)
		table = p.findSealedMemtable(table.sealIndex)
	}
	return fill
}

// copyUntilTimeout bounds the time for which the copies delay the next tree. Until then the log keeps removed
// messages, and the memtables that accumulate meanwhile would make each copy longer than the one before.
func (f *cacheFill) copyUntilTimeout(ctx context.Context) {
	// The objects of the previous tree are collected this long after their replacement, at the earliest.
	const maxTimeout = 5 * time.Second
	if len(f.memtables) == 0 {
		return
	}
	options := &f.manager.options
	timeout := min(maxTimeout, options.Settings.Get().GetEraseSchedule().MaxPause)
	_ = sched.RunWithTimeout(ctx, options.Runtime, timeout, func(ctx context.Context) error {
		f.copyMemtables(ctx)
		return nil
	})
}

func (f *cacheFill) release() {
	if f.previous != nil {
		f.previous.Release()
	}
}

// copyMemtables runs outside the event loop. What it cannot copy is read from the store later.
func (f *cacheFill) copyMemtables(ctx context.Context) {
	m := f.manager
	var rate float64 = cacheFillRate
	if len(f.memtables) > 0 && f.memtables[0].isSpilled {
		rate = backlogFillFactor * m.options.Scheduler.GetRate(pacing.LateFlush)
	}
	ctx = pacing.WithSchedule(ctx, pacing.NewSchedule(m.options.Runtime, rate, pacing.NoDeadline))
	for index := range f.memtables {
		if m.options.Log.GetWriteRate() > busyWriteRate || m.cacheFillLock.Acquire(ctx, 1) != nil {
			return
		}
		f.copyMemtable(ctx, index)
		m.cacheFillLock.Release(1)
	}
}

func (f *cacheFill) copyMemtable(ctx context.Context, index int) {
	scratch := flushScratches.Acquire()
	defer flushScratches.Release(scratch)
	source := runSource{table: f.memtables[index], hashRange: format.GetRange(f.manifest), scratch: scratch}
	source.pacer = pacing.NewPacer(ctx)
	defer source.arena.Release()
	if source.readEntries(f.log) != nil {
		return
	}
	writer := f.manager.options.DiskCache.NewWriter(ctx)
	for change := range source.yieldChanges {
		rewrite := f.describeRewrite(index, change)
		if rewrite.Version != 0 {
			writer.AddCommits(change.ID, rewrite, change.Commits)
		}
	}
	_ = writer.Close() // It has reported a failure.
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
		if f.memtables[index].isSpilled {
			return format.Head{}, false
		}
		if records, isFound := f.memtables[index].findChain(getSessionKey(sessionID)); isFound {
			return records.getLast().Head, true
		}
	}
	head, isFound, err := f.previous.GetHead(sessionID)
	return head, isFound && err == nil
}

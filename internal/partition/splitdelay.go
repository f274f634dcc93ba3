package partition

import (
	"cmp"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxSplitDelay bounds the wait of a requested split for an erasure.
const maxSplitDelay = time.Minute

// shouldDelaySplit reports whether a split, which restarts all maintenance, could make an erasure miss
// its deadline. That may also be an erasure of another partition, in the objects of a common ancestor.
func (f *flusher) shouldDelaySplit() bool {
	p, m := f.partition, f.partition.manager
	schedule, now := m.options.Settings.Get().GetEraseSchedule(), m.host.Now()
	if delay := now - f.firstSplitRequestAt; delay >= min(maxSplitDelay, schedule.GetCollectionStart()) {
		return delay < min(maxSplitDelay, schedule.Deadline) && f.awaitsErasureRound(schedule.BatchStage)
	}
	removalTime := format.GetOldestPendingErasure(p.manifest)
	if removalTime != 0 && m.options.Runtime.Now().Sub(time.UnixMicro(removalTime)) > schedule.BatchStage {
		return true
	}
	hasAncestorKeys := format.HasAncestorObjects(p.manifest) || !f.maintainer.Load().HasCollectedAncestors()
	return hasAncestorKeys && now-f.startedAt > schedule.CheckInterval
}

// awaitsErasureRound reports whether any removal that was due at its first call is pending. Continuous
// removals keep an erasure due, so later ones do not count.
func (f *flusher) awaitsErasureRound(dueAge time.Duration) bool {
	cutoff := f.partition.manager.options.Runtime.Now().Add(-dueAge).UnixMicro()
	f.awaitedRemovalTime = cmp.Or(f.awaitedRemovalTime, cutoff)
	removalTime := format.GetOldestPendingErasure(f.partition.manifest)
	return removalTime != 0 && removalTime < f.awaitedRemovalTime
}

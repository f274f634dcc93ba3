package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/format"
)

// maxSplitDelay bounds the wait of a requested split for an erasure.
const maxSplitDelay = time.Minute

// shouldDelaySplit reports whether a split, which restarts all maintenance, could make an erasure miss
// its deadline. That may also be an erasure of another partition, in the objects of a common ancestor.
func (f *flusher) shouldDelaySplit() bool {
	p, m := f.partition, f.partition.manager
	deadline, now := m.options.Settings.Get().EraseDeadline, m.host.Now()
	if now-f.firstSplitRequestAt >= min(maxSplitDelay, deadline/2) {
		return false
	}
	removalTime := format.GetOldestPendingErasure(p.manifest)
	if removalTime != 0 && m.options.Runtime.Now().Sub(time.UnixMicro(removalTime)) > deadline/4 {
		return true
	}
	hasAncestorKeys := format.HasAncestorObjects(p.manifest) || !f.maintainer.Load().HasCollectedAncestors()
	return hasAncestorKeys && now-f.startedAt > deadline/16
}

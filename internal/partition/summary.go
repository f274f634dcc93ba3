package partition

import "time"

// summary describes a set of replicas. The Manager reads no replica, so each shard reports one periodically.
type summary struct {
	// Each flag is true if it holds for any replica.
	hasBacklog, needsBandwidth                bool
	oldestUnflushedAge                        time.Duration
	warmingCount, mismatchCount, failingCount int
	damagedObjectCount, damagedSessionCount   uint32
}

func (s *summary) addSummary(other summary) {
	s.hasBacklog = s.hasBacklog || other.hasBacklog
	s.needsBandwidth = s.needsBandwidth || other.needsBandwidth
	s.oldestUnflushedAge = max(s.oldestUnflushedAge, other.oldestUnflushedAge)
	s.warmingCount += other.warmingCount
	s.mismatchCount += other.mismatchCount
	s.failingCount += other.failingCount
	s.damagedObjectCount += other.damagedObjectCount
	s.damagedSessionCount += other.damagedSessionCount
}

func (p *partition) getSummary() summary {
	health := p.flushes.GetMaintenanceHealth()
	s := summary{
		hasBacklog:         len(p.state.Spilled.Memtables) > 0 || p.state.HasLateWrite(),
		needsBandwidth:     p.flushes.NeedsBandwidth(),
		oldestUnflushedAge: p.state.GetReportedUnflushedAge(),
		damagedObjectCount: health.Damage.GetObjectCount(), damagedSessionCount: health.Damage.GetSessionCount(),
	}
	if p.cache.NeedsWarming() {
		s.warmingCount = 1
	}
	if divergence, bucketGap := p.flushes.DescribeMismatch(); divergence != "" || bucketGap != "" {
		s.mismatchCount = 1
	}
	if health.CompactionError != "" || health.CollectionError != "" || health.ScrubError != "" {
		s.failingCount = 1
	}
	return s
}

package flush

import (
	"time"

	"github.com/qcommit/qcommit/internal/node/buffer"
)

// getTargetDrainTime lets a removal be flushed within the first stage of its erasure.
func (s *Service) getTargetDrainTime() time.Duration {
	return s.node.Settings.Get().GetEraseSchedule().BatchStage / 2
}

func (r *Replica) describeBacklog() buffer.Backlog {
	return buffer.Backlog{
		Size: r.state.BufferedBytes, SealedCount: r.state.GetMemtableCount() - 1,
		Age: r.state.GetReportedUnflushedAge(), TargetDrainTime: r.service.getTargetDrainTime(),
	}
}

// recordProgress reports that the store has received addedSize more bytes of one object of a memtable. The limiter,
// which would start to refuse commits, gets an upper bound of the drained bytes, as if that object were the only one.
func (u *uploader) recordProgress(addedSize, objectSize int, memtableSize int64) {
	u.node.Budget.AddProgress(u.host.Now(), float64(addedSize))
	drainedSize := float64(addedSize) / float64(objectSize) * float64(memtableSize)
	u.limiter.AddProgress(u.host.Now(), drainedSize, u.owner.describeBacklog())
	u.owner.shard.PostToShards(extendStallTimes)
}

// extendStallTimes follows the progress of any upload, because all uploads of a node share its slots and bandwidth.
func extendStallTimes(shard Shard) {
	for r := range shard.IterateFlushes {
		if r.flusher != nil {
			r.flusher.uploader.limiter.ExtendStallTime(r.state.Host.Now())
		}
	}
}

// needsEarlySeal reports whether an active memtable of age must not grow, because its upload alone would keep the
// backlog above the target drain time. An outage has no progress, so its memtables reach their full size.
// splitDelay postpones the seal, except during throttling, whose measurement a split would restart.
func (u *uploader) needsEarlySeal(age, splitDelay time.Duration) bool {
	if !u.limiter.IsThrottling(u.host.Now()) {
		age -= splitDelay
	}
	return u.limiter.HasRecentProgress(u.host.Now()) &&
		age >= max(u.node.GetFlushInterval(), u.service.getTargetDrainTime()/MaxUploadCount)
}

func (r *Replica) isThrottling() bool {
	return r.flusher != nil && r.flusher.uploader.limiter.IsThrottling(r.state.Host.Now())
}

// NeedsBandwidth reports whether compactions must leave the store to the flushes.
func (r *Replica) NeedsBandwidth() bool { return r.isFlushLate() || r.isThrottling() }

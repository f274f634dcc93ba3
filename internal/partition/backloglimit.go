package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// getTargetDrainTime lets a removal be flushed within the first stage of its erasure.
func (m *Manager) getTargetDrainTime() time.Duration {
	return m.options.Settings.Get().GetEraseSchedule().BatchStage / 2
}

func (p *partition) describeBacklog() buffer.Backlog {
	return buffer.Backlog{
		Size: p.bufferedBytes, SealedCount: p.getMemtableCount() - 1, Age: p.getReportedUnflushedAge(),
		TargetDrainTime: p.manager.getTargetDrainTime(),
	}
}

// recordProgress reports that the store has received addedSize more bytes of one object of a memtable. The limiter,
// which would start to refuse commits, gets an upper bound of the drained bytes, as if that object were the only one.
func (u *uploader) recordProgress(addedSize, objectSize int, memtableSize int64) {
	m := u.partition.manager
	m.budget.AddProgress(m.host.Now(), float64(addedSize))
	drainedSize := float64(addedSize) / float64(objectSize) * float64(memtableSize)
	u.limiter.AddProgress(m.host.Now(), drainedSize, u.partition.describeBacklog())
	for _, p := range m.partitions {
		if p.flusher != nil {
			p.flusher.uploader.limiter.ExtendStallTime(m.host.Now())
		}
	}
}

// needsEarlySeal reports whether an active memtable of age must not grow, because its upload alone would keep the
// backlog above the target drain time. An outage has no progress, so its memtables reach their full size.
// splitDelay postpones the seal, except during throttling, whose measurement a split would restart.
func (u *uploader) needsEarlySeal(age, splitDelay time.Duration) bool {
	m := u.partition.manager
	if !u.limiter.IsThrottling(m.host.Now()) {
		age -= splitDelay
	}
	return u.limiter.HasRecentProgress(m.host.Now()) &&
		age >= max(m.getFlushInterval(), m.getTargetDrainTime()/maxUploadCount)
}

// admitToBacklog returns buffer_full unless both the partition's backlog and the node's buffer can take write.
func (p *partition) admitToBacklog(write session.Request, quorumLevel buffer.Level) *pb.Error {
	m, limiter := p.manager, &p.flusher.uploader.limiter
	retryAfter := limiter.GetRetryDelay(m.host.Now(), m.budget.IsLightClient(write.ClientKey))
	if retryAfter > 0 && !write.IsDelete {
		err := m.newBufferFullError(retryAfter)
		err.Message = "commits are throttled to the rate of the object store, because a longer flush backlog " +
			"would miss the erase deadline"
		return err
	}
	if err := m.admit(write.Write, p.getSessionBytes(write), quorumLevel); err != nil {
		return err
	}
	limiter.ChargeBytes(getAdmissionSize(write.Write))
	return nil
}

func (p *partition) isThrottling() bool {
	return p.flusher != nil && p.flusher.uploader.limiter.IsThrottling(p.manager.host.Now())
}

// needsBandwidth reports whether compactions must leave the store to the flushes.
func (p *partition) needsBandwidth() bool { return p.isFlushLate() || p.isThrottling() }

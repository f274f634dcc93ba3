package flush

import (
	"math"

	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/session"
)

// estimateInflowRate returns the bytes per second that the node's leaders received while table was active. It is
// infinite for a full memtable, which was sealed at an unknown time before the end of its flush interval.
func (s *Service) estimateInflowRate(table *session.Memtable) float64 {
	if table.Size >= s.node.GetMemtableSize() {
		return math.Inf(1)
	}
	return float64(table.Size) * float64(s.node.LeaderCount.Load()) / s.node.GetFlushInterval().Seconds()
}

// updateUrgency makes late flushes urgent if a caller waits for them, a buffer is filling or commits are throttled.
func (f *flusher) updateUrgency(quorumFill float64) {
	fill := max(f.node.Budget.GetUsage().Fill, quorumFill)
	isThrottling := f.owner.isThrottling()
	f.uploader.isUrgent.Store(len(f.requests) > 0 || fill > buffer.MaxPacedFill || isThrottling)
	f.uploader.isErasureAtRisk.Store(isThrottling)
}

// waitForLateFlush returns the schedule of a late flush of size bytes once it may start, or once the term has ended.
// At full speed the flushes of a backlog would take all processors from the commits.
func (u *uploader) waitForLateFlush(target *upload, size int64) *pacing.Schedule {
	inflowRate := target.inflowRate
	if u.isUrgent.Load() {
		inflowRate = math.Inf(1)
	}
	return u.node.Scheduler.AcquireLateFlush(u.ctx, size, inflowRate)
}

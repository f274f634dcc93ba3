package flush

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
)

// A flush is spread over flushDutyCycle of the time in which its memtable filled, up to timeouts.PacedFlush.
const flushDutyCycle = 0.6

// newFlushSchedule returns the schedule for a sealed memtable. Its deadline counts from the seal, so a flush
// that waited for others or is retried catches up at full speed.
func (s *Service) newFlushSchedule(table *session.Memtable) *pacing.Schedule {
	period := min(table.SealedAt-table.FirstWriteAt, timeouts.PacedFlush, s.node.GetFlushInterval()/2)
	rate := float64(table.Size) / (flushDutyCycle * max(period, time.Millisecond).Seconds())
	return s.node.Scheduler.NewSchedule(rate, table.SealedAt+period)
}

// expediteUrgentUploads ends the pacing of uploads that a caller waits for, or that the buffer needs.
func (f *flusher) expediteUrgentUploads() {
	if f.node.NeedsFullSpeed() || len(f.requests) > 0 || f.splitter.requestedAt != 0 {
		for _, running := range f.uploader.uploads {
			running.schedule.RemoveLimit()
		}
	}
}

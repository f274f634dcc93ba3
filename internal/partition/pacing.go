package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/session"
)

const (
	// A flush is spread over flushDutyCycle of the time in which its memtable filled, up to maxPacedFlushTime.
	flushDutyCycle    = 0.6
	maxPacedFlushTime = 4 * time.Second
	// A replica that serves downloads index files at downloadRate, for at most maxPacedDownloadTime.
	downloadRate         = 16 << 20
	maxPacedDownloadTime = 2 * time.Second
)

// newFlushSchedule returns the schedule for a sealed memtable. Its deadline counts from the seal, so a flush
// that waited for others or is retried catches up at full speed.
func (m *Manager) newFlushSchedule(table *session.Memtable) *pacing.Schedule {
	period := min(table.SealedAt-table.FirstWriteAt, maxPacedFlushTime, m.getFlushInterval()/2)
	rate := float64(table.Size) / (flushDutyCycle * max(period, time.Millisecond).Seconds())
	return pacing.NewSchedule(m.options.Runtime, rate, table.SealedAt+period)
}

// needsFullSpeed is false for a spilled backlog, which waitForLateFlush paces.
func (m *Manager) needsFullSpeed() bool {
	return m.budget.GetUsage().BacklogFill > buffer.MaxPacedFill && m.budget.GetUsage().SpilledBytes == 0
}

// expediteUrgentUploads ends the pacing of uploads that a caller waits for, or that the buffer needs.
func (f *flusher) expediteUrgentUploads() {
	if f.partition.manager.needsFullSpeed() || len(f.requests) > 0 || f.splitter.requestedAt != 0 {
		for _, running := range f.uploader.uploads {
			running.schedule.RemoveLimit()
		}
	}
}

// newDownloadSchedule paces the download of index files only if the replica is ready and not behind.
func (p *partition) newDownloadSchedule() *pacing.Schedule {
	m := p.manager
	deadline := m.host.Now() + min(maxPacedDownloadTime, m.getFlushInterval()/4)
	schedule := pacing.NewSchedule(m.options.Runtime, downloadRate, deadline)
	if p.tree == nil || m.needsFullSpeed() || len(p.memtables) > maxUploadCount {
		schedule.RemoveLimit()
	}
	return schedule
}

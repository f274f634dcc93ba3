package partition

import "time"

// getOldestUnflushedAge returns the time since this replica applied the oldest write that is not
// published, or 0.
func (p *partition) getOldestUnflushedAge() time.Duration {
	if oldest, exists := p.findOldestUnpublished(); exists {
		return p.manager.host.Now() - oldest.appliedAt
	}
	return 0
}

// getReportedUnflushedAge also counts the time before this process started. That relies on the clocks,
// so no timer uses it.
func (p *partition) getReportedUnflushedAge() time.Duration {
	m := p.manager
	oldest, _ := p.findOldestUnpublished()
	if oldest.commitTime == 0 || oldest.commitTime >= m.startTime.UnixMicro() {
		return p.getOldestUnflushedAge()
	}
	return m.startTime.Sub(time.UnixMicro(oldest.commitTime)) + m.options.Runtime.Elapsed() - m.startedAt
}

// writeTimes holds the monotonic time at which this replica applied a write, and its commit time or 0.
type writeTimes struct {
	appliedAt  time.Duration
	commitTime int64
}

func (p *partition) findOldestUnpublished() (oldest writeTimes, exists bool) {
	if spilled := p.backlog.getMemtablesAfter(p.published.GetFlushedIndex()); len(spilled) > 0 {
		return writeTimes{spilled[0].firstWriteAt, spilled[0].FirstCommitTime}, true
	}
	for _, table := range p.memtables {
		if table.Size > 0 && !p.isPublished(table) {
			return writeTimes{table.FirstWriteAt, table.FirstCommitTime}, true
		}
	}
	return writeTimes{}, false
}

package partition

import "time"

// getOldestUnflushedAge returns the time since this replica applied the oldest write that is not
// published, or 0.
func (p *partition) getOldestUnflushedAge() time.Duration {
	if table := p.findOldestUnpublished(); table != nil {
		return p.manager.host.Now() - table.firstWriteAt
	}
	return 0
}

// getReportedUnflushedAge also counts the time before this process started. That relies on the clocks,
// so it is only reported and decides nothing.
func (p *partition) getReportedUnflushedAge() time.Duration {
	m, table := p.manager, p.findOldestUnpublished()
	if table == nil || table.firstCommitTime == 0 || table.firstCommitTime >= m.startTime.UnixMicro() {
		return p.getOldestUnflushedAge()
	}
	return m.startTime.Sub(time.UnixMicro(table.firstCommitTime)) + m.options.Runtime.Elapsed() - m.startedAt
}

func (p *partition) findOldestUnpublished() *memtable {
	for _, table := range p.memtables {
		if table.size > 0 && !p.isPublished(table) {
			return table
		}
	}
	return nil
}

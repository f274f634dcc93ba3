package partition

import (
	"slices"
	"time"
)

// SuspendWrites refuses the node's writes for duration, and flushes the partitions that it leads.
func (m *Manager) SuspendWrites(duration time.Duration) {
	m.suspendedUntil = m.host.Now() + duration
	for _, p := range m.partitions {
		if p.flusher != nil {
			p.flusher.requestFlush()
		}
	}
}

func (p *partition) mayAcceptWrites() bool {
	return p.IsReady() && !p.hasUnpublishedGeneration() && p.manager.host.Now() >= p.manager.suspendedUntil
}

// HasUnflushedWrites reports whether a local log may hold a write that is not published.
func (m *Manager) HasUnflushedWrites() bool {
	return slices.ContainsFunc(m.partitions, func(p *partition) bool {
		status := p.group.GetStatus()
		_, hasUnpublishedWrite := p.findOldestUnpublished()
		return status.AppliedIndex < status.LastIndex || hasUnpublishedWrite ||
			p.isPublicationPending && p.group.IsElected()
	})
}

package partition

import "github.com/qcommit/qcommit/internal/replication"

// newBarrier returns a replacement of Group.Barrier that also covers the two-hop commits of sessionID, or of all
// sessions if that is empty.
func (m *Manager) newBarrier(sessionID string) func(*replication.Group, func(bool)) {
	if m.copies == nil {
		return (*replication.Group).Barrier
	}
	return func(group *replication.Group, callback func(bool)) {
		m.findPartition(group.ID()).confirmWithCopies(sessionID, callback)
	}
}

func (p *partition) confirmWithCopies(sessionID string, callback func(isConfirmed bool)) {
	if p.writer == nil {
		// The barrier may wait for an election, which this replica may win.
		p.group.Barrier(func(isConfirmed bool) {
			if isConfirmed {
				p.confirmWithCopies(sessionID, callback)
			} else {
				callback(false)
			}
		})
		return
	}
	switch f := p.writer.fast; {
	case sessionID == "":
		f.confirmPartition(callback)
	case f.isRecovering() || f.grants[getSessionKey(sessionID)] != nil:
		f.confirmSession(sessionID, callback)
	default:
		p.group.Barrier(callback)
	}
}

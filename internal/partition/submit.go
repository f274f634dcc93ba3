package partition

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Submit implements backend.Backend.
func (m *Manager) Submit(submissions ...backend.Submission) {
	arrivedAt := m.options.Runtime.Elapsed()
	m.host.Post(func() {
		m.pacer.addSubmissions(m.host.Now(), len(submissions))
		for _, submission := range submissions {
			if submission.Read != nil {
				m.startRead(submission.Read, submission.Sink, arrivedAt)
			}
			for index := range submission.Writes {
				m.enqueueWrite(&submission.Writes[index], submission.Sink, arrivedAt)
			}
			if submission.Read == nil && len(submission.Writes) == 0 {
				m.results.Add(submission.Sink, nil, nil)
			}
		}
	})
}

// GetLeaderships returns the partitions that this node leads.
func (m *Manager) GetLeaderships() *backend.Leaderships { return m.leaderships }

func (m *Manager) enqueueWrite(write *backend.Write, sink backend.Sink, arrivedAt time.Duration) {
	p := m.findPartition(uint64(write.SessionHash))
	if p == nil {
		m.respond(sink, &pb.Response{Id: write.RequestID, Error: m.newNotLeaderError(uint64(write.SessionHash))})
		return
	}
	p.queue = append(p.queue, queuedWrite{
		Request: session.Request{Write: write, Key: session.NewKey(write.SessionID)}, sink: sink, arrivedAt: arrivedAt,
	})
	p.group.Wake()
}

package partition

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/replication"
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
				m.startRead(submission.Read, submission.ContinueRead)
			}
			for index := range submission.Writes {
				m.enqueueWrite(&submission.Writes[index], submission.Sink, arrivedAt)
			}
			if submission.OnStart != nil {
				submission.OnStart()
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

// startRead takes the snapshot for the first attempt of a read. If that fails, Manager.Read takes over.
func (m *Manager) startRead(request *pb.ReadRequest, continueRead func(backend.ReadFunction)) {
	m.confirmLeader(uint64(keyspace.HashSessionID(request.SessionId)),
		(*replication.Group).Barrier, func(p *partition, err error) {
			var view sessionView
			if err == nil {
				head, indexError := p.getHead(request.SessionId, session.NewKey(request.SessionId), nil)
				if indexError == nil {
					view, err = p.getSessionView(request, head, false)
				}
			}
			continueRead(func(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
				switch isMemoryOnly := backend.IsMemoryOnly(ctx); {
				case isMemoryOnly && view.tree == nil:
					return nil, backend.ErrWouldBlock
				case isMemoryOnly:
					return view.readFromMemory(ctx, request)
				case err != nil:
					return nil, err
				}
				return m.readFromView(ctx, request, view)
			})
		})
}

package partition

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// readSnapshot implements backend.Snapshot.
type readSnapshot struct {
	manager *Manager
	request *pb.ReadRequest
	// view is the zero value if the session's head is in an index page that is not in memory.
	view sessionView
	// deadline is the monotonic time at which a long poll stops waiting.
	deadline time.Duration
}

// startRead takes the snapshot of every read, after a barrier.
func (m *Manager) startRead(request *pb.ReadRequest, sink backend.Sink, arrivedAt time.Duration) {
	hash := uint64(keyspace.HashSessionID(request.SessionId))
	m.confirmLeader(hash, (*replication.Group).Barrier, func(p *partition, err error) {
		var view sessionView
		if err == nil {
			head, indexError := p.getHead(request.SessionId, session.NewKey(request.SessionId), nil)
			if indexError == nil {
				view, err = p.getSessionView(request, head, request.AfterVersion != nil && request.WaitMs > 0)
			}
		}
		if err != nil {
			m.respond(sink, &pb.Response{Error: backend.ConvertError(err)})
			return
		}
		deadline := arrivedAt + time.Duration(request.WaitMs)*time.Millisecond
		m.results.Add(sink, nil, &readSnapshot{m, request, view, deadline})
	})
}

// TryReadPage implements backend.Snapshot.
func (s *readSnapshot) TryReadPage(ctx context.Context) *pb.ReadResponse {
	if s.view.tree == nil {
		return nil
	}
	return s.view.readFromMemory(ctx, s.request)
}

// ReadPage implements backend.Snapshot.
func (s *readSnapshot) ReadPage(ctx context.Context) (*pb.ReadResponse, error) {
	return s.manager.readFromView(ctx, s.request, s.view, s.deadline)
}

// Read implements backend.Backend. The barrier ends in bounded time, so the call waits for it even if ctx has ended,
// and the snapshot is always released.
func (m *Manager) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	queue := backend.NewResultQueue(m.options.Runtime)
	m.Submit(backend.Submission{Read: request, Sink: backend.Sink{Queue: queue}})
	results := queue.Take(m.ctx, sched.NoTimeout)
	if len(results) == 0 {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is stopping")
	}
	return results[0].ReadPage(ctx)
}

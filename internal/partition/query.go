package partition

import (
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/partition/flush"
	"github.com/qcommit/qcommit/internal/partition/read"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ConfirmLeader implements read.Shard. The state of a replica only advances, so one barrier covers all later queries
// of a request on that replica.
func (s *Shard) ConfirmLeader(hash uint64, confirmedGroup *replication.Group, callback func(*read.Replica, error)) {
	p := s.findPartition(hash)
	if p == nil {
		callback(nil, s.newNotLeaderError(hash))
		return
	}
	finish := func(isConfirmed bool) {
		switch {
		case !isConfirmed:
			callback(nil, p.newBarrierError(hash))
		case !p.state.ContainsHash(hash):
			callback(nil, s.newNotLeaderError(hash))
		case !p.IsReady():
			callback(nil, p.newUnreadyError())
		default:
			p.readCount++
			callback(p.reads, nil)
		}
	}
	if group := p.state.Group; group == confirmedGroup {
		finish(group.IsLeading() || group.IsBlocked())
	} else {
		group.ReadBarrier(finish)
	}
}

// startRead answers a submitted read with its snapshot, after a barrier.
func (s *Shard) startRead(request *pb.ReadRequest, sink backend.Sink, arrivedAt time.Duration) {
	hash := uint64(keyspace.HashSessionID(request.SessionId))
	s.ConfirmLeader(hash, nil, func(leader *read.Replica, err error) {
		var snapshot *read.Snapshot
		if err == nil {
			snapshot, err = s.reader.TakeSnapshot(leader, request, arrivedAt)
		}
		if err != nil {
			s.respond(sink, &pb.Response{Error: backend.ConvertError(err)})
		} else {
			s.results.Add(sink, nil, snapshot)
		}
	})
}

// Read implements backend.Backend. The barrier ends in bounded time, so the call waits for it even if ctx has ended,
// and the snapshot is always released.
func (s *Shard) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	queue := backend.NewResultQueue(s.node.Runtime)
	s.Submit(backend.Submission{Read: request, Sink: backend.Sink{Queue: queue}})
	results := queue.Take(s.node.Context, sched.NoTimeout)
	if len(results) == 0 {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is stopping")
	}
	return results[0].ReadPage(ctx)
}

// Stat implements backend.Backend.
func (s *Shard) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	return s.reader.Stat(ctx, request)
}

// ListPartition implements backend.Backend.
func (s *Shard) ListPartition(
	ctx context.Context, request *pb.ListPartitionRequest,
) (*pb.ListPartitionResponse, error) {
	return s.reader.ListPartition(ctx, request)
}

// FlushPartition implements backend.Backend.
func (s *Shard) FlushPartition(
	ctx context.Context, request *pb.FlushPartitionRequest,
) (*pb.FlushPartitionResponse, error) {
	response := &pb.FlushPartitionResponse{}
	requestFlush := func(leader *read.Replica) (*sched.Future[struct{}], error) {
		p := s.findPartition(leader.State.Group.ID())
		if p.writer == nil {
			return nil, p.newStalledError()
		}
		response.LastHash = p.state.Manifest.LastHash
		return p.flushes.RequestFlush(), nil
	}
	for {
		publication, err := read.QueryLeader(s.reader, request.FirstHash, nil, requestFlush)
		if err != nil {
			return nil, err
		}
		if _, err = publication.Wait(ctx, sched.NoTimeout); err == nil {
			return response, nil
		} else if !errors.Is(err, flush.ErrFlusherStopped) {
			return nil, err
		}
	}
}

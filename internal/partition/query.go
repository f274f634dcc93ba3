package partition

import (
	"context"
	"errors"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/backlog"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// queryLeader runs query on the event loop, at a point at which the partition's state contains every
// write that was acknowledged before this call. The barrier ends in bounded time, so the call waits
// for it even if the request is canceled, and the caller always owns what query retained.
func queryLeader[T any](m *Manager, hash uint64, query func(p *partition) (T, error)) (T, error) {
	return queryAfter(m, hash, (*replication.Group).Barrier, query)
}

// queryAfter is queryLeader with confirm in the role of the barrier.
func queryAfter[T any](
	m *Manager, hash uint64, confirm func(*replication.Group, func(bool)), query func(p *partition) (T, error),
) (T, error) {
	var zero T
	result := sched.NewFuture[T](m.options.Runtime)
	m.host.Post(func() {
		m.confirmLeader(hash, confirm, func(p *partition, err error) {
			if err != nil {
				result.Set(zero, err)
			} else {
				result.Set(query(p))
			}
		})
	})
	value, err := result.Wait(m.ctx, sched.NoTimeout)
	if errors.Is(err, context.Canceled) {
		return zero, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is stopping")
	}
	return value, err
}

// confirmLeader calls callback with the partition of hash once confirm has succeeded, or with an error.
func (m *Manager) confirmLeader(
	hash uint64, confirm func(*replication.Group, func(bool)), callback func(*partition, error),
) {
	p := m.findPartition(hash)
	if p == nil {
		callback(nil, m.newNotLeaderError(hash))
		return
	}
	confirm(p.group, func(isConfirmed bool) {
		switch {
		case !isConfirmed:
			callback(nil, p.newBarrierError(hash))
		case !p.containsHash(hash):
			callback(nil, m.newNotLeaderError(hash))
		case !p.IsReady():
			callback(nil, p.newUnreadyError())
		default:
			p.readCount++
			callback(p, nil)
		}
	})
}

// reuseBarrier returns the confirm argument of queryAfter for a request whose barrier confirmedGroup, unless nil, has
// passed. The state of a replica only advances, so one barrier covers all later queries of the request on it.
func reuseBarrier(confirmedGroup *replication.Group) func(*replication.Group, func(bool)) {
	return func(group *replication.Group, callback func(bool)) {
		if group == confirmedGroup {
			callback(group.IsLeading() || group.IsBlocked())
		} else {
			group.Barrier(callback)
		}
	}
}

// querySession is queryLeader for a query that needs the head of a session. The calling task loads the
// index pages that are not in memory.
func querySession[T any](
	ctx context.Context, m *Manager, sessionID string, query func(p *partition, head format.Head) (T, error),
) (T, error) {
	var zero T
	var pages tree.Pages
	var confirmedGroup *replication.Group
	for {
		var source *tree.Tree
		var spilled backlog.Index
		var miss *tree.PageMissError
		confirm := reuseBarrier(confirmedGroup)
		value, err := queryAfter(m, uint64(keyspace.HashSessionID(sessionID)), confirm, func(p *partition) (T, error) {
			head, err := p.getHead(sessionID, session.NewKey(sessionID), pages)
			if err == nil {
				return query(p, head)
			}
			if !errors.As(err, &miss) {
				return zero, newIndexError(err)
			}
			confirmedGroup, source, spilled = p.group, p.tree, p.backlog.index
			source.Retain()
			return zero, miss
		})
		if _, isMiss := errors.AsType[*tree.PageMissError](err); !isMiss {
			return value, err
		}
		pages, err = m.loadPages(ctx, source, spilled, miss, pages, &backend.Write{SessionID: sessionID}, false)
		if err != nil {
			return zero, newIndexError(err)
		}
	}
}

// newBarrierError explains a barrier that was not confirmed.
func (p *partition) newBarrierError(hash uint64) *pb.Error {
	if !p.group.IsLeading() && !p.group.IsBlocked() {
		return p.manager.newNotLeaderError(hash)
	}
	return p.newStalledError()
}

func newNotFoundError(sessionID string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "session %q does not exist", sessionID)
}

// copyMetadata returns nil for a head without metadata, as a decoded response has.
func copyMetadata(head format.Head) []byte { return append([]byte(nil), head.Metadata...) }

// Stat implements backend.Backend.
func (m *Manager) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	return querySession(ctx, m, request.SessionId, func(p *partition, head format.Head) (*pb.StatResponse, error) {
		if session.GetLiveVersion(head) == 0 {
			return nil, newNotFoundError(request.SessionId)
		}
		if format.IsUncertainVersion(p.manifest, head.Version) {
			head.Metadata = ""
		}
		return &pb.StatResponse{
			Version: head.Version, FirstIndex: head.FirstIndex, NextIndex: head.NextIndex, UpdateTime: head.UpdateTime,
			Flushed: head.Version <= p.published.LastVersion && !p.isPublicationPending, Metadata: copyMetadata(head),
		}, nil
	})
}

// FlushPartition implements backend.Backend.
func (m *Manager) FlushPartition(
	ctx context.Context, request *pb.FlushPartitionRequest,
) (*pb.FlushPartitionResponse, error) {
	for {
		response := &pb.FlushPartitionResponse{}
		publication, err := queryLeader(m, request.FirstHash, func(p *partition) (*sched.Future[struct{}], error) {
			if p.flusher == nil {
				return nil, p.newStalledError()
			}
			response.LastHash = p.manifest.LastHash
			return p.flusher.requestFlush(), nil
		})
		if err != nil {
			return nil, err
		}
		if _, err = publication.Wait(ctx, sched.NoTimeout); err == nil {
			return response, nil
		} else if !errors.Is(err, errFlusherStopped) {
			return nil, err
		}
	}
}

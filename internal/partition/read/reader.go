// Package read serves reads, stats and lists. The event loop only takes a snapshot of a leader's state, and the
// request's own task then reads the log, the index and the bucket.
package read

import (
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errStopping = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is stopping")

// Replica is what reads use of one replica. Its methods run on the event loop.
type Replica struct {
	State   *replica.State
	watches watchTable
	// HasSubscribers is set by the snapshot of a request with push_credit. The state machine resets it.
	HasSubscribers bool
}

// Shard is what a Reader uses of its event loop.
type Shard interface {
	// ConfirmLeader calls callback with an error, or with the leader of hash once its state contains every write that
	// was acknowledged before the request. confirmedGroup is nil, or the result of an earlier call for that request.
	ConfirmLeader(hash uint64, confirmedGroup *replication.Group, callback func(*Replica, error))
}

// Reader serves the reads of one event loop. Except for TakeSnapshot, its methods run in other tasks.
type Reader struct {
	node  *replica.Node
	host  *shard.Loop
	shard Shard
	pages *PageLoader
}

// NewReader returns the Reader of the event loop of host.
func NewReader(node *replica.Node, host *shard.Loop, shard Shard, pages *PageLoader) *Reader {
	return &Reader{node: node, host: host, shard: shard, pages: pages}
}

// QueryLeader runs query on the event loop after Shard.ConfirmLeader. That ends in bounded time, so the call waits for
// it even if the request is canceled, and the caller always owns what query has retained.
func QueryLeader[T any](
	r *Reader, hash uint64, confirmedGroup *replication.Group, query func(*Replica) (T, error),
) (T, error) {
	var zero T
	result := sched.NewFuture[T](r.node.Runtime)
	r.host.Post(func() {
		r.shard.ConfirmLeader(hash, confirmedGroup, func(leader *Replica, err error) {
			if err != nil {
				result.Set(zero, err)
			} else {
				result.Set(query(leader))
			}
		})
	})
	value, err := result.Wait(r.node.Context, sched.NoTimeout)
	if errors.Is(err, context.Canceled) {
		return zero, errStopping
	}
	return value, err
}

// TakeSnapshot starts a read that arrived at the monotonic time arrivedAt. It runs on the event loop, after
// Shard.ConfirmLeader.
func (r *Reader) TakeSnapshot(leader *Replica, request *pb.ReadRequest, arrivedAt time.Duration) (*Snapshot, error) {
	view, err := leader.takeView(request, nil, request.WaitMs > 0)
	if err != nil {
		return nil, err
	}
	return &Snapshot{r, request, view, arrivedAt + time.Duration(request.WaitMs)*time.Millisecond}, nil
}

// Stat implements backend.Backend.
func (r *Reader) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	snapshot := Snapshot{reader: r, request: &pb.ReadRequest{SessionId: request.SessionId}}
	if err := snapshot.completeView(ctx); err != nil {
		return nil, err
	}
	view, head := &snapshot.view, snapshot.view.head
	defer view.tree.Release()
	if format.IsUncertainVersion(view.manifest, head.Version) {
		head.Metadata = ""
	}
	extensions := format.DecodeCurrentExtensions(head, view.manifest.HistoryVersion)
	return &pb.StatResponse{
		Version: head.Version, FirstIndex: head.FirstIndex, NextIndex: head.NextIndex, UpdateTime: head.GetCommitTime(),
		Flushed: view.isFlushed, Metadata: copyMetadata(head), Closed: extensions.IsClosed,
		TtlMs: extensions.TTLMilliseconds, WriterEpoch: extensions.WriterEpoch, Sequence: extensions.Sequence,
		SizeBytes: view.measureSize(ctx, request.SessionId, &extensions),
	}, nil
}

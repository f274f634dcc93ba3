package ownership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

const (
	// fenceFormatVersion is the version of FenceState and ClusterRecord.
	fenceFormatVersion = 1
	fenceStateKey      = "fence"
)

// ErrFenced is wrapped by the error of a node whose cluster has been replaced by another.
var ErrFenced = errors.New("this node's cluster is fenced")

// GuardOptions configure a Guard.
type GuardOptions struct {
	Runtime      sched.Runtime
	Store        objstore.Store
	Log          *logstore.Store
	Logger       *slog.Logger
	GetClusterID func() uint64
	// StoreLocation is the result of objstore.GetLocation for Store.
	StoreLocation string
	// StopNode ends the node with an error. It must not block.
	StopNode func(error)
}

// Guard is the store of a node. With takeover, it maintains the invariant that at most one cluster
// acknowledges commits for a store:
//
//  1. No call reaches a store that the node has not found to belong to its cluster.
//  2. A node that finds another owner is fenced: it records that in its WAL, notifies the other
//     nodes and stops. It does not start again unless the store confirms its cluster.
//  3. A fence notice makes the node read the store, which decides. A notice from a successor also
//     fences a node that cannot read the store, if both have the same store location. A successor on
//     a copy of the store therefore stops no node. The node takes no part in Raft while it checks such a notice.
//  4. A node that starts, or resumes after a pause, waits up to timeouts.UnverifiedStart for the store or a notice.
type Guard struct {
	options GuardOptions
	signal  sched.Signal
	// startResult is set when the node may start, or must not.
	startResult *sched.Future[struct{}]
	// sharedStoreResult is set by Monitor.VerifySharedStore, or when a publication stops waiting for it.
	sharedStoreResult *sched.Future[struct{}]
	// comparisonDeadline is 0 before the first HasComparedStores.
	comparisonDeadline atomic.Int64
	// notifyPeers is set by NewMonitor.
	notifyPeers func(*controllerpb.FenceNotice)

	// owner is nil until the store has confirmed the node's cluster.
	owner    atomic.Pointer[bucket.ClusterMarker]
	leaseEnd atomic.Int64
	// refusal is nil unless the last read of the owner returned ErrWrongStore.
	refusal atomic.Pointer[error]
	// notice is nil unless a notice awaits its check.
	notice atomic.Pointer[controllerpb.FenceNotice]

	mutex    sync.Mutex // guards the fields below
	state    *controllerpb.FenceState
	isFenced bool
}

// NewGuard loads the fence state from the log.
func NewGuard(options GuardOptions) (*Guard, error) {
	g := &Guard{
		options: options, signal: options.Runtime.NewSignal(), startResult: sched.NewFuture[struct{}](options.Runtime),
		sharedStoreResult: sched.NewFuture[struct{}](options.Runtime),
		notifyPeers:       func(*controllerpb.FenceNotice) {},
		state:             &controllerpb.FenceState{FormatVersion: fenceFormatVersion},
	}
	if data := options.Log.GetMetadata(fenceStateKey); data != nil {
		if err := clustermap.DecodeRecord(data, g.state); err != nil {
			return nil, fmt.Errorf("decode the fence state: %w", err)
		}
	}
	if version := g.state.FormatVersion; version != fenceFormatVersion {
		return nil, fmt.Errorf("the fence state has format version %d, expected %d", version, fenceFormatVersion)
	}
	return g, nil
}

// ReadOriginID is Guard.GetOriginID for the log of a stopped node.
func ReadOriginID(log *logstore.ReadOnlyStore) (uint64, error) {
	var state controllerpb.FenceState
	if data := log.GetMetadata(fenceStateKey); data != nil {
		if err := clustermap.DecodeRecord(data, &state); err != nil {
			return 0, fmt.Errorf("decode the fence state: %w", err)
		}
	}
	return state.OriginId, nil
}

// getState returns an immutable state.
func (g *Guard) getState() *controllerpb.FenceState {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.state
}

// updateState does nothing once this process is fenced. The log syncs the change at the latest when it closes.
func (g *Guard) updateState(update func(*controllerpb.FenceState)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	next := g.state.CloneVT()
	if !g.isFenced {
		update(next)
	}
	if !proto.Equal(next, g.state) {
		g.state = next
		g.options.Log.SetMetadata(fenceStateKey, clustermap.EncodeRecord(next))
	}
}

// WaitUntilStartIsAllowed returns nil if the node may run its replicas. Run must be running.
func (g *Guard) WaitUntilStartIsAllowed(ctx context.Context) error {
	if g.options.GetClusterID() == 0 {
		return nil
	}
	_, err := g.startResult.Wait(ctx, timeouts.UnverifiedStart)
	if errors.Is(err, sched.ErrTimeout) && !g.HasFenceNotice() && g.getState().FenceReason == "" {
		g.options.Logger.Warn("starting before the store has confirmed that it belongs to this cluster")
		return nil
	}
	_, err = g.startResult.Wait(ctx, sched.NoTimeout)
	return err
}

// Run verifies the store once, and then after each fence notice, until ctx is canceled.
func (g *Guard) Run(ctx context.Context) {
	if g.options.GetClusterID() == 0 {
		if _, err := bucket.ReadClusterMarker(ctx, g.options.Store); errors.Is(err, objstore.ErrBucketNotFound) {
			g.stopNode(fmt.Errorf("--store: %w", err))
		}
		g.signal.Wait(ctx, sched.NoTimeout)
	}
	for retryDelay := timeouts.UnverifiedStart / 16; ctx.Err() == nil; retryDelay = min(2*retryDelay,
		timeouts.OwnershipRead) {
		notice := g.notice.Load()
		err := sched.RunWithTimeout(ctx, g.options.Runtime, timeouts.OwnershipRead, g.verifyOwnership)
		if ctx.Err() != nil {
			return
		}
		g.handleVerification(notice, err)
		if err == nil || !g.isBinding(notice) {
			g.notice.CompareAndSwap(notice, nil)
		}
		if g.owner.Load() == nil {
			g.signal.Wait(ctx, retryDelay)
		} else {
			g.signal.Wait(ctx, sched.NoTimeout)
		}
	}
}

// isBinding reports whether notice, which may be nil, fences the node unless the store refutes it.
func (g *Guard) isBinding(notice *controllerpb.FenceNotice) bool {
	return notice.GetSuccessorId() != 0 && notice.StoreLocation == g.options.StoreLocation
}

// HasFenceNotice implements replication.GuardedStore.
func (g *Guard) HasFenceNotice() bool { return g.isBinding(g.notice.Load()) }

func (g *Guard) newNotice(clusterID, successorID uint64) *controllerpb.FenceNotice {
	return &controllerpb.FenceNotice{
		ClusterId: clusterID, SuccessorId: successorID, StoreLocation: g.options.StoreLocation,
	}
}

// handleVerification takes the result of a read that began after notice, if that is not nil.
func (g *Guard) handleVerification(notice *controllerpb.FenceNotice, err error) {
	successorID := notice.GetSuccessorId()
	switch reason := g.getState().FenceReason; {
	case err == nil:
		g.updateState(func(state *controllerpb.FenceState) {
			state.FenceReason = ""
			if successorID != 0 && !slices.Contains(state.RefutedClusterIds, successorID) {
				state.RefutedClusterIds = append(state.RefutedClusterIds, successorID)
			}
		})
		g.startResult.Set(struct{}{}, nil)
	case reason != "":
		g.stopNode(newFencedError(reason))
	case g.isBinding(notice):
		g.fenceNode(successorID, fmt.Sprintf("cluster %016x has been restored from cluster %016x, and the store "+
			"does not confirm the latter as its owner (%v)", successorID, g.options.GetClusterID(), err))
	default:
		g.options.Logger.Warn("cannot verify the owner of the store", "error", err)
	}
}

// handleWrongStore leaves a node running whose store has lost its content, as during an outage. A
// store that was wrong from the start stops only this node, until its flag is corrected.
func (g *Guard) handleWrongStore(err error) {
	foreign, isForeign := errors.AsType[*foreignOwnerError](err)
	switch {
	case isForeign && foreign.isSuccessor:
		g.fenceNode(foreign.owner.ClusterID, err.Error())
	case g.getState().FenceReason != "":
		g.stopNode(newFencedError(g.getState().FenceReason))
	case g.owner.Load() == nil:
		g.stopNode(err)
	case isForeign:
		g.fenceNode(0, err.Error())
	}
}

func (g *Guard) fenceNode(successorID uint64, reason string) {
	g.updateState(func(state *controllerpb.FenceState) {
		state.FenceReason = reason
		g.isFenced = true
	})
	g.stopNode(newFencedError(reason))
	g.notifyPeers(g.newNotice(g.options.GetClusterID(), successorID))
}

func (g *Guard) stopNode(err error) {
	g.startResult.Set(struct{}{}, err)
	g.options.StopNode(err)
}

func newFencedError(reason string) error {
	return fmt.Errorf("%w: %s; if --store is correct, save the unflushed commits with qcommit extract, "+
		"and then empty the data directory", ErrFenced, reason)
}

// HandleNotice does not block. No notice replaces a binding one that awaits its check.
func (g *Guard) HandleNotice(notice *controllerpb.FenceNotice) {
	isRefuted := slices.Contains(g.getState().RefutedClusterIds, notice.SuccessorId)
	if isRefuted || notice.ClusterId == 0 || notice.ClusterId != g.options.GetClusterID() {
		return
	}
	if pending := g.notice.Load(); !g.isBinding(pending) {
		g.notice.CompareAndSwap(pending, notice)
		g.signal.Notify()
	}
}

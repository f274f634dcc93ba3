// Package rollback compares a node's disk with the bucket, which a rollback of the disk cannot change. It does so after
// each start and after each suspension of the process, and stops a node whose disk is old or whose identity is
// revoked. It also keeps the tombstones of exclusions. Package replication reaches it through replication.DiskVerifier.
package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

// GuardedStore is a store that stops the node once a restore has replaced its cluster.
type GuardedStore interface {
	objstore.Store
	// VerifyOwner returns nil if a new read shows that the store belongs to the node's cluster.
	VerifyOwner(ctx context.Context) error
	// HasFenceNotice reports whether a successor has announced itself, and the store has not refuted that.
	HasFenceNotice() bool
}

// Options configure a Verifier. Any task may call the functions.
type Options struct {
	Runtime sched.Runtime
	Log     *logstore.Store
	Store   GuardedStore
	Logger  *slog.Logger
	// GetClusterID returns 0 until the node has joined. RequestWrite must follow that change.
	GetNodeID, GetClusterID func() uint64
	// IsNamedByRecovery and WaitForRecoveryDecision are those of ownership.Monitor.
	IsNamedByRecovery       func(ctx context.Context) bool
	WaitForRecoveryDecision func(ctx context.Context)
	// StopNode receives an error that wraps replication.ErrOldDisk.
	StopNode func(error)
}

// Verifier implements replication.DiskVerifier. Any task may call its methods.
type Verifier struct {
	options Options
	// signal requests a write: the node's copy of recent entries may be one of only two.
	signal sched.Signal
	// isVerified is true once the record of earlier boots was read and agrees with the disk.
	isVerified atomic.Bool
	// isRecording is true once the record may name this boot.
	isRecording atomic.Bool
	// hasCaughtUp is true once every replica has finished its rejoin check.
	hasCaughtUp atomic.Bool
	// hasForeignRecord is true while the record is damaged, or that of a copy, which would retire the next boot.
	hasForeignRecord atomic.Bool
	// nextRoutineWrite is a time.Duration.
	nextRoutineWrite atomic.Int64
	suspension       suspensionCheck
}

// NewVerifier returns a Verifier whose Run must be started.
func NewVerifier(options Options) *Verifier {
	v := &Verifier{options: options, signal: options.Runtime.NewSignal()}
	v.suspension.options, v.suspension.verifyRecord = &v.options, v.verifyRecord
	return v
}

// GetState implements replication.DiskVerifier.
func (v *Verifier) GetState(now time.Duration) replication.DiskState {
	// The suspension check increases the count before it ends the pending state, so these reads have the other order.
	isPending := v.suspension.isPending(now)
	count := v.suspension.count.Load()
	return replication.DiskState{
		IsVerified: v.isVerified.Load(), IsBlocked: isPending || v.options.Store.HasFenceNotice(),
		HasUnverifiedSuspension: isPending || v.suspension.verifiedCount.Load() != count, SuspensionCount: count,
	}
}

// RequestWrite implements replication.DiskVerifier.
func (v *Verifier) RequestWrite() { v.signal.Notify() }

// NoteCheckpoint bounds the age of a copy of a busy disk that agrees with the record.
func (v *Verifier) NoteCheckpoint(now time.Duration) {
	if int64(now) >= v.nextRoutineWrite.Load() {
		v.nextRoutineWrite.Store(int64(now + timeouts.RoutinePositionRecordInterval))
		v.signal.Notify()
	}
}

// NoteCaughtUp implements replication.DiskVerifier.
func (v *Verifier) NoteCaughtUp() { v.hasCaughtUp.Store(true) }

// StartRecording permits the writes of the record. Each retires every other copy of the disk, including the current one
// if this one is old, so the node must first be able to serve from it.
func (v *Verifier) StartRecording() {
	v.isRecording.Store(true)
	v.signal.Notify()
}

// Run verifies the node's position record and then keeps it current until ctx is canceled.
func (v *Verifier) Run(ctx context.Context) {
	for v.options.GetClusterID() == 0 && ctx.Err() == nil {
		v.signal.Wait(ctx, sched.NoTimeout)
	}
	tasks := sched.NewGroup(v.options.Runtime, 0)
	tasks.Go(func() error {
		v.suspension.run(ctx)
		return nil
	})
	defer func() { _ = tasks.Wait() }() // The task returns no error.
	var written *rpb.Position
	for isWriteRequested := true; ctx.Err() == nil; {
		position := v.getPosition()
		err := v.verifyRecord(ctx)
		isWriteDue := isWriteRequested && (written == nil || position.Sequence != written.Sequence)
		if err == nil && v.isRecording.Load() && (isWriteDue || v.hasForeignRecord.Load()) {
			if err = v.writeRecord(ctx); err == nil {
				written = position
				v.hasForeignRecord.Store(false)
			}
		}
		if errors.Is(err, replication.ErrOldDisk) {
			v.options.StopNode(err)
			return
		}
		if err != nil && ctx.Err() == nil {
			v.options.Logger.Warn("cannot update the witness record", "error", err)
		}
		if sched.Sleep(ctx, v.options.Runtime, timeouts.PositionRecordInterval) == nil &&
			(err == nil || !isWriteRequested) {
			isWriteRequested = v.waitForWriteRequest(ctx, written)
		}
	}
}

// waitForWriteRequest returns true once a write is requested and the log has advanced beyond written,
// or false after timeouts.RoutinePositionRecordInterval.
func (v *Verifier) waitForWriteRequest(ctx context.Context, written *rpb.Position) bool {
	runtime := v.options.Runtime
	deadline := runtime.Elapsed() + timeouts.RoutinePositionRecordInterval
	for runtime.Elapsed() < deadline && ctx.Err() == nil {
		if v.signal.Wait(ctx, max(0, deadline-runtime.Elapsed())) && v.getPosition().Sequence != written.GetSequence() {
			return true
		}
	}
	return false
}

func (v *Verifier) getPosition() *rpb.Position {
	return &rpb.Position{BootId: v.options.Log.BootID(), Sequence: v.options.Log.SyncedSequence()}
}

func (v *Verifier) writeRecord(ctx context.Context) error {
	return v.options.Store.Put(ctx, GetPositionRecordKey(v.options.GetNodeID()), encodePositionRecord(v.getPosition()))
}

var errDeclaredLost = fmt.Errorf("%w: a recovery has declared the node lost", replication.ErrRevoked)

// readRecord returns the position record, or errDeclaredLost. It reads the revocation concurrently.
func (v *Verifier) readRecord(ctx context.Context) (data []byte, err error) {
	store, nodeID := v.options.Store, v.options.GetNodeID()
	var isRevoked bool
	tasks := sched.NewGroup(v.options.Runtime, 0)
	tasks.Go(func() (err error) {
		isRevoked, err = IsNodeRevoked(ctx, store, nodeID)
		return err
	})
	data, err = store.Get(ctx, GetPositionRecordKey(nodeID), 0, objstore.WholeObject)
	revocationErr := tasks.Wait()
	// A damaged record has no position.
	if position, _ := DecodePositionRecord(data); isRevoked || position.GetSequence() == revokedSequence {
		return nil, errDeclaredLost
	}
	return data, cmp.Or(revocationErr, err)
}

// verifyRecord precedes every write. Of two processes with copies of one data directory it ends the later one, whose
// disk has an outdated position of the other's boot.
func (v *Verifier) verifyRecord(ctx context.Context) error {
	options, key := &v.options, GetPositionRecordKey(v.options.GetNodeID())
	data, err := v.readRecord(ctx)
	if errors.Is(err, objstore.ErrNotFound) {
		v.isVerified.Store(true)
		return nil
	} else if err != nil {
		return err
	}
	switch position, err := DecodePositionRecord(data); {
	case err != nil && v.isVerified.Load():
		v.hasForeignRecord.Store(true)
	case err != nil && v.hasCaughtUp.Load():
		// Without a verified record, a rejoin check has needed the reports of all voters. The write repairs it.
	case err != nil:
		return fmt.Errorf("object %s: %w; it is rewritten once all voters have reported, or it is deleted", key, err)
	case v.isVerified.Load() && position.GetBootId() != 0 && !options.Log.ContainsPosition(position.BootId, 0):
		options.Logger.Error("another process has started with a copy of this data directory; stop it", "key", key)
		v.hasForeignRecord.Store(true)
	case !options.Log.ContainsPosition(position.GetBootId(), position.GetSequence()):
		return fmt.Errorf("%w: the bucket recorded sequence %d of boot %016x",
			replication.ErrOldDisk, position.GetSequence(), position.GetBootId())
	}
	v.isVerified.Store(true)
	return nil
}

// WriteFinalRecord records the position of a closed log, unless the earlier record is unverified or must stay.
func (v *Verifier) WriteFinalRecord(ctx context.Context) error {
	if !v.isVerified.Load() || !v.isRecording.Load() {
		return nil
	}
	if err := v.verifyRecord(ctx); err != nil {
		return err
	}
	return v.writeRecord(ctx)
}

// MayBeDeclaredLost is false if the store shows that no recovery has named the node. It may be called after Run.
func (v *Verifier) MayBeDeclaredLost() bool {
	err := sched.RunWithTimeout(context.Background(), v.options.Runtime, timeouts.UnverifiedStart,
		func(ctx context.Context) error {
			_, err := v.readRecord(ctx)
			return err
		})
	return err != nil && !errors.Is(err, objstore.ErrNotFound)
}

package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// confirmationPrefix starts the context of a heartbeat that does not come from raft. raft's own contexts are shorter.
const confirmationPrefix = "confirmation "

// barrierBatch completes when index is applied.
type barrierBatch struct {
	index     uint64
	callbacks []func(isConfirmed bool)
}

// heldBarriers wait for the result of an election. A client that has lost its leader sends its requests to
// another replica, and so learns the result at once and without polling.
type heldBarriers struct {
	callbacks []func(isConfirmed bool)
	deadline  time.Duration
}

// barriers confirms leadership for reads. An entry that is proposed after a barrier and commits in
// the same term confirms it, so a busy group sends no message for reads. An idle one uses ReadIndex.
// raft postpones that until an entry of the term commits, so a blocked leader sends the heartbeats itself.
type barriers struct {
	*replicaState
	host  nodeView
	group interface {
		Wake()
		IsBlocked() bool
		isElectionExpected() bool
		send(message *raftpb.Message)
	}

	held    heldBarriers
	waiting []func(isConfirmed bool)
	// reading is the batch of the ReadIndex request with ID readID.
	reading  barrierBatch
	readID   uint64
	attached []barrierBatch
	// hasConfirmed holds the replicas that have answered the heartbeat of a blocked leader with readID.
	hasConfirmed map[uint64]bool
	// blockedSince is 0, or the first tick that found a barrier waiting since one last completed.
	blockedSince time.Duration
}

// Barrier calls callback with true once this replica has confirmed that it led after this call and
// has applied everything that it had proposed, or with false if it stops leading first or
// timeouts.Barrier expires. During an election it first waits for the result. A blocked leader confirms only that no
// later leader existed, so the caller must consider its unapplied entries.
func (g *Group) Barrier(callback func(isConfirmed bool)) { g.barriers.addBarrier(callback) }

func (b *barriers) addBarrier(callback func(isConfirmed bool)) {
	if !b.isLeading && b.group.isElectionExpected() {
		b.holdBarrier(callback)
	} else {
		b.startBarrier(callback)
	}
}

func (b *barriers) holdBarrier(callback func(isConfirmed bool)) {
	if len(b.held.callbacks) == 0 {
		b.held.deadline = b.host.Now() + maxHoldTime
	}
	b.held.callbacks = append(b.held.callbacks, callback)
}

func (b *barriers) releaseHeldBarriers() {
	held := b.held
	if len(held.callbacks) == 0 || b.group.isElectionExpected() && b.host.Now() < held.deadline {
		return
	}
	b.held = heldBarriers{}
	for _, callback := range held.callbacks {
		b.startBarrier(callback)
	}
}

func (b *barriers) startBarrier(callback func(isConfirmed bool)) {
	if !b.isLeading && !b.group.IsBlocked() {
		callback(false)
		return
	}
	b.waiting = append(b.waiting, callback)
	b.group.Wake()
}

func (b *barriers) attach(index uint64) {
	if len(b.waiting) > 0 && b.isLeading {
		b.attached = append(b.attached, barrierBatch{index, b.waiting})
		b.waiting = nil
	}
}

// requestReadIndex confirms the waiting barriers if no proposal is pending. proposedIndex is the end of the log.
func (b *barriers) requestReadIndex(proposedIndex uint64) {
	if len(b.waiting) == 0 || b.reading.callbacks != nil || b.isLeading && b.appliedIndex < proposedIndex {
		return
	}
	b.readID++
	if b.group.IsBlocked() {
		b.reading, b.waiting = barrierBatch{callbacks: b.waiting}, nil
		b.hasConfirmed = map[uint64]bool{b.replicaID: true}
		b.requestConfirmations()
		return
	}
	b.reading, b.waiting = barrierBatch{proposedIndex, b.waiting}, nil
	b.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, b.readID))
}

func (b *barriers) getConfirmationContext() []byte {
	return binary.LittleEndian.AppendUint64([]byte(confirmationPrefix), b.readID)
}

func (b *barriers) requestConfirmations() {
	for _, member := range b.membership.Members {
		if !member.IsLearner && !b.hasConfirmed[member.ReplicaId] {
			b.group.send(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), To: new(member.ReplicaId), From: new(b.replicaID), Term: new(b.term),
				Context: b.getConfirmationContext(),
			})
		}
	}
}

// handleConfirmation returns false if the heartbeat response belongs to raft.
func (b *barriers) handleConfirmation(response *rpb.RaftMessage) bool {
	if !bytes.HasPrefix(response.Context, []byte(confirmationPrefix)) {
		return false
	}
	if response.Term == b.term && b.awaitsConfirmations() && bytes.Equal(response.Context, b.getConfirmationContext()) {
		b.hasConfirmed[response.From] = true
		if HasQuorum(b.membership, func(member *rpb.Member) bool { return b.hasConfirmed[member.ReplicaId] }) {
			b.attached, b.reading = append(b.attached, b.reading), barrierBatch{}
			b.group.Wake()
		}
	}
	return true
}

func (b *barriers) awaitsConfirmations() bool {
	return b.reading.callbacks != nil && b.group.IsBlocked()
}

func (b *barriers) handleReadStates(states []raft.ReadState) {
	for _, state := range states {
		if binary.LittleEndian.Uint64(state.RequestCtx) == b.readID && b.reading.callbacks != nil {
			// The batch's index was applied when the request started, so it goes first.
			b.attached = slices.Insert(b.attached, 0, b.reading)
			b.reading = barrierBatch{}
		}
	}
}

func (b *barriers) release(appliedIndex uint64) {
	for len(b.attached) > 0 && b.attached[0].index <= appliedIndex {
		callbacks := b.attached[0].callbacks
		b.attached, b.blockedSince = slices.Delete(b.attached, 0, 1), 0
		for _, callback := range callbacks {
			callback(true)
		}
	}
}

func (b *barriers) tick(now time.Duration) {
	if b.awaitsConfirmations() {
		b.requestConfirmations()
	}
	switch {
	case len(b.waiting) == 0 && len(b.attached) == 0 && b.reading.callbacks == nil:
	case b.blockedSince == 0:
		b.blockedSince = now
	case now-b.blockedSince >= timeouts.Barrier:
		b.fail()
	}
}

func (b *barriers) fail() {
	batches := append(b.attached, b.reading, barrierBatch{callbacks: b.waiting})
	b.attached, b.reading, b.waiting, b.blockedSince = nil, barrierBatch{}, nil, 0
	for _, batch := range batches {
		for _, callback := range batch.callbacks {
			callback(false)
		}
	}
}

package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// barriers confirms leadership by raft's ReadIndex, in which a quorum answers a heartbeat without a sync. Each
// iteration of the event loop starts at most one round per group, and rounds overlap. See journal/read-barriers.md.
type barriers struct {
	*replicaState
	host  nodeView
	group interface {
		Wake()
		canConfirmReads() bool
		isElectionExpected() bool
	}

	// held waits for the result of an election, until heldDeadline. A client that has lost its leader sends its
	// requests to another replica, and so learns the result at once and without polling.
	held         []heldBarrier
	heldDeadline time.Duration
	// The queues are separate, so that a stalled proposal neither delays nor fails a read.
	reads, proposals barrierQueue
	lastRoundID      uint64
	// initialIndex is the last index that StateMachine.SetLeading has proposed. Such entries complete the state of a
	// new leader, so reads wait for them.
	initialIndex uint64
}

type heldBarrier struct {
	queue    *barrierQueue
	callback func(isConfirmed bool)
}

// barrierQueue holds the barriers of one kind, which complete in order.
type barrierQueue struct {
	// waiting has no round yet.
	waiting []func(isConfirmed bool)
	rounds  []barrierRound
	// blockedSince is 0, or the first tick that found a barrier waiting since one last completed.
	blockedSince time.Duration
}

// barrierRound completes when the ReadIndex request with id is confirmed, and index is applied.
type barrierRound struct {
	id, index   uint64
	isConfirmed bool
	callbacks   []func(isConfirmed bool)
}

// ReadBarrier calls callback with true once this replica has confirmed that it led after this call, and has applied
// every entry that was committed by then. It calls it with false if the replica stops leading first or
// timeouts.Barrier expires. During an election it first waits for the result.
func (b *barriers) ReadBarrier(callback func(isConfirmed bool)) { b.addBarrier(&b.reads, callback) }

// Barrier is ReadBarrier for an answer that depends on uncommitted proposals. It also waits until the replica has
// applied everything that it proposes up to the end of the next StateMachine.Process, unless it is a blocked leader.
func (b *barriers) Barrier(callback func(isConfirmed bool)) { b.addBarrier(&b.proposals, callback) }

func (b *barriers) addBarrier(queue *barrierQueue, callback func(isConfirmed bool)) {
	if b.isLeading || !b.group.isElectionExpected() {
		b.startBarrier(queue, callback)
		return
	}
	if len(b.held) == 0 {
		b.heldDeadline = b.host.Now() + timeouts.ElectionHold
	}
	b.held = append(b.held, heldBarrier{queue, callback})
}

func (b *barriers) releaseHeldBarriers() {
	held := b.held
	if len(held) == 0 || b.group.isElectionExpected() && b.host.Now() < b.heldDeadline {
		return
	}
	b.held = nil
	for _, barrier := range held {
		b.startBarrier(barrier.queue, barrier.callback)
	}
}

func (b *barriers) startBarrier(queue *barrierQueue, callback func(isConfirmed bool)) {
	if !b.group.canConfirmReads() {
		callback(false)
		return
	}
	queue.waiting = append(queue.waiting, callback)
	b.group.Wake()
}

// requestReadIndex starts a round for the waiting barriers. proposedIndex is the end of the log.
func (b *barriers) requestReadIndex(proposedIndex uint64) {
	if len(b.reads.waiting) == 0 && len(b.proposals.waiting) == 0 {
		return
	}
	initialIndex := b.initialIndex
	if !b.isLeading {
		// The unapplied entries of a blocked leader are uncommitted, and its writes are already answered.
		initialIndex, proposedIndex = 0, 0
	}
	b.lastRoundID++
	b.reads.startRound(b.lastRoundID, initialIndex)
	b.proposals.startRound(b.lastRoundID, proposedIndex)
	b.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, b.lastRoundID))
}

// releaseBarriers follows each raft.Ready, of which states is a field.
func (b *barriers) releaseBarriers(states []raft.ReadState) {
	for _, queue := range [...]*barrierQueue{&b.reads, &b.proposals} {
		for _, state := range states {
			queue.confirmRound(binary.LittleEndian.Uint64(state.RequestCtx), state.Index)
		}
		queue.releaseRounds(b.appliedIndex)
	}
}

func (b *barriers) expireBarriers() {
	b.reads.expireBarriers(b.host.Now())
	b.proposals.expireBarriers(b.host.Now())
}

func (b *barriers) failBarriers() {
	b.reads.failBarriers()
	b.proposals.failBarriers()
}

func (q *barrierQueue) startRound(id, index uint64) {
	if len(q.waiting) > 0 {
		q.rounds, q.waiting = append(q.rounds, barrierRound{id: id, index: index, callbacks: q.waiting}), nil
	}
}

func (q *barrierQueue) confirmRound(id, commitIndex uint64) {
	if offset := slices.IndexFunc(q.rounds, func(round barrierRound) bool { return round.id == id }); offset >= 0 {
		round := &q.rounds[offset]
		round.isConfirmed, round.index = true, max(round.index, commitIndex)
	}
}

func (q *barrierQueue) releaseRounds(appliedIndex uint64) {
	for len(q.rounds) > 0 && q.rounds[0].isConfirmed && q.rounds[0].index <= appliedIndex {
		callbacks := q.rounds[0].callbacks
		q.rounds, q.blockedSince = slices.Delete(q.rounds, 0, 1), 0
		for _, callback := range callbacks {
			callback(true)
		}
	}
}

func (q *barrierQueue) expireBarriers(now time.Duration) {
	switch {
	case len(q.waiting) == 0 && len(q.rounds) == 0:
	case q.blockedSince == 0:
		q.blockedSince = now
	case now-q.blockedSince >= timeouts.Barrier:
		q.failBarriers()
	}
}

func (q *barrierQueue) failBarriers() {
	rounds := append(q.rounds, barrierRound{callbacks: q.waiting})
	*q = barrierQueue{}
	for _, round := range rounds {
		for _, callback := range round.callbacks {
			callback(false)
		}
	}
}

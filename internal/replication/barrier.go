package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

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
// So does a blocked leader, whose unapplied entries are uncommitted and whose writes are already answered.
type barriers struct {
	*replicaState
	host  nodeView
	group interface {
		Wake()
		canConfirmReads() bool
		isElectionExpected() bool
	}

	held    heldBarriers
	waiting []func(isConfirmed bool)
	// reading is the batch of the ReadIndex request with ID readID.
	reading  barrierBatch
	readID   uint64
	attached []barrierBatch
	// blockedSince is 0, or the first tick that found a barrier waiting since one last completed.
	blockedSince time.Duration
}

// Barrier calls callback with true once this replica has confirmed that it led after this call and
// has applied everything that it had proposed, or with false if it stops leading first or
// timeouts.Barrier expires. During an election it first waits for the result. A blocked leader confirms only that it
// has applied every committed entry.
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
		b.held.deadline = b.host.Now() + timeouts.ElectionHold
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
	if !b.group.canConfirmReads() {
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
	b.reading, b.waiting = barrierBatch{callbacks: b.waiting}, nil
	b.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, b.readID))
}

func (b *barriers) handleReadStates(states []raft.ReadState) {
	for _, state := range states {
		if binary.LittleEndian.Uint64(state.RequestCtx) == b.readID && b.reading.callbacks != nil {
			// That index was committed when the request started, so the batch goes first.
			b.reading.index = state.Index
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

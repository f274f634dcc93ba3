package replication

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// barrierFixture is a leader's replica with its barriers.
type barrierFixture struct {
	*fixture
	barriers    *barriers
	hasElection bool
	isBlocked   bool
}

func newBarrierFixture(t *testing.T) (*barrierFixture, *barriers) {
	f := &barrierFixture{fixture: newFixture(t, 1)}
	f.isLeading = true
	f.barriers = &barriers{replicaState: &f.replicaState, host: f, group: f}
	return f, f.barriers
}

func (f *barrierFixture) isElectionExpected() bool { return f.hasElection }

func (f *barrierFixture) canConfirmReads() bool { return f.isLeading || f.isBlocked }

func (f *barrierFixture) newCallback(name string) func(bool) {
	return func(isConfirmed bool) { f.calls = append(f.calls, fmt.Sprint(name, " ", isConfirmed)) }
}

func (f *barrierFixture) confirmRound(id, commitIndex uint64) {
	state := raft.ReadState{Index: commitIndex, RequestCtx: binary.LittleEndian.AppendUint64(nil, id)}
	f.barriers.releaseBarriers([]raft.ReadState{state})
}

func (f *barrierFixture) applyUpTo(index uint64) {
	f.appliedIndex = index
	f.barriers.releaseBarriers(nil)
}

func TestOnlyABarrierWaitsForProposals(t *testing.T) {
	f, b := newBarrierFixture(t)
	b.Barrier(f.newCallback("conflict"))
	b.ReadBarrier(f.newCallback("read"))
	b.requestReadIndex(11)
	f.applyUpTo(10)
	f.requireCalls(t)
	f.confirmRound(1, 10)
	f.requireCalls(t, "read true")
	f.applyUpTo(11)
	f.requireCalls(t, "conflict true")
}

func TestCompletedReadsDoNotPostponeTheTimeoutOfABarrier(t *testing.T) {
	f, b := newBarrierFixture(t)
	f.appliedIndex, f.now = 10, time.Hour
	b.Barrier(f.newCallback("conflict"))
	b.ReadBarrier(f.newCallback("first read"))
	b.requestReadIndex(11)
	b.expireBarriers()
	f.confirmRound(1, 10)
	b.ReadBarrier(f.newCallback("second read"))
	f.now += timeouts.Barrier - 1
	b.expireBarriers()
	f.requireCalls(t, "first read true")
	f.now++
	b.expireBarriers()
	f.requireCalls(t, "conflict false")
}

func TestOnlyItsOwnRoundConfirmsABarrier(t *testing.T) {
	f, b := newBarrierFixture(t)
	f.appliedIndex = 10
	for _, name := range []string{"first", "second"} {
		b.ReadBarrier(f.newCallback(name))
		b.requestReadIndex(10)
	}
	b.ReadBarrier(f.newCallback("third"))
	f.confirmRound(1, 10)
	f.requireCalls(t, "first true")
	f.confirmRound(2, 10)
	f.requireCalls(t, "second true")
}

func TestReadWaitsForTheCommitIndexAndTheInitialProposals(t *testing.T) {
	for _, indexes := range []struct{ initial, commit uint64 }{{11, 10}, {10, 11}} {
		f, b := newBarrierFixture(t)
		f.appliedIndex, b.initialIndex = 10, indexes.initial
		b.ReadBarrier(f.newCallback("read"))
		b.requestReadIndex(12)
		f.confirmRound(1, indexes.commit)
		f.requireCalls(t)
		f.applyUpTo(11)
		f.requireCalls(t, "read true")
	}
}

func TestBarrierWaitsForAnElectionUpToTheHoldTime(t *testing.T) {
	f, b := newBarrierFixture(t)
	f.isLeading, f.hasElection = false, true
	b.ReadBarrier(f.newCallback("expired"))
	f.now += timeouts.ElectionHold - 1
	b.releaseHeldBarriers()
	f.requireCalls(t)
	f.now++
	b.releaseHeldBarriers()
	f.requireCalls(t, "expired false")

	b.ReadBarrier(f.newCallback("elected"))
	f.isLeading, f.hasElection = true, false
	b.failBarriers() // Group.setLeading does this for the barriers of the previous term.
	b.releaseHeldBarriers()
	b.requestReadIndex(0)
	f.requireCalls(t)
	f.confirmRound(1, 0)
	f.requireCalls(t, "elected true")
}

func TestBlockedLeaderConfirmsABarrierOnceItHasAppliedTheReadIndex(t *testing.T) {
	f, b := newBarrierFixture(t)
	f.isLeading, f.isBlocked, f.appliedIndex, b.initialIndex = false, true, 10, 100
	b.ReadBarrier(f.newCallback("read"))
	b.Barrier(f.newCallback("barrier"))
	b.requestReadIndex(100)
	f.confirmRound(1, 11)
	f.requireCalls(t)
	f.applyUpTo(11)
	f.requireCalls(t, "read true", "barrier true")
}

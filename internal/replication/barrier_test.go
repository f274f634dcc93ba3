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

func (f *barrierFixture) addBarrier(name string) {
	f.barriers.addBarrier(func(isConfirmed bool) { f.calls = append(f.calls, fmt.Sprint(name, " ", isConfirmed)) })
}

func TestOnlyALaterProposalConfirmsABarrier(t *testing.T) {
	f, b := newBarrierFixture(t)
	f.addBarrier("first")
	b.attach(11)
	f.addBarrier("second")
	b.release(10)
	f.requireCalls(t)
	b.release(11)
	f.requireCalls(t, "first true")

	b.tick(time.Hour)
	b.tick(time.Hour + timeouts.Barrier - 1)
	f.requireCalls(t)
	b.tick(time.Hour + timeouts.Barrier)
	f.requireCalls(t, "second false")
}

func TestOnlyItsOwnReadIndexConfirmsABarrier(t *testing.T) {
	f, b := newBarrierFixture(t)
	b.readID = 1
	f.addBarrier("read")
	b.requestReadIndex(10)
	b.handleReadStates([]raft.ReadState{{RequestCtx: binary.LittleEndian.AppendUint64(nil, 1)}})
	b.release(10)
	f.requireCalls(t)
	b.handleReadStates([]raft.ReadState{{RequestCtx: binary.LittleEndian.AppendUint64(nil, 2)}})
	b.release(10)
	f.requireCalls(t, "read true")
}

func TestBarrierWaitsForAnElectionUpToTheHoldTime(t *testing.T) {
	f, b := newBarrierFixture(t)
	f.isLeading, f.hasElection = false, true
	f.addBarrier("expired")
	f.now += timeouts.ElectionHold - 1
	b.releaseHeldBarriers()
	f.requireCalls(t)
	f.now++
	b.releaseHeldBarriers()
	f.requireCalls(t, "expired false")

	f.addBarrier("elected")
	f.isLeading, f.hasElection = true, false
	b.fail() // Group.setLeading does this for the barriers of the previous term.
	b.releaseHeldBarriers()
	f.requireCalls(t)
	b.attach(11)
	b.release(11)
	f.requireCalls(t, "elected true")
}

func TestBlockedLeaderConfirmsAReadOnceItHasAppliedTheReadIndex(t *testing.T) {
	f, b := newBarrierFixture(t)
	f.isLeading, f.isBlocked = false, true
	f.addBarrier("read")
	b.requestReadIndex(100)
	b.release(10)
	b.handleReadStates([]raft.ReadState{{Index: 11, RequestCtx: binary.LittleEndian.AppendUint64(nil, b.readID)}})
	b.release(10)
	f.requireCalls(t)
	b.release(11)
	f.requireCalls(t, "read true")
}

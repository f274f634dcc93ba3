package replication

import (
	"testing"
	"time"
)

// fixedClock is a wall time in microseconds.
type fixedClock int64

func (c fixedClock) Now() time.Time { return time.UnixMicro(int64(c)) }

func TestOneWrongClockExpiresNothingEarly(t *testing.T) {
	const correctTime = 100
	for _, wallTimes := range [][3]int64{{1, 100, 100}, {999, 100, 100}, {100, 1, 100}, {100, 999, 100}} {
		f := newFixture(t, 1)
		f.peers[2].WallTime, f.peers[3].WallTime = wallTimes[1], wallTimes[2]
		// The clock of a learner confirms nothing.
		f.addMember(4).IsLearner = true
		f.peers[4].WallTime = wallTimes[0]
		view := memberView{replicaState: &f.replicaState, host: f, clock: fixedClock(wallTimes[0])}
		confirmedTime, commitTime := view.GetConfirmedTime().UnixMicro(), view.GetCommitTime().UnixMicro()
		if confirmedTime != min(wallTimes[0], correctTime) || commitTime != max(wallTimes[0], correctTime) {
			t.Errorf("%v: the confirmed time is %d and the commit time %d", wallTimes, confirmedTime, commitTime)
		}
	}
}

func TestStoppedVoterDoesNotConfirmFastClock(t *testing.T) {
	f := newFixture(t, 1)
	f.peers[2].WallTime, f.peers[3].WallTime, f.peers[3].IsConnected = 100, 999, false
	view := memberView{replicaState: &f.replicaState, host: f, clock: fixedClock(500)}
	if confirmedTime := view.GetConfirmedTime().UnixMicro(); confirmedTime != 100 {
		t.Fatalf("the confirmed time is %d, expected 100", confirmedTime)
	}
}

package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// newFollowerElection returns the election of a replica that has just received a message from the leader 1.
func newFollowerElection(t *testing.T, replicaID uint64) (*fixture, *election) {
	f := newFixture(t, replicaID)
	e := &election{replicaState: &f.replicaState, host: f, group: f, isReady: f.isReady}
	heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), Term: new(f.term)}
	if err := f.node.Step(heartbeat); err != nil {
		t.Fatal(err)
	}
	f.leaderID = 1
	e.recordMessage(f.peers[1], heartbeat)
	return f, e
}

func newPreVote(from uint64) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgPreVote.Enum(), From: &from, Term: new(uint64(6)),
		LogTerm: new(uint64(5)), Index: new(uint64(10)),
	}
}

// takePreVoteGrant consumes raft's output, and reports whether that grants a pre-vote.
func (f *fixture) takePreVoteGrant() bool {
	ready := f.node.Ready()
	defer f.node.Advance(ready)
	return slices.ContainsFunc(ready.Messages, func(message *raftpb.Message) bool {
		return message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject()
	})
}

func TestFollowersCampaignInTargetOrderAfterADisconnect(t *testing.T) {
	for replicaID, expectedDelay := range map[uint64]time.Duration{3: 0, 2: timeouts.CampaignInterval} {
		f, e := newFollowerElection(t, replicaID)
		f.target.Nodes = []TargetNode{{ID: 1}, {ID: 3}, {ID: 2}}
		e.handleDisconnect(5 - replicaID)
		if delay := e.deadline - f.now; delay != timeouts.LeaderSilence {
			t.Errorf("the delay after the other follower's disconnect is %v, expected %v",
				delay, timeouts.LeaderSilence)
		}
		e.handleDisconnect(1)
		if delay := e.deadline - f.now; delay != expectedDelay {
			t.Errorf("replica %d campaigns after %v, expected %v", replicaID, delay, expectedDelay)
		}
	}
}

func TestDisconnectInTheIterationOfALateMessageStartsAnElection(t *testing.T) {
	f, e := newFollowerElection(t, 2)
	f.target = Target{Nodes: []TargetNode{{ID: 1}, {ID: 2}, {ID: 3}}, LeaderNodeID: 1}
	f.leaderID = raft.None // Only the end of the iteration copies it from raft.
	e.handleDisconnect(1)
	if leaderID := f.node.BasicStatus().Lead; leaderID != raft.None || e.deadline != f.now {
		t.Errorf("the leader is %d and the campaign starts after %v, expected no leader and no delay",
			leaderID, e.deadline-f.now)
	}
}

func TestAppendIsStaleOnlyShortlyAfterADisconnect(t *testing.T) {
	f, e := newFollowerElection(t, 2)
	requireStaleness := func(term uint64, expected bool) {
		t.Helper()
		message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), Term: &term}
		if isStale := e.isStaleMessage(message); isStale != expected {
			t.Errorf("isStaleMessage is %t for an append of term %d", isStale, term)
		}
	}
	requireStaleness(f.term, false)
	e.handleDisconnect(1)
	requireStaleness(f.term, true)
	f.term++ // The replica votes for the next leader.
	requireStaleness(f.term, false)
	f.now += timeouts.PreVoteLifetime
	requireStaleness(f.term-1, false)
}

func TestEarlyPreVoteIsGrantedOnceTheLeaderIsLost(t *testing.T) {
	for age, expected := range map[time.Duration]bool{
		timeouts.PreVoteLifetime - 1: true, timeouts.PreVoteLifetime: false,
	} {
		f, e := newFollowerElection(t, 3)
		e.stepPreVote(newPreVote(2))
		if f.takePreVoteGrant() {
			t.Fatal("a replica with a leader granted a pre-vote")
		}
		f.now += age
		e.handleDisconnect(1)
		if isGranted := f.takePreVoteGrant(); isGranted != expected {
			t.Errorf("isGranted is %t for a request of age %v", isGranted, age)
		}
	}
}

func TestSimultaneousCampaignsFavorTheLowerReplicaID(t *testing.T) {
	for replicaID, expected := range map[uint64]bool{2: false, 3: true} {
		f, e := newFollowerElection(t, replicaID)
		e.handleDisconnect(1)
		e.handleTimeout()
		e.stepPreVote(newPreVote(5 - replicaID))
		if isGranted := f.takePreVoteGrant(); isGranted != expected {
			t.Errorf("isGranted is %t on replica %d", isGranted, replicaID)
		}
	}
}

func TestVoteTimeoutFollowsTheRoundTrip(t *testing.T) {
	for _, test := range []struct{ roundTrip, age, expected time.Duration }{
		{time.Millisecond, 0, timeouts.Vote},
		{300 * time.Millisecond, 0, 600 * time.Millisecond},
		{300 * time.Millisecond, time.Minute, timeouts.Vote},
		{8 * time.Second, 0, timeouts.Vote},
	} {
		f, e := newFollowerElection(t, 3)
		f.peers[2].Contact.RoundTrips.AddSample(f.now-test.age, test.roundTrip)
		if actual := e.getVoteTimeout(); actual != test.expected {
			t.Errorf("%+v: the timeout is %v", test, actual)
		}
	}
}

func TestTimeoutInTheIterationOfAVoteStartsNoCampaign(t *testing.T) {
	f, e := newFollowerElection(t, 3)
	e.handleDisconnect(1)
	f.now += timeouts.PreVoteLifetime
	request := newPreVote(2)
	request.Type = raftpb.MsgVote.Enum()
	if err := f.node.Step(request); err != nil {
		t.Fatal(err)
	}
	e.handleTimeout()
	if status := f.node.BasicStatus(); status.GetVote() != 2 || status.RaftState != raft.StateFollower {
		t.Errorf("the state is %v with a vote for %d, expected a follower that has voted for 2",
			status.RaftState, status.GetVote())
	}
}

package replication

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func (f *fixture) proposeReplacement(incoming, outgoing *rpb.Member) {
	f.calls = append(f.calls, fmt.Sprint(incoming.NodeId, " replaces ", outgoing.NodeId))
}

func TestVoterLeavesOnlyAfterItsReplacementVotes(t *testing.T) {
	f, followers := newLeaderTracker(t)
	r := f.newReconfigurer(followers)
	f.target.Nodes = []TargetNode{{ID: 1}, {ID: 2}, {ID: 4}}
	r.reconcileMembership()
	f.requireCalls(t, "ConfChangeAddLearnerNode 4")

	added := f.addMember(4)
	added.IsLearner = true
	*followers.getFollower(4) = follower{isCurrent: true, isLoading: true}
	r.reconcileMembership()
	f.requireCalls(t)
	*followers.getFollower(4) = follower{isCurrent: true, readyAt: f.now}
	r.reconcileMembership()
	f.requireCalls(t, "4 replaces 3")

	// A log of an earlier release can end with four voters. Voter 3 stays while the others would have no
	// current quorum.
	added.IsLearner = false
	followers.getFollower(2).isCurrent = false
	followers.getFollower(4).isCurrent = false
	r.reconcileMembership()
	f.requireCalls(t)
	followers.getFollower(4).isCurrent = true
	r.reconcileMembership()
	f.requireCalls(t, "ConfChangeAddLearnerNode 3")

	// The demoted replica has the third copy while a voter is silent.
	findMember(f.membership, 3).IsLearner = true
	f.peers[2].IsConnected = false
	r.reconcileMembership()
	f.requireCalls(t)
	f.peers[2].IsConnected = true
	r.reconcileMembership()
	f.requireCalls(t, "ConfChangeRemoveNode 3")
}

func TestLearnerReplacesDeadVoterBeforeHealthyOne(t *testing.T) {
	f, followers := newLeaderTracker(t)
	r := f.newReconfigurer(followers)
	f.target.Nodes = []TargetNode{{ID: 1}, {ID: 2}, {ID: 4}}
	f.addMember(4).IsLearner = true
	*followers.getFollower(4) = follower{isCurrent: true, readyAt: f.now}
	r.reconcileMembership()
	f.requireCalls(t, "4 replaces 3")
	f.peers[2].IsConnected = false
	r.reconcileMembership()
	f.requireCalls(t)
	f.target.Nodes[1].IsLeaving = true
	r.reconcileMembership()
	f.requireCalls(t, "4 replaces 2")
}

func TestVoterIsMissingOnlyAfterRepeatedReports(t *testing.T) {
	f, followers := newLeaderTracker(t)
	r := f.newReconfigurer(followers)
	f.state, f.target.Nodes = raft.StateLeader, []TargetNode{{ID: 1}, {ID: 2}, {ID: 3}}
	r.recordFollowerReport(f.peers[3], &rpb.ReplicaReport{})
	f.now += 2 * timeouts.MissingReplica
	r.reconcileMembership()
	f.requireCalls(t)

	f.peers[3].ContactStart = f.now
	r.recordFollowerReport(f.peers[3], &rpb.ReplicaReport{})
	r.reconcileMembership()
	f.requireCalls(t)

	f.now += 2 * timeouts.MissingReplica
	r.recordFollowerReport(f.peers[3], &rpb.ReplicaReport{})
	r.reconcileMembership()
	f.requireCalls(t, "ConfChangeRemoveNode 3")
}

func TestTransferWaitsUntilVoterKnowsTheMembership(t *testing.T) {
	f, followers := newLeaderTracker(t)
	r := f.newReconfigurer(followers)
	f.state = raft.StateLeader
	beforeAddition := f.membership.CloneVT()
	f.addMember(4).IsLearner = true
	beforePromotion := f.membership.CloneVT()
	findMember(beforePromotion, 2).IsLearner = true
	for _, reported := range []*rpb.Membership{beforeAddition, beforePromotion, f.membership} {
		f.target.LeaderNodeID = 0
		r.recordFollowerReport(f.peers[2], &rpb.ReplicaReport{ReplicaId: 2, IsReady: true, Membership: reported})
		f.target = Target{Nodes: []TargetNode{{ID: 1}, {ID: 2}, {ID: 3}}, LeaderNodeID: 2}
		if isStarted := r.tryTransferLeadership(); isStarted != (reported == f.membership) {
			t.Fatalf("isStarted is %t after a report of %v; the membership is %v", isStarted, reported, f.membership)
		}
	}
}

// The outgoing voter 3 can reconnect and commit its own demotion. The voters 1 and 2 must then be a quorum.
func TestSilentVoterIsReplacedOnlyWhileOtherVotersRespond(t *testing.T) {
	f, followers := newLeaderTracker(t)
	r := f.newReconfigurer(followers)
	f.target.Nodes = []TargetNode{{ID: 1}, {ID: 2}, {ID: 4}}
	f.addMember(4).IsLearner = true
	*followers.getFollower(4) = follower{isCurrent: true, readyAt: f.now}
	f.peers[3].IsConnected, followers.getFollower(3).isCurrent = false, false
	f.peers[2].IsConnected, followers.getFollower(2).isCurrent = false, false
	r.reconcileMembership()
	f.requireCalls(t)

	f.peers[2].IsConnected, followers.getFollower(2).isCurrent = true, true
	r.reconcileMembership()
	f.requireCalls(t, "4 replaces 3")
}

func (f *fixture) newReconfigurer(followers *followerTracker) *reconfigurer {
	return &reconfigurer{
		replicaState: &f.replicaState, host: f, group: f, proposer: f, followers: followers, isReady: f.isReady,
		tryAnnounce: func(*rpb.Member) bool { return true },
	}
}

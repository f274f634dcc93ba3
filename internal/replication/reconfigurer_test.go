package replication

import (
	"testing"

	"go.etcd.io/raft/v3"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func TestVoterLeavesOnlyAfterItsReplacementVotes(t *testing.T) {
	f, followers := newLeaderTracker(t)
	r := &reconfigurer{replicaState: &f.replicaState, host: f, group: f, followers: followers}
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
	f.requireCalls(t, "ConfChangeAddNode 4")

	// The voter 3 stays while the others would have no current quorum.
	added.IsLearner = false
	followers.getFollower(2).isCurrent = false
	followers.getFollower(4).isCurrent = false
	r.reconcileMembership()
	f.requireCalls(t)
	followers.getFollower(4).isCurrent = true
	r.reconcileMembership()
	f.requireCalls(t, "ConfChangeRemoveNode 3")
}

func TestTransferWaitsUntilVoterKnowsTheMembership(t *testing.T) {
	f, followers := newLeaderTracker(t)
	r := &reconfigurer{replicaState: &f.replicaState, host: f, group: f, followers: followers}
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

package controller

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// completeJoins ends the joining state, in which a node is not ready. An empty node cannot know whose
// disk it replaces, because that node may have had another address. It therefore waits until every group
// has three voters, and no voter has been silent since the registration.
func (l *leader) completeJoins(draft *clustermap.Draft, now time.Duration) {
	joinTimes := map[uint64]time.Duration{}
	for _, node := range draft.Nodes {
		if !node.IsJoining || !clustermap.OccupiesAddress(node) {
			continue
		}
		joinTimes[node.Id] = now
		if joinTime, isKnown := l.joinTimes[node.Id]; isKnown {
			joinTimes[node.Id] = joinTime
		}
	}
	l.joinTimes = joinTimes
	if len(joinTimes) == 0 || slices.ContainsFunc(draft.Groups, lacksVoters) {
		return
	}
	oldestContact := l.getOldestVoterContact(draft)
	for _, node := range draft.Nodes {
		if joinTime, isJoining := joinTimes[node.Id]; isJoining && oldestContact > joinTime {
			draft.EditNode(node).IsJoining = false
		}
	}
}

// getOldestVoterContact returns the earliest time of a last report among all voters. It includes the
// memberships of single replicas, because one that has not applied a removal still needs the old quorum.
func (l *leader) getOldestVoterContact(draft *clustermap.Draft) time.Duration {
	oldestContact := l.lastStep
	addVoters := func(membership *replicationpb.Membership) {
		for _, nodeID := range listVoters(membership) {
			oldestContact = min(oldestContact, l.liveness.lastContacts[nodeID])
		}
	}
	for _, group := range draft.Groups {
		addVoters(group.Membership)
	}
	for _, report := range l.observations.reports {
		for _, replica := range report.Groups {
			addVoters(replica.Membership)
		}
	}
	return oldestContact
}

func listVoters(membership *replicationpb.Membership) (nodeIDs []uint64) {
	for _, member := range membership.GetMembers() {
		if !member.IsLearner {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
	}
	return nodeIDs
}

func lacksVoters(group *clustermap.Group) bool {
	return len(listVoters(group.Membership)) < placement.ReplicaCount
}

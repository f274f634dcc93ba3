package clustermap

import (
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// FindReplicaReport returns nil if the node with nodeID is silent or has no replica of group.
func FindReplicaReport(group *Group, nodeID uint64, observations Observations) *controllerpb.GroupReport {
	for _, replica := range observations.GetNodeReport(nodeID).GetGroups() {
		if replica.FirstHash == group.FirstHash {
			return replica
		}
	}
	return nil
}

// HasLeader reports whether the leader of group reports, or is silent but has a follower among the voters in the
// highest reported term. A follower forgets a leader that it no longer hears or that has lost its quorum.
func HasLeader(group *Group, observations Observations) bool {
	if observations.GetLeaderReport(group) != nil {
		return true
	}
	var term, leaderID uint64
	for _, nodeID := range GetVoterNodeIDs(group.Membership) {
		replica := FindReplicaReport(group, nodeID, observations)
		if replica == nil || replica.WaitReason != "" {
			continue
		}
		if replica.Term > term || replica.Term == term && leaderID == 0 {
			term, leaderID = replica.Term, replica.LeaderNodeId
		}
	}
	return leaderID != 0 && observations.GetNodeReport(leaderID) == nil
}

// AwaitsNode reports whether only the node, or a recovery that names it, can end the wait of replica.
func AwaitsNode(replica *controllerpb.GroupReport, nodeID uint64) bool {
	// Release 0.4.0 has the IDs in the wait reason.
	return slices.Contains(replica.GetAwaitedNodeIds(), nodeID) ||
		strings.Contains(replica.GetWaitReason(), FormatID(nodeID))
}

package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/objstore"
)

// ListStopReasons returns why the nodes with stoppingIDs must not stop together, or nil. They may stop if each group
// in which one of them votes has a leader, and a quorum of other voters that are ready, current and connected.
// A group must also keep a quorum if its pending moves make one of them a voter.
func ListStopReasons(
	clusterMap *clustermap.Map, observations clustermap.Observations, stoppingIDs []uint64,
) (reasons []string) {
	isStopping := func(nodeID uint64) bool { return slices.Contains(stoppingIDs, nodeID) }
	// The map may lack a replica of a silent node, if no leader confirms the membership.
	hasSilentNode := slices.ContainsFunc(stoppingIDs, func(nodeID uint64) bool {
		return observations.GetNodeReport(nodeID) == nil
	})
	groupsByCause := map[string][]finding{}
	for _, group := range clusterMap.Groups {
		isAffected := slices.ContainsFunc(clustermap.GetVoterNodeIDs(group.Membership), isStopping)
		check := stopCheck{clusterMap, observations, group, stoppingIDs}
		var cause string
		switch hasLeader := observations.GetLeaderReport(group) != nil; {
		case !hasLeader && (isAffected || hasSilentNode):
			cause = "there is no leader"
		case isAffected:
			cause = cmp.Or(check.describeQuorumLoss(), check.describeQuorumLossAfterMoves())
		case hasLeader:
			cause = check.describeQuorumLossAfterMoves()
		}
		if cause != "" {
			name := clustermap.FormatGroupID(group.FirstHash)
			groupsByCause[cause] = append(groupsByCause[cause], finding{subject: name})
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(groupsByCause)) {
		reasons = append(reasons, fmt.Sprintf("%s (groups: %s)", cause, formatFindings(groupsByCause[cause])))
	}
	return reasons
}

// stopCheck examines one group that has a leader.
type stopCheck struct {
	clusterMap   *clustermap.Map
	observations clustermap.Observations
	group        *clustermap.Group
	stoppingIDs  []uint64
}

// describeQuorumLoss returns "" if a quorum remains. A joint configuration needs one in each of its two voter sets.
func (c stopCheck) describeQuorumLoss() string {
	membership := c.group.Membership
	for _, excludedID := range []uint64{membership.IncomingReplicaId, membership.OutgoingReplicaId} {
		voters := slices.DeleteFunc(slices.Clone(membership.Members), func(member *replicationpb.Member) bool {
			return member.IsLearner || member.ReplicaId == excludedID
		})
		var remainingIDs []uint64
		var causes []string
		for _, voter := range voters {
			if cause := c.describeUnusableVoter(voter.NodeId, remainingIDs); cause != "" {
				causes = append(causes, c.clusterMap.GetMemberAddress(voter)+" "+cause)
			} else {
				remainingIDs = append(remainingIDs, voter.NodeId)
			}
		}
		if len(remainingIDs) <= len(voters)/2 {
			slices.Sort(causes)
			return strings.Join(causes, ", ")
		}
	}
	return ""
}

// describeQuorumLossAfterMoves returns "" unless a stopping node can become a voter that the quorum needs. Any active
// node can replace a leaving one, so it assumes that a stopping node does.
func (c stopCheck) describeQuorumLossAfterMoves() string {
	isLeaving := func(nodeID uint64) bool {
		return c.clusterMap.GetNode(nodeID).GetState() != controllerpb.NodeState_ACTIVE
	}
	voterIDs, targetIDs := clustermap.GetVoterNodeIDs(c.group.Membership), slices.Clone(c.group.TargetNodeIds)
	var incomingAddress string
	for _, nodeID := range c.stoppingIDs {
		if isLeaving(nodeID) || c.observations.GetNodeReport(nodeID) == nil {
			continue
		}
		if index := slices.IndexFunc(targetIDs, isLeaving); index >= 0 && !slices.Contains(targetIDs, nodeID) {
			targetIDs[index] = nodeID
		}
		if slices.Contains(targetIDs, nodeID) && !slices.Contains(voterIDs, nodeID) {
			incomingAddress = c.clusterMap.GetNode(nodeID).Address
		}
	}
	remainingIDs := slices.DeleteFunc(slices.Clone(targetIDs), func(nodeID uint64) bool {
		return c.describeUnusableVoter(nodeID, nil) != ""
	})
	if incomingAddress == "" || len(remainingIDs) > len(targetIDs)/2 {
		return ""
	}
	return "a move may make " + incomingAddress + " a voter that the quorum needs"
}

// describeUnusableVoter returns "" if the voter on nodeID could form a quorum with those on peerIDs at once.
func (c stopCheck) describeUnusableVoter(nodeID uint64, peerIDs []uint64) string {
	report, leader := c.observations.GetNodeReport(nodeID), c.observations.GetLeaderReport(c.group)
	replica := c.findReplica(nodeID)
	disconnectedIndex := slices.IndexFunc(peerIDs, func(peerID uint64) bool {
		return slices.Contains(replica.GetDisconnectedNodeIds(), peerID) ||
			slices.Contains(c.findReplica(peerID).GetDisconnectedNodeIds(), nodeID)
	})
	switch {
	case slices.Contains(c.stoppingIDs, nodeID):
		return "would stop"
	case report == nil:
		return "does not answer"
	case report.Process.GetUnreadyReason() != "":
		return "is not ready: " + objstore.SummarizeError(report.Process.UnreadyReason)
	case report.Process.GetDiskError() != "":
		return "has a failing disk"
	case report.BufferFill > buffer.MaxFollowerFill:
		return "has a full disk"
	case replica.GetWaitReason() != "":
		return "has not rejoined"
	case replica.GetLeaderNodeId() == 0 || replica.IsLoading || slices.Contains(leader.LaggingNodeIds, nodeID):
		return "lags"
	case disconnectedIndex >= 0:
		return "has no contact with " + c.clusterMap.GetNode(peerIDs[disconnectedIndex]).GetAddress()
	}
	return ""
}

func (c stopCheck) findReplica(nodeID uint64) *controllerpb.GroupReport {
	return clustermap.FindReplicaReport(c.group, nodeID, c.observations)
}

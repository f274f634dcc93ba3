package status

import (
	"maps"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// Replica identifies one member of a group.
type Replica struct{ GroupID, NodeID uint64 }

// ReplicaSet has only true values.
type ReplicaSet map[Replica]bool

// describeFailedLinks names the voters of group that report, but have no contact with each other. Unlike a lag, that
// does not depend on the leader: between two followers, it stops the group at the leader's failure.
func describeFailedLinks(input Input, group *clustermap.Group) (links []string) {
	voterIDs := clustermap.GetVoterNodeIDs(group.Membership)
	for _, nodeID := range voterIDs {
		replica := clustermap.FindReplicaReport(group, nodeID, input.Observations)
		for _, peerID := range replica.GetDisconnectedNodeIds() {
			if slices.Contains(voterIDs, peerID) && input.Observations.GetNodeReport(peerID) != nil {
				from, to := input.Map.GetNode(nodeID).GetAddress(), input.Map.GetNode(peerID).GetAddress()
				links = append(links, min(from, to)+" has no contact with "+max(from, to))
			}
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// inspectZones finds the groups that the loss of a zone would stop, if the cluster has enough zones to prevent that.
func (f findings) inspectZones(input Input) {
	liveZones := map[string]bool{}
	for _, node := range input.Map.Nodes {
		// A dead node that reports is about to become active.
		isStaying := node.State == controllerpb.NodeState_ACTIVE || node.State == controllerpb.NodeState_DEAD
		if isStaying && input.Observations.GetNodeReport(node.Id) != nil {
			liveZones[node.Zone] = true
		}
	}
	if len(liveZones) < placement.ReplicaCount {
		return
	}
	for _, group := range input.Map.Groups {
		voterIDs, zones := clustermap.GetVoterNodeIDs(group.Membership), map[string]bool{}
		for _, nodeID := range voterIDs {
			zones[input.Map.GetNode(nodeID).GetZone()] = true
		}
		if len(zones) < min(len(voterIDs), placement.ReplicaCount) {
			f.addGroup("zone_shared", clustermap.FormatGroupID(group.FirstHash),
				"only in "+strings.Join(slices.Sorted(maps.Keys(zones)), " and "))
		}
	}
}

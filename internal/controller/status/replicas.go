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

package clustermap

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// GetHomeNodeID returns the target that leads a partition while the cluster is healthy.
func GetHomeNodeID(group *Group) uint64 {
	if slices.Contains(group.TargetNodeIds, group.HomeNodeId) {
		return group.HomeNodeId
	}
	return group.TargetLeaderId
}

// SetTargetLeader changes which target should lead a partition, but not its home.
func (d *Draft) SetTargetLeader(group *Group, nodeID uint64) {
	edited := d.EditGroup(group)
	edited.HomeNodeId = GetHomeNodeID(group)
	edited.TargetLeaderId = nodeID
}

// GetSuccessions returns, by group ID, the targets in the order in which they should lead: the target leader, its
// successor, and the third. The successors of one node's partitions divide its hash space evenly. They follow from
// the map alone, so the followers of a failed node agree on them without the controller.
func (m *Map) GetSuccessions() map[uint64][]uint64 {
	type inheritance struct{ leaderID, successorID uint64 }
	inheritedWidths, ledWidths := map[inheritance]float64{}, map[uint64]float64{}
	for _, group := range m.GetPartitions() {
		ledWidths[group.TargetLeaderId] += GetWidth(group)
	}
	for _, node := range m.Nodes {
		isEvacuated := node.SlowReason != "" && ledWidths[node.Id] == 0
		if isEvacuated || node.State != controllerpb.NodeState_ACTIVE {
			ledWidths[node.Id]++ // More than any other node, so it comes last.
		}
	}
	successions := make(map[uint64][]uint64, len(m.Groups))
	for _, group := range m.Groups {
		getWidth := func(nodeID uint64) float64 {
			if nodeID == group.TargetLeaderId {
				return -1
			}
			return ledWidths[nodeID] + inheritedWidths[inheritance{group.TargetLeaderId, nodeID}]
		}
		order := slices.Clone(group.TargetNodeIds)
		slices.SortStableFunc(order, func(a, b uint64) int { return cmp.Compare(getWidth(a), getWidth(b)) })
		inheritedWidths[inheritance{order[0], order[1]}] += GetWidth(group)
		successions[group.FirstHash] = order
	}
	return successions
}

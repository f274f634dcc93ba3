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
// successor, and the third. Each partition of a node goes to the follower that is then the least loaded. The order
// follows from the map alone, so the followers of a failed node agree on it without the controller.
func (m *Map) GetSuccessions() map[uint64][]uint64 {
	type inheritance struct{ leaderID, successorID uint64 }
	inheritedWidths, ledWidths := map[inheritance]float64{}, map[uint64]float64{}
	for _, group := range m.GetPartitions() {
		ledWidths[group.TargetLeaderId] += GetWidth(group)
	}
	capacities := m.estimateCapacities(ledWidths)
	successions := make(map[uint64][]uint64, len(m.Groups))
	for _, group := range m.Groups {
		getLoad := func(nodeID uint64) float64 {
			if nodeID == group.TargetLeaderId {
				return -1
			}
			inheritedWidth := inheritedWidths[inheritance{group.TargetLeaderId, nodeID}] + GetWidth(group)
			return (ledWidths[nodeID] + inheritedWidth) / capacities[nodeID]
		}
		order := slices.Clone(group.TargetNodeIds)
		slices.SortStableFunc(order, func(a, b uint64) int { return cmp.Compare(getLoad(a), getLoad(b)) })
		inheritedWidths[inheritance{order[0], order[1]}] += GetWidth(group)
		successions[group.FirstHash] = order
	}
	return successions
}

// estimateCapacities returns the capacity of each active node, relative to a healthy one. A slow or saturated node
// that leads less than the others has no spare capacity: the balancer has left it only what it can serve.
func (m *Map) estimateCapacities(ledWidths map[uint64]float64) map[uint64]float64 {
	const maxSlowCapacity = 0.75
	capacities := make(map[uint64]float64, len(m.Nodes))
	for _, node := range m.Nodes {
		switch {
		case node.State != controllerpb.NodeState_ACTIVE:
		case node.SlowReason != "" || node.IsSaturated:
			capacities[node.Id] = maxSlowCapacity * min(1, ledWidths[node.Id]*float64(len(m.Nodes)))
		default:
			capacities[node.Id] = 1
		}
	}
	return capacities
}

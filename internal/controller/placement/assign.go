package placement

import "slices"

// epsilon absorbs rounding errors in sums of weights, so that equal loads compare as equal.
const epsilon = 1e-12

// AssignPartitions returns balanced assignments for partitions with the given weights. It requires
// at least ReplicaCount nodes, all live. Equal nodes are used in cyclic order, which gives each
// node at most four peers when the weights are equal.
//
// If each node can lead the same number of partitions, adjacent ones get one assignment. A leader then
// sends all entries of a round to the same two followers, so more partitions need no more packets.
func AssignPartitions(nodes []Node, weights []float64) []Assignment {
	if len(weights)%len(nodes) != 0 {
		return assignSeparately(nodes, weights)
	}
	countPerNode := len(weights) / len(nodes)
	combinedWeights := make([]float64, len(nodes))
	for index, weight := range weights {
		combinedWeights[index/countPerNode] += weight
	}
	var assignments []Assignment
	for _, assignment := range assignSeparately(nodes, combinedWeights) {
		assignments = append(assignments, slices.Repeat([]Assignment{assignment}, countPerNode)...)
	}
	return assignments
}

func assignSeparately(nodes []Node, weights []float64) []Assignment {
	partitions := make([]Partition, len(weights))
	for index, weight := range weights {
		partitions[index].Weight = weight
	}
	layout := newEmptyLayout(nodes, partitions)
	for index := range partitions {
		partitions[index].Assignment = layout.chooseAssignment()
		layout.addPartition(index)
	}
	// A new cluster starts in a state from which the balancer would not move anything.
	for len(layout.PlanBalancing()) > 0 {
		for index := range partitions {
			partitions[index].IsBusy = false
		}
		layout = NewLayout(nodes, partitions)
	}
	assignments := make([]Assignment, len(partitions))
	for index, partition := range partitions {
		assignments[index] = partition.Assignment
	}
	return assignments
}

// chooseAssignment takes the least loaded nodes from as many zones as possible.
func (l *Layout) chooseAssignment() Assignment {
	var assignment Assignment
	for position := range ReplicaCount {
		best, bestZoneCount, bestLoad := -1, 0, 0.0
		for _, node := range l.liveNodes {
			if slices.Contains(assignment.Replicas[:position], node) {
				continue
			}
			assignment.Replicas[position] = node
			zoneCount := l.countZones(assignment.Replicas[:position+1])
			load := l.usage[node].Load - l.usage[node].LeaderLoad
			if zoneCount > bestZoneCount || zoneCount == bestZoneCount && load < bestLoad-epsilon {
				best, bestZoneCount, bestLoad = node, zoneCount, load
			}
		}
		assignment.Replicas[position] = best
	}
	assignment.Leader = assignment.Replicas[0]
	for _, node := range assignment.Replicas {
		if l.usage[node].LeaderLoad < l.usage[assignment.Leader].LeaderLoad-epsilon {
			assignment.Leader = node
		}
	}
	return assignment
}

package placement

import (
	"slices"
	"testing"
)

func TestSlowNodeLosesAndRegainsLeadershipWithoutCopies(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 30} {
		nodes, weight := make([]Node, nodeCount), 1/float64(nodeCount)
		var partitions []Partition
		for _, assignment := range AssignPartitions(nodes, slices.Repeat([]float64{weight}, nodeCount)) {
			partitions = append(partitions, Partition{Assignment: assignment, Weight: weight})
		}
		for _, nodes[1].IsSlow = range []bool{true, false} {
			for range 10 {
				layout := NewLayout(nodes, slices.Clone(partitions))
				for _, move := range append(layout.PlanSlowLeaderMoves(), layout.PlanBalancing()...) {
					if move.Replicas != partitions[move.Partition].Replicas {
						t.Errorf("%d nodes: %+v copies a replica", nodeCount, move)
					}
					partitions[move.Partition].Assignment = move.Assignment
				}
			}
			isLeading := slices.ContainsFunc(partitions, func(partition Partition) bool { return partition.Leader == 1 })
			if isLeading == nodes[1].IsSlow {
				t.Errorf("%d nodes: IsSlow and isLeading are both %t", nodeCount, isLeading)
			}
		}
	}
}

func TestFastestReplicaReplacesSlowLeader(t *testing.T) {
	nodes := []Node{{IsSlow: true}, {Latency: 9}, {Latency: 4}}
	var partitions []Partition
	for leader := range nodes {
		partitions = append(partitions, Partition{Assignment: Assignment{[ReplicaCount]int{0, 1, 2}, leader}, Weight: 1})
	}
	if moves := NewLayout(nodes, partitions).PlanSlowLeaderMoves(); len(moves) != 1 || moves[0].Leader != 2 {
		t.Errorf("the moves are %+v, expected one to node 2", moves)
	}
}

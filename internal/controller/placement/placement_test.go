package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// model executes every planned move at once.
type model struct {
	nodes      []Node
	partitions []Partition
}

func newModel(nodeCount, zoneCount int, weights []float64) *model {
	m := &model{}
	m.addNodes(nodeCount, zoneCount)
	for index, assignment := range AssignPartitions(m.nodes, weights) {
		m.partitions = append(m.partitions, Partition{Assignment: assignment, Weight: weights[index]})
	}
	return m
}

func getEqualWeights(count int) []float64 { return slices.Repeat([]float64{1 / float64(count)}, count) }

func (m *model) addNodes(count, zoneCount int) {
	for range count {
		m.nodes = append(m.nodes, Node{Zone: fmt.Sprint(len(m.nodes) % zoneCount)})
	}
}

func (m *model) getLayout() *Layout { return NewLayout(m.nodes, slices.Clone(m.partitions)) }

// converge repairs and balances until nothing moves.
func (m *model) converge(t interface{ Fatalf(string, ...any) }) (moveCount, roundCount int) {
	for ; roundCount < 1000; roundCount++ {
		layout := m.getLayout()
		moves := append(layout.PlanRepairs(), layout.PlanBalancing()...)
		if len(moves) == 0 {
			return moveCount, roundCount
		}
		for _, move := range moves {
			replicas := slices.Sorted(slices.Values(move.Replicas[:]))
			if len(slices.Compact(replicas)) != ReplicaCount || !slices.Contains(replicas, move.Leader) {
				t.Fatalf("move %+v is invalid", move)
			}
			m.partitions[move.Partition].Assignment = move.Assignment
		}
		for node, usage := range layout.usage {
			if usage.incomingCount > MaxIncomingCount {
				t.Fatalf("node %d copies %d replicas at once", node, usage.incomingCount)
			}
		}
		moveCount += len(moves)
	}
	t.Fatalf("the layout still changes after %d rounds", roundCount)
	return moveCount, roundCount
}

func (m *model) checkLimits(t *testing.T, maxLoad float64, maxPeerCount, zoneCount int) {
	t.Helper()
	layout, highestLoad, highestPeerCount := m.getLayout(), 0.0, 0
	for node := range m.nodes {
		highestLoad, highestPeerCount = max(highestLoad, layout.GetRelativeLoad(node)), max(highestPeerCount,
			layout.GetUsage(node).GetPeerCount())
	}
	t.Logf("%d nodes, %d partitions: highest load %.2f of the mean, at most %d peers",
		len(m.nodes), len(m.partitions), highestLoad, highestPeerCount)
	if highestLoad > maxLoad+epsilon || highestPeerCount > maxPeerCount {
		t.Errorf("expected at most load %.2f and %d peers", maxLoad, maxPeerCount)
	}
	for index, partition := range m.partitions {
		if count := layout.countZones(partition.Replicas[:]); count != zoneCount {
			t.Fatalf("partition %d spans %d zones, expected %d", index, count, zoneCount)
		}
	}
}

func TestInitialAssignmentIsEvenAndStable(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5, 8, 10, 100, 1000} {
		m := newModel(nodeCount, 1, getEqualWeights(nodeCount))
		m.checkLimits(t, 1.001, 4, 1)
		if moveCount, _ := m.converge(t); moveCount != 0 {
			t.Errorf("a new cluster of %d nodes makes %d moves", nodeCount, moveCount)
		}
	}
}

func TestInitialAssignmentSpansZones(t *testing.T) {
	for _, zoneCount := range []int{2, 3, 5} {
		newModel(100, zoneCount, getEqualWeights(100)).checkLimits(t, 1.5, MaxPeerCount, min(zoneCount, ReplicaCount))
	}
}

func TestNewZonesReceiveReplicas(t *testing.T) {
	m := newModel(3, 1, getEqualWeights(6))
	m.addNodes(6, 3)
	m.converge(t)
	m.checkLimits(t, 1.5, MaxPeerCount, 3)
}

func TestGrowthSpreadsLoad(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 6, 7, 8, 9, 10, 11, 12, 17, 30, 100, 300} {
		zoneCount := 1
		if nodeCount%3 == 0 {
			zoneCount = 3
		}
		m := newModel(3, zoneCount, getEqualWeights(3))
		m.addNodes(nodeCount-3, zoneCount)
		for isSplitting := true; isSplitting; {
			var ranges []Range
			for _, partition := range m.partitions {
				ranges = append(ranges, Range{Width: partition.Weight, CanSplit: true})
			}
			splits := PlanSplits(ranges, nodeCount)
			for _, index := range splits {
				m.partitions[index].Weight /= 2
				m.partitions = append(m.partitions, m.partitions[index])
			}
			isSplitting = len(splits) > 0
		}
		moveCount, roundCount := m.converge(t)
		t.Logf("%d moves in %d rounds", moveCount, roundCount)
		m.checkLimits(t, 1.5, MaxPeerCount, zoneCount)
	}
}

func TestRepairMovesOnlyTheLostReplicas(t *testing.T) {
	m := newModel(99, 3, getEqualWeights(99))
	m.nodes[7].State, m.nodes[20].State = Leaving, Unreachable
	before := slices.Clone(m.partitions)
	moves := m.getLayout().PlanRepairs()
	if len(moves) != 3 {
		t.Fatalf("got %d repairs, expected the node's 3 replicas", len(moves))
	}
	for _, move := range moves {
		if !slices.Contains(before[move.Partition].Replicas[:], 7) || slices.Contains(move.Replicas[:], 7) ||
			slices.Contains(move.Replicas[:], 20) {
			t.Errorf("move %+v does not replace node 7 by a live node", move)
		}
	}
	m.converge(t)
	m.checkLimits(t, 1.5, MaxPeerCount, 3)
}

func TestRepairNeedsDestinationAndLeader(t *testing.T) {
	m := newModel(3, 1, getEqualWeights(6))
	m.nodes[0].State = Leaving
	if moveCount, _ := m.converge(t); moveCount != 0 {
		t.Errorf("got %d moves without a spare node", moveCount)
	}
	m.addNodes(1, 1)
	for index := range m.partitions {
		m.partitions[index].IsLeaderless = true
	}
	if moveCount, _ := m.converge(t); moveCount != 0 {
		t.Errorf("got %d moves of partitions without a leader", moveCount)
	}
}

func TestMeasurementNoiseMovesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, nodeCount := range []int{3, 5, 100} {
		weights := getEqualWeights(nodeCount)
		m := newModel(nodeCount, 1, weights)
		for range 200 {
			for index, weight := range weights {
				m.partitions[index].Weight = weight * (0.85 + 0.3*random.Float64())
			}
			if moveCount, _ := m.converge(t); moveCount != 0 {
				t.Fatalf("15%% of noise caused %d moves on %d nodes", moveCount, nodeCount)
			}
		}
	}
}

func TestSkewedLoadIsBalanced(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	m := newModel(1000, 1, getEqualWeights(1000))
	for index := range m.partitions {
		m.partitions[index].Weight *= 0.3 + 1.4*random.Float64()
	}
	moveCount, roundCount := m.converge(t)
	t.Logf("%d moves in %d rounds", moveCount, roundCount)
	m.checkLimits(t, 1.5, MaxPeerCount, 1)
}

func TestBalancingTerminatesAndEmptiesLeavingNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 4).Draw(t, "zoneCount")
		m := newModel(rapid.IntRange(3, 12).Draw(t, "nodeCount"), zoneCount,
			rapid.SliceOfN(rapid.Float64Range(0, 1), 1, 40).Draw(t, "weights"))
		m.addNodes(rapid.IntRange(1, 12).Draw(t, "addedCount"), zoneCount)
		leaving := rapid.IntRange(0, len(m.nodes)-1).Draw(t, "leaving")
		m.nodes[leaving].State = Leaving
		m.converge(t)
		if partitions := m.getLayout().usage[leaving].partitions; len(partitions) > 0 {
			t.Fatalf("the leaving node keeps partitions %v", partitions)
		}
	})
}

func TestPlanSplits(t *testing.T) {
	newRanges := func(first Range) []Range {
		first.CanSplit = true
		return append([]Range{first}, slices.Repeat([]Range{{Width: (1 - first.Width) / 5, CanSplit: true}}, 5)...)
	}
	for name, test := range map[string]struct {
		first    Range
		expected []int
	}{
		"idle":                   {Range{Width: 1.0 / 6}, nil},
		"light load":             {Range{Width: 1.0 / 6, RequestsPerSecond: 4000}, nil},
		"heavy load":             {Range{Width: 1.0 / 6, RequestsPerSecond: 20000}, []int{0}},
		"large commits":          {Range{Width: 1.0 / 6, BytesPerSecond: 100 << 20}, []int{0}},
		"one hot session":        {Range{Width: 1.0 / 24, RequestsPerSecond: 20000}, nil},
		"dominant session":       {Range{Width: 1.0 / 6, RequestsPerSecond: 20000, IsLoadIndivisible: true}, nil},
		"most of the hash space": {Range{Width: 0.6}, []int{0}},
		"already splitting":      {Range{Width: 0.6, IsSplitting: true}, nil},
	} {
		if splits := PlanSplits(newRanges(test.first), 3); !slices.Equal(splits, test.expected) {
			t.Errorf("%s: got splits %v, expected %v", name, splits, test.expected)
		}
	}
}

func TestEvenLoadSplitsOnlyUpToTheIntendedCount(t *testing.T) {
	for _, test := range []struct {
		nodeCount, expectedCount int
		load                     float64
	}{
		{3, 6, 300000}, {3, 12, 700000}, {5, 20, 30000}, {100, 400, 130000}, {1000, 1000, 3000000}, {5, 5, 100},
	} {
		share := 1 / float64(test.nodeCount)
		ranges := slices.Repeat([]Range{{Width: share, RequestsPerSecond: share * test.load, CanSplit: true}},
			test.nodeCount)
		for splits := []int{}; splits != nil; splits = PlanSplits(ranges, test.nodeCount) {
			for _, index := range splits {
				ranges[index].Width /= 2
				ranges[index].RequestsPerSecond /= 2
				ranges = append(ranges, ranges[index])
			}
		}
		if len(ranges) != test.expectedCount {
			t.Errorf("%+v: got %d partitions", test, len(ranges))
		}
	}
}

func TestLeaderOfSeveralPartitionsHasTwoFollowers(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 15, 100} {
		m := newModel(nodeCount, 1, getEqualWeights(GetPartitionCount(nodeCount)))
		m.checkLimits(t, 1.001, 4, 1)
		replicas := map[int][ReplicaCount]int{}
		for _, partition := range m.partitions {
			if known, isKnown := replicas[partition.Leader]; isKnown && known != partition.Replicas {
				t.Errorf("node %d of %d leads on nodes %v and %v",
					partition.Leader, nodeCount, known, partition.Replicas)
			}
			replicas[partition.Leader] = partition.Replicas
		}
	}
}

// newSpareLayout has one partition on nodes firstReplica, 1 and 2. Nodes 0, 3 and 4 share a zone, as do 1 and 5.
func newSpareLayout(firstReplica int, impairedNodes, failedNodes []int) *Layout {
	nodes := []Node{{Zone: "a", State: Leaving}, {Zone: "b"}, {Zone: "c"}, {Zone: "a"}, {Zone: "a"}, {Zone: "b"}}
	for _, node := range impairedNodes {
		nodes[node].IsImpaired = true
	}
	assignment := Assignment{Replicas: [ReplicaCount]int{firstReplica, 1, 2}, Leader: 1}
	layout := NewLayout(nodes, []Partition{{Assignment: assignment, Weight: 1}})
	for _, node := range failedNodes {
		layout.AddFailedDestination(0, node)
	}
	return layout
}

func TestRepairUsesImpairedAndFailedDestinationsLast(t *testing.T) {
	for _, test := range []struct {
		impairedNodes, failedNodes []int
		expectedNode               int
	}{
		{nil, []int{3}, 4},
		{nil, []int{3, 4}, 5},
		{[]int{3, 4}, nil, 5},
		{[]int{5}, []int{3, 4}, 5},
		{nil, []int{4, 3, 5}, 4},
	} {
		moves := newSpareLayout(0, test.impairedNodes, test.failedNodes).PlanRepairs()
		if len(moves) != 1 || moves[0].Replicas[0] != test.expectedNode {
			t.Errorf("%+v: the moves are %+v", test, moves)
		}
	}
}

func TestBalancingSkipsImpairedAndFailedDestinations(t *testing.T) {
	if moves := newSpareLayout(5, []int{3}, []int{4}).PlanBalancing(); len(moves) != 0 {
		t.Errorf("the moves are %+v, expected none", moves)
	}
	moves := newSpareLayout(5, []int{3}, nil).PlanBalancing()
	if len(moves) != 1 || !slices.Contains(moves[0].Replicas[:], 4) {
		t.Errorf("the moves are %+v, expected one to node 4", moves)
	}
}

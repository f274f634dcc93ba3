package balancer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// ring gives each node's partitions the next two nodes as followers, and executes transfers at once.
type ring struct {
	nodes      []Node
	partitions []Partition
}

func newRing(nodeCount, partitionsPerNode int, utilization float64) *ring {
	r := &ring{nodes: make([]Node, nodeCount)}
	for index := range nodeCount * partitionsPerNode {
		home := index / partitionsPerNode
		r.partitions = append(r.partitions, Partition{
			Weight: 1 / float64(nodeCount*partitionsPerNode), Leader: home, Home: home,
			Replicas: []int{home, (home + 1) % nodeCount, (home + 2) % nodeCount},
		})
	}
	for index, load := range GetLoads(nodeCount, r.partitions) {
		r.nodes[index] = Node{IsLive: true, Cost: max(minCost, utilization/load)}
	}
	return r
}

func (r *ring) failNode(failed int) {
	r.nodes[failed].IsLive = false
	for index, partition := range r.partitions {
		if partition.Leader == failed {
			survivors := slices.DeleteFunc(slices.Clone(partition.Replicas), func(node int) bool {
				return node == failed
			})
			r.partitions[index].Leader = survivors[index%2]
		}
	}
}

func (r *ring) converge(t interface{ Fatalf(string, ...any) }) (roundCount int) {
	for ; roundCount < 500; roundCount++ {
		for index, partition := range r.partitions {
			isLeader := func(node int) bool { return node == partition.Leader }
			r.partitions[index].Receivers = slices.DeleteFunc(slices.Clone(partition.Replicas), isLeader)
		}
		transfers := PlanTransfers(r.nodes, r.partitions)
		if len(transfers) == 0 {
			return roundCount
		}
		isSource, isReceiver := map[int]bool{}, map[int]bool{}
		for _, transfer := range transfers {
			partition := &r.partitions[transfer.Partition]
			if isSource[partition.Leader] || isReceiver[transfer.Receiver] {
				t.Fatalf("a node gives or receives two leaderships in %v", transfers)
			}
			isSource[partition.Leader], isReceiver[transfer.Receiver] = true, true
			partition.Leader = transfer.Receiver
		}
	}
	t.Fatalf("leaderships still move after %d rounds", roundCount)
	return roundCount
}

func (r *ring) expectLeaderCounts(t *testing.T, expected ...int) {
	t.Helper()
	counts := make([]int, len(r.nodes))
	for _, partition := range r.partitions {
		counts[partition.Leader]++
	}
	if !slices.Equal(counts[:len(expected)], expected) {
		t.Errorf("the nodes lead %v partitions, expected %v", counts, expected)
	}
}

func TestLostLoadSpreadsOverFourSurvivorsAndReturnsHome(t *testing.T) {
	for _, nodeCount := range []int{5, 15, 100} {
		for _, utilization := range []float64{0, 0.3, 0.9} {
			r := newRing(nodeCount, 4, utilization)
			r.failNode(0)
			if roundCount := r.converge(t); roundCount > 2 {
				t.Errorf("%d nodes: the load spread in %d rounds, expected at most 2", nodeCount, roundCount)
			}
			r.expectLeaderCounts(t, 0, 5, 5, 5, 5)
			r.nodes[0].IsLive = true
			r.converge(t)
			for index, partition := range r.partitions {
				if partition.Leader != partition.Home {
					t.Errorf("%d nodes: partition %d is %+v after the return", nodeCount, index, partition)
				}
			}
		}
	}
}

func TestSlowNodeLosesOnlyWhatOthersHaveRoomFor(t *testing.T) {
	for utilization, expectedCount := range map[float64]int{0: 0, 0.3: 0, 0.5: 0, 0.6: 4, 0.9: 4} {
		r := newRing(5, 4, utilization)
		r.nodes[0].IsSlow = true
		r.converge(t)
		r.expectLeaderCounts(t, expectedCount)
	}
}

func TestSlowNodeLeadsAgainWhenOthersLackRoom(t *testing.T) {
	r := newRing(5, 4, 0.5)
	r.nodes[1].IsSlow = true
	r.converge(t)
	r.expectLeaderCounts(t, 5, 0)
	r.failNode(3)
	r.converge(t)
	if !slices.ContainsFunc(r.partitions, func(partition Partition) bool { return partition.Leader == 1 }) {
		t.Error("the slow node leads nothing beside overloaded nodes")
	}
}

// measure reports for duration that node 0 has utilization and latencyFactor times the others' latency.
func (r *ring) measure(t *testing.T, model *CostModel, duration time.Duration, utilization, latencyFactor float64) {
	const step = 250 * time.Millisecond
	for range duration / step {
		var measurements []Measurement
		for index, load := range GetLoads(len(r.nodes), r.partitions) {
			measurements = append(measurements,
				Measurement{NodeID: uint64(index), Load: load, Utilization: 0.85, CommitSeconds: 0.01})
		}
		measurements[0].Utilization, measurements[0].CommitSeconds = utilization, 0.01*latencyFactor
		model.UpdateNodes(r.nodes, measurements, step)
		r.converge(t)
	}
}

func TestOnlyABusyNodeWithABacklogLosesLoadAndLaterRegainsIt(t *testing.T) {
	r, model := newRing(5, 4, 0.85), &CostModel{}
	r.measure(t, model, time.Minute, 1, 1.5)
	r.measure(t, model, time.Second, 1, 3)
	r.measure(t, model, time.Minute, 0.5, 10)
	r.expectLeaderCounts(t, 4, 4, 4, 4, 4)
	r.measure(t, model, 750*time.Millisecond, 1, 9)
	r.expectLeaderCounts(t, 2)
	r.measure(t, model, time.Minute, 1, 10)
	r.expectLeaderCounts(t, 0, 5, 5, 5, 5)
	r.measure(t, model, time.Minute, 0.85, 1)
	r.expectLeaderCounts(t, 4, 4, 4, 4, 4)
}

func TestSlowNodeRegainsOneLeadershipAtATime(t *testing.T) {
	r, model := newRing(5, 4, 0.85), &CostModel{}
	r.measure(t, model, time.Minute, 1, 10)
	r.expectLeaderCounts(t, 0)
	r.nodes[0].IsSlow = true
	const step = 250 * time.Millisecond
	leaderCount, lastGainTime := 0, -settlingTime
	for now := time.Duration(0); now < time.Minute; now += step {
		var measurements []Measurement
		for index, load := range GetLoads(len(r.nodes), r.partitions) {
			measurements = append(measurements,
				Measurement{NodeID: uint64(index), Load: load, Utilization: 0.85, CommitSeconds: 0.01})
		}
		measurements[0].LeaderCount = leaderCount
		model.UpdateNodes(r.nodes, measurements, step)
		for _, transfer := range PlanTransfers(r.nodes, r.partitions) {
			partition := &r.partitions[transfer.Partition]
			partition.Receivers[slices.Index(partition.Receivers, transfer.Receiver)] = partition.Leader
			partition.Leader = transfer.Receiver
			if transfer.Receiver != 0 {
				continue
			}
			if now-lastGainTime < settlingTime {
				t.Fatalf("the node gained leaderships at %v and %v", lastGainTime, now)
			}
			leaderCount++
			lastGainTime = now
		}
	}
	r.expectLeaderCounts(t, 4)
}

func TestElectionExcusesOnlyANewBacklog(t *testing.T) {
	for _, before := range []nodeCost{{}, {penalty: 0.2, isSaturated: true}} {
		before.timeSinceElection = time.Hour
		measured := Measurement{Utilization: 1, CommitSeconds: 0.5, HasWonElection: true}
		after := before.addMeasurement(measured, 0.01, 250*time.Millisecond)
		if hasRisen := after.penalty > before.penalty; hasRisen != before.isSaturated {
			t.Errorf("the penalty went from %v to %v", before.penalty, after.penalty)
		}
	}
}

func TestPartitionThatOverloadsAnyNodeStaysAlone(t *testing.T) {
	r := newRing(15, 4, 0.85)
	r.partitions[0].Weight *= 10
	r.measure(t, &CostModel{}, time.Minute, 1, 50)
	r.expectLeaderCounts(t, 1)
	if leader := r.partitions[0].Leader; leader != 0 {
		t.Errorf("the hot partition moved to node %d", leader)
	}
}

func TestMeasurementNoiseMovesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		r := newRing(5, 4, 0.5)
		for index := range r.partitions {
			r.partitions[index].Weight *= 0.9 + 0.2*random.Float64()
		}
		if roundCount := r.converge(t); roundCount != 0 {
			t.Fatalf("noise caused %d rounds of transfers", roundCount)
		}
	}
}

func TestBalancingEndsAndNeverRaisesTheHighestPressure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRing(rapid.IntRange(3, 12).Draw(t, "nodeCount"), rapid.IntRange(1, 4).Draw(t, "partitionsPerNode"), 0.5)
		for index := range r.partitions {
			r.partitions[index].Weight *= rapid.Float64Range(0.1, 5).Draw(t, "weight")
		}
		for index := range r.nodes {
			r.nodes[index].Penalty = rapid.Float64Range(0, 1).Draw(t, "penalty")
			r.nodes[index].IsSlow = rapid.Bool().Draw(t, "isSlow")
		}
		getHighestPressure := func() (highest float64) {
			p := newPlanner(r.nodes, r.partitions)
			for index := range r.nodes {
				highest = max(highest, p.getPressure(index, 0))
			}
			return highest
		}
		before := getHighestPressure()
		r.converge(t)
		if after := getHighestPressure(); after > before+1e-12 {
			t.Fatalf("the highest pressure rose from %v to %v", before, after)
		}
	})
}

func TestSettlingNodeReceivesOnlyToRelieveABacklog(t *testing.T) {
	partitions := slices.Repeat([]Partition{{Weight: 0.25, Replicas: []int{0, 1}, Receivers: []int{1}}}, 4)
	for _, hasBacklog := range []bool{false, true} {
		for _, isSaturated := range []bool{false, true} {
			transfers := PlanTransfers([]Node{
				{IsLive: true, Cost: 0.25, HasBacklog: hasBacklog},
				{IsLive: true, Cost: 0.25, IsSlow: true, IsSettling: true, IsSaturated: isSaturated},
			}, partitions)
			if isExpected := hasBacklog && !isSaturated; (len(transfers) > 0) != isExpected {
				t.Errorf("transfers = %v with hasBacklog=%t and isSaturated=%t", transfers, hasBacklog, isSaturated)
			}
		}
	}
}

func TestBacklogHasNoPenaltyJustAfterItsLoadHasJumped(t *testing.T) {
	for requestRate, expected := range map[float64]bool{800: true, 1000: true, 2500: false} {
		before := nodeCost{timeSinceElection: time.Hour, meanRequestRate: 1000}
		measured := Measurement{Utilization: 1, CommitSeconds: 0.5, RequestRate: requestRate}
		after := before.addMeasurement(measured, 0.01, 250*time.Millisecond)
		if hasPenalty := after.penalty > 0; hasPenalty != expected {
			t.Errorf("at %v/s, the penalty is %v; expected any: %v", requestRate, after.penalty, expected)
		}
		for range 16 {
			after = after.addMeasurement(measured, 0.01, 250*time.Millisecond)
		}
		if after.penalty == 0 {
			t.Errorf("at a load of %v, there is no penalty after 4 s", requestRate)
		}
	}
}

func TestSaturatedNodeReceivesNothingJustAfterItWasRelieved(t *testing.T) {
	model := CostModel{nodes: map[uint64]nodeCost{
		1: {penalty: 0.5, isSaturated: true, leaderCount: 4, timeSinceTransfer: time.Hour},
	}}
	nodes := make([]Node, 1)
	model.UpdateNodes(nodes, []Measurement{{NodeID: 1, LeaderCount: 3, Utilization: 1}}, 250*time.Millisecond)
	if !nodes[0].IsSettling {
		t.Errorf("got %+v; expected IsSettling", nodes[0])
	}
}

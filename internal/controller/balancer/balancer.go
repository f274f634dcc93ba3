// Package balancer decides which replica leads each partition. It handles failures, returns, joins, hot partitions
// and slow nodes by one rule, and is pure: equal input gives equal output.
//
// A node's pressure is the utilization that is predicted for a load. A step takes one leadership from a node, along
// a chain of neighbors if necessary, and is made only if every other node of the chain ends clearly below the
// pressure that the first had. The highest pressure among the nodes involved therefore never rises, and no step is
// reversed while the measurements are constant. journal/balancer.md has the alternatives.
package balancer

import (
	"cmp"
	"slices"
)

const (
	// BusyUtilization is the utilization above which a node has no spare capacity.
	BusyUtilization = 0.75
	// A slow node has at least slowPressure, so the others take its leaderships only while they stay below that.
	// Above it, their additional load costs more latency than a slow leader usually does.
	slowPressure = 0.6
	// A penalty raises a node's load to at most maxPenalizedLoad times the mean. That suffices to move all its
	// leaderships, but never passes a partition that is too hot for any node from one to the next.
	maxPenalizedLoad = 1.4
	// leaderCost is what leading adds to the cost of a replica, in units of that cost.
	leaderCost = 3
	// minGain is the hysteresis, as a fraction of the pressure of a chain's first node.
	minGain        = 0.04
	maxChainLength = 3
)

// Node is a machine that can lead.
type Node struct {
	// IsLive is false for a node that is unreachable or leaving.
	IsLive bool
	// IsSlow reports latencies that are well above those of the other nodes.
	IsSlow bool
	// IsTransferring reports that the node gives or receives a leadership. It takes part in one step at a time.
	IsTransferring bool
	// HasBacklog reports that commits wait for the node. It then receives no leadership, and gives
	// the next one without waiting for the last.
	HasBacklog bool
	// IsSaturated reports a recent backlog. It affects only the order of succession.
	IsSaturated bool
	// IsSettling reports that a slow or saturated node has just gained or lost a leadership. It receives one only when
	// the measurements show that it has room, or if it is not saturated and the transfer relieves a backlog.
	IsSettling bool
	// Cost is the utilization per unit of load. It is positive; see CostModel.
	Cost float64
	// Penalty is the fraction by which this node appears to be more expensive than that.
	Penalty float64
}

// Partition names nodes by their index.
type Partition struct {
	// Weight is the partition's share of the cluster's load.
	Weight   float64
	Replicas []int
	Leader   int
	// Home is the replica that leads in a healthy cluster. Partitions with one home usually have the same
	// followers, and so share their packets while it leads them.
	Home int
	// Receivers are the followers that could lead now.
	Receivers []int
}

// Transfer gives the leadership of a partition to a node. Both are indexes.
type Transfer struct{ Partition, Receiver int }

// GetLoads returns the load of each node.
func GetLoads(nodeCount int, partitions []Partition) []float64 {
	loads := make([]float64, nodeCount)
	for _, partition := range partitions {
		loads[partition.Leader] += leaderCost * partition.Weight
		for _, node := range partition.Replicas {
			loads[node] += partition.Weight
		}
	}
	return loads
}

// PlanTransfers returns the next steps, starting from the nodes with the highest pressure. In them, each node
// gives at most one leadership and receives at most one.
func PlanTransfers(nodes []Node, partitions []Partition) []Transfer {
	p := newPlanner(nodes, partitions)
	sources := make([]int, len(nodes))
	for index := range sources {
		sources[index] = index
	}
	slices.SortStableFunc(sources, func(a, b int) int { return cmp.Compare(p.getPressure(b, 0), p.getPressure(a, 0)) })
	var transfers []Transfer
	for _, source := range sources {
		if p.nodes[source].IsTransferring && !p.nodes[source].HasBacklog {
			continue
		}
		search := chainSearch{
			planner: p, pressureLimit: (1 - minGain) * p.getPressure(source, 0),
			relievesBacklog: p.nodes[source].HasBacklog,
		}
		search.extendChain(chain{}, source, 0)
		for _, transfer := range search.best.transfers {
			p.nodes[partitions[transfer.Partition].Leader].IsTransferring = true
			p.nodes[transfer.Receiver].IsTransferring = true
		}
		transfers = append(transfers, search.best.transfers...)
	}
	return transfers
}

type planner struct {
	nodes      []Node
	partitions []Partition
	loads      []float64
	// meanLoad is that of the live nodes.
	meanLoad float64
	// ledPartitions holds the indexes of the partitions that each node leads.
	ledPartitions [][]int
}

func newPlanner(nodes []Node, partitions []Partition) *planner {
	p := &planner{
		nodes: slices.Clone(nodes), partitions: partitions, loads: GetLoads(len(nodes), partitions),
		ledPartitions: make([][]int, len(nodes)),
	}
	for index, partition := range partitions {
		p.ledPartitions[partition.Leader] = append(p.ledPartitions[partition.Leader], index)
	}
	liveCount := 0
	for index, node := range nodes {
		if node.IsLive {
			p.meanLoad += p.loads[index]
			liveCount++
		}
	}
	p.meanLoad /= float64(max(1, liveCount))
	return p
}

// getPressure returns the pressure of a node that leads addedWeight more than now.
func (p *planner) getPressure(index int, addedWeight float64) float64 {
	node := p.nodes[index]
	load := p.loads[index] + leaderCost*addedWeight
	pressure := node.Cost * max(load, min(load*(1+node.Penalty), maxPenalizedLoad*p.meanLoad))
	if node.IsSlow {
		pressure = max(pressure, slowPressure)
	}
	return pressure
}

// chain is a sequence of transfers in which each receiver is the source of the next.
type chain struct {
	transfers []Transfer
	// displacedCount is the change in the number of partitions that are not led by their home.
	displacedCount int
	// lastPressure is that of the last receiver after the transfers.
	lastPressure float64
}

func (c chain) isBetterThan(other chain) bool {
	return len(other.transfers) == 0 || cmp.Or(
		cmp.Compare(c.displacedCount, other.displacedCount),
		cmp.Compare(len(c.transfers), len(other.transfers)),
		cmp.Compare(c.lastPressure, other.lastPressure),
	) < 0
}

// chainSearch finds the best chain whose receivers all end below pressureLimit.
type chainSearch struct {
	*planner
	pressureLimit float64
	// relievesBacklog is the HasBacklog of the chain's first node.
	relievesBacklog bool
	best            chain
}

// canReceive is false for a source of prefix, which would close a cycle.
func (s *chainSearch) canReceive(prefix chain, index int) bool {
	node := s.nodes[index]
	isSource := func(transfer Transfer) bool { return s.partitions[transfer.Partition].Leader == index }
	isSettling := node.IsSettling && (node.IsSaturated || !s.relievesBacklog)
	hasRoom := node.IsLive && !node.HasBacklog && !isSettling
	return hasRoom && !node.IsTransferring && !slices.ContainsFunc(prefix.transfers, isSource)
}

// extendChain tries each transfer from source, to which prefix has given receivedWeight.
func (s *chainSearch) extendChain(prefix chain, source int, receivedWeight float64) {
	for _, index := range s.ledPartitions[source] {
		partition := &s.partitions[index]
		if len(prefix.transfers) > 0 && s.getPressure(source, receivedWeight-partition.Weight) >= s.pressureLimit {
			continue
		}
		for _, receiver := range partition.Receivers {
			if !s.canReceive(prefix, receiver) {
				continue
			}
			next := chain{
				transfers:      append(slices.Clip(prefix.transfers), Transfer{index, receiver}),
				displacedCount: prefix.displacedCount,
				lastPressure:   s.getPressure(receiver, partition.Weight),
			}
			switch partition.Home {
			case source:
				next.displacedCount++
			case receiver:
				next.displacedCount--
			}
			switch {
			case next.lastPressure < s.pressureLimit && next.isBetterThan(s.best):
				s.best = next
			case next.lastPressure >= s.pressureLimit && len(next.transfers) < maxChainLength:
				s.extendChain(next, receiver, partition.Weight)
			}
		}
	}
}

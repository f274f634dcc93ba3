// Package placement decides which nodes hold each partition, which of them leads it in a healthy cluster,
// and which partitions split. Package balancer moves the actual leaderships. Both are pure.
//
// A node's load is the weight of its replicas plus, once more, the weight of those that it leads.
// Every balancing move lowers the sum over all nodes of load² + 3 leaderLoad² by a margin, so
// balancing terminates and never reverses a move while the weights are constant.
package placement

import "slices"

// ReplicaCount is the number of replicas of a group.
const ReplicaCount = 3

// MaxPeerCount is the number of peers above which a node gets another one only to repair a replica,
// to spread a partition over zones, or to correct a large imbalance.
const MaxPeerCount = 12

// leaderLoadFactor weighs the leader load in the sum of squares. With 1, a node with two leaders and
// a node with four followers are a local minimum.
const leaderLoadFactor = 3

// The costs of an assignment besides its load, in units of the mean node load.
const (
	peerCost       = 0.02 // per pair of nodes that share no other partition
	excessPeerCost = 0.2  // in addition, if one of the pair has MaxPeerCount peers
	copyCost       = 0.05 // for copying a replica instead of transferring leadership
	minimumGain    = 0.1  // the hysteresis
)

// NodeState says whether a node keeps and receives replicas.
type NodeState int

// The node states.
const (
	// Live nodes keep and receive replicas.
	Live NodeState = iota
	// Unreachable nodes keep their replicas and receive none.
	Unreachable
	// Leaving nodes lose their replicas.
	Leaving
)

// Node is a machine that can hold replicas.
type Node struct {
	Zone  string
	State NodeState
	// IsFull reports that the node has no capacity for a replica that only improves the balance.
	IsFull bool
	// IsImpaired reports that the node's disk is full or failing.
	IsImpaired bool
}

// Assignment names the nodes of a group by their index in the node list.
type Assignment struct {
	Replicas [ReplicaCount]int
	// Leader is one of Replicas.
	Leader int
}

// Partition is a group with its target assignment.
type Partition struct {
	Assignment
	// Weight is the partition's share of the cluster's load.
	Weight float64
	// Incoming lists the nodes that are still copying a replica.
	Incoming []int
	// IsBusy excludes the partition from balancing: it is moving or splitting.
	IsBusy bool
	// IsLeaderless excludes the partition from all moves, because nothing could execute them.
	IsLeaderless bool
	// failedDestinations lists the nodes on which a copy has recently stalled, oldest first.
	failedDestinations []int
}

// Move is a new assignment for the partition with index Partition.
type Move struct {
	Partition int
	Assignment
}

// NodeUsage is what the assignments put on one node.
type NodeUsage struct {
	Load, LeaderLoad float64
	// peers counts the partitions shared with each other node.
	peers         map[int]int
	partitions    []int
	incomingCount int
}

// GetPeerCount returns the number of nodes that share a partition with this one.
func (u *NodeUsage) GetPeerCount() int { return len(u.peers) }

// Layout holds the assignments of all partitions and the resulting usage of all nodes.
type Layout struct {
	nodes      []Node
	partitions []Partition
	usage      []NodeUsage
	liveNodes  []int
	// meanLoad and meanLeaderLoad are the shares of one live node.
	meanLoad, meanLeaderLoad float64
	// copyCount is the number of replicas being copied.
	copyCount int
}

// NewLayout computes the usage of nodes. It takes ownership of partitions.
func NewLayout(nodes []Node, partitions []Partition) *Layout {
	layout := newEmptyLayout(nodes, partitions)
	for index, partition := range partitions {
		layout.addPartition(index)
		layout.updateCopyCounts(&partition, 1)
	}
	return layout
}

// updateCopyCounts adds (sign 1) or subtracts (sign -1) a partition's incoming replicas.
func (l *Layout) updateCopyCounts(partition *Partition, sign int) {
	for _, node := range partition.Incoming {
		if l.nodes[node].State == Live && !partition.IsLeaderless {
			l.usage[node].incomingCount += sign
			l.copyCount += sign
		}
	}
}

// IgnoreCopies excludes the incoming replicas of the partition with index from the limits on concurrent copies.
func (l *Layout) IgnoreCopies(index int) {
	l.updateCopyCounts(&l.partitions[index], -1)
	l.partitions[index].Incoming = nil
}

// AddFailedDestination makes node the last choice for a replica of the partition with index.
func (l *Layout) AddFailedDestination(index, node int) {
	l.partitions[index].failedDestinations = append(l.partitions[index].failedDestinations, node)
}

func newEmptyLayout(nodes []Node, partitions []Partition) *Layout {
	layout := &Layout{nodes: nodes, partitions: partitions, usage: make([]NodeUsage, len(nodes))}
	for index, node := range nodes {
		layout.usage[index].peers = map[int]int{}
		if node.State == Live {
			layout.liveNodes = append(layout.liveNodes, index)
		}
	}
	for _, partition := range partitions {
		layout.meanLoad += (ReplicaCount + 1) * partition.Weight / float64(max(1, len(layout.liveNodes)))
		layout.meanLeaderLoad += partition.Weight / float64(max(1, len(layout.liveNodes)))
	}
	return layout
}

// GetUsage returns the usage of a node.
func (l *Layout) GetUsage(node int) *NodeUsage { return &l.usage[node] }

// GetRelativeLoad returns a node's load divided by the mean load of the live nodes.
func (l *Layout) GetRelativeLoad(node int) float64 {
	if l.meanLoad == 0 {
		return 0
	}
	return l.usage[node].Load / l.meanLoad
}

func (l *Layout) addPartition(index int) {
	l.updateUsage(&l.partitions[index], 1)
	for _, node := range l.partitions[index].Replicas {
		l.usage[node].partitions = append(l.usage[node].partitions, index)
	}
}

// updateUsage adds (sign 1) or subtracts (sign -1) a partition's load and peer pairs.
func (l *Layout) updateUsage(partition *Partition, sign int) {
	weight := float64(sign) * partition.Weight
	l.usage[partition.Leader].Load += weight
	l.usage[partition.Leader].LeaderLoad += weight
	for _, node := range partition.Replicas {
		usage := &l.usage[node]
		usage.Load += weight
		for _, peer := range partition.Replicas {
			if peer == node {
				continue
			}
			usage.peers[peer] += sign
			if usage.peers[peer] == 0 {
				delete(usage.peers, peer)
			}
		}
	}
}

// applyMove changes a partition's assignment and marks it as busy.
func (l *Layout) applyMove(move Move) {
	partition := &l.partitions[move.Partition]
	l.updateUsage(partition, -1)
	for _, node := range partition.Replicas {
		l.usage[node].partitions = slices.DeleteFunc(l.usage[node].partitions, func(index int) bool {
			return index == move.Partition
		})
	}
	for _, node := range move.Replicas {
		if !slices.Contains(partition.Replicas[:], node) {
			l.usage[node].incomingCount++
			l.copyCount++
		}
	}
	partition.Assignment, partition.IsBusy = move.Assignment, true
	l.addPartition(move.Partition)
}

// getCost returns the increase of the sum of squares per unit of weight, plus the peer costs, that
// results from adding a partition with this assignment. The usage must exclude that partition.
func (l *Layout) getCost(assignment Assignment) float64 {
	cost := l.getLeaderCost(assignment.Leader)
	for position, node := range assignment.Replicas {
		cost += l.usage[node].Load
		for _, peer := range assignment.Replicas[:position] {
			if l.usage[node].peers[peer] > 0 {
				continue
			}
			cost += peerCost * l.meanLoad
			if max(len(l.usage[node].peers), len(l.usage[peer].peers)) >= MaxPeerCount {
				cost += excessPeerCost * l.meanLoad
			}
		}
	}
	return cost
}

func (l *Layout) getLeaderCost(node int) float64 {
	return l.usage[node].Load + leaderLoadFactor*l.usage[node].LeaderLoad
}

// countZones returns the number of distinct zones among replicas.
func (l *Layout) countZones(replicas []int) int {
	count := 0
	for position, node := range replicas {
		if !slices.ContainsFunc(replicas[:position], func(other int) bool {
			return l.nodes[other].Zone == l.nodes[node].Zone
		}) {
			count++
		}
	}
	return count
}

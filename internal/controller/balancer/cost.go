package balancer

import (
	"math"
	"slices"
	"time"
)

const (
	// minCost keeps pressures proportional to loads if no node reports a utilization.
	minCost          = 1e-6
	costTimeConstant = 4 * time.Second
	// A busy node has a backlog if its commits take backlogFactor times as long as the median node's.
	backlogFactor = 2
	// A node's penalty is 0 to 1. It crosses that range in adjustmentTime: upward while its commits take four
	// times as long as a backlog requires, and downward while the node is faster than the median. The rise is
	// logarithmic, so a burst hardly counts and an overload counts at once. Otherwise it falls in forgettingTime.
	adjustmentTime, forgettingTime = 2 * time.Second, time.Minute
	// settlingTime after a node has won an unplanned election, its backlog may still be that of the failover.
	// That excuses no node that was already saturated. It is also the time in which a new leadership shows its effect.
	settlingTime = 2500 * time.Millisecond
	// A load has jumped while it is jumpFactor times its mean of about jumpTime, in which the queues of all nodes fill.
	jumpFactor, jumpTime = 1.25, settlingTime
	// A node is saturated from a penalty of saturatedPenalty, which can cost it a leadership, until it has none.
	saturatedPenalty = 0.1
)

// Measurement describes a node's last second. A value of 0 is unknown.
type Measurement struct {
	NodeID                           uint64
	LeaderCount                      int
	Load, Utilization, CommitSeconds float64
	// RequestRate is that of the partitions that the node leads, per second.
	RequestRate float64
	// WaitsForFollower reports that the node's quorum needs a follower whose own commits take even longer.
	WaitsForFollower bool
	// HasWonElection reports a leadership that the node has just gained without a transfer.
	HasWonElection bool
}

// CostModel estimates Node.Cost. The zero value is valid.
//
// A single node's utilization says little about its capacity, because small replication rounds use up spare CPU
// time: it is nearly the same at half of the capacity and above it. So all nodes have the cluster's mean cost,
// and only a backlog shows that one has less capacity than the others.
type CostModel struct {
	// These are exponential moving averages of the cluster's sums. Their ratio has no initial bias.
	utilization, load float64
	nodes             map[uint64]nodeCost
}

type nodeCost struct {
	// penalty is the fraction by which the node's cost exceeds the common one.
	penalty                              float64
	hasBacklog                           bool
	isSaturated                          bool
	leaderCount                          int
	timeSinceElection, timeSinceTransfer time.Duration
	// meanRequestRate is an exponential moving average of Measurement.RequestRate.
	meanRequestRate float64
}

func (n nodeCost) addMeasurement(measured Measurement, medianSeconds float64, elapsed time.Duration) nodeCost {
	n.timeSinceElection += elapsed
	if measured.HasWonElection && !n.isSaturated {
		n.timeSinceElection = 0
	}
	n.timeSinceTransfer += elapsed
	if measured.LeaderCount != n.leaderCount {
		n.timeSinceTransfer = 0
	}
	n.leaderCount = measured.LeaderCount
	if measured.WaitsForFollower {
		measured.CommitSeconds = medianSeconds
	}
	// When the load of the whole cluster jumps, the first node to report would pass its partitions to others as busy.
	hasLoadJumped := measured.RequestRate > jumpFactor*n.meanRequestRate
	n.meanRequestRate += (measured.RequestRate - n.meanRequestRate) * min(1, elapsed.Seconds()/jumpTime.Seconds())
	// A node whose network is saturated can stay below BusyUtilization.
	isBusy := measured.Utilization > slowPressure
	step := elapsed.Seconds() / adjustmentTime.Seconds()
	n.hasBacklog = isBusy && measured.CommitSeconds > backlogFactor*medianSeconds
	switch {
	case n.hasBacklog:
		if n.timeSinceElection >= settlingTime && (n.isSaturated || !hasLoadJumped) {
			n.penalty += step * math.Log2(measured.CommitSeconds/(backlogFactor*medianSeconds)) / 2
		}
	case measured.CommitSeconds <= medianSeconds && (measured.CommitSeconds > 0 || !isBusy):
		n.penalty -= step
	default:
		n.penalty -= elapsed.Seconds() / forgettingTime.Seconds()
	}
	n.penalty = min(max(n.penalty, 0), 1)
	n.isSaturated = n.penalty > saturatedPenalty || n.isSaturated && n.penalty > 0
	return n
}

// UpdateNodes adds one measurement per node as a sample of length elapsed, and sets each node's Cost,
// Penalty, HasBacklog, IsSaturated and IsSettling.
func (c *CostModel) UpdateNodes(nodes []Node, measurements []Measurement, elapsed time.Duration) {
	decay := math.Exp(-elapsed.Seconds() / costTimeConstant.Seconds())
	c.utilization *= decay
	c.load *= decay
	var latencies []float64
	for _, measured := range measurements {
		if measured.Utilization > 0 {
			c.utilization += (1 - decay) * measured.Utilization
			c.load += (1 - decay) * measured.Load
		}
		if measured.CommitSeconds > 0 {
			latencies = append(latencies, measured.CommitSeconds)
		}
	}
	commonCost, medianSeconds := minCost, 0.0
	if c.load > 0 {
		commonCost = max(minCost, c.utilization/c.load)
	}
	if len(latencies) > 0 {
		slices.Sort(latencies)
		medianSeconds = latencies[(len(latencies)-1)/2]
	}
	costs := make(map[uint64]nodeCost, len(measurements))
	for index, measured := range measurements {
		node := &nodes[index]
		cost := c.nodes[measured.NodeID].addMeasurement(measured, medianSeconds, elapsed)
		node.Cost, node.Penalty = commonCost, cost.penalty
		node.HasBacklog, node.IsSaturated = cost.hasBacklog, cost.isSaturated
		node.IsSettling = (node.IsSlow || node.IsSaturated) && cost.timeSinceTransfer < settlingTime
		costs[measured.NodeID] = cost
	}
	c.nodes = costs
}

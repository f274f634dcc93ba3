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
	// During a backlog, a node's cost rises to twice the common one in surchargeRiseTime. It then leads next to
	// nothing, and so burdens the others no more than a lost node. Afterwards the cost returns in surchargeFallTime.
	surchargeRiseTime, surchargeFallTime = 4 * time.Second, time.Minute
)

// Measurement describes a node's last second. A value of 0 is unknown.
type Measurement struct {
	NodeID                           uint64
	Load, Utilization, CommitSeconds float64
}

// CostModel estimates Node.Cost. The zero value is valid.
//
// A single node's utilization says little about its capacity, because small replication rounds use up spare CPU
// time: it is nearly the same at half of the capacity and above it. So all nodes have the cluster's mean cost,
// and only a backlog shows that one has less capacity than the others.
type CostModel struct {
	// These are exponential moving averages of the cluster's sums. Their ratio has no initial bias.
	utilization, load float64
	// surcharges holds, by node ID, the fraction by which a cost exceeds the common one.
	surcharges map[uint64]float64
}

// UpdateCosts adds measurements as a sample of length elapsed, and returns the cost of each of their nodes.
func (c *CostModel) UpdateCosts(measurements []Measurement, elapsed time.Duration) []float64 {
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
	commonCost, backlogSeconds := minCost, math.Inf(1)
	if c.load > 0 {
		commonCost = max(minCost, c.utilization/c.load)
	}
	if len(latencies) > 0 {
		slices.Sort(latencies)
		backlogSeconds = backlogFactor * latencies[(len(latencies)-1)/2]
	}
	costs, surcharges := make([]float64, len(measurements)), map[uint64]float64{}
	for index, measured := range measurements {
		change := -elapsed.Seconds() / surchargeFallTime.Seconds()
		if measured.Utilization > BusyUtilization && measured.CommitSeconds > backlogSeconds {
			change = elapsed.Seconds() / surchargeRiseTime.Seconds()
		}
		if surcharge := min(1, c.surcharges[measured.NodeID]+change); surcharge > 0 {
			surcharges[measured.NodeID] = surcharge
		}
		costs[index] = commonCost * (1 + surcharges[measured.NodeID])
	}
	c.surcharges = surcharges
	return costs
}

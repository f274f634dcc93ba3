package controller

import (
	"time"

	"github.com/qcommit/qcommit/internal/controller/balancer"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/slownodes"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// comparisonInterval is the period at which the leader compares the nodes' latencies.
const comparisonInterval = 2 * timeouts.AgentPollInterval

func encodeLatencies(latencies peers.Latencies) *controllerpb.NodeLatency {
	encodeSummary := func(summary peers.LatencySummary) *controllerpb.LatencySummary {
		if summary.Median == 0 {
			return nil
		}
		return &controllerpb.LatencySummary{MedianUs: summary.Median.Microseconds(), P90Us: summary.P90.Microseconds()}
	}
	return &controllerpb.NodeLatency{
		RoundTrip: encodeSummary(latencies.RoundTrip),
		LoopDelay: encodeSummary(latencies.LoopDelay),
		Sync:      encodeSummary(latencies.Sync),
	}
}

// updateSlowNodes records which nodes are slow.
func (l *leader) updateSlowNodes(draft *clustermap.Draft, now time.Duration) {
	if now < l.nextComparison {
		return
	}
	l.nextComparison = now + comparisonInterval
	var nodes []slownodes.Node
	loads := l.measureLoads(draft)
	for index, record := range draft.Nodes {
		if !clustermap.OccupiesAddress(record) {
			continue
		}
		nodes = append(nodes, slownodes.Node{
			ID: record.Id, Zone: record.Zone, SlowReason: record.SlowReason,
			Latency: l.observations.reports[record.Id].GetLatency(),
			Load:    loads[index], Utilization: l.observations.reports[record.Id].GetUtilization(),
		})
	}
	l.slowNodes.UpdateNodes(nodes, now)
	for _, node := range nodes {
		if record := draft.GetNode(node.ID); record.SlowReason != node.SlowReason {
			draft.EditNode(record).SlowReason = node.SlowReason
		}
	}
}

// measureLoads returns the load of each node of draft by the latest rates. The smoothed ones follow too late.
func (l *leader) measureLoads(draft *clustermap.Draft) []float64 {
	_, partitions := draft.GetBalancerInput(l.observations)
	for index, group := range draft.GetPartitions() {
		partitions[index].Weight = l.observations.getRequestRate(group)
	}
	return balancer.GetLoads(len(draft.Nodes), partitions)
}

package controller

import (
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/balancer"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
)

// usageTimeConstant is the time constant of a node's smoothed utilization and load.
const usageTimeConstant = 2 * time.Second

// leaderships is the controller leader's soft state for package balancer.
//
// A partition's target leader is its actual leader, except during a transfer that this controller leader has
// requested. A node that returns therefore gets nothing back by itself, but only in the balancer's steps.
type leaderships struct {
	// transferDeadlines holds, by group ID, when a requested transfer is given up.
	transferDeadlines map[uint64]time.Duration
	usage             map[uint64]nodeUsage
}

// nodeUsage holds two exponential moving averages with equal weights, so their ratio has no initial bias.
type nodeUsage struct{ utilization, load float64 }

func newLeaderships() leaderships {
	return leaderships{transferDeadlines: map[uint64]time.Duration{}, usage: map[uint64]nodeUsage{}}
}

// balanceLeaderships records the results of elections in draft, and requests the next transfers.
func (l *leader) balanceLeaderships(draft *clustermap.Draft, now, elapsed time.Duration) {
	l.followElections(draft, now)
	nodes, partitions := draft.GetBalancerInput(l.observations)
	decay := math.Exp(-elapsed.Seconds() / usageTimeConstant.Seconds())
	for index, load := range balancer.GetLoads(len(nodes), partitions) {
		id := draft.Nodes[index].Id
		usage, utilization := l.leaderships.usage[id], l.observations.reports[id].GetUtilization()
		if utilization == 0 || load == 0 {
			delete(l.leaderships.usage, id)
			continue
		}
		usage.utilization = decay*usage.utilization + (1-decay)*utilization
		usage.load = decay*usage.load + (1-decay)*load
		l.leaderships.usage[id] = usage
		if usage.load > 0 {
			nodes[index].Cost = usage.utilization / usage.load
		}
	}
	for _, transfer := range balancer.PlanTransfers(nodes, partitions) {
		group := draft.Groups[transfer.Partition]
		draft.SetTargetLeader(group, draft.Nodes[transfer.Receiver].Id)
		l.leaderships.transferDeadlines[group.FirstHash] = now + l.agent.getUnreachableTimeout()
	}
}

// followElections makes each actual leader the target leader, unless a transfer can still succeed.
func (l *leader) followElections(draft *clustermap.Draft, now time.Duration) {
	for _, group := range draft.GetPartitions() {
		report := l.observations.GetLeaderReport(group)
		if !slices.Contains(group.TargetNodeIds, report.GetLeaderNodeId()) || report.LeaderNodeId == group.TargetLeaderId {
			continue
		}
		isExpired := now >= l.leaderships.transferDeadlines[group.FirstHash]
		if isExpired || slices.Contains(report.UnreadyNodeIds, group.TargetLeaderId) {
			draft.SetTargetLeader(group, report.LeaderNodeId)
		}
	}
}

// pushMap sends the committed map to the targets of groups, which would otherwise get it after their next report.
func (l *leader) pushMap(groups []*clustermap.Group) {
	var nodeIDs []uint64
	for _, group := range groups {
		nodeIDs = append(nodeIDs, group.TargetNodeIds...)
	}
	slices.Sort(nodeIDs)
	for _, id := range slices.Compact(nodeIDs) {
		if report := l.observations.reports[id]; report != nil {
			reply := l.agent.newReportReply(report)
			l.addHints(report, reply)
			l.agent.sendReportReply(report, reply)
		}
	}
}

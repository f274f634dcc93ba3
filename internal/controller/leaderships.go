package controller

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/balancer"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
)

// leaderships is the controller leader's soft state for package balancer.
//
// A partition's target leader is its actual leader, except during a transfer that this controller leader has
// requested. A node that returns therefore gets nothing back by itself, but only in the balancer's steps.
type leaderships struct {
	// transferDeadlines holds, by group ID, when a requested transfer is given up.
	transferDeadlines map[uint64]time.Duration
	costs             balancer.CostModel
}

func newLeaderships() leaderships {
	return leaderships{transferDeadlines: map[uint64]time.Duration{}}
}

// balanceLeaderships records the results of elections in draft, and requests the next transfers.
func (l *leader) balanceLeaderships(draft *clustermap.Draft, now, elapsed time.Duration) {
	isWinner := l.followElections(draft, now)
	nodes, partitions := draft.GetBalancerInput(l.observations)
	measurements := make([]balancer.Measurement, len(nodes))
	for index, load := range balancer.GetLoads(len(nodes), partitions) {
		id := draft.Nodes[index].Id
		report := l.observations.reports[id]
		measurements[index] = balancer.Measurement{
			NodeID: id, Load: load, Utilization: report.GetUtilization(),
			CommitSeconds: report.GetProcess().GetMeanCommitSeconds(), HasWonElection: isWinner[id],
		}
	}
	for index, group := range draft.GetPartitions() {
		partition := partitions[index]
		leader := &measurements[partition.Leader]
		leader.RequestRate += l.observations.getRequestRate(group)
		leader.LeaderCount++
		if len(partition.Receivers) == 1 && measurements[partition.Receivers[0]].CommitSeconds > leader.CommitSeconds {
			leader.WaitsForFollower = true
		}
	}
	l.leaderships.costs.UpdateNodes(nodes, measurements, elapsed)
	for index, node := range nodes {
		if record := draft.Nodes[index]; record.IsSaturated != node.IsSaturated {
			draft.EditNode(record).IsSaturated = node.IsSaturated
		}
	}
	// A partition's last transfer takes effect.
	transfers := append(balancer.PlanTransfers(nodes, partitions), l.planLinkTransfers(draft, nodes, partitions)...)
	for _, transfer := range transfers {
		group := draft.Groups[transfer.Partition]
		draft.SetTargetLeader(group, draft.Nodes[transfer.Receiver].Id)
		l.leaderships.transferDeadlines[group.FirstHash] = now + l.agent.getUnreachableTimeout()
	}
}

// planLinkTransfers moves each leadership to a receiver that reaches more members. A member that its leader does not
// reach gets no commits, erases nothing and completes no repair. The receivers never reach fewer than their leader.
func (l *leader) planLinkTransfers(
	draft *clustermap.Draft, nodes []balancer.Node, partitions []balancer.Partition,
) (transfers []balancer.Transfer) {
	for index, partition := range partitions {
		countFailedLinks := func(node int) int {
			return clustermap.CountFailedLinks(draft.Groups[index], draft.Nodes[node].Id, l.observations)
		}
		leaderCount := countFailedLinks(partition.Leader)
		for _, receiver := range partition.Receivers {
			if leaderCount > 0 && nodes[receiver].IsLive && countFailedLinks(receiver) < leaderCount {
				transfers = append(transfers, balancer.Transfer{Partition: index, Receiver: receiver})
				break
			}
		}
	}
	return transfers
}

// followElections makes each actual leader the target leader, unless a transfer can still succeed. It returns
// the IDs of the nodes that thereby became one.
func (l *leader) followElections(draft *clustermap.Draft, now time.Duration) map[uint64]bool {
	isWinner := map[uint64]bool{}
	for _, group := range draft.GetPartitions() {
		report := l.observations.GetLeaderReport(group)
		if !slices.Contains(group.TargetNodeIds, report.GetLeaderNodeId()) ||
			report.LeaderNodeId == group.TargetLeaderId {
			continue
		}
		isExpired := now >= l.leaderships.transferDeadlines[group.FirstHash]
		if isExpired || slices.Contains(report.UnreadyNodeIds, group.TargetLeaderId) {
			draft.SetTargetLeader(group, report.LeaderNodeId)
			isWinner[report.LeaderNodeId] = true
		}
	}
	return isWinner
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

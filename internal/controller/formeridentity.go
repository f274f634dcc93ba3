package controller

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// GetMap returns the newest map that the node knows.
func (a *Agent) GetMap() *clustermap.Map { return a.getMap() }

// WaitUntilFormerIdentityIsReplaced returns once no group has a replica of the node that used this data
// directory before. That node may have had another address, and a damaged log does not tell its ID.
// Every node with replicas is therefore a candidate until it has answered a probe.
//
// The replacement may need the space of that node's log. While isDiskFull, it is therefore enough that
// two other voters of each of its groups hold all that it can have acknowledged.
func (a *Agent) WaitUntilFormerIdentityIsReplaced(ctx context.Context, isDiskFull func() bool) error {
	leaderIndexes := map[uint64]uint64{}
	hasAnswered := map[uint64]bool{a.nodeID: true}
	for {
		if isDiskFull() && a.isFormerIdentityRedundant(ctx, leaderIndexes) {
			return nil
		}
		if !a.HasFormerIdentity() {
			clusterMap := a.getMap()
			replicaCounts := clusterMap.CountReplicas()
			candidates := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node *clustermap.Node) bool {
				return hasAnswered[node.Id] || replicaCounts[node.Id] == 0
			})
			reports := a.endpoint.ProbeNodes(ctx, candidates, timeouts.ControllerCall)
			isReplaced := true
			for index, node := range candidates {
				hasAnswered[node.Id] = reports[index].GetNode().GetId() == node.Id
				isReplaced = isReplaced && hasAnswered[node.Id]
			}
			if isReplaced {
				return nil
			}
		}
		if err := sched.Sleep(ctx, a.options.Runtime, timeouts.FormerIdentityPollInterval); err != nil {
			return err
		}
	}
}

// isFormerIdentityRedundant reports whether every group has two voters on other nodes that follow one leader
// and have reached leaderIndexes. It adds the last index of each group's leader when it first sees one.
// That leader may be this node.
func (a *Agent) isFormerIdentityRedundant(ctx context.Context, leaderIndexes map[uint64]uint64) bool {
	clusterMap := a.getMap()
	replicaCounts := clusterMap.CountReplicas()
	nodes := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node *clustermap.Node) bool {
		return node.Address == a.options.Address && node.Id != a.nodeID || replicaCounts[node.Id] == 0
	})
	voters := map[uint64][]*controllerpb.GroupReport{}
	leaders := map[uint64]*controllerpb.GroupReport{}
	for index, report := range a.endpoint.ProbeNodes(ctx, nodes, timeouts.ControllerCall) {
		nodeID := nodes[index].Id
		isVoter := func(member *rpb.Member) bool { return member.NodeId == nodeID && !member.IsLearner }
		for _, group := range report.GetGroups() {
			if report.Node.GetId() != nodeID || !slices.ContainsFunc(group.Membership.GetMembers(), isVoter) {
				continue
			}
			if group.IsLeading && group.Term > leaders[group.FirstHash].GetTerm() {
				leaders[group.FirstHash] = group
			}
			if nodeID != a.nodeID {
				voters[group.FirstHash] = append(voters[group.FirstHash], group)
			}
		}
	}
	isRedundant := len(clusterMap.Groups) > 0
	for _, group := range clusterMap.Groups {
		if countCurrentVoters(leaders[group.FirstHash], voters[group.FirstHash], leaderIndexes) < 2 {
			isRedundant = false
		}
	}
	return isRedundant
}

func countCurrentVoters(
	leader *controllerpb.GroupReport, voters []*controllerpb.GroupReport, leaderIndexes map[uint64]uint64,
) (count int) {
	if leader == nil {
		return 0
	}
	if leaderIndexes[leader.FirstHash] == 0 {
		leaderIndexes[leader.FirstHash] = leader.LastIndex
	}
	for _, voter := range voters {
		isIntact := voter.WaitReason == "" && voter.Divergence == ""
		if isIntact && voter.Term == leader.Term && voter.LastIndex >= leaderIndexes[leader.FirstHash] {
			count++
		}
	}
	return count
}

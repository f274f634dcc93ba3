package controller

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/sched"
)

const predecessorPollInterval = 2 * time.Second

// WaitUntilPredecessorIsReplaced returns once no group has a replica of the node that used this data
// directory before. That node may have had another address, and a damaged log does not tell its ID.
// Every node with replicas is therefore a candidate until it has answered a probe.
func (a *Agent) WaitUntilPredecessorIsReplaced(ctx context.Context) error {
	hasAnswered := map[uint64]bool{a.nodeID: true}
	for {
		if !a.HasPredecessor() {
			clusterMap := a.getMap()
			replicaCounts := clusterMap.CountReplicas()
			candidates := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), func(node *clustermap.Node) bool {
				return hasAnswered[node.Id] || replicaCounts[node.Id] == 0
			})
			reports := a.probeNodes(ctx, candidates, leaderCallTimeout)
			isReplaced := true
			for index, node := range candidates {
				hasAnswered[node.Id] = reports[index].GetNode().GetId() == node.Id
				isReplaced = isReplaced && hasAnswered[node.Id]
			}
			if isReplaced {
				return nil
			}
		}
		if err := sched.Sleep(ctx, a.options.Runtime, predecessorPollInterval); err != nil {
			return err
		}
	}
}

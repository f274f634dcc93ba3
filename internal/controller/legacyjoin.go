package controller

import (
	"context"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

var errJoining = errors.New("the node is new, and waits until every partition has three live replicas")

// LegacyJoin replaces NodeRecord.is_joining, which a controller of the first release does not set. It belongs to the
// task that checks the node's readiness.
type LegacyJoin struct {
	// wasNonVoter is set once the node has been a voter of no group.
	wasNonVoter bool
	isComplete  bool
}

// CheckProgress fails for a new node until every group has had three voters that all answer.
func (j *LegacyJoin) CheckProgress(ctx context.Context, a *Agent) error {
	if j.isComplete || !a.MayHaveFirstReleaseNode() && !j.wasNonVoter {
		return nil
	}
	clusterMap, isVoter := a.getMap(), map[uint64]bool{}
	for _, group := range clusterMap.Groups {
		for _, nodeID := range listVoters(group.Membership) {
			isVoter[nodeID] = true
		}
	}
	j.wasNonVoter = j.wasNonVoter || !isVoter[a.nodeID]
	if !j.wasNonVoter {
		return nil
	}
	voters := slices.DeleteFunc(slices.Clone(clusterMap.Nodes),
		func(node *clustermap.Node) bool { return !isVoter[node.Id] })
	if len(voters) < len(isVoter) || slices.ContainsFunc(clusterMap.Groups, lacksVoters) ||
		slices.Contains(a.endpoint.ProbeNodes(ctx, voters, timeouts.ControllerCall), nil) {
		return errJoining
	}
	j.isComplete = true
	return nil
}

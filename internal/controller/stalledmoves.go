package controller

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// minStalledMoveTimeout exceeds the rejoin check of a new replica whose group has a silent voter.
const minStalledMoveTimeout = 2 * timeouts.LateVoter

// redirectStalledMoves chooses another destination for each learner that has received no snapshot for the dead
// node timeout, although its node and its leader report. The link between those two has probably failed.
func (l *leader) redirectStalledMoves(draft *clustermap.Draft, now time.Duration) {
	emptySince := map[uint64]time.Duration{}
	var layout *placement.Layout
	for index, group := range draft.Groups {
		for _, member := range group.Membership.GetMembers() {
			position := slices.Index(group.TargetNodeIds, member.NodeId)
			if !member.IsLearner || position < 0 || !l.awaitsFirstSnapshot(group, member.NodeId) {
				continue
			}
			since, isKnown := l.emptyLearnerSince[member.ReplicaId]
			if !isKnown {
				since = now
			} else if now-since > max(l.deadNodeTimeout, minStalledMoveTimeout) {
				if layout == nil {
					layout = draft.GetLayout(l.observations)
				}
				draft.ApplyMoves(layout.PlanReplacement(index, position))
				since = now
			}
			emptySince[member.ReplicaId] = since
		}
	}
	l.emptyLearnerSince = emptySince
}

func (l *leader) awaitsFirstSnapshot(group *clustermap.Group, nodeID uint64) bool {
	report := l.observations.GetNodeReport(nodeID)
	return report != nil && l.observations.GetLeaderReport(group) != nil &&
		!slices.ContainsFunc(report.Groups, func(replica *controllerpb.GroupReport) bool {
			return replica.FirstHash == group.FirstHash && replica.LastIndex > 0
		})
}

package controller

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// minStalledMoveTimeout exceeds the rejoin check of a new replica whose group has a silent voter.
const minStalledMoveTimeout = 2 * timeouts.LateVoter

// learnerWait records since when the log of a learner has ended at lastIndex.
type learnerWait struct {
	lastIndex uint64
	since     time.Duration
}

// redirectStalledMoves chooses another destination for each lagging learner that has received nothing for the dead
// node timeout, although its node and its leader report. The link between those two has probably failed.
func (l *leader) redirectStalledMoves(draft *clustermap.Draft, now time.Duration) {
	waitingLearners := map[uint64]learnerWait{}
	var layout *placement.Layout
	for index, group := range draft.Groups {
		for _, member := range group.Membership.GetMembers() {
			position := slices.Index(group.TargetNodeIds, member.NodeId)
			if !member.IsLearner || position < 0 || !l.awaitsLeader(group, member.NodeId) {
				continue
			}
			lastIndex := clustermap.FindReplicaReport(group, member.NodeId, l.observations).GetLastIndex()
			wait, isKnown := l.waitingLearners[member.ReplicaId]
			if !isKnown || wait.lastIndex != lastIndex {
				wait = learnerWait{lastIndex, now}
			} else if now-wait.since > max(l.deadNodeTimeout, minStalledMoveTimeout) {
				if layout == nil {
					layout = draft.GetLayout(l.observations)
				}
				draft.ApplyMoves(layout.PlanReplacement(index, position))
				wait.since = now
			}
			waitingLearners[member.ReplicaId] = wait
		}
	}
	l.waitingLearners = waitingLearners
}

func (l *leader) awaitsLeader(group *clustermap.Group, nodeID uint64) bool {
	leaderReport := l.observations.GetLeaderReport(group)
	if leaderReport == nil || l.observations.GetNodeReport(nodeID) == nil {
		return false
	}
	replica := clustermap.FindReplicaReport(group, nodeID, l.observations)
	return replica.GetLastIndex() == 0 || !replica.IsLoading && slices.Contains(leaderReport.LaggingNodeIds, nodeID)
}

package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// minStalledMoveTimeout exceeds the rejoin check of a new replica whose group has a silent voter.
	minStalledMoveTimeout = 2 * timeouts.LateVoter
	// failureLifetimeFactor is the time after its last redirect for which a group keeps its failed destinations, in
	// units of the stalled move timeout.
	failureLifetimeFactor = 3
)

// learnerWait records since when the log of a learner has ended at lastIndex, or its disk has been impaired.
type learnerWait struct {
	lastIndex uint64
	// lastHealthyProgress ignores progress beside an impaired disk, because a log grows in memory without a sync.
	lastProgress, lastHealthyProgress time.Duration
}

// failedDestinations lists the nodes from which the moves of a group were redirected, oldest first.
type failedDestinations struct {
	nodeIDs   []uint64
	expiresAt time.Duration
}

func (l *leader) getStalledMoveTimeout() time.Duration {
	return max(l.deadNodeTimeout, minStalledMoveTimeout)
}

// redirectStalledMoves chooses another destination for each lagging learner that has received nothing for the dead
// node timeout, although its node and its leader report. The link between those two has probably failed.
// A learner whose disk has been impaired for that time may still complete its copy, so only a healthy node replaces it.
func (l *leader) redirectStalledMoves(draft *clustermap.Draft, now time.Duration) {
	maps.DeleteFunc(l.failedDestinations, func(_ uint64, failed failedDestinations) bool {
		return now > failed.expiresAt
	})
	l.trackLearners(draft, now)
	timeout := l.getStalledMoveTimeout()
	var layout *placement.Layout
	for index, group := range draft.Groups {
		for _, member := range group.Membership.GetMembers() {
			wait, isKnown := l.waitingLearners[member.ReplicaId]
			position := slices.Index(group.TargetNodeIds, member.NodeId)
			if !isKnown || position < 0 || now-wait.lastHealthyProgress <= timeout {
				continue
			}
			if layout == nil {
				layout = l.getLayout(draft)
			}
			var moves []placement.Move
			if now-wait.lastProgress > timeout {
				moves = layout.PlanReplacement(index, position)
			} else {
				moves = layout.PlanHealthyReplacement(index, position, 0)
			}
			if len(moves) > 0 {
				draft.ApplyMoves(moves)
				l.addFailedDestination(group.FirstHash, member.NodeId, now+failureLifetimeFactor*timeout)
			}
		}
	}
}

func (l *leader) addFailedDestination(groupID, nodeID uint64, expiresAt time.Duration) {
	nodeIDs := slices.DeleteFunc(l.failedDestinations[groupID].nodeIDs, func(id uint64) bool { return id == nodeID })
	l.failedDestinations[groupID] = failedDestinations{append(nodeIDs, nodeID), expiresAt}
}

func (l *leader) trackLearners(draft *clustermap.Draft, now time.Duration) {
	waitingLearners := map[uint64]learnerWait{}
	for _, group := range draft.Groups {
		for _, member := range group.Membership.GetMembers() {
			if !member.IsLearner || !slices.Contains(group.TargetNodeIds, member.NodeId) {
				continue
			}
			report, leaderReport := l.observations.GetNodeReport(member.NodeId), l.observations.GetLeaderReport(group)
			if report == nil || leaderReport == nil {
				continue
			}
			replica := clustermap.FindReplicaReport(group, member.NodeId, l.observations)
			awaitsLeader := replica.GetLastIndex() == 0 ||
				!replica.IsLoading && slices.Contains(leaderReport.LaggingNodeIds, member.NodeId)
			wait, isKnown := l.waitingLearners[member.ReplicaId]
			if !isKnown || !awaitsLeader || wait.lastIndex != replica.GetLastIndex() {
				wait.lastIndex, wait.lastProgress = replica.GetLastIndex(), now
			}
			if !isKnown || !clustermap.HasImpairedDisk(report) {
				wait.lastHealthyProgress = wait.lastProgress
			}
			waitingLearners[member.ReplicaId] = wait
		}
	}
	l.waitingLearners = waitingLearners
}

// getLayout adds the failed destinations to the layout of draft. Stalled copies do not count toward
// placement.MaxIncomingCount, or those on two nodes would prevent each other's redirects.
func (l *leader) getLayout(draft *clustermap.Draft) *placement.Layout {
	layout := draft.GetLayout(l.observations)
	for index, group := range draft.Groups {
		for _, nodeID := range l.failedDestinations[group.FirstHash].nodeIDs {
			if node := slices.Index(draft.Nodes, draft.GetNode(nodeID)); node >= 0 {
				layout.AddFailedDestination(index, node)
			}
		}
		for _, member := range group.Membership.GetMembers() {
			wait, isKnown := l.waitingLearners[member.ReplicaId]
			if isKnown && l.lastStep-wait.lastProgress > l.getStalledMoveTimeout() {
				layout.IgnoreCopies(index)
			}
		}
	}
	return layout
}

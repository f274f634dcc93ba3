package controller

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// maxErasureProbeCount bounds the status requests that probe the nodes at once.
	maxErasureProbeCount = 16
	// maxErasureCheckpointCount bounds the checkpoints of a node per erase interval.
	maxErasureCheckpointCount = 64
)

// erasureTracker follows the two holders of removed bytes that the removal's partition cannot report: a
// silent or lagging node, and a partition that shares an ancestor's objects. The oldest removal that is pending
// anywhere meanwhile is stored in the holder's map record, and stays until the holder has been clean for
// one erase interval. The tracker itself is soft state of the controller leader.
type erasureTracker struct {
	// nodesCleanSince and groupsCleanSince are indexed by ID, and have only holders with a pending erasure.
	nodesCleanSince, groupsCleanSince map[uint64]time.Duration
	// lastCheckpoints holds the time at which this leader last called addErasureCheckpoint for each node.
	lastCheckpoints map[uint64]time.Duration
	// groupsErasedUntil holds the wall time before which each partition has reported no pending removal.
	groupsErasedUntil map[uint64]int64
	// ancestorsErasedUntil holds the last such time of each range that has split. Its objects hold no earlier removal.
	ancestorsErasedUntil map[keyspace.Range]int64
	// isDiskErased has the decommissioned nodes that have reported so.
	isDiskErased map[uint64]bool
	// hasRecordedHolders is true if the last step knew all holders, and found a committed record for each.
	hasRecordedHolders bool
}

func newErasureTracker() erasureTracker {
	return erasureTracker{
		nodesCleanSince: map[uint64]time.Duration{}, groupsCleanSince: map[uint64]time.Duration{},
		groupsErasedUntil: map[uint64]int64{}, isDiskErased: map[uint64]bool{},
		ancestorsErasedUntil: map[keyspace.Range]int64{}, lastCheckpoints: map[uint64]time.Duration{},
	}
}

// recordSplit returns the time before which the objects of parent hold no removal, or 0 if that is unknown.
func (t *erasureTracker) recordSplit(parent *clustermap.Group) int64 {
	hashRange := keyspace.GetRange(parent)
	if _, isRecorded := t.ancestorsErasedUntil[hashRange]; !isRecorded {
		// Later values of groupsErasedUntil belong to the left half.
		t.ancestorsErasedUntil[hashRange] = t.groupsErasedUntil[parent.FirstHash]
	}
	return t.ancestorsErasedUntil[hashRange]
}

// erasureStep is the input of one update of the map records.
type erasureStep struct {
	now, eraseInterval time.Duration
	// wallTime is the result of getClusterTime.
	wallTime int64
	// overdueTime is the wall time before which a pending removal is overdue.
	overdueTime int64
	// knowsHolders is true once this leader has had the time to detect lagging replicas.
	knowsHolders bool
	// pendingAge is that of the oldest removal that any node reports, or 0.
	pendingAge time.Duration
	// resolvedUntil is the wall time before which all removals have left the replicas, or 0 if that is unknown.
	resolvedUntil int64
	// hasUnobservedRemoval is true if a removal has ended while no leader observed which nodes missed it.
	hasUnobservedRemoval bool
}

// correctAge subtracts the lead of the node's clock from ageMs, an age in report. A node that starts with a fast
// clock counts that lead as downtime. The result is 0 only if ageMs is.
func (s erasureStep) correctAge(report *controllerpb.NodeReport, ageMs int64) time.Duration {
	age := time.Duration(ageMs) * time.Millisecond
	clockLead := time.Duration(max(0, report.WallTime-s.wallTime)) * time.Microsecond
	return max(age-clockLead, min(age, time.Millisecond))
}

// getPendingTime returns the next value of a record's pending_erasure_time.
func (s erasureStep) getPendingTime(
	recorded int64, isHolder bool, cleanSince map[uint64]time.Duration, id uint64,
) int64 {
	if isHolder || recorded == 0 {
		delete(cleanSince, id)
		if isHolder && (recorded == 0 && s.pendingAge > 0 || recorded > s.wallTime) {
			return s.wallTime - s.pendingAge.Microseconds()
		}
		return recorded
	}
	if _, ok := cleanSince[id]; !ok {
		cleanSince[id] = s.now
	}
	if s.now-cleanSince[id] > s.eraseInterval {
		return 0
	}
	return recorded
}

func (l *leader) getClusterTime() time.Time {
	return l.observations.getClusterTime(l.runtime.Now(), l.agent.getUnreachableTimeout())
}

func (l *leader) trackErasures(draft *clustermap.Draft, now time.Duration) {
	if len(l.observations.reports) < min(2, len(draft.GetGroup(GroupID).GetMembership().GetMembers())) {
		l.erasure.hasRecordedHolders = false
		return // A record keeps its time, so one clock, which may be slow, must not date it.
	}
	step := erasureStep{now: now, eraseInterval: l.agent.getEraseInterval() + l.agent.getReportInterval()}
	input := l.status.newStatusInput(l.clusterMap, l.observations)
	step.wallTime = input.Now.UnixMicro()
	step.overdueTime = step.wallTime - status.GetOverdueAge(l.clusterMap, input.EraseDeadline, input.Now).Microseconds()
	step.knowsHolders = now-l.startTime > getLagTimeout(l.agent)
	var unrecordedAge time.Duration
	for _, report := range l.observations.reports {
		step.pendingAge = max(step.pendingAge, step.correctAge(report, report.PendingErasureAgeMs))
		unrecordedAge = max(unrecordedAge, step.correctAge(report, report.UnrecordedRemovalAgeMs))
	}
	step.hasUnobservedRemoval = !step.knowsHolders && unrecordedAge > 0
	// A lagging node is detected late. A partition reports its ancestors at once, so it holds a removal that has
	// ended only if no leader observed that removal.
	nodeStep := step
	nodeStep.pendingAge = max(step.pendingAge, unrecordedAge)
	nodeStep.resolvedUntil = step.wallTime - unrecordedAge.Microseconds()
	for _, group := range draft.GetPartitions() {
		nodeStep.resolvedUntil = min(nodeStep.resolvedUntil, l.erasure.groupsErasedUntil[group.FirstHash])
	}
	if step.hasUnobservedRemoval {
		step = nodeStep
	}
	l.erasure.hasRecordedHolders = step.knowsHolders
	for _, node := range draft.Nodes {
		l.trackNodeErasure(draft, node, nodeStep)
	}
	for _, group := range draft.GetPartitions() {
		pendingTime := l.updateGroupErasure(group, step)
		if pendingTime != group.PendingErasureTime {
			l.erasure.hasRecordedHolders = l.erasure.hasRecordedHolders && group.PendingErasureTime != 0
			edited := draft.EditGroup(group)
			edited.PendingErasureTime = pendingTime
			isObsolete := func(ancestor *controllerpb.AncestorErasure) bool {
				return pendingTime == 0 || ancestor.ErasedUntil <= pendingTime
			}
			edited.AncestorErasures = slices.DeleteFunc(edited.AncestorErasures, isObsolete)
		}
	}
}

// updateGroupErasure returns the next pending_erasure_time of a partition in the draft.
func (l *leader) updateGroupErasure(group *clustermap.Group, step erasureStep) int64 {
	recorded, parent := group.PendingErasureTime, l.clusterMap.FindPartition(group.FirstHash)
	if parent != nil && parent.Depth < group.Depth {
		// A split's parent holds only the removals that were still pending in it. The time of one that it has
		// erased, or that belongs to an ancestor which it no longer needed, would soon be falsely overdue.
		_, wasClean := l.erasure.groupsCleanSince[parent.FirstHash]
		erasedUntil := l.erasure.recordSplit(parent)
		if erasedUntil != 0 && (wasClean || recorded == 0 && step.pendingAge > 0) {
			return erasedUntil
		}
		if recorded != 0 && erasedUntil > recorded {
			// The next leader needs this time too. The split has already copied group.
			group.AncestorErasures = append(group.AncestorErasures, &controllerpb.AncestorErasure{
				FirstHash: parent.FirstHash, LastHash: parent.LastHash, ErasedUntil: erasedUntil,
			})
		}
	}
	report := l.observations.GetLeaderReport(group)
	if report != nil {
		// A partition's age is a difference of wall times, so a fast clock of its leader inflates it.
		age := min(time.Duration(report.Usage.GetOldestPendingErasureAgeMs())*time.Millisecond, step.pendingAge)
		l.erasure.groupsErasedUntil[group.FirstHash] = step.wallTime - age.Microseconds()
	}
	if oldest := report.GetOldestAncestor(); oldest != nil && recorded != 0 {
		// Under frequent splits a partition always has an ancestor, but not the one that its time comes from.
		recorded = max(recorded, l.erasure.ancestorsErasedUntil[keyspace.GetRange(oldest)])
		for _, ancestor := range group.AncestorErasures {
			if keyspace.GetRange(ancestor) == keyspace.GetRange(oldest) {
				recorded = max(recorded, ancestor.ErasedUntil)
			}
		}
	}
	isHolder := report.GetHasAncestorObjects() || report == nil && recorded != 0
	_, wasClean := l.erasure.groupsCleanSince[group.FirstHash]
	oldest := report.GetOldestAncestor()
	if (wasClean || recorded == 0) && oldest != nil && keyspace.GetRange(oldest) == keyspace.GetRange(group) {
		// The ancestors are collected. The delete list has only their encrypted objects or deduplication files.
		isHolder = false
	}
	return step.getPendingTime(recorded, isHolder, l.erasure.groupsCleanSince, group.FirstHash)
}

func (l *leader) trackNodeErasure(draft *clustermap.Draft, node *clustermap.Node, step erasureStep) {
	hasDisk := clustermap.OccupiesAddress(node)
	if node.HasUnerasedDisk {
		// As for any node, a successor at its address means that its disk is gone.
		hasDisk = !l.erasure.isDiskErased[node.Id] && !clustermap.OccupiesAddress(draft.FindNode(node.Address))
	}
	if !hasDisk {
		forgetDisk(draft, node)
		return
	}
	report := l.observations.reports[node.Id]
	if report == nil && step.now-l.liveness.observedSince < l.agent.getReportInterval()+2*timeouts.AgentPollInterval {
		l.erasure.hasRecordedHolders = false
		return // A new leader has no report from some nodes yet.
	}
	mayMissRemovals := status.MayMissRemovals(report, l.observations.laggingReplicas)
	isHolder := step.hasUnobservedRemoval || mayMissRemovals
	if isHolder && node.PendingErasureTime == 0 {
		l.erasure.hasRecordedHolders = false
	}
	pendingTime := step.getPendingTime(node.PendingErasureTime, isHolder, l.erasure.nodesCleanSince, node.Id)
	if cleanSince, isClean := l.erasure.nodesCleanSince[node.Id]; isClean && pendingTime != 0 {
		recordedUntil := max(cleanSince, l.erasure.lastCheckpoints[node.Id])
		cleanDuration := step.now - recordedUntil
		if step.knowsHolders && cleanDuration >= step.getCheckpointInterval(recordedUntil-cleanSince) {
			node, l.erasure.lastCheckpoints[node.Id] = draft.EditNode(node), step.now
			step.addErasureCheckpoint(node, cleanDuration)
			pendingTime = node.PendingErasureTime
		}
	}
	if pendingTime == 0 || pendingTime >= step.overdueTime {
		delete(l.observations.overdueNodes, node.Id)
	} else if mayMissRemovals || !step.knowsHolders { // A new leader cannot tell when the node returned.
		l.observations.overdueNodes[node.Id] = true
	}
	if pendingTime != node.PendingErasureTime {
		edited := draft.EditNode(node)
		edited.PendingErasureTime, edited.ErasureCheckpoints = pendingTime, nil
	}
}

// getCheckpointInterval grows with recordedDuration, the recorded part of a node's current clean period. A restart
// or an election therefore discards at most half of a period that exceeds timeouts.ErasureSaveInterval.
func (s erasureStep) getCheckpointInterval(recordedDuration time.Duration) time.Duration {
	return max(timeouts.ErasureSaveInterval, min(recordedDuration, s.eraseInterval/maxErasureCheckpointCount))
}

// addErasureCheckpoint adds cleanDuration to the checkpoints of node, and advances its record to those that have
// reached one erase interval. A node that restarts often is never clean for a whole interval.
func (s erasureStep) addErasureCheckpoint(node *clustermap.Node, cleanDuration time.Duration) {
	// The checkpoint's own interval covers the removals that nodes report only for their local interval.
	oldestPendingTime := s.wallTime - s.pendingAge.Microseconds()
	newest := &controllerpb.ErasureCheckpoint{Time: max(oldestPendingTime, s.resolvedUntil)}
	var remaining []*controllerpb.ErasureCheckpoint
	for _, checkpoint := range node.ErasureCheckpoints {
		checkpoint.Time = min(checkpoint.Time, newest.Time) // The clocks may have been set back.
		checkpoint.CleanDurationMs += cleanDuration.Milliseconds()
		if checkpoint.CleanDurationMs > s.eraseInterval.Milliseconds() {
			node.PendingErasureTime = max(node.PendingErasureTime, min(checkpoint.Time, oldestPendingTime))
		} else {
			remaining = append(remaining, checkpoint)
		}
	}
	minDistance := s.eraseInterval / maxErasureCheckpointCount
	if len(remaining) == 0 || remaining[len(remaining)-1].CleanDurationMs >= minDistance.Milliseconds() {
		remaining = append(remaining, newest)
	}
	node.ErasureCheckpoints = remaining
}

// forgetDisk records that the disk of node holds nothing any more.
func forgetDisk(draft *clustermap.Draft, node *clustermap.Node) {
	if node.HasUnerasedDisk || node.PendingErasureTime != 0 {
		edited := draft.EditNode(node)
		edited.HasUnerasedDisk = false
		edited.PendingErasureTime, edited.ErasureCheckpoints = 0, nil
	}
}

// completeDecommission gives the final state to a node that no group names. It waits for a reachable
// node to erase its disk.
func (l *leader) completeDecommission(draft *clustermap.Draft, node *clustermap.Node) {
	report := l.observations.reports[node.Id]
	if len(report.GetGroups()) > 0 || report.GetCanEraseDisk() && !report.IsDiskErased {
		return
	}
	silentSince := max(l.liveness.lastContacts[node.Id], l.liveness.observedSince)
	if report == nil && l.lastStep-silentSince <= l.agent.getUnreachableTimeout() {
		return // The node may be looking for this leader, to which it has just handed over the controller.
	}
	edited := draft.EditNode(node)
	edited.State = controllerpb.NodeState_DECOMMISSIONED
	edited.HasUnerasedDisk = !report.GetIsDiskErased()
}

// respondWithStatus confirms a status without a pending erasure with the reachable nodes, because their
// last reports may precede an acknowledged removal.
func (l *leader) respondWithStatus(request, response *message) {
	total := response.GetClusterStatus().GetTotal()
	if total == nil || total.OldestPendingErasureAgeMs > 0 {
		l.endpoint.Respond(request, response)
		return
	}
	if l.erasureProbeCount.Load() >= maxErasureProbeCount {
		return // The sender repeats the request.
	}
	l.erasureProbeCount.Add(1)
	nodes := slices.DeleteFunc(slices.Clone(l.clusterMap.Nodes), func(node *clustermap.Node) bool {
		return !clustermap.OccupiesAddress(node) || l.observations.reports[node.Id] == nil
	})
	l.runtime.Go(func() {
		defer l.erasureProbeCount.Add(-1)
		for _, report := range l.endpoint.ProbeNodes(context.Background(), nodes, timeouts.ErasureProbe) {
			total.OldestPendingErasureAgeMs = max(total.OldestPendingErasureAgeMs, report.GetPendingErasureAgeMs())
		}
		l.endpoint.Respond(request, response)
	})
}

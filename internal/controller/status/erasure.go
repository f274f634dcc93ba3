package status

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// getAgeMs returns the age of a map record's pending_erasure_time, or 0 if it has none.
func getAgeMs(pendingTime int64, now time.Time) int64 {
	if pendingTime == 0 {
		return 0
	}
	return max(1, now.Sub(time.UnixMicro(pendingTime)).Milliseconds())
}

// GetRecordedErasureAge returns the age of the oldest pending erasure in clusterMap, or 0.
func GetRecordedErasureAge(clusterMap *clustermap.Map, now time.Time) time.Duration {
	var ageMs int64
	for _, node := range clusterMap.Nodes {
		ageMs = max(ageMs, getAgeMs(node.PendingErasureTime, now))
	}
	for _, group := range clusterMap.Groups {
		ageMs = max(ageMs, getAgeMs(group.PendingErasureTime, now))
	}
	return time.Duration(ageMs) * time.Millisecond
}

// MayMissRemovals reports whether a node's disk may hold removed bytes that its report, which is nil for a
// silent node, does not count.
func MayMissRemovals(report *controllerpb.NodeReport, laggingReplicas ReplicaSet) bool {
	isBehind := func(replica *controllerpb.GroupReport) bool {
		return replica.WaitReason != "" || replica.FirstHash != clustermap.ControllerID &&
			laggingReplicas[Replica{GroupID: replica.FirstHash, NodeID: report.Node.GetId()}]
	}
	return report == nil || report.HasQuarantinedLog || slices.ContainsFunc(report.Groups, isBehind)
}

// getUnrecordedAgeMs returns the age of the oldest removal whose holders the map may lack, or 0.
func getUnrecordedAgeMs(input Input) (ageMs int64) {
	for _, node := range input.Map.Nodes {
		ageMs = max(ageMs, input.Observations.GetNodeReport(node.Id).GetUnrecordedRemovalAgeMs())
	}
	return ageMs
}

// GetOverdueAge returns the age above which a removal is overdue. It exceeds deadline for that long after the
// deadline was shortened.
func GetOverdueAge(clusterMap *clustermap.Map, deadline time.Duration, now time.Time) time.Duration {
	record := clusterMap.GetGroup(clustermap.ControllerID)
	// The upper bound keeps a record from a fast clock from prolonging the transition.
	remaining := time.UnixMicro(record.GetEraseTransitionEndTime()).Sub(now)
	if remaining > 0 && remaining < 2*deadline {
		return max(deadline, time.Duration(record.GetPreviousEraseDeadlineMs())*time.Millisecond)
	}
	return deadline
}

// inspectErasures finds the overdue erasures. It omits the map record of a holder that has returned within
// the deadline or is clean, which ends without any action.
func (f findings) inspectErasures(input Input) {
	overdueAge, unrecordedAgeMs := GetOverdueAge(input.Map, input.EraseDeadline, input.Now), getUnrecordedAgeMs(input)
	isOverdue := func(ageMs int64) bool { return overdueAge > 0 && toDuration(ageMs) > overdueAge }
	for _, group := range input.Map.GetPartitions() {
		leader := input.Observations.GetLeaderReport(group)
		ageMs := leader.GetUsage().GetOldestPendingErasureAgeMs()
		if leader.GetHasAncestorObjects() {
			ageMs = max(ageMs, getAgeMs(group.PendingErasureTime, input.Now))
		}
		if isOverdue(ageMs) {
			f.addGroup("erasure_overdue", clustermap.FormatGroupID(group.FirstHash), toDuration(ageMs).String())
		}
	}
	for _, node := range input.Map.Nodes {
		report := input.Observations.GetNodeReport(node.Id)
		ageMs := report.GetPendingErasureAgeMs()
		if input.OverdueNodes[node.Id] || MayMissRemovals(report, input.LaggingReplicas) {
			ageMs = max(ageMs, getAgeMs(node.PendingErasureTime, input.Now))
			if clustermap.OccupiesAddress(node) || node.HasUnerasedDisk {
				ageMs = max(ageMs, unrecordedAgeMs)
			}
		}
		if isOverdue(ageMs) {
			f.addNode("disk_erasure_overdue", node, toDuration(ageMs).String())
		}
	}
}

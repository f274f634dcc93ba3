package status

import (
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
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

// inspectErasures finds the overdue erasures. It omits the map record of a holder that has returned or
// is clean, which ends without any action.
func (f findings) inspectErasures(input Input) {
	isOverdue := func(ageMs int64) bool { return input.EraseDeadline > 0 && toDuration(ageMs) > input.EraseDeadline }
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
		if report == nil || report.HasSetAsideLog {
			ageMs = max(ageMs, getAgeMs(node.PendingErasureTime, input.Now))
		}
		if isOverdue(ageMs) {
			f.addNode("disk_erasure_overdue", node, toDuration(ageMs).String())
		}
	}
}

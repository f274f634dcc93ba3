package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// replicaProgress compares a replica with an earlier state of its group, because the nodes report at different times.
type replicaProgress struct {
	// targetIndex is the highest index that any member had applied at targetTime.
	targetIndex uint64
	targetTime  time.Duration
	// currentTime is the last targetTime whose index the replica has applied while in contact with a leader.
	currentTime time.Duration
}

// lagTimer measures the lag of followers on their leader's node, so that the result outlasts a controller election.
type lagTimer struct {
	startTimes map[status.Replica]time.Duration
}

func (t *lagTimer) addLagDurations(reports []*controllerpb.GroupReport, now time.Duration) {
	previous := t.startTimes
	t.startTimes = map[status.Replica]time.Duration{}
	for _, report := range reports {
		for _, nodeID := range report.LaggingNodeIds {
			key := status.Replica{GroupID: report.FirstHash, NodeID: nodeID}
			t.startTimes[key] = cmp.Or(previous[key], now)
			report.LagDurationsMs = append(report.LagDurationsMs, (now - t.startTimes[key]).Milliseconds())
		}
	}
}

// getReportedLag returns 0 if leader is nil or does not list nodeID.
func getReportedLag(leader *controllerpb.GroupReport, nodeID uint64) time.Duration {
	index := slices.Index(leader.GetLaggingNodeIds(), nodeID)
	if index < 0 || index >= len(leader.LagDurationsMs) {
		return 0
	}
	return time.Duration(leader.LagDurationsMs[index]) * time.Millisecond
}

// getLagTimeout returns the age of replicaProgress.currentTime from which a replica lags. That of a healthy
// replica reaches two report intervals.
func getLagTimeout(intervals agentIntervals) time.Duration {
	return intervals.getUnreachableTimeout() + 2*intervals.getReportInterval()
}

// trackReplicaLag finds the members that have not shown within timeout that they follow their group.
func (o *observations) trackReplicaLag(clusterMap *clustermap.Map, now, timeout time.Duration) {
	previous := o.progress
	o.progress, o.laggingReplicas = make(map[status.Replica]replicaProgress, len(previous)), status.ReplicaSet{}
	for _, group := range clusterMap.Groups {
		var groupIndex uint64
		for _, member := range group.Membership.GetMembers() {
			groupIndex = max(groupIndex, clustermap.FindReplicaReport(group, member.NodeId, o).GetAppliedIndex())
		}
		for _, member := range group.Membership.GetMembers() {
			key := status.Replica{GroupID: group.FirstHash, NodeID: member.NodeId}
			progress, isKnown := previous[key]
			if !isKnown {
				progress = replicaProgress{targetIndex: groupIndex, targetTime: now, currentTime: now}
			}
			replica := clustermap.FindReplicaReport(group, member.NodeId, o)
			isFollowing := replica.GetLeaderNodeId() != 0 &&
				!slices.Contains(o.GetLeaderReport(group).GetLaggingNodeIds(), member.NodeId)
			// A recovery can lower groupIndex.
			hasReachedTarget := replica.GetAppliedIndex() >= min(progress.targetIndex, groupIndex)
			if isFollowing && hasReachedTarget {
				progress.currentTime = progress.targetTime
			}
			if !isFollowing || hasReachedTarget {
				progress.targetIndex, progress.targetTime = groupIndex, now
			}
			o.progress[key] = progress
			if max(now-progress.currentTime, getReportedLag(o.GetLeaderReport(group), member.NodeId)) > timeout {
				o.laggingReplicas[key] = true
			}
		}
	}
}

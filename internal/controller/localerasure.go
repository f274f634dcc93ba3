package controller

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// localErasure is what a node knows about the removed bytes on its disk.
type localErasure struct {
	runtime             sched.Runtime
	log                 *logstore.Store
	intervals           agentIntervals
	getCacheErasedUntil func() time.Duration
	newLogBarrier       func() logBarrier

	// removals, unrecorded, lastObservation and lastProgressSave belong to the agent's task.
	unrecorded       unrecordedRemovals
	removals         []observedRemoval
	lastObservation  time.Duration
	lastProgressSave time.Duration

	// isLeaving is true once a decommissioning has moved the last replica.
	isLeaving, isDiskErased, hasQuarantinedLog atomic.Bool
}

// logBarrier is a logstore.ErasureBarrier.
type logBarrier interface{ Poll() bool }

// agentIntervals change with the cluster's size and settings.
type agentIntervals interface {
	getEraseInterval() time.Duration
	getReportInterval() time.Duration
	getUnreachableTimeout() time.Duration
}

// removalTimes dates a removal by the wall clock, within bounds on the monotonic clock. An age that a fast
// clock has inflated therefore shrinks when that clock is corrected.
type removalTimes struct {
	// removedAt and observedAt are the earliest and the latest possible time on the monotonic clock.
	removedAt, observedAt time.Duration
	// wallTime is the later of the commit time and this node's estimate, in Unix microseconds.
	wallTime int64
}

func (t removalTimes) getAge(now time.Duration, wallTime time.Time) time.Duration {
	return max(min(wallTime.Sub(time.UnixMicro(t.wallTime)), now-t.removedAt), now-t.observedAt, time.Millisecond)
}

// observedRemoval was the oldest pending removal of the node's replicas.
type observedRemoval struct {
	removalTime int64
	removalTimes
	// resolvedDuration is the running time since a replica last reported it.
	resolvedDuration time.Duration
	// savedDuration is the part of resolvedDuration that survives a restart.
	savedDuration time.Duration
	// resolvedWallTime is the start of resolvedDuration, in Unix microseconds.
	resolvedWallTime int64
	// expiredAt advances until resolvedDuration exceeds one erase interval.
	expiredAt time.Duration
	// logBarrier is nil while a replica reports the removal. A stalled or slow disk passes it after the interval.
	logBarrier  logBarrier
	isLogErased bool
}

// getEraseInterval returns the running time in which a node's log, cache and index directory drop unused bytes.
func (a *Agent) getEraseInterval() time.Duration {
	return a.options.Settings.Get().GetEraseSchedule().DiskStage
}

// updateErasure follows each reading of the local replicas.
func (a *Agent) updateErasure(clusterMap *clustermap.Map, snapshots []replicaSnapshot) {
	a.erasure.observeRemovals(snapshots)
	a.erasure.savePendingErasure()
	a.observeDeparture(clusterMap)
	age := a.erasure.getPendingAge(a.options.Runtime.Elapsed(), a.options.Runtime.Now())
	for _, report := range a.local.groups {
		age = max(age, time.Duration(report.Usage.GetOldestPendingErasureAgeMs())*time.Millisecond)
	}
	if a.leader != nil {
		age = max(age, status.GetRecordedErasureAge(clusterMap, a.leader.getClusterTime()))
	}
	a.metrics.oldestPendingErasure.Set(age.Seconds())
}

// observeRemovals keeps each removal pending for one erase interval after the replicas have dropped it,
// and then until the log has erased it, and the cache, whose writes are paced, has erased what has expired.
func (e *localErasure) observeRemovals(snapshots []replicaSnapshot) {
	now, wallTime := e.runtime.Elapsed(), e.runtime.Now()
	// A suspended process erases nothing.
	runningTime := min(now-e.lastObservation, e.intervals.getUnreachableTimeout())
	for index := range e.removals {
		e.removals[index].resolvedDuration += runningTime
	}
	var oldestTime int64
	for _, snapshot := range snapshots {
		oldestTime = format.GetOlderTime(oldestTime, snapshot.partition.OldestPendingErasure)
	}
	index := slices.IndexFunc(e.removals, func(known observedRemoval) bool { return known.removalTime == oldestTime })
	if index >= 0 {
		e.removals[index].resolvedDuration, e.removals[index].savedDuration = 0, 0
	} else if oldestTime != 0 {
		// The removal reached this node after its last observation without one, whatever the wall clocks say.
		age := min(wallTime.Sub(time.UnixMicro(oldestTime)), e.getPendingAge(now, wallTime)+runningTime)
		e.removals = append(e.removals,
			observedRemoval{removalTime: oldestTime, removalTimes: e.newRemovalTimes(oldestTime, age)})
	}
	interval, erasedUntil := e.intervals.getEraseInterval()+e.intervals.getReportInterval(), e.getCacheErasedUntil()
	for index, known := range e.removals {
		if known.resolvedDuration == 0 {
			e.removals[index].resolvedWallTime = wallTime.UnixMicro()
		}
		if known.resolvedDuration-runningTime <= interval {
			e.removals[index].expiredAt = now
		}
		if known.logBarrier == nil && known.removalTime != oldestTime {
			e.unrecorded.addRemoval(known.removalTimes, now)
		}
		e.removals[index].observeLog(e.newLogBarrier, known.removalTime == oldestTime)
	}
	e.removals = slices.DeleteFunc(e.removals, func(known observedRemoval) bool {
		return known.resolvedDuration > interval && erasedUntil > known.expiredAt && known.isLogErased
	})
	e.lastObservation = now
}

func (e *localErasure) newRemovalTimes(removalTime int64, age time.Duration) removalTimes {
	age = max(0, age)
	now := e.runtime.Elapsed()
	return removalTimes{
		removedAt: now - age, observedAt: now, wallTime: max(removalTime, e.runtime.Now().Add(-age).UnixMicro()),
	}
}

// handleReportReply forgets the unrecorded removals whose holders the controller leader has had the time to detect.
func (e *localErasure) handleReportReply(reply *controllerpb.ReportReply) {
	if reply.HasRecordedErasureHolders {
		e.unrecorded.dropResolvedBefore(e.runtime.Elapsed() - getLagTimeout(e.intervals))
	}
}

func (r *observedRemoval) observeLog(newBarrier func() logBarrier, isReported bool) {
	if isReported {
		r.logBarrier, r.isLogErased = nil, false
		return
	}
	if r.logBarrier == nil {
		r.logBarrier = newBarrier()
	}
	r.isLogErased = r.logBarrier.Poll()
}

func (a *Agent) observeDeparture(clusterMap *clustermap.Map) {
	e, replicaCount := &a.erasure, len(a.local.groups)
	state := clusterMap.GetNode(a.nodeID).GetState()
	isDecommissioned := state == controllerpb.NodeState_DECOMMISSIONING ||
		state == controllerpb.NodeState_DECOMMISSIONED
	e.isLeaving.Store(isDecommissioned && replicaCount == 0)
	if replicaCount > 0 {
		e.isDiskErased.Store(false)
	}
	a.retireDecommissionedIdentity(clusterMap)
}

// getPendingAge returns 0 if no removal is pending.
func (e *localErasure) getPendingAge(now time.Duration, wallTime time.Time) (age time.Duration) {
	for _, removal := range e.removals {
		age = max(age, removal.getAge(now, wallTime))
	}
	return age
}

func (e *localErasure) describeErasure(report *controllerpb.NodeReport) *controllerpb.NodeReport {
	now, wallTime := e.runtime.Elapsed(), e.runtime.Now()
	report.PendingErasureAgeMs = e.getPendingAge(now, wallTime).Milliseconds()
	report.UnrecordedRemovalAgeMs = e.unrecorded.getOldestAge(now, wallTime).Milliseconds()
	report.WallTime = wallTime.UnixMicro()
	report.HasQuarantinedLog = e.hasQuarantinedLog.Load()
	report.CanEraseDisk = !report.HasQuarantinedLog
	report.IsDiskErased = report.CanEraseDisk && e.isDiskErased.Load()
	return report
}

// NeedsDiskErasure reports whether the node is leaving, has no replica and has not erased its disk.
func (a *Agent) NeedsDiskErasure() bool {
	return a.erasure.isLeaving.Load() && !a.erasure.isDiskErased.Load()
}

// RecordDiskErasure lets the node's decommissioning complete.
func (a *Agent) RecordDiskErasure() { a.erasure.isDiskErased.Store(true) }

// SetHasQuarantinedLog records whether the data directory has a former log.
func (a *Agent) SetHasQuarantinedLog(exists bool) { a.erasure.hasQuarantinedLog.Store(exists) }

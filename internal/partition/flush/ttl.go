package flush

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ttlExpirer deletes the sessions of one flusher whose TTL has ended. journal/ttl.md explains its rules:
//
//  1. The wall clock only selects candidates. A delete also needs proof of the age in monotonic time: from the
//     versionAges of this term or, for a flushed commit, from the clock samples of the manifest.
//  2. A delete expects the candidate's version, so a later commit keeps the session.
//  3. Each run and memtable knows its earliest deadline, and is not scanned before it.
//  4. After a restore or recovery that can drop commits, a session without a newer one stays for format.TTLSuspension.
type ttlExpirer struct {
	*maintenance
	hasChanged sched.Signal

	// The event loop owns these fields. The last two are the state of the last notification.
	ages             versionAges
	observedTree     *tree.Tree
	observedDeadline int64

	// queues belongs to the task, and to takeView while the task waits for that.
	queues map[ttlSourceID]*ttlQueue
}

// ttlSourceID identifies a run, or the state of a memtable.
type ttlSourceID struct {
	file        format.ObjectID
	startIndex  uint64
	recordCount int
}

// ttlSource has the heads of a memtable or, if table is nil, of the run with runIndex.
type ttlSource struct {
	queue    *ttlQueue
	table    *session.Memtable
	runIndex int
}

// ttlView is what one pass uses of the partition. Its owner releases tree.
type ttlView struct {
	sources []ttlSource
	tree    *tree.Tree
	// manifest was applied manifestAge before the monotonic time takenAt, and can be newer than tree.
	manifest             *format.Manifest
	manifestAge, takenAt time.Duration
	wallTime             time.Time
	ages                 versionAges
}

// observeState follows each iteration in which the leader may have applied an entry or opened a tree.
func (e *ttlExpirer) observeState() {
	deadline := e.state.GetActiveMemtable().EarliestTTLDeadline
	if deadline != 0 {
		e.ages.recordVersion(e.state.LastVersion, e.host.Now())
	}
	if deadline != e.observedDeadline || e.state.Tree != e.observedTree {
		e.observedDeadline, e.observedTree = deadline, e.state.Tree
		hasTTL := func(table *session.Memtable) bool { return table.EarliestTTLDeadline != 0 }
		if format.GetEarliestTTLDeadline(e.state.Tree.Manifest()) != 0 ||
			slices.ContainsFunc(e.state.Memtables, hasTTL) {
			e.hasChanged.Notify()
		}
	}
}

// run ends with the flusher. It waits without a timer while no session has a TTL.
func (e *ttlExpirer) run() {
	for delay := sched.NoTimeout; e.hasChanged.Wait(e.ctx, delay) || e.ctx.Err() == nil; {
		view, err := shard.RunOnLoop(e.node.Context, e.host, sched.NoTimeout, e.takeView)
		if err != nil {
			return
		}
		delay = e.expireSessions(view)
		view.tree.Release()
		if format.GetEarliestTTLDeadline(view.manifest) != 0 {
			// A replica that is built later knows only the time that edits have recorded.
			_ = e.updateClockSamples(e.ctx, backend.MaxTTL, timeouts.MaxRetentionInterval) // The next pass repeats it.
		}
		if sched.Sleep(e.ctx, e.node.Runtime, timeouts.MinTTLPassInterval) != nil {
			return
		}
	}
}

// takeView runs on the event loop. It also drops the queues of the sources that no longer exist.
func (e *ttlExpirer) takeView() (*ttlView, error) {
	if e.ctx.Err() != nil {
		return nil, ErrFlusherStopped
	}
	state, now := e.state, e.host.Now()
	e.ages.recordVersion(state.LastVersion, now)
	view := &ttlView{
		tree: state.Tree, manifest: state.Manifest, manifestAge: max(0, now-state.ManifestAppliedAt), takenAt: now,
		wallTime: state.Group.GetConfirmedTime(), ages: slices.Clone(e.ages),
	}
	previous := e.queues
	e.queues = map[ttlSourceID]*ttlQueue{}
	addSource := func(id ttlSourceID, earliestDeadline int64, source ttlSource) {
		if source.queue = previous[id]; source.queue == nil {
			source.queue = &ttlQueue{unscannedDeadline: earliestDeadline, suspension: view.getSuspension()}
		}
		if e.queues[id] = source.queue; earliestDeadline != 0 {
			view.sources = append(view.sources, source)
		}
	}
	for index, run := range state.Tree.Manifest().Runs {
		addSource(ttlSourceID{file: format.GetFileID(run.File)}, run.EarliestTtlDeadline, ttlSource{runIndex: index})
	}
	for _, table := range state.Memtables {
		id := ttlSourceID{startIndex: table.StartIndex, recordCount: table.GetRecordCount()}
		deadline := table.EarliestTTLDeadline
		if deadline != 0 && deadline <= view.wallTime.UnixMicro() {
			table = table.CopyHeads() // No other memtable is read.
		}
		addSource(id, deadline, ttlSource{table: table})
	}
	state.Tree.Retain()
	return view, nil
}

// expireSessions handles the due candidates of each source, and returns the delay of the next pass.
func (e *ttlExpirer) expireSessions(view *ttlView) time.Duration {
	if len(view.sources) == 0 {
		return sched.NoTimeout
	}
	delay := timeouts.MaxRetentionRetryDelay // The wall clock can jump.
	for _, source := range view.sources {
		if err := view.refillQueue(source); err != nil {
			e.state.Logger.Warn("TTL scan failed", "error", err)
			source.queue.unscannedDeadline = view.wallTime.Add(timeouts.MaxRetentionRetryDelay).UnixMicro()
		}
		e.expireCandidates(view, source)
		if deadline := source.queue.getNextDeadline(); deadline != 0 {
			delay = min(delay, time.UnixMicro(deadline).Sub(view.wallTime))
		}
	}
	return max(0, delay-timeouts.MinTTLPassInterval-(e.node.Runtime.Elapsed()-view.takenAt))
}

func (v *ttlView) refillQueue(source ttlSource) error {
	if source.table == nil {
		scan := func(visit func(string, format.Head)) error { return v.tree.ScanRunHeads(source.runIndex, visit) }
		// A run keeps the heads of expired sessions until their erasure, and each new leader finds them again.
		isReplaced := func(candidate ttlCandidate) bool {
			head, _, err := v.tree.GetHead(candidate.sessionID)
			return err == nil && head.Version != candidate.version
		}
		headCount := v.tree.Manifest().Runs[source.runIndex].Sessions.EntryCount
		return source.queue.refill(v.wallTime.UnixMicro(), headCount, scan, isReplaced)
	}
	scan := func(visit func(string, format.Head)) error {
		for index, sessionID := range source.table.IterateSessions() {
			if keyspace.GetRange(v.manifest).ContainsSession(keyspace.HashSessionID(sessionID)) {
				visit(sessionID, source.table.GetSessionHead(index))
			}
		}
		return nil
	}
	// A memtable's size is bounded, so its queue can be as long as any.
	return source.queue.refill(v.wallTime.UnixMicro(), ttlScanCount*maxTTLQueueLength, scan,
		func(ttlCandidate) bool { return false })
}

func (v *ttlView) getSuspension() ttlSuspension {
	remaining := format.GetRemainingTTLSuspension(v.manifest) - v.manifestAge
	if remaining <= 0 {
		return ttlSuspension{}
	}
	return ttlSuspension{lastVersion: v.manifest.HistoryVersion, endTime: v.wallTime.Add(remaining).UnixMicro()}
}

// isOldEnough is rules 1 and 4 of ttlExpirer.
func (v *ttlView) isOldEnough(candidate ttlCandidate, isFlushed bool) bool {
	if candidate.version <= v.getSuspension().lastVersion {
		return false
	}
	if v.ages.getMinAge(candidate.version, v.takenAt) >= candidate.ttl {
		return true
	}
	// The samples are those of the manifest's own time, so the time since is subtracted and added again.
	expiryTime := format.GetExpiryTime(v.manifest, v.wallTime.Add(-v.manifestAge), candidate.ttl-v.manifestAge)
	return isFlushed && candidate.deadline < expiryTime.Add(v.manifestAge).UnixMicro()
}

// expireCandidates leaves those in the queue that are not old enough, and those whose delete fails. It handles a
// bounded number, so that a backlog in one source delays no other.
func (e *ttlExpirer) expireCandidates(view *ttlView, source ttlSource) {
	var expired []ttlCandidate
	for _, candidate := range source.queue.candidates {
		if candidate.deadline > view.wallTime.UnixMicro() || len(expired) == minTTLQueueLength {
			break
		}
		if view.isOldEnough(candidate, source.table == nil) {
			expired = append(expired, candidate)
		}
	}
	isHandled := map[ttlCandidate]bool{}
	for batch := range slices.Chunk(expired, retentionBatchSize) {
		if !e.deleteCandidates(batch, isHandled) {
			break
		}
	}
	if len(isHandled) > 0 {
		source.queue.candidates = slices.DeleteFunc(source.queue.candidates,
			func(candidate ttlCandidate) bool { return isHandled[candidate] })
	}
}

// deleteCandidates adds those to isHandled whose version is no longer current, and reports whether that holds for all.
func (e *ttlExpirer) deleteCandidates(candidates []ttlCandidate, isHandled map[ttlCandidate]bool) bool {
	deletes, err := shard.RunOnLoop(e.ctx, e.host, sched.NoTimeout, func() (deletes []backend.Write, _ error) {
		if e.ctx.Err() != nil {
			return nil, ErrFlusherStopped
		}
		for index, candidate := range candidates {
			// The delete of a replaced version would be refused too, but only after a barrier.
			head, err := e.state.GetHead(candidate.sessionID, session.NewKey(candidate.sessionID), nil)
			if err != nil || head.Version == candidate.version {
				deletes = append(deletes, newExpiration(candidate.sessionID, candidate.version))
				deletes[len(deletes)-1].RequestID = uint64(index)
			}
		}
		return deletes, nil
	})
	if err != nil {
		return false
	}
	for _, candidate := range candidates {
		isHandled[candidate] = true
	}
	hasFailure := false
	e.owner.submitExpirations(deletes, func(response *pb.Response) {
		if response.Error != nil && response.Error.Code != pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT {
			isHandled[candidates[response.Id]], hasFailure = false, true
		}
	})
	if len(deletes) > 0 {
		_ = sched.Sleep(e.ctx, e.node.Runtime, timeouts.RetentionBatchInterval) // The next batch checks the context.
	}
	return !hasFailure
}

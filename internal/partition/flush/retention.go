package flush

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// retentionBatchSize deletes are submitted every timeouts.RetentionBatchInterval.
const retentionBatchSize = 256

// retentionState says when the retention scan continues, and after which session.
type retentionState struct {
	dueAt   time.Duration
	afterID string
}

// enforceRetention deletes flushed sessions that have been idle for settings.Retention. Each delete
// expects the flushed version, so it fails if the session has changed since.
func (t *maintenance) enforceRetention(ctx context.Context, settings clustersettings.Values) {
	scanInterval := min(settings.Retention/4, timeouts.MaxRetentionInterval)
	for {
		state := *t.owner.retention.Load()
		// state.dueAt may have been computed for a longer retention.
		delay := min(state.dueAt-t.node.Runtime.Elapsed(), scanInterval)
		if sched.Sleep(ctx, t.node.Runtime, max(timeouts.RetentionBatchInterval, delay)) != nil {
			return
		}
		lastID, hasMore, err := t.deleteIdleSessions(ctx, settings, state.afterID)
		switch now := t.node.Runtime.Elapsed(); {
		case ctx.Err() != nil:
			return
		case err != nil:
			t.state.Logger.Warn("retention scan failed", "error", err)
			state.dueAt = now + t.node.GetRetentionRetryDelay()
		case hasMore:
			state = retentionState{dueAt: now, afterID: lastID}
		default:
			state = retentionState{dueAt: now + scanInterval}
		}
		t.owner.retention.Store(&state)
	}
}

func (t *maintenance) deleteIdleSessions(
	ctx context.Context, settings clustersettings.Values, afterID string,
) (lastID string, hasMore bool, err error) {
	if afterID == "" {
		if err := t.updateClockSamples(ctx, settings.Retention, t.node.GetRetentionRetryDelay()/2); err != nil {
			return "", false, err
		}
	}
	flushed, err := t.AcquireTree(ctx)
	if err != nil {
		return "", false, err
	}
	expiryTime := format.GetExpiryTime(flushed.Manifest(), t.GetConfirmedTime(), settings.Retention)
	cutoff := expiryTime.Add(-settings.Retention).UnixMicro()
	step, err := scanRetentionStep(flushed, cutoff, afterID)
	flushed.Release()
	if len(step.deletes) > 0 {
		if err := t.node.ConfirmSettings(ctx, settings); err != nil {
			return "", false, err
		}
		t.owner.deleteExpiredSessions(step.deletes, settings.Retention)
	}
	return step.lastID, step.hasMore && err == nil, err
}

// updateClockSamples records the monotonic time since the last edit once that exceeds minInterval, until all flushes
// are older than retention.
func (t *maintenance) updateClockSamples(ctx context.Context, retention, minInterval time.Duration) error {
	flushed, err := t.AcquireTree(ctx)
	if err != nil {
		return err
	}
	manifest := flushed.Manifest()
	flushed.Release()
	// A recent flush, or the scan of the previous leader, makes another edit unnecessary.
	unrecordedTime := t.node.Runtime.Elapsed() - time.Duration(t.manifestAppliedAt.Load())
	hasRecentEdit := unrecordedTime < minInterval
	edit := format.NewEdit(manifest)
	if len(manifest.ClockSamples) == 0 && len(manifest.Runs) > 0 {
		// The runs are from a restore or an older release. This sample protects them from later jumps.
		edit.OldestCommitTime = t.GetConfirmedTime().UnixMicro()
	} else if hasRecentEdit || format.FindRecentClockSample(manifest, retention) == nil {
		return nil
	}
	return t.CommitEdit(ctx, edit)
}

// RecordTimeForReturnedVoters updates the clock samples if a voter of a leader has returned. After a reboot that voter
// cannot measure its downtime, which would not count toward the retention if it became the leader.
func (r *Replica) RecordTimeForReturnedVoters() {
	retention := r.state.Node.Settings.Get().Retention
	if retention == 0 || r.flusher == nil || !r.flusher.maintenance.isStarted {
		return
	}
	t, voterCount := &r.flusher.maintenance, r.state.Group.GetLiveVoterCount()
	if voterCount > t.liveVoterCount && !t.isRecordingTime {
		t.isRecordingTime = true
		t.node.StartTask(func() {
			// The next scan repeats the call, and logs its error.
			_ = t.updateClockSamples(t.ctx, retention, t.node.GetRetentionRetryDelay()/2)
			t.post(func() { t.isRecordingTime = false })
		})
	}
	t.liveVoterCount = voterCount
}

// AdvanceRetentionScan counts the delay of the next scan from the time of the manifest, if that is earlier.
func (r *Replica) AdvanceRetentionScan() {
	state := *r.retention.Load()
	state.dueAt = min(state.dueAt, r.state.ManifestAppliedAt+r.state.Node.GetRetentionRetryDelay())
	r.retention.Store(&state)
}

// retentionStep holds the deletes for the sessions up to lastID.
type retentionStep struct {
	deletes []backend.Write
	lastID  string
	hasMore bool
}

func scanRetentionStep(flushed *tree.Tree, cutoff int64, afterID string) (step retentionStep, err error) {
	const scanLimit = 100 * retentionBatchSize
	scannedCount := 0
	err = flushed.ScanIdleSessions(cutoff, afterID, func(sessionID string, head format.Head, isIdle bool) bool {
		if isIdle {
			step.deletes = append(step.deletes, newExpiration(sessionID, head.Version))
		}
		scannedCount++
		step.lastID = sessionID
		step.hasMore = len(step.deletes) == retentionBatchSize || scannedCount == scanLimit
		return !step.hasMore
	})
	return step, err
}

// newExpiration returns a delete that fails if the session has changed since version.
func newExpiration(sessionID string, version uint64) backend.Write {
	return backend.Write{
		SessionID: sessionID, SessionHash: keyspace.HashSessionID(sessionID), IsDelete: true, ExpectedVersion: &version,
	}
}

// submitExpirations waits for the response to each of deletes, and counts the deleted sessions.
func (r *Replica) submitExpirations(deletes []backend.Write, handleResponse func(*pb.Response)) (sessionCount int) {
	if len(deletes) == 0 {
		return 0
	}
	queue := backend.NewResultQueue(r.state.Node.Runtime)
	r.shard.Submit(backend.Submission{Writes: deletes, Sink: backend.Sink{Queue: queue}})
	for resultCount := 0; resultCount < len(deletes) && r.state.Node.Context.Err() == nil; {
		for _, result := range queue.Take(r.state.Node.Context, sched.NoTimeout) {
			resultCount++
			if handleResponse(result.Response); result.Response.GetDelete().GetDeleted() {
				sessionCount++
			}
		}
	}
	r.service.metrics.expirations.Add(float64(sessionCount))
	return sessionCount
}

// deleteExpiredSessions submits deletes, and logs and counts those that succeed. The next scan repeats the others. It
// logs no session ID, because erasure cannot reach a log. It does not block.
func (r *Replica) deleteExpiredSessions(deletes []backend.Write, retention time.Duration) {
	r.state.Node.StartTask(func() {
		if sessionCount := r.submitExpirations(deletes, func(*pb.Response) {}); sessionCount > 0 {
			r.state.Logger.Info("deleted expired sessions",
				"session_count", sessionCount, "retention", clustersettings.FormatDuration(retention))
		}
	})
}

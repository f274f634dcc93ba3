package partition

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// retentionBatchSize deletes are submitted every retentionBatchInterval.
	retentionBatchSize     = 256
	retentionBatchInterval = 50 * time.Millisecond
	maxRetentionInterval   = time.Hour
)

// retentionState says when the retention scan continues, and after which session.
type retentionState struct {
	dueAt   time.Duration
	afterID string
}

// enforceRetention deletes flushed sessions that have been idle for settings.Retention. Each delete
// expects the flushed version, so it fails if the session has changed since.
func (t *maintenance) enforceRetention(ctx context.Context, settings clustersettings.Values) {
	p, m := t.partition, t.partition.manager
	scanInterval := min(settings.Retention/4, maxRetentionInterval)
	for {
		state := *p.retention.Load()
		// state.dueAt may have been computed for a longer retention.
		delay := min(state.dueAt-m.options.Runtime.Elapsed(), scanInterval)
		if sched.Sleep(ctx, m.options.Runtime, max(retentionBatchInterval, delay)) != nil {
			return
		}
		lastID, hasMore, err := t.deleteIdleSessions(ctx, settings, state.afterID)
		switch now := m.options.Runtime.Elapsed(); {
		case ctx.Err() != nil:
			return
		case err != nil:
			p.logger.Warn("retention scan failed", "error", err)
			state.dueAt = now + m.getRetentionRetryDelay()
		case hasMore:
			state = retentionState{dueAt: now, afterID: lastID}
		default:
			state = retentionState{dueAt: now + scanInterval}
		}
		p.retention.Store(&state)
	}
}

// getRetentionRetryDelay also precedes the first scan of a replica.
func (m *Manager) getRetentionRetryDelay() time.Duration {
	return min(m.options.Settings.Get().Retention/4, time.Minute)
}

func (t *maintenance) deleteIdleSessions(
	ctx context.Context, settings clustersettings.Values, afterID string,
) (lastID string, hasMore bool, err error) {
	m := t.partition.manager
	if afterID == "" {
		if err := t.updateClockSamples(ctx, settings.Retention); err != nil {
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
		if err := m.options.ConfirmSettings(ctx, settings); err != nil {
			return "", false, err
		}
		t.partition.deleteExpiredSessions(step.deletes, settings.Retention)
	}
	return step.lastID, step.hasMore && err == nil, err
}

// updateClockSamples records the monotonic time since the last edit, until all flushes are older than retention.
func (t *maintenance) updateClockSamples(ctx context.Context, retention time.Duration) error {
	flushed, err := t.AcquireTree(ctx)
	if err != nil {
		return err
	}
	manifest := flushed.Manifest()
	flushed.Release()
	m := t.partition.manager
	// A recent flush, or the scan of the previous leader, makes another edit unnecessary.
	unrecordedTime := m.options.Runtime.Elapsed() - time.Duration(t.manifestAppliedAt.Load())
	hasRecentEdit := unrecordedTime < m.getRetentionRetryDelay()/2
	edit := format.NewEdit(manifest)
	if len(manifest.ClockSamples) == 0 && len(manifest.Runs) > 0 {
		// The runs are from a restore or an older release. This sample protects them from later jumps.
		edit.OldestCommitTime = t.GetConfirmedTime().UnixMicro()
	} else if hasRecentEdit || format.FindRecentClockSample(manifest, retention) == nil {
		return nil
	}
	return t.CommitEdit(ctx, edit)
}

// recordTimeForReturnedVoters updates the clock samples of each led partition in which a voter has returned. After a
// reboot that voter cannot measure its downtime, which would not count toward the retention if it became the leader.
func (m *Manager) recordTimeForReturnedVoters() {
	retention := m.options.Settings.Get().Retention
	if retention == 0 {
		return
	}
	for _, p := range m.partitions {
		if p.flusher == nil || !p.flusher.maintenance.isStarted {
			continue
		}
		t, voterCount := &p.flusher.maintenance, p.group.GetLiveVoterCount()
		if voterCount > t.liveVoterCount && !t.isRecordingTime {
			t.isRecordingTime = true
			m.startTask(func() {
				_ = t.updateClockSamples(t.ctx, retention) // The next scan repeats the call, and logs its error.
				t.post(func() { t.isRecordingTime = false })
			})
		}
		t.liveVoterCount = voterCount
	}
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
			step.deletes = append(step.deletes, backend.Write{
				SessionID: sessionID, SessionHash: keyspace.HashSessionID(sessionID),
				IsDelete: true, ExpectedVersion: &head.Version,
			})
		}
		scannedCount++
		step.lastID = sessionID
		step.hasMore = len(step.deletes) == retentionBatchSize || scannedCount == scanLimit
		return !step.hasMore
	})
	return step, err
}

// deleteExpiredSessions submits deletes, and logs and counts those that succeed. The next scan repeats the others. It
// logs no session ID, because erasure cannot reach a log. It does not block.
func (p *partition) deleteExpiredSessions(deletes []backend.Write, retention time.Duration) {
	m := p.manager
	queue := backend.NewResultQueue(m.options.Runtime)
	m.Submit(backend.Submission{Writes: deletes, Sink: backend.Sink{Queue: queue}})
	m.startTask(func() {
		sessionCount := 0
		for resultCount := 0; resultCount < len(deletes) && m.ctx.Err() == nil; {
			for _, result := range queue.Take(m.ctx, sched.NoTimeout) {
				resultCount++
				if result.Response.GetDelete().GetDeleted() {
					sessionCount++
				}
			}
		}
		if sessionCount > 0 {
			m.metrics.expirations.Add(float64(sessionCount))
			p.logger.Info("deleted expired sessions",
				"session_count", sessionCount, "retention", clustersettings.FormatDuration(retention))
		}
	})
}

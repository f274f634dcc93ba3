package partition

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/backend"
	"github.com/qcommit/qcommit/internal/compaction"
	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/format/formatpb"
	"github.com/qcommit/qcommit/internal/sched"
	"github.com/qcommit/qcommit/internal/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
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

// startMaintenance starts the background tasks that end with the flusher.
func (f *flusher) startMaintenance() {
	m := f.partition.manager
	maintainer := compaction.NewMaintainer(m.maintainerOptions, f)
	m.startTask(func() { maintainer.Run(f.ctx) })
	if m.options.Retention > 0 {
		m.startTask(f.enforceRetention)
	}
}

// GetKeyAllocator implements compaction.Partition.
func (f *flusher) GetKeyAllocator() *tree.KeyAllocator { return f.keys }

// GetConfirmedTime implements compaction.Partition.
func (f *flusher) GetConfirmedTime() time.Time { return time.UnixMicro(f.confirmedTime.Load()) }

// AcquireTree implements compaction.Partition.
func (f *flusher) AcquireTree(context.Context) (*tree.Tree, error) {
	m := f.partition.manager
	result := sched.NewFuture[*tree.Tree](m.options.Runtime)
	m.host.Post(func() {
		if f.ctx.Err() != nil {
			result.Set(nil, errFlusherStopped)
			return
		}
		f.confirmedTime.Store(f.partition.group.GetConfirmedTime().UnixMicro())
		f.partition.tree.Retain()
		result.Set(f.partition.tree, nil)
	})
	// Leaving before the loop has answered would leak the reference.
	return result.Wait(m.ctx, sched.NoTimeout)
}

// CommitEdit implements compaction.Partition.
func (f *flusher) CommitEdit(ctx context.Context, edit *formatpb.Edit) error {
	m := f.partition.manager
	pending := &pendingEdit{edit: edit, submittedAt: m.options.Runtime.Elapsed(), result: sched.NewFuture[struct{}](m.options.Runtime)}
	f.post(func() { f.edits = append(f.edits, pending) })
	_, err := pending.result.Wait(ctx, sched.NoTimeout)
	return err
}

// enforceRetention deletes flushed sessions that have been idle for the retention time. Each delete
// expects the flushed version, so it fails if the session has changed since.
func (f *flusher) enforceRetention() {
	p, m := f.partition, f.partition.manager
	for {
		state := *p.retention.Load()
		if sched.Sleep(f.ctx, m.options.Runtime, max(retentionBatchInterval, state.dueAt-m.options.Runtime.Elapsed())) != nil {
			return
		}
		lastID, hasMore, err := f.deleteIdleSessions(state.afterID)
		switch now := m.options.Runtime.Elapsed(); {
		case f.ctx.Err() != nil:
			return
		case err != nil:
			p.logger.Warn("retention scan failed", "error", err)
			state.dueAt = now + m.getRetentionRetryDelay()
		case hasMore:
			state.afterID = lastID
		default:
			state = retentionState{dueAt: now + min(m.options.Retention/4, maxRetentionInterval)}
		}
		p.retention.Store(&state)
	}
}

// getRetentionRetryDelay also precedes the first scan of a replica.
func (m *Manager) getRetentionRetryDelay() time.Duration {
	return min(m.options.Retention/4, time.Minute)
}

func (f *flusher) deleteIdleSessions(afterID string) (lastID string, hasMore bool, err error) {
	const scanLimit = 100 * retentionBatchSize
	m := f.partition.manager
	flushed, err := f.AcquireTree(f.ctx)
	if err != nil {
		return "", false, err
	}
	defer flushed.Release()
	cutoff := f.GetConfirmedTime().Add(-m.options.Retention).UnixMicro()
	var deletes []backend.Write
	scannedCount := 0
	err = flushed.ScanHeads("", afterID, func(sessionID string, head format.Head) bool {
		if head.UpdateTime < cutoff {
			deletes = append(deletes, backend.Write{
				SessionID: sessionID, SessionHash: backend.HashSessionID(sessionID), IsDelete: true, ExpectedVersion: &head.Version,
			})
		}
		scannedCount++
		lastID, hasMore = sessionID, len(deletes) == retentionBatchSize || scannedCount == scanLimit
		return !hasMore
	})
	m.SubmitWrites(deletes, &discardSink{})
	return lastID, hasMore && err == nil, err
}

// discardSink ignores the results of retention deletes, because the next scan repeats failed ones.
type discardSink struct{ _ byte }

func (*discardSink) Deliver(*pb.ResponseBatch) {}

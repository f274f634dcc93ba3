package partition

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// maintenance runs the compaction and the retention of one flusher, outside the event loop.
type maintenance struct {
	flushTerm
	// addEdit runs on the event loop, and confirmPublication outside it.
	addEdit            func(*pendingEdit)
	confirmPublication func(context.Context) error

	isStarted bool
	// liveVoterCount and isRecordingTime belong to recordTimeForReturnedVoters.
	liveVoterCount  int
	isRecordingTime bool
	// confirmedTime passes Group.GetConfirmedTime, in microseconds, to the maintenance tasks.
	confirmedTime atomic.Int64
	// manifestAppliedAt passes partition.manifestAppliedAt to those tasks.
	manifestAppliedAt atomic.Int64
	// isIndexFull passes partition.hasFullIndex to them.
	isIndexFull atomic.Bool
	// maintainer is nil until the maintenance has started.
	maintainer atomic.Pointer[compaction.Maintainer]
}

// startTasks starts the background tasks that end with the flusher. A change of the cluster's
// settings restarts them, so that no timer keeps an old value.
func (t *maintenance) startTasks() {
	t.isStarted = true
	m := t.partition.manager
	m.startTask(func() {
		for t.ctx.Err() == nil {
			ctx, settings := m.options.Settings.Watch(t.ctx)
			if settings.Retention > 0 {
				m.startTask(func() { t.enforceRetention(ctx, settings) })
			}
			options := m.maintainerOptions
			options.EraseDeadline, options.DedupWindow = settings.EraseDeadline, settings.DedupWindow
			options.IsIndexFull = t.isIndexFull.Load
			maintainer := compaction.NewMaintainer(options, t)
			t.maintainer.Store(maintainer)
			maintainer.Run(ctx)
		}
	})
}

func (p *partition) getMaintenanceHealth() compaction.Health {
	if p.flusher == nil {
		return compaction.Health{}
	}
	return p.flusher.maintenance.maintainer.Load().GetHealth(p.manifest)
}

// getFlushInterval limits the wait for a flush to the first stage of an erasure.
func (m *Manager) getFlushInterval() time.Duration {
	return min(m.options.FlushInterval, m.options.Settings.Get().GetEraseSchedule().BatchStage)
}

// GetKeyAllocator implements compaction.Partition.
func (t *maintenance) GetKeyAllocator() *tree.KeyAllocator { return t.keys }

// GetConfirmedTime implements compaction.Partition.
func (t *maintenance) GetConfirmedTime() time.Time { return time.UnixMicro(t.confirmedTime.Load()) }

// AcquireTree implements compaction.Partition.
func (t *maintenance) AcquireTree(context.Context) (*tree.Tree, error) {
	m := t.partition.manager
	// Leaving before the loop has answered would leak the reference, so only the end of the node ends the wait.
	return replication.RunOnLoop(m.ctx, m.host, sched.NoTimeout, func() (*tree.Tree, error) {
		if t.ctx.Err() != nil {
			return nil, errFlusherStopped
		}
		t.confirmedTime.Store(t.partition.group.GetConfirmedTime().UnixMicro())
		t.manifestAppliedAt.Store(int64(t.partition.manifestAppliedAt))
		t.isIndexFull.Store(t.partition.hasFullIndex())
		t.partition.tree.Retain()
		return t.partition.tree, nil
	})
}

// CommitEdit implements compaction.Partition.
func (t *maintenance) CommitEdit(ctx context.Context, edit *formatpb.Edit) error {
	if err := t.verifyEdit(ctx, edit, edit.Replacements); err != nil {
		return err
	}
	m := t.partition.manager
	pending := &pendingEdit{
		edit: edit, submittedAt: m.options.Runtime.Elapsed(), result: sched.NewFuture[struct{}](m.options.Runtime),
	}
	t.post(func() { t.addEdit(pending) })
	_, err := pending.result.Wait(ctx, sched.NoTimeout)
	return err
}

// ConfirmPublication implements compaction.Partition.
func (t *maintenance) ConfirmPublication(ctx context.Context) error { return t.confirmPublication(ctx) }

package flush

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/shard"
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
	// manifestAppliedAt passes replica.State.ManifestAppliedAt to those tasks.
	manifestAppliedAt atomic.Int64
	// isIndexFull passes replica.State.HasFullIndex to them.
	isIndexFull atomic.Bool
	// maintainer is nil until the maintenance has started.
	maintainer atomic.Pointer[compaction.Maintainer]
}

// startTasks starts the background tasks that end with the flusher. A change of the cluster's
// settings restarts them, so that no timer keeps an old value.
func (t *maintenance) startTasks() {
	t.isStarted = true
	t.node.StartTask(func() {
		for t.ctx.Err() == nil {
			ctx, settings := t.node.Settings.Watch(objstore.WithPriority(t.ctx, objstore.BackgroundPriority))
			if settings.Retention > 0 {
				t.node.StartTask(func() { t.enforceRetention(ctx, settings) })
			}
			options := t.service.maintainerOptions
			options.EraseDeadline, options.DedupWindow = settings.EraseDeadline, settings.DedupWindow
			options.IsIndexFull = t.isIndexFull.Load
			maintainer := compaction.NewMaintainer(options, t)
			t.maintainer.Store(maintainer)
			maintainer.Run(ctx)
		}
	})
}

// GetMaintenanceHealth returns the zero value unless the replica leads.
func (r *Replica) GetMaintenanceHealth() compaction.Health {
	if r.flusher == nil {
		return compaction.Health{}
	}
	return r.flusher.maintenance.maintainer.Load().GetHealth(r.state.Manifest)
}

// GetKeyAllocator implements compaction.Partition.
func (t *maintenance) GetKeyAllocator() *tree.KeyAllocator { return t.keys }

// GetConfirmedTime implements compaction.Partition.
func (t *maintenance) GetConfirmedTime() time.Time { return time.UnixMicro(t.confirmedTime.Load()) }

// AcquireTree implements compaction.Partition.
func (t *maintenance) AcquireTree(context.Context) (*tree.Tree, error) {
	// Leaving before the loop has answered would leak the reference, so only the end of the node ends the wait.
	return shard.RunOnLoop(t.node.Context, t.host, sched.NoTimeout, func() (*tree.Tree, error) {
		if t.ctx.Err() != nil {
			return nil, ErrFlusherStopped
		}
		t.confirmedTime.Store(t.state.Group.GetConfirmedTime().UnixMicro())
		t.manifestAppliedAt.Store(int64(t.state.ManifestAppliedAt))
		t.isIndexFull.Store(t.state.HasFullIndex())
		t.state.Tree.Retain()
		return t.state.Tree, nil
	})
}

// CommitEdit implements compaction.Partition.
func (t *maintenance) CommitEdit(ctx context.Context, edit *formatpb.Edit) error {
	if err := t.verifyEdit(ctx, edit, edit.Replacements); err != nil {
		return err
	}
	pending := &pendingEdit{
		edit: edit, submittedAt: t.node.Runtime.Elapsed(), result: sched.NewFuture[struct{}](t.node.Runtime),
	}
	t.post(func() { t.addEdit(pending) })
	_, err := pending.result.Wait(ctx, sched.NoTimeout)
	return err
}

// ConfirmPublication implements compaction.Partition.
func (t *maintenance) ConfirmPublication(ctx context.Context) error { return t.confirmPublication(ctx) }

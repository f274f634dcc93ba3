package partition

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/storage/compaction"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// startMaintenance starts the background tasks that end with the flusher. A change of the cluster's
// settings restarts them, so that no timer keeps an old value.
func (f *flusher) startMaintenance() {
	m := f.partition.manager
	m.startTask(func() {
		for f.ctx.Err() == nil {
			ctx, settings := m.options.Settings.Watch(f.ctx)
			if settings.Retention > 0 {
				m.startTask(func() { f.enforceRetention(ctx, settings) })
			}
			options := m.maintainerOptions
			options.EraseDeadline, options.DedupWindow = settings.EraseDeadline, settings.DedupWindow
			maintainer := compaction.NewMaintainer(options, f)
			f.maintainer.Store(maintainer)
			maintainer.Run(ctx)
		}
	})
}

func (p *partition) getMaintenanceHealth() compaction.Health {
	if p.flusher == nil {
		return compaction.Health{}
	}
	return p.flusher.maintainer.Load().GetHealth(p.manifest)
}

// getFlushInterval limits the wait for a flush to the first stage of an erasure.
func (m *Manager) getFlushInterval() time.Duration {
	return min(m.options.FlushInterval, m.options.Settings.Get().GetEraseSchedule().BatchStage)
}

// GetKeyAllocator implements compaction.Partition.
func (f *flusher) GetKeyAllocator() *tree.KeyAllocator { return f.keys }

// GetConfirmedTime implements compaction.Partition.
func (f *flusher) GetConfirmedTime() time.Time { return time.UnixMicro(f.confirmedTime.Load()) }

// SupportsRelocations implements compaction.Partition.
func (f *flusher) SupportsRelocations() bool { return f.supportsRelocations.Load() }

// AcquireTree implements compaction.Partition.
func (f *flusher) AcquireTree(context.Context) (*tree.Tree, error) {
	m := f.partition.manager
	// Leaving before the loop has answered would leak the reference, so only the end of the node ends the wait.
	return replication.RunOnLoop(m.ctx, m.host, sched.NoTimeout, func() (*tree.Tree, error) {
		if f.ctx.Err() != nil {
			return nil, errFlusherStopped
		}
		f.confirmedTime.Store(f.partition.group.GetConfirmedTime().UnixMicro())
		f.supportsRelocations.Store(f.partition.group.SupportsEntryVersion(logentry.NewestVersion))
		f.partition.tree.Retain()
		return f.partition.tree, nil
	})
}

// CommitEdit implements compaction.Partition.
func (f *flusher) CommitEdit(ctx context.Context, edit *formatpb.Edit) error {
	m := f.partition.manager
	pending := &pendingEdit{
		edit: edit, submittedAt: m.options.Runtime.Elapsed(), result: sched.NewFuture[struct{}](m.options.Runtime),
	}
	f.post(func() { f.edits = append(f.edits, pending) })
	_, err := pending.result.Wait(ctx, sched.NoTimeout)
	return err
}

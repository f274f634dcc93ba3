package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/qcommit/qcommit/internal/gen/backlogpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/backlog"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// spillRate is about four times what 30,000 commits/s need.
	spillRate = 32 << 20
	// A merge runs at mergeRatePerTable for each table of its replica, so merges speed up when they fall behind.
	mergeRatePerTable = 8 << 20
	// tableRetryDelay follows a failed write or removal of a table.
	tableRetryDelay = 500 * time.Millisecond
)

// tableJob is one of a node's two tasks that write tables.
type tableJob struct {
	isRunning bool
	retryAt   time.Duration
}

func (j *tableJob) canStart(now time.Duration) bool { return !j.isRunning && now >= j.retryAt }

// spiller moves the indexes of late memtables to the disk. It does nothing while flushes keep up. Merges and
// repairs have a task of their own, so that a long one does not keep memtables in memory.
type spiller struct {
	spill, merge tableJob
	// unclaimedTables belong to no replica. A replica that starts in this iteration may adopt them.
	unclaimedTables []*backlog.Table
}

// advanceSpiller starts the jobs that are due.
func (m *Manager) advanceSpiller() {
	s := &m.spiller
	m.removeTables(s.unclaimedTables...)
	s.unclaimedTables = nil
	if s.spill.canStart(m.host.Now()) {
		m.startDueSpill()
	}
	if s.merge.canStart(m.host.Now()) {
		m.startDueMerge()
	}
}

func (m *Manager) startDueSpill() {
	var oldest *partition
	for _, p := range m.partitions {
		if len(p.memtables) > 1 && (oldest == nil || p.memtables[0].SealedAt < oldest.memtables[0].SealedAt) {
			oldest = p
		}
	}
	if oldest == nil || oldest.memtables[0].Size > m.budget.GetUsage().WritableBytes {
		return
	}
	isUrgent := m.budget.GetUsage().ResidentFill > buffer.UrgentSpillFill
	if isUrgent || m.host.Now()-oldest.memtables[0].SealedAt >= m.options.SpillDelay {
		oldest.startSpill(isUrgent)
	}
}

// startSpill writes the table of the oldest memtable once the WAL has synced every effect of its entries.
func (p *partition) startSpill(isUrgent bool) {
	m, sealed := p.manager, p.memtables[0]
	schedule := pacing.NewSchedule(m.options.Runtime, spillRate, pacing.NoDeadline)
	if isUrgent {
		schedule.RemoveLimit()
	}
	ctx := pacing.WithSchedule(p.backlog.ctx, schedule)
	summary := &backlogpb.BacklogMemtable{
		StartIndex: sealed.StartIndex, SealIndex: sealed.SealIndex, Size: sealed.Size, LastVersion: sealed.LastVersion,
		FirstCommitTime: sealed.FirstCommitTime, OldestRemovalTime: sealed.OldestRemovalTime,
		ManifestEntries: p.listManifestEntries(sealed.SealIndex),
	}
	source := &backlogpb.BacklogSource{Incarnation: p.group.Log().GetIncarnation(), BootId: m.options.Log.BootID()}
	write := func() (*backlog.Table, error) {
		summary.LargeSessions = findLargeSessions(sealed)
		return m.writeTable(ctx, sealed, summary, source)
	}
	install := func(table *backlog.Table) bool {
		if p.memtables[0] != sealed {
			return false
		}
		p.backlog.addMemtable(spilledMemtable{summary, sealed.FirstWriteAt, sealed.SealedAt})
		p.backlog.index = append(slices.Clip(p.backlog.index), table)
		p.memtables = slices.Delete(p.memtables, 0, 1)
		p.addBufferedBytes(0, sealed.Size)
		return true
	}
	m.spiller.spill.isRunning = true
	p.group.Log().RecordCommitIndex()
	m.host.AfterSync(func() {
		source.Sequence = m.options.Log.SyncedSequence()
		p.startTableJob(ctx, &m.spiller.spill, write, install)
	})
}

// startDueMerge starts a repair, or else the smallest merge.
func (m *Manager) startDueMerge() {
	var chosen *partition
	var inputs backlog.Index
	for _, p := range m.partitions {
		if len(p.backlog.index) == 0 {
			continue
		}
		if damaged := p.backlog.findDamagedTable(); damaged != nil {
			p.startRepair(damaged)
			return
		}
		planned := p.backlog.index.PlanMerge(p.getBufferStartIndex())
		if planned != nil && (chosen == nil || planned.GetSize() < inputs.GetSize()) {
			chosen, inputs = p, planned
		}
	}
	if chosen == nil || 2*inputs.GetSize() > m.budget.GetUsage().WritableBytes {
		return
	}
	rate := float64(mergeRatePerTable * len(chosen.backlog.index))
	ctx := pacing.WithSchedule(chosen.backlog.ctx, pacing.NewSchedule(m.options.Runtime, rate, pacing.NoDeadline))
	chosen.startReplacement(inputs, func() (*backlog.Table, error) {
		return m.options.Backlog.MergeTables(ctx, inputs)
	})
}

// startRepair builds a damaged table again from the log. The replica does not lead meanwhile.
func (p *partition) startRepair(damaged *backlog.Table) {
	p.logger.Warn("rebuilding a damaged backlog table from the log",
		"start_index", damaged.GetStartIndex(), "seal_index", damaged.GetSealIndex())
	ctx, log, startIndex := p.backlog.ctx, p.group.Log(), p.getBufferStartIndex()
	p.startReplacement(backlog.Index{damaged}, func() (*backlog.Table, error) {
		return p.manager.rebuildTable(ctx, log, damaged, startIndex)
	})
}

// startReplacement replaces adjacent tables by the result of write, unless the first is flushed meanwhile.
func (p *partition) startReplacement(inputs backlog.Index, write func() (*backlog.Table, error)) {
	m := p.manager
	p.startTableJob(p.backlog.ctx, &m.spiller.merge, write, func(table *backlog.Table) bool {
		position := slices.Index(p.backlog.index, inputs[0])
		if position < 0 {
			return false
		}
		p.backlog.index = slices.Replace(slices.Clone(p.backlog.index), position, position+len(inputs), table)
		m.removeTables(inputs...)
		return true
	})
}

// startTableJob runs write on another task, and then install on the event loop unless ctx has ended. install
// reports whether it has taken the table.
func (p *partition) startTableJob(
	ctx context.Context, job *tableJob, write func() (*backlog.Table, error), install func(*backlog.Table) bool,
) {
	m := p.manager
	job.isRunning = true
	m.startTask(func() {
		table, err := write()
		m.host.Post(func() {
			job.isRunning = false
			switch {
			case err == nil:
				isInstalled := ctx.Err() == nil && install(table)
				if !isInstalled {
					m.removeTables(table)
				}
			case ctx.Err() == nil && !errors.Is(err, tree.ErrIndexClosed) && !errors.Is(err, raft.ErrCompacted):
				p.logger.Warn("cannot write a backlog table; retrying", "error", err)
				job.retryAt = m.host.Now() + tableRetryDelay
			}
			m.advanceSpiller()
			p.group.Wake()
		})
	})
}

// removeTables retries until the files are gone, because they hold session IDs.
func (m *Manager) removeTables(tables ...*backlog.Table) {
	if len(tables) == 0 {
		return
	}
	m.startTask(func() {
		for len(tables) > 0 {
			if m.options.Backlog.RemoveTable(tables[0]) == nil {
				tables = tables[1:]
			} else if sched.Sleep(m.ctx, m.options.Runtime, tableRetryDelay) != nil {
				return
			}
		}
	})
}

// CloseBacklog closes the tables after the event loop has ended.
func (m *Manager) CloseBacklog() {
	for _, table := range m.spiller.unclaimedTables {
		table.Close()
	}
}

// MayApply implements replication.StateMachine. A replay can outrun the spills.
func (p *partition) MayApply() bool {
	m := p.manager
	return !m.spiller.spill.isRunning || m.budget.GetUsage().ResidentFill <= buffer.MaxReplayFill || len(p.memtables) <= 1 ||
		p.group.IsLeading()
}

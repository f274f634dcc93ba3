// Package spill moves the indexes of memtables whose flush is late to the local disk, and finds them after a restart.
package spill

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	// spillRate is about four times what 30,000 commits/s need.
	spillRate = 32 << 20
	// A merge runs at mergeRatePerTable for each table of its replica, so merges speed up when they fall behind.
	mergeRatePerTable = 8 << 20
)

// tableJob is one of a node's two tasks that write tables.
type tableJob struct {
	isRunning bool
	retryAt   time.Duration
}

func (j *tableJob) canStart(now time.Duration) bool { return !j.isRunning && now >= j.retryAt }

// Spiller spills the memtables of one event loop, on which its methods run. It does nothing while flushes keep up.
// Merges and repairs have a task of their own, so that a long one does not keep memtables in memory.
type Spiller struct {
	node         *replica.Node
	host         *shard.Loop
	replicas     iter.Seq[*replica.State]
	spill, merge tableJob
	// unclaimedTables belong to no replica. A replica that starts in this iteration may adopt them.
	unclaimedTables []*spillindex.Table
}

// NewSpiller takes the tables that the disk has from a previous process.
func NewSpiller(
	node *replica.Node, host *shard.Loop, replicas iter.Seq[*replica.State], tables []*spillindex.Table,
) *Spiller {
	return &Spiller{node: node, host: host, replicas: replicas, unclaimedTables: tables}
}

// Advance starts the jobs that are due.
func (s *Spiller) Advance() {
	s.removeTables(s.unclaimedTables...)
	s.unclaimedTables = nil
	if s.spill.canStart(s.host.Now()) {
		s.startDueSpill()
	}
	if s.merge.canStart(s.host.Now()) {
		s.startDueMerge()
	}
}

// IsBehind reports whether a replay must wait for the running spill, whose end wakes its group.
func (s *Spiller) IsBehind() bool {
	return s.spill.isRunning && s.node.Budget.GetUsage().ResidentFill > buffer.MaxReplayFill
}

func (s *Spiller) startDueSpill() {
	var oldest *replica.State
	for state := range s.replicas {
		if len(state.Memtables) > 1 && (oldest == nil || state.Memtables[0].SealedAt < oldest.Memtables[0].SealedAt) {
			oldest = state
		}
	}
	usage := s.node.Budget.GetUsage()
	if oldest == nil || oldest.Memtables[0].Size > usage.WritableBytes {
		return
	}
	isUrgent := usage.ResidentFill > buffer.UrgentSpillFill
	if isUrgent || s.host.Now()-oldest.Memtables[0].SealedAt >= s.node.SpillDelay {
		s.startSpill(oldest, isUrgent)
	}
}

// startDueMerge starts a repair, or else the smallest merge.
func (s *Spiller) startDueMerge() {
	var chosen *replica.State
	var inputs spillindex.Index
	for state := range s.replicas {
		if len(state.Spilled.Index) == 0 {
			continue
		}
		if damaged := state.Spilled.FindDamagedTable(); damaged != nil {
			s.startRepair(state, damaged)
			return
		}
		planned := state.Spilled.Index.PlanMerge(state.GetBufferStartIndex())
		if planned != nil && (chosen == nil || planned.GetSize() < inputs.GetSize()) {
			chosen, inputs = state, planned
		}
	}
	if chosen == nil || 2*inputs.GetSize() > s.node.Budget.GetUsage().WritableBytes {
		return
	}
	rate := float64(mergeRatePerTable * len(chosen.Spilled.Index))
	ctx := pacing.WithSchedule(chosen.Spilled.Context, pacing.NewSchedule(s.node.Runtime, rate, pacing.NoDeadline))
	s.startReplacement(chosen, inputs, func() (*spillindex.Table, error) {
		return s.node.SpillTables.MergeTables(ctx, inputs)
	})
}

// startSpill writes the table of the oldest memtable once the WAL has synced every effect of its entries.
func (s *Spiller) startSpill(state *replica.State, isUrgent bool) {
	sealed := state.Memtables[0]
	schedule := pacing.NewSchedule(s.node.Runtime, spillRate, pacing.NoDeadline)
	if isUrgent {
		schedule.RemoveLimit()
	}
	ctx := pacing.WithSchedule(state.Spilled.Context, schedule)
	summary := &spillpb.SpillMemtable{
		StartIndex: sealed.StartIndex, SealIndex: sealed.SealIndex, Size: sealed.Size, LastVersion: sealed.LastVersion,
		FirstCommitTime: sealed.FirstCommitTime, OldestRemovalTime: sealed.OldestRemovalTime,
		ManifestEntries: state.ListManifestEntries(sealed.SealIndex),
	}
	source := &spillpb.SpillSource{Incarnation: state.Group.Log().GetIncarnation(), BootId: s.node.Log.BootID()}
	write := func() (*spillindex.Table, error) {
		summary.LargeSessions = findLargeSessions(sealed)
		return s.writeTable(ctx, sealed, summary, source)
	}
	install := func(table *spillindex.Table) bool {
		if state.Memtables[0] != sealed {
			return false
		}
		state.Spilled.AddMemtable(summary, sealed.FirstWriteAt, sealed.SealedAt)
		state.Spilled.Index = append(slices.Clip(state.Spilled.Index), table)
		state.Memtables = slices.Delete(state.Memtables, 0, 1)
		state.AddBufferedBytes(0, sealed.Size)
		return true
	}
	s.spill.isRunning = true
	state.Group.Log().RecordCommitIndex()
	s.host.AfterSync(func() {
		source.Sequence = s.node.Log.SyncedSequence()
		s.startTableJob(ctx, state, &s.spill, write, install)
	})
}

// startRepair builds a damaged table again from the log. The replica does not lead meanwhile.
func (s *Spiller) startRepair(state *replica.State, damaged *spillindex.Table) {
	state.Logger.Warn("rebuilding a damaged spill table from the log",
		"start_index", damaged.GetStartIndex(), "seal_index", damaged.GetSealIndex())
	ctx, log, startIndex := state.Spilled.Context, state.Group.Log(), state.GetBufferStartIndex()
	s.startReplacement(state, spillindex.Index{damaged}, func() (*spillindex.Table, error) {
		return s.rebuildTable(ctx, log, damaged, startIndex)
	})
}

// startReplacement replaces adjacent tables by the result of write, unless the first is flushed meanwhile.
func (s *Spiller) startReplacement(
	state *replica.State, inputs spillindex.Index, write func() (*spillindex.Table, error),
) {
	s.startTableJob(state.Spilled.Context, state, &s.merge, write, func(table *spillindex.Table) bool {
		position := slices.Index(state.Spilled.Index, inputs[0])
		if position < 0 {
			return false
		}
		state.Spilled.Index = slices.Replace(slices.Clone(state.Spilled.Index), position, position+len(inputs), table)
		s.removeTables(inputs...)
		return true
	})
}

// startTableJob runs write on another task, and then install on the event loop unless ctx has ended. install
// reports whether it has taken the table.
func (s *Spiller) startTableJob(
	ctx context.Context, state *replica.State, job *tableJob,
	write func() (*spillindex.Table, error), install func(*spillindex.Table) bool,
) {
	job.isRunning = true
	s.node.StartTask(func() {
		table, err := write()
		s.host.Post(func() {
			job.isRunning = false
			switch {
			case err == nil:
				isInstalled := ctx.Err() == nil && install(table)
				if !isInstalled {
					s.removeTables(table)
				}
			case ctx.Err() == nil && !errors.Is(err, tree.ErrIndexClosed) && !errors.Is(err, raft.ErrCompacted):
				state.Logger.Warn("cannot write a spill table; retrying", "error", err)
				job.retryAt = s.host.Now() + timeouts.SpillRetryDelay
			}
			s.Advance()
			state.Group.Wake()
		})
	})
}

// removeTables retries until the files are gone, because they hold session IDs.
func (s *Spiller) removeTables(tables ...*spillindex.Table) {
	if len(tables) == 0 {
		return
	}
	s.node.StartTask(func() {
		for len(tables) > 0 {
			if s.node.SpillTables.RemoveTable(tables[0]) == nil {
				tables = tables[1:]
			} else if sched.Sleep(s.node.Context, s.node.Runtime, timeouts.SpillRetryDelay) != nil {
				return
			}
		}
	})
}

// Close closes the tables after the event loop has ended.
func (s *Spiller) Close() {
	for _, table := range s.unclaimedTables {
		table.Close()
	}
}

package spill

import (
	"github.com/qcommit/qcommit/internal/partition/replica"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
)

// ReleaseFlushedMemtables releases those up to flushedIndex, and the tables that have no others.
func (s *Spiller) ReleaseFlushedMemtables(state *replica.State, flushedIndex uint64) {
	b := &state.Spilled
	for len(b.Memtables) > 0 && b.Memtables[0].SealIndex <= flushedIndex {
		size := b.Memtables[0].Size
		state.AddBufferedBytes(-size, -size)
		state.LastReleased = nil
		b.RemoveOldestMemtable()
	}
	for len(b.Index) > 0 && b.Index[0].GetSealIndex() <= flushedIndex {
		// With the previous checkpoint but without this table, a restart would replay the whole backlog.
		flushed := b.Index[0]
		s.host.AfterSync(func() { s.removeTables(flushed) })
		b.Index = b.Index[1:]
	}
}

// ReleaseTables leaves the tables to the next state machine of the same log, if one starts at once.
func (s *Spiller) ReleaseTables(state *replica.State) (spilledSize int64) {
	if state.Spilled.Cancel != nil {
		state.Spilled.Cancel()
	}
	for _, table := range state.Spilled.Memtables {
		spilledSize += table.Size
	}
	s.unclaimedTables = append(s.unclaimedTables, state.Spilled.Index...)
	state.Spilled = replica.SpilledMemtables{}
	return spilledSize
}

// ApplyFunction is replication.StateMachine.Apply.
type ApplyFunction = func(index uint64, data []byte) error

// AdoptTables continues a starting replica with the tables that the disk has of its log. apply takes their entries
// that change or publish the manifest.
func (s *Spiller) AdoptTables(state *replica.State, apply ApplyFunction) (appliedIndex uint64, err error) {
	var unclaimed []*spillindex.Table
	for _, table := range s.unclaimedTables {
		if !s.canAdoptTable(state, table) {
			unclaimed = append(unclaimed, table)
		} else if err := s.adoptTable(state, table, apply); err != nil {
			return 0, err
		}
	}
	s.unclaimedTables = unclaimed
	return state.GetActiveMemtable().StartIndex, nil
}

// canAdoptTable reports whether table continues the state, and the WAL has every effect of its entries: their
// commit index, the changes of the membership, and the groups that splits have created.
func (s *Spiller) canAdoptTable(state *replica.State, table *spillindex.Table) bool {
	source, appliedIndex := table.GetSource(), state.GetActiveMemtable().StartIndex
	return source.Incarnation == state.Group.Log().GetIncarnation() &&
		table.GetStartIndex() <= appliedIndex && appliedIndex < table.GetSealIndex() &&
		s.node.Log.ContainsPosition(source.BootId, source.Sequence)
}

// adoptTable has the effect of applying the table's entries after the checkpoint, and of spilling their memtables.
func (s *Spiller) adoptTable(state *replica.State, table *spillindex.Table, apply ApplyFunction) error {
	now := s.host.Now()
	active := state.GetActiveMemtable()
	for _, summary := range table.GetMemtables() {
		if summary.SealIndex <= active.StartIndex {
			continue
		}
		for _, entry := range summary.ManifestEntries {
			if err := apply(entry.Index, entry.Data); err != nil {
				return err
			}
		}
		active.StartIndex = summary.SealIndex
		state.Spilled.AddMemtable(summary, now, now)
		state.LastVersion = max(state.LastVersion, summary.LastVersion)
		state.AddBufferedBytes(summary.Size, summary.Size)
	}
	state.Spilled.Index = append(state.Spilled.Index, table)
	return nil
}

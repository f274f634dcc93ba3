package partition

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/gen/backlogpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/backlog"
)

// loadBatchSize is the size of the log entries that the load of a spilled memtable reads at once.
const loadBatchSize = 256 << 10

// spilledMemtable is a sealed memtable whose index has moved to the disk.
type spilledMemtable struct {
	*backlogpb.BacklogMemtable
	firstWriteAt, sealedAt time.Duration
}

// partitionBacklog holds the spilled memtables of a replica. Invariants:
//
//  1. The spilled memtables are consecutive, start at the checkpoint, and end where partition.memtables start.
//  2. The tables of index cover them. Only the first table may also cover flushed memtables.
type partitionBacklog struct {
	memtables []spilledMemtable
	index     backlog.Index
	// sessionBytes holds, by hash, the payload bytes of the large sessions of memtables.
	sessionBytes map[uint64]int64
	// ctx ends the tasks that write tables when the replica's state is released.
	ctx    context.Context
	cancel context.CancelFunc
}

func newPartitionBacklog(ctx context.Context) partitionBacklog {
	ctx, cancel := context.WithCancel(ctx)
	return partitionBacklog{sessionBytes: map[uint64]int64{}, ctx: ctx, cancel: cancel}
}

func (b *partitionBacklog) addMemtable(added spilledMemtable) {
	b.memtables = append(b.memtables, added)
	for _, session := range added.LargeSessions {
		b.sessionBytes[session.Hash] += session.PayloadBytes
	}
}

func (b *partitionBacklog) removeOldestMemtable() {
	for _, session := range b.memtables[0].LargeSessions {
		b.sessionBytes[session.Hash] -= session.PayloadBytes
		if b.sessionBytes[session.Hash] == 0 {
			delete(b.sessionBytes, session.Hash)
		}
	}
	b.memtables[0] = spilledMemtable{}
	b.memtables = b.memtables[1:]
}

// getMemtablesAfter returns the memtables that were sealed after the log index.
func (b *partitionBacklog) getMemtablesAfter(index uint64) []spilledMemtable {
	isLater := func(position int) bool { return b.memtables[position].SealIndex > index }
	return b.memtables[sort.Search(len(b.memtables), isLater):]
}

// findDamagedTable returns nil if no read of a table has failed.
func (b *partitionBacklog) findDamagedTable() *backlog.Table {
	for _, table := range b.index {
		if table.IsDamaged() {
			return table
		}
	}
	return nil
}

// getMemtableCount includes the spilled memtables and the active one.
func (p *partition) getMemtableCount() int { return len(p.backlog.memtables) + len(p.memtables) }

// getBufferStartIndex returns the log index before the oldest memtable.
func (p *partition) getBufferStartIndex() uint64 {
	if len(p.backlog.memtables) > 0 {
		return p.backlog.memtables[0].StartIndex
	}
	return p.memtables[0].StartIndex
}

// findSealedMemtable returns the first memtable that was sealed after the log index, or nil. A spilled one has
// no records.
func (p *partition) findSealedMemtable(index uint64) *session.Memtable {
	if later := p.backlog.getMemtablesAfter(index); len(later) > 0 {
		next := later[0]
		return &session.Memtable{
			StartIndex: next.StartIndex, SealIndex: next.SealIndex, Size: next.Size,
			FirstWriteAt: next.firstWriteAt, SealedAt: next.sealedAt, IsSpilled: true,
		}
	}
	for _, table := range p.memtables {
		if table.SealIndex > index {
			return table
		}
	}
	return nil
}

// releaseSpilledMemtables releases those up to flushedIndex, and the tables that have no others.
func (p *partition) releaseSpilledMemtables(flushedIndex uint64) {
	b, m := &p.backlog, p.manager
	for len(b.memtables) > 0 && b.memtables[0].SealIndex <= flushedIndex {
		size := b.memtables[0].Size
		p.addBufferedBytes(-size, -size)
		p.lastReleased = nil
		b.removeOldestMemtable()
	}
	for len(b.index) > 0 && b.index[0].GetSealIndex() <= flushedIndex {
		// With the previous checkpoint but without this table, a restart would replay the whole backlog.
		flushed := b.index[0]
		m.host.AfterSync(func() { m.removeTables(flushed) })
		b.index = b.index[1:]
	}
}

// releaseBacklog leaves the tables to the next state machine of the same log, if one starts at once.
func (p *partition) releaseBacklog() (spilledSize int64) {
	m := p.manager
	if p.backlog.cancel != nil {
		p.backlog.cancel()
	}
	for _, table := range p.backlog.memtables {
		spilledSize += table.Size
	}
	m.spiller.unclaimedTables = append(m.spiller.unclaimedTables, p.backlog.index...)
	p.backlog = partitionBacklog{}
	return spilledSize
}

// SkipReplay implements replication.StateMachine with the tables that the disk has of this log.
func (p *partition) SkipReplay() (appliedIndex uint64, err error) {
	s := &p.manager.spiller
	var unclaimed []*backlog.Table
	for _, table := range s.unclaimedTables {
		if !p.canAdoptTable(table) {
			unclaimed = append(unclaimed, table)
		} else if err := p.adoptTable(table); err != nil {
			return 0, err
		}
	}
	s.unclaimedTables = unclaimed
	return p.getActiveMemtable().StartIndex, nil
}

// canAdoptTable reports whether table continues the state, and the WAL has every effect of its entries: their
// commit index, the changes of the membership, and the groups that splits have created.
func (p *partition) canAdoptTable(table *backlog.Table) bool {
	source, appliedIndex := table.GetSource(), p.getActiveMemtable().StartIndex
	return source.Incarnation == p.group.Log().GetIncarnation() &&
		table.GetStartIndex() <= appliedIndex && appliedIndex < table.GetSealIndex() &&
		p.manager.options.Log.ContainsPosition(source.BootId, source.Sequence)
}

// adoptTable has the effect of applying the table's entries after the checkpoint, and of spilling their memtables.
func (p *partition) adoptTable(table *backlog.Table) error {
	now := p.manager.host.Now()
	active := p.getActiveMemtable()
	for _, summary := range table.GetMemtables() {
		if summary.SealIndex <= active.StartIndex {
			continue
		}
		for _, entry := range summary.ManifestEntries {
			if err := p.Apply(entry.Index, entry.Data); err != nil {
				return err
			}
		}
		active.StartIndex = summary.SealIndex
		p.backlog.addMemtable(spilledMemtable{summary, now, now})
		p.lastVersion = max(p.lastVersion, summary.LastVersion)
		p.addBufferedBytes(summary.Size, summary.Size)
	}
	p.backlog.index = append(p.backlog.index, table)
	return nil
}

// recordManifestEntry keeps an applied edit, publication or split for adoptTable.
func (p *partition) recordManifestEntry(index uint64, data []byte) {
	entry := &backlogpb.BacklogEntry{Index: index, Data: slices.Clone(data)}
	p.manifestEntries = append(p.listManifestEntries(index), entry)
}

// listManifestEntries returns those before endIndex that neither the checkpoint's manifest nor a spilled memtable has.
func (p *partition) listManifestEntries(endIndex uint64) []*backlogpb.BacklogEntry {
	return slices.DeleteFunc(slices.Clone(p.manifestEntries), func(entry *backlogpb.BacklogEntry) bool {
		return entry.Index <= max(p.checkpoint.LogIndex, p.memtables[0].StartIndex) || entry.Index >= endIndex
	})
}

// loadMemtable builds the sealed memtable of the log entries (startIndex, sealIndex) again. It also returns
// their data.
func loadMemtable(log logstore.Reader, startIndex, sealIndex uint64, pacer *pacing.Pacer) (*session.Memtable, [][]byte, error) {
	table := session.NewMemtable(startIndex, nil)
	table.SealIndex = sealIndex
	data := make([][]byte, 0, sealIndex-startIndex)
	var batch session.RecordBatch
	for index := startIndex + 1; index < sealIndex; {
		entries, err := log.Entries(index, sealIndex, loadBatchSize)
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range entries {
			if err := addEntry(table, entry, &batch); err != nil {
				return nil, nil, fmt.Errorf("decode log index %d: %w", index, err)
			}
			data = append(data, entry.Data)
			pacer.CountBytes(len(entry.Data) / 4)
			index++
		}
	}
	return table, data, nil
}

// addEntry indexes the records of entry, if it has any.
func addEntry(table *session.Memtable, entry *raftpb.Entry, batch *session.RecordBatch) error {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 {
		return nil
	}
	if kind, err := logentry.DecodeKind(entry.Data); kind != logentry.Writes {
		return err
	}
	reader := logentry.NewRecordReader(entry.Data)
	for batch.ReadRecords(&reader) {
		table.AddRecords(entry.GetIndex(), batch)
	}
	return reader.Err
}

package replica

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/qcommit/qcommit/internal/gen/spillpb"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
)

// SpilledMemtable is a sealed memtable whose index has moved to the disk.
type SpilledMemtable struct {
	*spillpb.SpillMemtable
	FirstWriteAt, SealedAt time.Duration
}

// SpilledMemtables holds the spilled memtables of a replica. Invariants:
//
//  1. The spilled memtables are consecutive, start at the checkpoint, and end where State.Memtables start.
//  2. The tables of Index cover them. Only the first table may also cover flushed memtables.
type SpilledMemtables struct {
	Memtables []SpilledMemtable
	Index     spillindex.Index
	// sessionBytes holds, by hash, the payload bytes of the large sessions of memtables.
	sessionBytes map[uint64]int64
	// Context ends the tasks that write tables when the replica's state is released.
	Context context.Context
	Cancel  context.CancelFunc
}

func NewSpilledMemtables(ctx context.Context) SpilledMemtables {
	ctx, cancel := context.WithCancel(ctx)
	return SpilledMemtables{sessionBytes: map[uint64]int64{}, Context: ctx, Cancel: cancel}
}

func (b *SpilledMemtables) AddMemtable(summary *spillpb.SpillMemtable, firstWriteAt, sealedAt time.Duration) {
	b.Memtables = append(b.Memtables, SpilledMemtable{summary, firstWriteAt, sealedAt})
	for _, session := range summary.LargeSessions {
		b.sessionBytes[session.Hash] += session.PayloadBytes
	}
}

func (b *SpilledMemtables) RemoveOldestMemtable() {
	for _, session := range b.Memtables[0].LargeSessions {
		b.sessionBytes[session.Hash] -= session.PayloadBytes
		if b.sessionBytes[session.Hash] == 0 {
			delete(b.sessionBytes, session.Hash)
		}
	}
	b.Memtables[0] = SpilledMemtable{}
	b.Memtables = b.Memtables[1:]
}

// getMemtablesAfter returns the memtables that were sealed after the log index.
func (b *SpilledMemtables) getMemtablesAfter(index uint64) []SpilledMemtable {
	isLater := func(position int) bool { return b.Memtables[position].SealIndex > index }
	return b.Memtables[sort.Search(len(b.Memtables), isLater):]
}

// FindDamagedTable returns nil if no read of a table has failed.
func (b *SpilledMemtables) FindDamagedTable() *spillindex.Table {
	for _, table := range b.Index {
		if table.IsDamaged() {
			return table
		}
	}
	return nil
}

// RecordManifestEntry keeps an applied edit, publication or split for the spill of its memtable.
func (s *State) RecordManifestEntry(index uint64, data []byte) {
	entry := &spillpb.SpillEntry{Index: index, Data: slices.Clone(data)}
	s.ManifestEntries = append(s.ListManifestEntries(index), entry)
}

// ListManifestEntries returns those before endIndex that neither the checkpoint's manifest nor a spilled memtable has.
func (s *State) ListManifestEntries(endIndex uint64) []*spillpb.SpillEntry {
	return slices.DeleteFunc(slices.Clone(s.ManifestEntries), func(entry *spillpb.SpillEntry) bool {
		return entry.Index <= max(s.Checkpoint.LogIndex, s.Memtables[0].StartIndex) || entry.Index >= endIndex
	})
}

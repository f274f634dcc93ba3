package logstore

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

// maximumEntryOverhead is an upper bound on the encoded size of a raftpb.Entry without its data.
const maximumEntryOverhead = 32

var _ raft.Storage = (*Group)(nil)

// InitialState implements raft.Storage. The commit index is clamped to [snapshot index, last index].
func (g *Group) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	snapshot, err := g.Snapshot()
	if err != nil {
		return nil, nil, err
	}
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	commit := min(max(g.image.Commit, g.image.SnapshotIndex), g.image.LastIndex)
	return &raftpb.HardState{
		Term: new(g.image.Term), Vote: new(g.image.Vote), Commit: &commit,
	}, snapshot.Metadata.ConfState, nil
}

// Snapshot implements raft.Storage. The caller owns the result.
func (g *Group) Snapshot() (*raftpb.Snapshot, error) {
	g.store.mutex.Lock()
	encoded := g.image.Snapshot
	g.store.mutex.Unlock()
	snapshot := &raftpb.Snapshot{}
	if err := proto.Unmarshal(encoded, snapshot); err != nil {
		return nil, fmt.Errorf("decode the snapshot of group %d: %w", g.ID(), err)
	}
	return raftpb.EnsureSnapshot(snapshot), nil
}

// FirstIndex implements raft.Storage.
func (g *Group) FirstIndex() (uint64, error) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	return g.image.SnapshotIndex + 1, nil
}

// LastIndex implements raft.Storage.
func (g *Group) LastIndex() (uint64, error) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	return g.image.LastIndex, nil
}

// Term implements raft.Storage.
func (g *Group) Term(index uint64) (uint64, error) {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	if index < g.image.SnapshotIndex {
		return 0, raft.ErrCompacted
	}
	if index > g.image.LastIndex {
		return 0, raft.ErrUnavailable
	}
	return g.image.getTerm(index), nil
}

// Entries implements raft.Storage. It reads the disk for entries that have left memory. If that
// fails, it calls Options.OnFailure and returns raft.ErrCompacted, because Raft panics on other errors.
func (g *Group) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	return g.NewReader(nil).Entries(low, high, maxSize)
}

// Reader reads the entries of a group that have left memory into an arena. A task that reads many of them
// therefore causes no garbage collection.
type Reader struct {
	*Group
	arena *mempool.Arena
}

// NewReader returns a Reader whose results are valid until arena is released.
func (g *Group) NewReader(arena *mempool.Arena) Reader { return Reader{g, arena} }

// Entries is Group.Entries.
func (r Reader) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	return collectEntries(low, high, maxSize, r.readWALEntries, r.readArchivedEntries)
}

func (r Reader) readWALEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	data, err := r.readData(low, high, maxSize, func(count int) { entries = r.describeEntriesLocked(low, count) })
	if errors.Is(err, errArchived) {
		return nil, err
	}
	if err != nil && entries != nil {
		return nil, raft.ErrCompacted
	}
	for offset, entry := range entries {
		entry.Data = data[offset]
	}
	return entries, err
}

// describeEntriesLocked returns count entries from low, without data. Archived ones have no type yet.
func (g *Group) describeEntriesLocked(low uint64, count int) []*raftpb.Entry {
	type entryFields struct {
		entry       raftpb.Entry
		index, term uint64
		entryType   raftpb.EntryType
	}
	allocation := make([]entryFields, count)
	entries := make([]*raftpb.Entry, count)
	for offset := range allocation {
		fields, index := &allocation[offset], low+uint64(offset)
		fields.index, fields.term = index, g.image.getTerm(index)
		if stored := g.findEntryLocked(index); stored != nil {
			fields.entryType = raftpb.EntryType(stored.entryType)
		}
		fields.entry.Index, fields.entry.Term, fields.entry.Type = &fields.index, &fields.term, &fields.entryType
		entries[offset] = &fields.entry
	}
	return entries
}

// ReadEntries returns the data of the entries in [low, high), with large sequential reads for those
// that have left memory. It returns raft.ErrCompacted or raft.ErrUnavailable like Entries.
func (g *Group) ReadEntries(low, high uint64) ([][]byte, error) {
	return g.NewReader(nil).ReadEntries(low, high)
}

// ReadEntries is Group.ReadEntries.
func (r Reader) ReadEntries(low, high uint64) ([][]byte, error) {
	data, err := r.readData(low, high, math.MaxUint64, func(int) {})
	if !errors.Is(err, errArchived) {
		return data, err
	}
	entries, err := r.Entries(low, high, math.MaxUint64)
	for _, entry := range entries {
		data = append(data, entry.Data)
	}
	return data, err
}

// GetEntrySize returns the length of an entry's data, or 0 if the WAL does not contain index.
func (g *Group) GetEntrySize(index uint64) int {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	if entry := g.findEntryLocked(index); entry != nil {
		return int(entry.dataLength)
	}
	return 0
}

// GetDataInMemory returns nil for an entry that is empty, missing or only on the disk.
func (g *Group) GetDataInMemory(index uint64) []byte {
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	if entry := g.findEntryLocked(index); entry != nil && entry.isInMemory() {
		return entry.data
	}
	return nil
}

// ReadEntry returns the data of an entry. One that has left memory is read and verified as a whole, and then cached
// unless it is archived.
func (g *Group) ReadEntry(index uint64) ([]byte, error) {
	if data := g.GetDataInMemory(index); data != nil {
		return data, nil
	}
	return g.readAndCacheEntry(index)
}

func (g *Group) readAndCacheEntry(index uint64) ([]byte, error) {
	var sequence uint64
	data, err := g.NewReader(nil).readData(index, index+1, math.MaxUint64, func(int) {
		sequence = g.findEntryLocked(index).sequence
	})
	if errors.Is(err, errArchived) {
		data, err = g.ReadEntries(index, index+1)
	}
	if err != nil {
		return nil, err
	}
	g.store.mutex.Lock()
	defer g.store.mutex.Unlock()
	if entry := g.findEntryLocked(index); entry != nil && entry.sequence == sequence && !entry.isInMemory() {
		entry.data = data[0]
		g.store.cache.addEntryLocked(g, index, entry)
	}
	return data[0], nil
}

// readData returns the data of a nonempty prefix of [low, high) that fits sizeLimit. observeLocked
// runs under the mutex once the prefix is chosen.
//
// Reads hold no lock and pin no segment. A read that loses a race with the release of its segment
// fails its checksum, and is repeated because the locations have changed.
func (r Reader) readData(low, high, sizeLimit uint64, observeLocked func(count int)) ([][]byte, error) {
	var failedLocations []wal.Location
	var readErr error
	for {
		r.store.mutex.Lock()
		data, locations, err := r.planReadLocked(low, high, sizeLimit)
		if err == nil {
			observeLocked(len(data))
		}
		r.store.mutex.Unlock()
		if err != nil || len(locations) == 0 {
			return data, err
		}
		if slices.Equal(locations, failedLocations) {
			readErr = fmt.Errorf("read entries [%d, %d) of group %d: %w", low, high, r.ID(), readErr)
			r.store.log.Fail(readErr)
			return nil, readErr
		}
		var stored [][]byte
		stored, readErr = r.store.log.ReadInto(r.arena, locations)
		if readErr != nil {
			failedLocations = locations
			continue
		}
		for offset := range data {
			if data[offset] != nil && len(data[offset]) == 0 {
				data[offset], stored = stored[0], stored[1:]
			}
		}
		return data, nil
	}
}

// planReadLocked returns nil data for an empty entry, and empty non-nil data for each of locations.
func (g *Group) planReadLocked(low, high, sizeLimit uint64) (data [][]byte, locations []wal.Location, err error) {
	if low <= g.image.SnapshotIndex || g.isDeleted {
		return nil, nil, raft.ErrCompacted
	}
	if high < low || high > g.image.LastIndex+1 {
		return nil, nil, raft.ErrUnavailable
	}
	if low <= g.image.ArchivedIndex && low < high {
		return nil, nil, errArchived
	}
	if sizeLimit != math.MaxUint64 && low <= g.readAheadIndex {
		high = g.limitReplayLocked(low, high)
	}
	var size uint64
	for index := low; index < high; index++ {
		entry := g.findEntryLocked(index)
		size += uint64(entry.dataLength) + maximumEntryOverhead
		if size > sizeLimit && index > low {
			break
		}
		switch {
		case entry.dataLength == 0:
			data = append(data, nil)
		case entry.isInMemory():
			data = append(data, entry.data)
		default:
			data, locations = append(data, []byte{}), append(locations, entry.getLocation())
		}
	}
	return data, locations, nil
}

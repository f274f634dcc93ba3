package logstore

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// placeholder stands for data that is not in memory. It is never accessed, so it occupies no memory.
var placeholder [32 << 20]byte

// MemoryStorage is a raft.Storage that never reads the disk. Raft needs only the size of an entry's
// data, so an entry that has left memory gets a placeholder of that size, or of an estimate if it is archived.
// Its owner must replace such entries through Group.StartLoad before it sends or applies them.
type MemoryStorage struct{ *Group }

// Entries implements raft.Storage.
func (s MemoryStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	return collectEntries(low, high, maxSize, s.describeWALEntries, s.describeArchivedEntries)
}

func getPlaceholder(size uint32) []byte { return placeholder[:min(len(placeholder), int(size))] }

func (s MemoryStorage) describeWALEntries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	data, locations, err := s.planReadLocked(low, high, maxSize)
	if err != nil {
		return nil, err
	}
	entries := s.describeEntriesLocked(low, len(data))
	for offset, entry := range entries {
		entry.Data = data[offset]
		if entry.Data != nil && len(entry.Data) == 0 {
			entry.Data = getPlaceholder(locations[0].DataLength)
			locations = locations[1:]
		}
	}
	return entries, nil
}

// NeedsLoad reports whether any of entries has a placeholder.
func NeedsLoad(entries []*raftpb.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return len(entry.Data) > 0 && &entry.Data[0] == &placeholder[0]
	})
}

// StartLoad reads the consecutive entries on another task, and passes them with their data to
// callback. It passes nil if the log no longer has all of them, or after Options.OnFailure.
func (g *Group) StartLoad(entries []*raftpb.Entry, callback func(loaded []*raftpb.Entry)) {
	last := entries[len(entries)-1]
	g.store.tasks.Go(func() error {
		loaded, err := g.Entries(entries[0].GetIndex(), last.GetIndex()+1, math.MaxUint64)
		if err != nil || loaded[len(loaded)-1].GetTerm() != last.GetTerm() {
			loaded = nil
		}
		callback(loaded)
		return nil
	})
}

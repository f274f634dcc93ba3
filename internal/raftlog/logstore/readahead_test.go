package logstore

import (
	"bytes"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

// countingFS counts the bytes that are read from its files.
type countingFS struct {
	disk.FS
	readBytes *int
}

type countingFile struct {
	disk.File
	readBytes *int
}

func (f countingFS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	file, err := f.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return countingFile{file, f.readBytes}, nil
}

func (f countingFile) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(destination, offset)
	*f.readBytes += count
	return count, err
}

func TestReplayReadsInterleavedGroupsOnceInBoundedMemory(t *testing.T) {
	const groupCount, roundCount, entrySize, cacheSize = 4, 400, 3000, 2 << 20
	runSimulation(t, 1, func(h *harness) {
		h.options.SegmentSize, h.options.CacheSize = 1<<20, cacheSize
		h.openStore()
		// Group N has N entries in each round, so the groups replay at different rates.
		for id := range uint64(groupCount) {
			h.store.CreateGroup(id+1, GroupState{})
		}
		for range roundCount {
			for _, group := range h.store.Groups() {
				for range group.ID() {
					index := group.image.LastIndex + 1
					group.Append(&raftpb.HardState{Term: new(uint64(1)), Commit: &index},
						[]*raftpb.Entry{newEntry(group.ID(), index, 1, entrySize)})
				}
			}
			h.syncStore()
		}
		h.closeStore()

		readBytes, options := 0, h.options
		options.FS, options.Runtime = countingFS{h.device, &readBytes}, h.runtime
		store, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		readBytes = 0
		store.StartReadAhead()
		for isDone := false; !isDone; h.advanceTime(time.Millisecond) {
			isDone = true
			for _, group := range store.Groups() {
				if group.appliedIndex < group.image.LastIndex {
					isDone = false
					h.applyNextEntries(group, entrySize)
				}
			}
			if size := getLoadedBytes(store); size > cacheSize/2 || isDone && size > 0 {
				t.Fatalf("%d bytes of entries are in memory, expected at most %d, and none at the end",
					size, cacheSize/2)
			}
		}
		if entryBytes := roundCount * groupCount * (groupCount + 1) / 2 * entrySize; readBytes > entryBytes*3/2 {
			t.Fatalf("the replay of %d bytes read %d bytes, expected at most 1.5 times as many", entryBytes, readBytes)
		}
	})
}

func (h *harness) applyNextEntries(group *Group, size int) {
	h.Helper()
	entries, err := group.Entries(group.appliedIndex+1, group.image.LastIndex+1, 1<<20)
	if err != nil || len(entries) == 0 {
		h.Fatalf("Entries returned %d entries and error %v", len(entries), err)
	}
	for _, entry := range entries {
		if index := group.appliedIndex + 1; !bytes.Equal(entry.Data, newEntry(group.ID(), index, 1, size).Data) {
			h.Fatalf("entry %d of group %d has wrong data", index, group.ID())
		}
		group.SetApplied(entry.GetIndex(), false)
	}
}

func getLoadedBytes(store *Store) (size int) {
	for _, group := range store.Groups() {
		for _, entry := range group.entries {
			size += len(entry.data)
		}
	}
	return size
}

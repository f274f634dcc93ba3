package logstore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/logstorepb"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

func TestStorageBounds(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{Snapshot: newSnapshot(10, 1, "state")})
		h.appendEntries(group, 5, 1000)
		for _, test := range []struct {
			low, high, maxSize uint64
			expectedCount      int
			expectedErr        error
		}{
			{10, 12, math.MaxUint64, 0, raft.ErrCompacted},
			{11, 17, math.MaxUint64, 0, raft.ErrUnavailable},
			{11, 16, math.MaxUint64, 5, nil},
			{11, 16, 2500, 2, nil},
			{11, 16, 0, 1, nil},
		} {
			entries, err := group.Entries(test.low, test.high, test.maxSize)
			if len(entries) != test.expectedCount || !errors.Is(err, test.expectedErr) {
				t.Errorf("%+v: %d entries and error %v", test, len(entries), err)
			}
		}
		for index, expected := range map[uint64]error{9: raft.ErrCompacted, 10: nil, 15: nil, 16: raft.ErrUnavailable} {
			if term, err := group.Term(index); !errors.Is(err, expected) || err == nil && term != 1 {
				t.Errorf("Term(%d) = %d, %v, expected error %v", index, term, err, expected)
			}
		}
		group.Delete()
		if _, err := group.ReadEntry(11); !errors.Is(err, raft.ErrCompacted) {
			t.Errorf("a read after Delete returned %v, expected raft.ErrCompacted", err)
		}
	})
}

func TestCommitIndexIsWrittenWithNextRecord(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{HardState: &raftpb.HardState{Term: new(uint64(1))}})
		h.appendEntries(group, 3, 10)
		sequence := h.store.Submit()
		group.Append(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(2))}, nil)
		if h.store.Submit() != sequence {
			t.Fatal("a change of the commit index wrote a record")
		}
		h.appendEntries(group, 1, 10)
		h.openStore()
		if hardState, _, err := h.store.Groups()[0].InitialState(); err != nil || hardState.GetCommit() != 2 {
			t.Fatalf("InitialState returned %v and error %v, expected commit 2", hardState, err)
		}
	})
}

func TestRollbackIsNotInBootHistory(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		h.appendEntries(group, 1, 10)
		backup, bootID, backupSequence := h.device.Clone(), h.store.BootID(), h.store.SyncedSequence()
		h.appendEntries(group, 1, 10)
		h.openStore()
		laterBootID := h.store.BootID()
		h.device = backup
		h.openStore()
		h.appendEntries(h.store.Groups()[0], 10, 10)
		if !h.store.ContainsPosition(bootID, backupSequence) || h.store.ContainsPosition(bootID, backupSequence+1) ||
			h.store.ContainsPosition(laterBootID, 0) {
			t.Fatal("the restored disk must contain exactly the positions up to its backup")
		}
	})
}

func TestStalledDiskDoesNotBlockMutations(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		h.syncStore()
		h.device.SetStalled(true)
		group.Append(nil, []*raftpb.Entry{newEntry(1, 1, 1, 1000)})
		group.SetApplied(1, false)
		sequence := h.store.Submit()
		h.runMaintenance(time.Second)
		h.verifyEntries(group, 1, 2, 1000)
		if age, size := h.store.GetSyncAge(), h.store.GetUnsyncedBytes(); age != time.Second ||
			size != 1000+wal.HeaderSize || h.store.SyncedSequence() >= sequence {
			t.Fatalf("during the stall: sync age %v, %d unsynced bytes, synced sequence %d",
				age, size, h.store.SyncedSequence())
		}
		h.device.SetStalled(false)
		h.syncStore()
		if age, size := h.store.GetSyncAge(), h.store.GetUnsyncedBytes(); age != 0 || size != 0 {
			t.Fatalf("after the stall: sync age %v and %d unsynced bytes, expected 0", age, size)
		}
	})
}

func TestCacheKeepsNewestRetainedEntries(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.options.CacheSize = 10 * (1000 + cacheItemOverhead)
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		for index := uint64(1); index <= 35; index++ {
			group.Append(nil, []*raftpb.Entry{newEntry(1, index, 1, 1000)})
		}
		group.SetApplied(30, true)
		h.syncStore()
		readCount := 0
		h.device.SetFaultInjector(func(operation memdisk.Operation, _ string) error {
			if operation == memdisk.OperationRead {
				readCount++
			}
			return nil
		})
		h.verifyEntries(group, 21, 36, 1000)
		if readCount != 0 {
			t.Fatalf("%d disk reads for cached and unapplied entries, expected 0", readCount)
		}
		h.verifyEntries(group, 1, 21, 1000)
		if readCount != 1 {
			t.Fatalf("%d disk reads for 20 adjacent evicted entries, expected 1", readCount)
		}
	})
}

func TestPinnedEntriesStayWithinLimitUntilUnpinnedOrDiscarded(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		h.store.SetPinLimit(3000)
		group := h.store.CreateGroup(1, GroupState{})
		applyEntries := func(low, high uint64, expected ...uint64) {
			t.Helper()
			for index := low; index < high; index++ {
				group.Append(nil, []*raftpb.Entry{newEntry(1, index, 1, 1000)})
			}
			group.SetApplied(high-1, false)
			h.syncStore()
			for index := uint64(1); index < high; index++ {
				if isInMemory := group.GetDataInMemory(index) != nil; isInMemory != slices.Contains(expected, index) {
					t.Errorf("entry %d is in memory: %t, expected only the entries %v", index, isInMemory, expected)
				}
			}
		}
		applyEntries(1, 6, 1, 2, 3)
		group.UnpinEntries(2)
		applyEntries(6, 10, 3, 6, 7)
		h.verifyEntries(group, 1, 10, 1000)
		group = h.store.CreateGroup(1, GroupState{})
		applyEntries(1, 6, 1, 2, 3)
	})
}

// TestConcurrentReadsOnSystemDisk reads while segments are copied, released, erased and reused.
func TestConcurrentReadsOnSystemDisk(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	options := Options{
		FS: directory, Runtime: sched.NewSystemRuntime(), SegmentSize: testSegmentSize, CacheSize: 1,
		EraseInterval: 20 * time.Millisecond,
		OnFailure:     func(err error) { t.Error(err) },
	}
	h := &harness{T: t}
	h.store, err = Open(options)
	if err != nil {
		t.Fatal(err)
	}
	stuck, busy := h.store.CreateGroup(1, GroupState{}), h.store.CreateGroup(2, GroupState{})
	h.appendEntries(stuck, 4, 3000)
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for _, group := range []*Group{stuck, busy} {
		readers.Go(func() {
			for !isDone.Load() {
				index, _ := group.FirstIndex()
				data, err := group.ReadEntry(index)
				if !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) &&
					!bytes.Equal(data, newEntry(group.ID(), index, 1, 3000).Data) {
					t.Errorf("entry %d of group %d: wrong data, error %v", index, group.ID(), err)
					return
				}
				time.Sleep(10 * time.Microsecond)
			}
		})
	}
	for range 100 {
		h.appendEntries(busy, 4, 3000)
		h.checkpointAllEntries(busy)
		h.store.Maintain()
	}
	isDone.Store(true)
	readers.Wait()
	h.appendEntries(stuck, 1, 17<<20)
	h.closeStore()
	h.store, err = Open(options)
	if err != nil {
		t.Fatal(err)
	}
	h.verifyEntries(h.store.Groups()[0], 1, 5, 3000)
	h.verifyEntries(h.store.Groups()[0], 5, 6, 17<<20)
	h.closeStore()
}

// checkReplayOfRecord opens a log whose last record has valid checksums and arbitrary content.
func checkReplayOfRecord(t *testing.T, record label, data []byte) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		group := h.store.CreateGroup(0, GroupState{})
		h.appendEntries(group, 2, 10)
		record.incarnation = group.image.Incarnation
		h.store.log.Append(wal.Record{Label: record.encode(), Data: data})
		h.closeStore()
		if err := h.tryOpen(); err == nil {
			_, _ = readState(h.store) // must not panic
		} else if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Open returned %v, expected nil or ErrCorrupt", err)
		}
	})
}

func FuzzReplayRecord(f *testing.F) {
	hugeGroup := &logstorepb.GroupImage{LastIndex: 1 << 60}
	f.Add(byte(kindCreateGroup), uint64(0), encodeMessage(hugeGroup))
	f.Add(byte(kindStoreImage), uint64(0),
		encodeMessage(&logstorepb.StoreImage{Groups: []*logstorepb.GroupImage{hugeGroup}}))
	f.Add(byte(kindCheckpoint), uint64(math.MaxUint64), []byte("not a snapshot"))
	f.Fuzz(func(t *testing.T, kind byte, index uint64, data []byte) {
		checkReplayOfRecord(t, label{kind: recordKind(kind), index: index, term: 1}, data)
	})
}

func TestReplayOfArbitraryRecordNeverPanics(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		record := label{
			kind: recordKind(rapid.ByteMax(11).Draw(generator, "kind")), index: rapid.Uint64().Draw(generator, "index"),
			term: 1,
		}
		checkReplayOfRecord(t, record, rapid.SliceOf(rapid.Byte()).Draw(generator, "data"))
	})
}

func TestRestartLoopIsNotMistakenForRollback(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		bootID, sequence := h.store.BootID(), h.store.SyncedSequence()
		for range maximumBootCount + 1 {
			h.closeStore()
			h.openStore()
		}
		if !h.store.ContainsPosition(bootID, sequence) {
			t.Error("the disk must contain a position that is older than its boot history")
		}
		if h.store.ContainsPosition(bootID, h.store.SyncedSequence()) {
			t.Error("the disk must not contain a recent sequence of an unknown boot")
		}
	})
}

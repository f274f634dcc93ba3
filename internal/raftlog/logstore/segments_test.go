package logstore

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

func TestStuckGroupPinsNoSegments(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		firstBootID := h.store.BootID()
		h.openStore()
		h.store.SetMetadata("identity", []byte("node"))
		stuck, busy := h.store.CreateGroup(1, GroupState{}), h.store.CreateGroup(2, GroupState{})
		for range 300 {
			h.appendEntries(stuck, 1, 100)
			h.appendEntries(busy, 8, 4000)
			h.checkpointAllEntries(busy)
			h.runMaintenance(time.Second)
		}
		// Without copying, each of the 300 entries keeps one segment.
		if usedBytes := h.device.GetUsedBytes(); usedBytes > 70*testSegmentSize {
			t.Fatalf("the WAL uses %d bytes, expected about 30 s of writes", usedBytes)
		}
		h.verifyEntries(stuck, 1, 301, 100)
		h.device.Crash()
		h.openStore()
		h.verifyEntries(h.store.Groups()[0], 1, 301, 100)
		if string(h.store.GetMetadata("identity")) != "node" || !h.store.ContainsPosition(firstBootID, 1) {
			t.Fatal("the metadata or the boot history was not carried forward")
		}
	})
}

func TestSteadyLoadReusesFilesAndIdlePoolShrinks(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.options.SegmentSize = 1 << 20
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		runFlushCycles := func(count int) {
			for range count {
				for range 100 {
					h.appendEntries(group, 2, 50_000)
					h.runMaintenance(maintainInterval)
				}
				h.checkpointAllEntries(group)
			}
		}
		runFlushCycles(5)
		h.device.SetFaultInjector(func(operation memdisk.Operation, name string) error {
			if operation != memdisk.OperationWrite && operation != memdisk.OperationSync {
				t.Errorf("%s of %q in the steady state", operation, name)
			}
			return nil
		})
		runFlushCycles(15)
		h.device.SetFaultInjector(nil)
		h.runMaintenance(5 * time.Minute)
		if usedBytes := h.device.GetUsedBytes(); usedBytes > 5<<20 {
			t.Fatalf("the idle WAL uses %d bytes, expected at most 5 MiB", usedBytes)
		}
	})
}

func TestDiscardedEntriesAreErased(t *testing.T) {
	const eraseInterval = 20 * time.Second
	for name, runInterval := range map[string]func(h *harness, other *Group){
		"idle": func(h *harness, _ *Group) { h.runMaintenance(eraseInterval) },
		"slow writes": func(h *harness, other *Group) {
			for range eraseInterval / time.Second {
				h.appendEntries(other, 1, 100)
				h.runMaintenance(time.Second)
			}
		},
		"full disk": func(h *harness, _ *Group) {
			h.device.SetCapacity(h.device.GetUsedBytes())
			h.runMaintenance(eraseInterval)
		},
		"restart": func(h *harness, _ *Group) {
			h.syncStore()
			h.openStore()
			h.runMaintenance(eraseInterval)
		},
		"frequent restarts": func(h *harness, _ *Group) {
			const restartCount = 5
			for range restartCount {
				h.syncStore()
				h.openStore()
				h.runMaintenance(eraseInterval / restartCount)
			}
		},
	} {
		for _, entryCount := range []int{1, 50} {
			runSimulation(t, 1, func(h *harness) {
				h.options.EraseInterval = eraseInterval
				h.openStore()
				erased, other := h.store.CreateGroup(1, GroupState{}), h.store.CreateGroup(2, GroupState{})
				h.runMaintenance(time.Second)
				h.appendEntries(other, 1, 100)
				h.appendEntries(erased, entryCount, 3000)
				h.runMaintenance(time.Second)
				h.checkpointAllEntries(erased)
				runInterval(h, other)
				if file, offset := h.findBytes([]byte("<group 1 ")); file != "" {
					t.Fatalf("%s, %d entries: %s holds a discarded entry at offset %d", name, entryCount, file, offset)
				}
				h.verifyEntries(h.store.Groups()[1], 1, 2, 100)
				h.runMaintenance(5 * time.Minute)
				operationCount := h.device.GetOperationCount()
				h.runMaintenance(5 * time.Minute)
				if h.device.GetOperationCount() != operationCount {
					t.Fatalf("%s, %d entries: an idle store keeps accessing the disk", name, entryCount)
				}
			})
		}
	}
}

func TestFullDiskRestartsAndDrains(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.device.SetCapacity(40 * testSegmentSize)
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		for h.runMaintenance(time.Second); h.store.GetWritableBytes() > 0; h.store.Maintain() {
			h.appendEntries(group, 1, 3000)
		}
		if freeBytes, _ := h.device.GetFreeBytes(); freeBytes < 4*testSegmentSize {
			t.Fatalf("%d bytes are free for other files, expected about an eighth of the disk", freeBytes)
		}
		lastIndex, _ := group.LastIndex()
		h.device.SetCapacity(h.device.GetUsedBytes())
		for term := range uint64(8) {
			h.device.Crash()
			h.openStore()
			group = h.store.Groups()[0]
			group.Append(&raftpb.HardState{Term: new(term + 2)}, nil)
			h.syncStore()
		}
		h.verifyEntries(group, 1, lastIndex+1, 3000)
		h.appendEntries(group, 2, 3000)
		h.checkpointAllEntries(group)
		h.runMaintenance(5 * time.Second)
		// At least three quarters of what was accepted fit again.
		freeBytes, _ := h.device.GetFreeBytes()
		writableBytes := h.store.GetWritableBytes()
		if writableBytes < int64(lastIndex)*3072 || freeBytes < 2*testSegmentSize || h.failure != nil {
			t.Fatalf("after the checkpoint %d bytes are writable, %d are free, and the failure is %v",
				writableBytes, freeBytes, h.failure)
		}
	})
}

func TestDamageIsCorruptionOnlyIfNeeded(t *testing.T) {
	flipBitBefore := func(distance int) func(h *harness, name string, offset int) error {
		return func(h *harness, name string, offset int) error {
			return h.device.FlipBit(name, uint64(offset-distance)*8)
		}
	}
	removeFile := func(h *harness, name string, _ int) error { return h.device.Remove(name) }
	for _, test := range []struct {
		name                   string
		index                  uint64
		damageFile             func(h *harness, name string, offset int) error
		isRestarted, isCorrupt bool
	}{
		{name: "data of a discarded entry", index: 20, damageFile: flipBitBefore(0)},
		{
			name: "header of a discarded entry before an image", index: 20, damageFile: flipBitBefore(wal.HeaderSize),
			isRestarted: true,
		},
		{name: "segment of discarded entries before an image", index: 12, damageFile: removeFile, isRestarted: true},
		{
			name: "header of a discarded entry after the image", index: 20, damageFile: flipBitBefore(wal.HeaderSize),
			isCorrupt: true,
		},
		{name: "data of a live entry", index: 45, damageFile: flipBitBefore(0), isCorrupt: true},
		{name: "data of the last entry", index: 60, damageFile: flipBitBefore(0), isCorrupt: true},
		{name: "segment of live entries", index: 45, damageFile: removeFile, isRestarted: true, isCorrupt: true},
		{name: "newest segment", index: 60, damageFile: removeFile, isCorrupt: true},
	} {
		runSimulation(t, 1, func(h *harness) {
			h.openStore()
			group := h.store.CreateGroup(1, GroupState{})
			h.appendEntries(group, 30, 3000)
			h.checkpointAllEntries(group)
			h.appendEntries(group, 30, 3000)
			if test.isRestarted {
				h.openStore()
			}
			h.advanceTime(2 * time.Second)
			h.device.Crash()
			name, offset := h.findBytes(getEntryPattern(1, test.index, 1))
			if err := test.damageFile(h, name, offset); err != nil {
				t.Fatal(err)
			}
			if err := h.tryOpen(); errors.Is(err, ErrCorrupt) != test.isCorrupt || err != nil && !test.isCorrupt {
				t.Fatalf("%s: Open returned %v, expected corruption: %v", test.name, err, test.isCorrupt)
			}
			if !test.isCorrupt {
				h.verifyEntries(h.store.Groups()[0], 31, 61, 3000)
			}
		})
	}
}

func TestDamagedReadStopsStore(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		h.appendEntries(group, 1, 3000)
		name, offset := h.findBytes(getEntryPattern(1, 1, 1))
		if err := h.device.FlipBit(name, uint64(offset+2000)*8); err != nil {
			t.Fatal(err)
		}
		_, err := group.ReadEntry(1)
		if !errors.Is(err, ErrCorrupt) || !errors.Is(h.failure, ErrCorrupt) || !strings.Contains(err.Error(), name) {
			t.Fatalf("the read returned %v and OnFailure received %v, expected ErrCorrupt in %s", err, h.failure, name)
		}
	})
}

// TestReleaseWaitsForDurability stalls the disk while a record that the release depends on is unsynced.
func TestReleaseWaitsForDurability(t *testing.T) {
	submitImageInNewSegment := func(h *harness) {
		h.store.log.RequestRoll()
		h.store.appendImageLocked()
		h.store.Submit()
	}
	for name, prepareRelease := range map[string]func(h *harness, group *Group){
		"unsynced checkpoint": func(h *harness, group *Group) {
			h.appendEntries(group, 1, 100)
			submitImageInNewSegment(h)
			h.syncStore()
			group.Checkpoint(newSnapshot(1, 1, ""))
		},
		"unsynced image": func(h *harness, group *Group) {
			h.store.log.RequestRoll()
			h.appendEntries(group, 1, 100)
		},
		"unsynced checkpoint of an entry in flight": func(h *harness, group *Group) {
			h.device.SetLatency(0, time.Second)
			group.Append(nil, []*raftpb.Entry{newEntry(1, 1, 1, 100)})
			h.store.Submit()
			h.advanceTime(maintainInterval)
			submitImageInNewSegment(h)
			h.advanceTime(maintainInterval)
			group.Checkpoint(newSnapshot(1, 1, ""))
			h.advanceTime(2 * time.Second)
		},
	} {
		runSimulation(t, 1, func(h *harness) {
			h.openStore()
			h.advanceTime(time.Second)
			group := h.store.CreateGroup(1, GroupState{})
			h.syncStore()
			h.runMaintenance(time.Second)
			segment := h.store.segments[0]
			prepareRelease(h, group)
			h.device.SetStalled(true)
			h.runMaintenance(time.Second)
			if h.store.segments[0] != segment {
				t.Fatalf("%s: the segment was released", name)
			}
			h.device.SetStalled(false)
			h.runMaintenance(5 * time.Second)
			if h.store.segments[0] == segment {
				t.Fatalf("%s: the segment was not released after the sync", name)
			}
		})
	}
}

func TestRestartOnFullDiskNeedsNoSpaceForAnImage(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		h.store.SetMetadata("large", make([]byte, 20*testSegmentSize))
		h.runMaintenance(2 * time.Second)
		h.device.SetCapacity(1)
		positions := map[uint64]uint64{}
		for range 8 {
			positions[h.store.BootID()] = h.store.SyncedSequence()
			h.device.Crash()
			h.openStore()
		}
		for bootID, sequence := range positions {
			if !h.store.ContainsPosition(bootID, sequence) || h.store.ContainsPosition(bootID, sequence+1) {
				t.Fatalf("boot %x does not end at sequence %d", bootID, sequence)
			}
		}
	})
}

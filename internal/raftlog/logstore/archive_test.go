package logstore

import (
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

const archivedEntrySize = 3000

func (h *harness) listArchives() []string {
	return slices.DeleteFunc(h.device.ListFiles(), func(name string) bool {
		return !strings.Contains(name, archiveSuffix)
	})
}

// createArchivableGroups returns two groups whose entries are interleaved in the WAL.
func (h *harness) createArchivableGroups(entryCount int) []*Group {
	h.options.ArchiveDelay, h.options.EraseInterval = time.Millisecond, 8*time.Second
	h.openStore()
	groups := []*Group{h.store.CreateGroup(1, GroupState{}), h.store.CreateGroup(2, GroupState{})}
	for range entryCount {
		for _, group := range groups {
			h.appendEntries(group, 1, archivedEntrySize)
		}
	}
	return groups
}

func TestArchivingBoundsEntryIndexAndWAL(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		const entryCount = 1000
		groups := h.createArchivableGroups(0)
		for range entryCount / 5 {
			for _, group := range groups {
				h.appendEntries(group, 5, archivedEntrySize)
			}
			h.runMaintenance(maintainInterval)
			if length, segmentCount := len(groups[0].entries), len(h.store.segments); length > 60 || segmentCount > 20 {
				t.Fatalf("%d entries are in memory and %d segments in use, expected at most 60 and 20",
					length, segmentCount)
			}
		}
		h.device.Crash()
		h.requireFormatVersion(2)
		h.openStore()
		for _, group := range h.store.Groups() {
			h.verifyEntries(group, 1, entryCount+1, archivedEntrySize)
			h.checkpointAllEntries(group)
		}
		h.runMaintenance(time.Second)
		if names := h.listArchives(); len(names) > 0 {
			t.Errorf("archives %v remain after the checkpoints", names)
		}
		h.requireFormatVersion(1)
	})
}

func (h *harness) requireFormatVersion(expected byte) {
	h.Helper()
	control, err := disk.ReadFile(h.device, "wal/control")
	if err != nil || control[4] != expected || control[disk.BlockSize+4] != expected {
		h.Fatalf("a slot of the control file does not have format version %d (error %v)", expected, err)
	}
}

func TestRecentAndUnappliedEntriesStayInWAL(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		h.appendEntries(group, 100, archivedEntrySize)
		for index := uint64(101); index <= 200; index++ {
			group.Append(nil, []*raftpb.Entry{newEntry(1, index, 1, archivedEntrySize)})
			h.syncStore()
		}
		h.runMaintenance(defaultArchiveDelay / 2)
		if names := h.listArchives(); len(names) > 0 {
			t.Fatalf("archives %v exist before ArchiveDelay", names)
		}
		h.runMaintenance(defaultArchiveDelay)
		if index := group.image.ArchivedIndex; index == 0 || index > 100 {
			t.Errorf("the archived index is %d, expected 1 to 100", index)
		}
	})
}

func TestPlaceholdersBoundMessagesOfArchivedEntries(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		const maxSize = 8000
		group := h.createArchivableGroups(0)[0]
		h.appendEntries(group, 300, 3)
		h.appendEntries(group, 1, 4) // Its type differs from that of its neighbors.
		h.appendEntries(group, 100, archivedEntrySize)
		h.runMaintenance(time.Second)
		if group.image.ArchivedIndex < 320 {
			t.Fatalf("the archived index is %d, expected at least 320", group.image.ArchivedIndex)
		}
		for low := uint64(1); low <= group.image.ArchivedIndex; {
			described, err := MemoryStorage{group}.Entries(low, 402, maxSize)
			high := low + uint64(len(described))
			loaded, loadErr := group.Entries(low, high, math.MaxUint64)
			if err != nil || loadErr != nil || !NeedsLoad(described) {
				t.Fatalf("entries from %d: errors %v and %v, or no placeholder", low, err, loadErr)
			}
			size := 0
			for offset, entry := range loaded {
				size += len(entry.Data)
				if entry.GetType() != described[offset].GetType() {
					t.Errorf("entry %d has type %v, expected %v", entry.GetIndex(), described[offset].Type, entry.Type)
				}
			}
			if size > maxSize+2*testSegmentSize/spansPerSegment {
				t.Errorf("entries [%d, %d) have %d bytes, expected about %d at most", low, high, size, maxSize)
			}
			low = high
		}
	})
}

func TestPartlyDiscardedArchiveIsErased(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		group := h.createArchivableGroups(50)[0]
		h.runMaintenance(time.Second)
		group.Checkpoint(newSnapshot(3, 1, "flushed"))
		h.runMaintenance(h.options.EraseInterval)
		if name, _ := h.findBytes(getEntryPattern(1, 3, 1)); name != "" {
			t.Errorf("%s holds a discarded entry after EraseInterval", name)
		}
		if name, _ := h.findBytes(getEntryPattern(1, 4, 1)); !strings.HasSuffix(name, archiveSuffix) {
			t.Errorf("the first live entry is in %q, expected an archive", name)
		}
		h.verifyEntries(group, 4, 51, archivedEntrySize)
	})
}

func TestFaultAtEveryArchiveOperationKeepsEntries(t *testing.T) {
	for name, injectFault := range map[string]func(h *harness, n int){
		"crash":  func(h *harness, n int) { h.device.CrashAtOperation(n) },
		"EIO":    func(h *harness, n int) { h.device.FailOperation(n, syscall.EIO) },
		"ENOSPC": func(h *harness, n int) { h.device.FailOperation(n, syscall.ENOSPC) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for n, isReached := 1, true; isReached; n++ {
				runSimulation(t, uint64(n), func(h *harness) {
					groups := h.createArchivableGroups(50)
					startCount := h.device.GetOperationCount()
					injectFault(h, n)
					h.runMaintenance(time.Second)
					groups[0].Checkpoint(newSnapshot(30, 1, "flushed"))
					h.runMaintenance(3 * time.Second)
					isReached = h.device.GetOperationCount()-startCount >= n
					if !isReached {
						return
					}
					h.device.Crash()
					h.openStore()
					for _, group := range []*Group{h.store.groups[1], h.store.groups[2]} {
						h.verifyEntries(group, group.image.SnapshotIndex+1, 51, archivedEntrySize)
					}
				})
			}
		})
	}
}

func TestDamagedOrMissingArchiveIsReportedAfterStart(t *testing.T) {
	for name, damage := range map[string]func(h *harness, file *archive) error{
		"missing": func(h *harness, file *archive) error { return h.device.Remove(file.getPath()) },
		"record":  func(h *harness, file *archive) error { return h.device.FlipBit(file.getPath(), 8*5000) },
		"type":    func(h *harness, file *archive) error { return h.device.FlipBit(file.getPath(), 8*4) },
		"offset": func(h *harness, file *archive) error {
			return h.device.FlipBit(file.getPath(), 8*uint64(file.footer.OffsetsStart+13))
		},
		"footer": func(h *harness, file *archive) error {
			content, err := disk.ReadFile(h.device, file.getPath())
			return errors.Join(err, h.device.FlipBit(file.getPath(), 8*uint64(len(content)-10)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, func(h *harness) {
				group := h.createArchivableGroups(50)[0]
				h.runMaintenance(time.Second)
				h.closeStore()
				if err := damage(h, group.archives[0]); err != nil {
					t.Fatal(err)
				}
				err := h.tryOpen()
				if err == nil {
					h.store.StartReadAhead()
					h.advanceTime(time.Second)
					err = h.failure
				}
				if !errors.Is(err, ErrCorrupt) {
					t.Errorf("the error is %v, expected ErrCorrupt", err)
				}
			})
		})
	}
}

func TestArchiveStaysUntilItsCheckpointIsSynced(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		group := h.createArchivableGroups(50)[0]
		h.runMaintenance(time.Second)
		expected := h.listArchives()
		h.device.SetStalled(true)
		h.checkpointAllEntries(group)
		h.runMaintenance(time.Second)
		if names := h.listArchives(); len(names) == 0 || !slices.Equal(names, expected) {
			t.Errorf("the archives are %v, expected %v", names, expected)
		}
	})
}

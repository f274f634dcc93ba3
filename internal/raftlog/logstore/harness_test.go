package logstore

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
)

const (
	testSegmentSize  = 32 << 10
	maintainInterval = 100 * time.Millisecond
)

// harness runs a Store on a simulated disk and clock.
type harness struct {
	*testing.T
	runtime *simsched.Process
	device  *memdisk.Disk
	options Options
	process *simsched.Process
	store   *Store
	failure error
}

func runSimulation(t *testing.T, seed uint64, body func(h *harness)) {
	t.Helper()
	err := simsched.New(seed).Run(24*time.Hour, func(main *simsched.Process) {
		device := memdisk.New(memdisk.Options{
			Seed: seed, Runtime: main, WriteLatency: 200 * time.Microsecond, SyncLatency: 2 * time.Millisecond,
		})
		body(&harness{T: t, runtime: main, device: device, options: Options{SegmentSize: testSegmentSize}})
	})
	if err != nil {
		t.Fatal(err)
	}
}

// tryOpen abandons the previous process and starts a new one.
func (h *harness) tryOpen() (err error) {
	if h.process != nil {
		h.process.Kill()
	}
	h.device.KillProcess()
	h.process, h.failure = h.runtime.Scheduler().NewProcess("node"), nil
	options := h.options
	options.FS, options.Runtime, options.OnFailure = h.device.Mount(), h.process, func(err error) { h.failure = err }
	h.store, err = Open(options)
	return err
}

func (h *harness) openStore() {
	h.Helper()
	if err := h.tryOpen(); err != nil {
		h.Fatal(err)
	}
}

func (h *harness) closeStore() {
	h.Helper()
	if err := h.store.Close(); err != nil {
		h.Fatal(err)
	}
}

func (h *harness) syncStore() {
	h.Helper()
	if err := h.store.log.WaitUntilSynced(); err != nil {
		h.Fatal(err)
	}
}

func (h *harness) advanceTime(duration time.Duration) {
	_ = sched.Sleep(context.Background(), h.runtime, duration)
}

func (h *harness) runMaintenance(duration time.Duration) {
	for range duration / maintainInterval {
		h.store.Maintain()
		h.advanceTime(maintainInterval)
	}
}

// appendEntries appends and syncs count entries of term 1, one at a time.
func (h *harness) appendEntries(group *Group, count, size int) {
	h.Helper()
	for range count {
		lastIndex, _ := group.LastIndex()
		group.Append(nil, []*raftpb.Entry{newEntry(group.ID(), lastIndex+1, 1, size)})
		h.syncStore()
		group.SetApplied(lastIndex+1, false)
	}
}

func (h *harness) checkpointAllEntries(group *Group) {
	lastIndex, _ := group.LastIndex()
	group.Checkpoint(newSnapshot(lastIndex, 1, "flushed"))
	h.store.Submit()
}

func (h *harness) verifyEntries(group *Group, low, high uint64, size int) {
	h.Helper()
	data, err := group.ReadEntries(low, high)
	if err != nil || len(data) != int(high-low) {
		h.Fatalf("ReadEntries(%d, %d) returned %d entries and error %v", low, high, len(data), err)
	}
	for offset := range data {
		if index := low + uint64(offset); !bytes.Equal(data[offset], newEntry(group.ID(), index, 1, size).Data) {
			h.Fatalf("entry %d of group %d has wrong data", index, group.ID())
		}
	}
}

// findBytes returns a file that contains pattern and the offset in it, or "".
func (h *harness) findBytes(pattern []byte) (name string, offset int) {
	for _, name := range h.device.ListFiles() {
		content, err := disk.ReadFile(h.device, name)
		if err != nil {
			h.Fatal(err)
		}
		if offset := bytes.Index(content, pattern); offset >= 0 {
			return name, offset
		}
	}
	return "", 0
}

func getEntryPattern(groupID, index, term uint64) []byte {
	return fmt.Appendf(nil, "<group %d index %d term %d>", groupID, index, term)
}

func newEntry(groupID, index, term uint64, size int) *raftpb.Entry {
	pattern := getEntryPattern(groupID, index, term)
	data := bytes.Repeat(pattern, size/len(pattern)+1)[:size]
	return &raftpb.Entry{Index: &index, Term: &term, Type: new(raftpb.EntryType(size % 3)), Data: data}
}

func newSnapshot(index, term uint64, data string) *raftpb.Snapshot {
	confState := &raftpb.ConfState{Voters: []uint64{1, 2, index + 3}}
	return &raftpb.Snapshot{
		Data: []byte(data), Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: confState},
	}
}

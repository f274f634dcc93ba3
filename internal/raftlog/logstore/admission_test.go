package logstore

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAdmittedBurstFitsADiskThatHasJustFilled(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		const entrySize, maxEntryCount = 1000, 10_000
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		h.runMaintenance(time.Second)
		h.device.SetCapacity(h.device.GetUsedBytes())
		var entries []*raftpb.Entry
		admissions := []*EntryAdmission{h.store.NewEntryAdmission(), h.store.NewEntryAdmission()}
		for len(entries) < maxEntryCount && admissions[len(entries)%len(admissions)].AdmitEntries(entrySize, true) {
			entries = append(entries, newEntry(1, uint64(len(entries)+1), 1, entrySize))
		}
		group.Append(nil, entries)
		h.runMaintenance(time.Second)
		if size := h.store.GetUnsyncedBytes(); size > 0 || len(entries) == 0 {
			t.Fatalf("%d entries were admitted and %d bytes are unsynced, expected some and none", len(entries), size)
		}
	})
}

package logstore

import (
	"testing"
	"time"
)

func TestFullDiskReclaimsItsOnlySegment(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		h.options.EraseInterval = 24 * time.Hour
		h.openStore()
		group := h.store.CreateGroup(1, GroupState{})
		h.runMaintenance(time.Second)
		h.device.SetCapacity(h.device.GetUsedBytes())
		for h.runMaintenance(time.Minute); h.store.GetWritableBytes() > 0; h.advanceTime(2 * time.Minute) {
			h.appendEntries(group, 1, 3000)
			h.checkpointAllEntries(group)
		}
		h.runMaintenance(3 * sparseSegmentAge)
		if writableBytes := h.store.GetWritableBytes(); writableBytes <= 0 {
			t.Fatalf("%d bytes are writable, although the log has no entry", writableBytes)
		}
	})
}

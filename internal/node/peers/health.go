package peers

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// HealthFlags is the set of what a node cannot do although it replicates. A leader hands over to a voter with a proper
// subset of its own, and never for balance to one with any other. A fault that all replicas share moves nothing.
type HealthFlags uint32

// The bits of Frame.impairments.
const (
	// flagsReported is missing from the frames of a release that reports none.
	flagsReported HealthFlags = 1 << iota
	// FailingFiles means that the disk refuses an index file, or that its reads fail or hang.
	FailingFiles
	// FailingStore means that calls to the object store fail or hang.
	FailingStore
	// FullLog means that the WAL has no space for commits. Such a leader still reads and flushes, so this bit
	// counts only between nodes whose other bits are equal.
	FullLog
)

// The times for which a peer must lack a flag of this node before it gets the leaderships. Nodes notice the
// start and the end of one store outage at different times.

// Health compares the flags of a peer with those of this node.
type Health struct {
	Flags HealthFlags
	// betterSince is 0 unless the peer has a proper subset. IsPreferred follows it after the handover delay.
	betterSince time.Duration
	IsPreferred bool
	// IsWorse is true if the peer has a flag that this node lacks.
	IsWorse bool
	// DiffersOnlyInLog is true if FullLog is the only difference between the two nodes.
	DiffersOnlyInLog bool
}

// CompareFlags updates the other fields from Flags and the flags of this node.
func (h *Health) CompareFlags(local HealthFlags, now time.Duration) {
	var ignored HealthFlags
	if h.DiffersOnlyInLog = h.Flags^local == FullLog; !h.DiffersOnlyInLog {
		ignored = FullLog
	}
	h.IsWorse = h.Flags&^local&^ignored != 0
	difference := local &^ h.Flags &^ ignored
	if h.IsWorse || difference == 0 || difference&flagsReported != 0 {
		h.betterSince, h.IsPreferred = 0, false
		return
	}
	if h.betterSince == 0 {
		h.betterSince = now
	}
	delay := timeouts.DiskHandoverDelay
	if difference == FailingStore {
		delay = timeouts.StoreHandoverDelay
	}
	h.IsPreferred = now-h.betterSince >= delay
}

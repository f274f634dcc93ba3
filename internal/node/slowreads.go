package node

import (
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

const (
	// slowReadDuration is the latency at which the few sequential reads of one commit exceed timeouts.PageLoad.
	slowReadDuration = timeouts.PageLoad / 4
	// slowReadCheckCount consecutive checks start or end the slow state. A pause of the process affects only two.
	slowReadCheckCount = 5
)

// slowReadDetector finds a disk whose reads complete, but too late for commits.
type slowReadDetector struct {
	isSlow, isProbing atomic.Bool
	// contraryCount counts the consecutive checks that disagree with isSlow. Only checkReadLatency uses it.
	contraryCount int
}

// checkReadLatency runs once per healthCheckInterval. It probes a slow disk, because a node without leaderships
// may make no other read.
func (n *Node) checkReadLatency() {
	d, isSlow := &n.slowReads, n.reads.TakeMaxReadDuration() > slowReadDuration
	if isSlow == d.isSlow.Load() {
		d.contraryCount = 0
	} else if d.contraryCount++; d.contraryCount == slowReadCheckCount {
		d.contraryCount = 0
		d.isSlow.Store(isSlow)
	}
	if (isSlow || d.isSlow.Load()) && d.isProbing.CompareAndSwap(false, true) {
		n.tasks.Go(func() error {
			defer d.isProbing.Store(false)
			_ = wal.ProbeReads(n.reads) // Only its duration matters, which n.reads records.
			return nil
		})
	}
}

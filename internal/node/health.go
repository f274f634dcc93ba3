package node

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	healthCheckInterval = time.Second
	// storeProbeTimeout is the time without a successful probe from which the store counts as impaired.
	storeProbeTimeout = 5 * time.Second
	// fullLogHoldTime keeps the leaderships from returning whenever a flush frees a few segments of a full disk.
	fullLogHoldTime = 30 * time.Second
)

// storeProbe tests the node's own access to the store. It runs only while the node or a peer has a sign of failure,
// because a follower may make no other call that would tell an outage from a fault of its leader.
type storeProbe struct {
	signal sched.Signal
	// startTime is the monotonic time of the first attempt that no success has followed, or 0.
	startTime atomic.Int64
	// hasSmallRequestFailed describes the last attempt. Only probeStore uses it.
	hasSmallRequestFailed bool
}

// monitorHealth runs until the node stops.
func (n *Node) monitorHealth() error {
	var previous peers.HealthFlags
	var logFullUntil time.Duration
	for sched.Sleep(n.ctx, n.config.Runtime, healthCheckInterval) == nil {
		n.checkReadLatency()
		current := n.measureHealthFlags()
		if n.partitions.TakeFullLogFlag() {
			logFullUntil = n.config.Runtime.Elapsed() + fullLogHoldTime
		}
		if n.config.Runtime.Elapsed() < logFullUntil {
			current |= peers.FullLog
		}
		if current != previous {
			n.config.Logger.Warn("the node's health flags changed", "disk_error", n.getDiskError(),
				"is_store_failing", current&peers.FailingStore != 0,
				"is_wal_full", current&peers.FullLog != 0)
		}
		previous = current
		n.trees.SetStoreImpaired(current&peers.FailingStore != 0)
		n.host.Post(func() {
			n.host.NodeState().SetHealthFlags(current)
			if n.host.CompareHealth()&peers.FailingStore != 0 || n.partitionShards.SuspectsStore() {
				n.storeProbe.signal.Notify()
			}
		})
	}
	return nil
}

func (n *Node) measureHealthFlags() (flags peers.HealthFlags) {
	if n.getDiskError() != nil {
		flags |= peers.FailingFiles
	}
	startTime := time.Duration(n.storeProbe.startTime.Load())
	if startTime != 0 && n.config.Runtime.Elapsed()-startTime >= storeProbeTimeout {
		flags |= peers.FailingStore
	}
	return flags
}

// getDiskError returns nil unless reads hang or are slow, or the disk cannot store or read an index file.
func (n *Node) getDiskError() error {
	if n.reads.GetOldestReadAge() > timeouts.PageLoad {
		return fmt.Errorf("a disk read has been pending for over %v", timeouts.PageLoad)
	}
	if n.slowReads.isSlow.Load() {
		return fmt.Errorf("disk reads take over %v", slowReadDuration)
	}
	return n.trees.GetDiskError()
}

// probeStore runs until the node stops. Its key, like that of the position record, belongs to no other node.
func (n *Node) probeStore() error {
	probe, key := &n.storeProbe, fmt.Sprintf("witness/%016x.probe", n.host.NodeID())
	for n.ctx.Err() == nil && probe.signal.Wait(n.ctx, sched.NoTimeout) {
		probe.startTime.CompareAndSwap(0, int64(n.config.Runtime.Elapsed()))
		if n.checkStoreAccess(key) == nil {
			probe.startTime.Store(0)
		} else {
			probe.signal.Notify()
		}
		_ = sched.Sleep(n.ctx, n.config.Runtime, healthCheckInterval) // The loop checks the context.
	}
	return nil
}

// checkStoreAccess also tries the size of an upload that has failed while small requests succeeded, because a path can
// lose only large ones. After an outage that would take bandwidth from the drain.
func (n *Node) checkStoreAccess(key string) error {
	err := n.guard.Put(n.ctx, key, []byte{0})
	if err == nil {
		_, err = n.guard.Get(n.ctx, key, 0, objstore.WholeObject)
	}
	if n.storeProbe.hasSmallRequestFailed {
		n.partitions.GetFlushService().ClearFailedUploads()
	}
	n.storeProbe.hasSmallRequestFailed = err != nil
	size := n.partitions.GetFlushService().GetFailedUploadSize()
	if err != nil || size == 0 {
		return err
	}
	if err := n.guard.Put(n.ctx, key, make([]byte, size)); err != nil {
		return err
	}
	n.partitions.GetFlushService().ClearFailedUploads()
	return n.guard.Put(n.ctx, key, []byte{0})
}

// describeProcess adds the error of the disk to Config.DescribeProcess.
func (n *Node) describeProcess() *controllerpb.ProcessReport {
	report := &controllerpb.ProcessReport{}
	if n.config.DescribeProcess != nil {
		report = cmp.Or(n.config.DescribeProcess(), report)
	}
	if err := n.getDiskError(); err != nil {
		report.DiskError = strings.ToValidUTF8(err.Error(), "?")
	} else if n.log.GetSyncAge() > timeouts.ServerRequest { // The host has long since transferred its leaderships.
		report.DiskError = fmt.Sprintf("a write to the WAL has been unsynced for over %v", timeouts.ServerRequest)
	}
	return report
}

package simulation

import (
	"context"
	"maps"
	"slices"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/node/rollback"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// The faults in this file destroy synced data. They stay within the documented fault model: one disk at a time.

// canLoseDisk reports whether every group keeps a majority of existing voters without target.
func (sim *simulatedCluster) canLoseDisk(target *machine) bool {
	hasSuspectDisk := slices.ContainsFunc(sim.machines, func(m *machine) bool { return m.mayRetire })
	if sim.isDiskLossActive || hasSuspectDisk || target.isLeaving || sim.checkMachines() != nil {
		return false
	}
	for _, view := range sim.inspectGroups() {
		voterCount, survivorCount := 0, 0
		for _, member := range view.membership.Members {
			if member.IsLearner {
				continue
			}
			voterCount++
			if replica, exists := view.replicas[member.ReplicaId]; exists && replica.machine != target {
				survivorCount++
			}
		}
		if survivorCount <= voterCount/2 {
			return false
		}
	}
	return true
}

// loseDisk runs destroy if the fault model allows it. It sometimes crashes other machines at the
// same instant, which erases what they have observed, and then waits for the repair.
func (sim *simulatedCluster) loseDisk(target *machine, eventName string, destroy func()) {
	if !sim.canLoseDisk(target) {
		return
	}
	sim.isDiskLossActive = true
	sim.countEvent(eventName)
	sim.logger.Info(eventName, "address", target.address)
	for _, other := range sim.machines {
		if other != target && sim.random.drawChance(0.4) {
			sim.scheduler.AfterFunc(sim.drawFaultDuration(), other.holdDown(sim.random.drawChance(0.5)))
		}
	}
	destroy()
	sim.waitUntil("the repair after the fault on "+target.address, sim.checkReplication)
	sim.store.intercept, sim.isDiskLossActive = nil, false
}

func (sim *simulatedCluster) emptyDisk(target *machine) {
	sim.loseDisk(target, "disk emptied", func() { sim.replaceDiskUntilReady(target) })
}

func (sim *simulatedCluster) destroyMachine(target *machine) {
	if len(sim.getMembers()) > replicaCount {
		sim.loseDisk(target, "machine destroyed", func() {
			target.removePermanently()
			sim.waitUntil("the replacement of "+target.address, sim.checkReplication)
			sim.waitForDecommission(target)
		})
	}
}

func (m *machine) getPositionRecordKey() string { return rollback.GetPositionRecordKey(m.lastNodeID) }

func (sim *simulatedCluster) flipLogBit(target *machine) {
	sim.loseDisk(target, "WAL damaged", func() {
		target.mayRetire = true
		target.flipBit(isLogFile)
		sim.sleep(sim.random.drawDuration(time.Millisecond, 2*time.Second))
		target.holdDown(sim.random.drawChance(0.5))()
	})
}

func (sim *simulatedCluster) rollBackDisk(target *machine) {
	backup, unsyncedMarkers := target.disk.Clone(), target.recorder.copyUnsynced()
	if target.firstBackup != nil && sim.random.drawChance(0.1) {
		backup, unsyncedMarkers = target.firstBackup.Clone(), nil
	}
	backup.SetCapacity(0) // A clone has the capacity of a temporarily full disk.
	sim.sleep(sim.drawFaultDuration())
	process := sim.scheduler.NewProcess("backup reader")
	defer process.Kill()
	backupLog, err := logstore.Open(logstore.Options{
		FS: cloneWithoutLatency(backup), Runtime: process, SegmentSize: sim.settings.SegmentSize,
		EraseInterval: time.Hour,
	})
	if err != nil {
		return // The backup has an injected bit flip.
	}
	var identity rpb.Identity
	if identity.UnmarshalVT(backupLog.GetMetadata("identity")) != nil || target.node == nil ||
		identity.NodeId != target.node.Host().NodeID() {
		return // The backup belongs to an earlier node at this address.
	}
	position, eventName := sim.readPositionRecord(target), "unrecorded rollback"
	isRecorded := position != nil && !backupLog.ContainsPosition(position.BootId, position.Sequence)
	if isRecorded {
		eventName = "recorded rollback"
	}
	sim.loseDisk(target, eventName, func() {
		target.mayRetire = true
		target.replaceDisk(backup)
		// The backup holds these writes, so the sync of its recovery covers them.
		maps.Copy(target.recorder.unsynced, unsyncedMarkers)
	})
}

func cloneWithoutLatency(original *memdisk.Disk) *memdisk.Disk {
	clone := original.Clone()
	clone.SetLatency(0, 0)
	return clone
}

// readPositionRecord returns nil if the bucket has no record of target, or if a late PUT may still replace it.
func (sim *simulatedCluster) readPositionRecord(target *machine) *rpb.Position {
	key := target.getPositionRecordKey()
	data, err := sim.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
	if err != nil || sim.store.pendingCounts[key] > 0 {
		return nil
	}
	position, _ := rollback.DecodePositionRecord(data) // A damaged record reveals nothing.
	return position
}

// exclusionDelay exceeds the detection of an idle node's failure, and the exchange of the offers.
const exclusionDelay = 4 * time.Second

// failBesideDeadNode keeps target down while another machine loses its power. That one can return to a disk from before
// or during the exclusion. Either of the two can be the first to fail.
func (sim *simulatedCluster) failBesideDeadNode(target *machine) {
	other := drawElement(sim.random, sim.getMembers()...)
	if other == target || other.node == nil {
		return
	}
	inject := func(isRollback bool) {
		backup, unsyncedMarkers, nodeID := other.disk.Clone(), other.recorder.copyUnsynced(), other.lastNodeID
		releaseOther := func() {}
		if sim.random.drawChance(0.3) {
			releaseOther = other.holdDown(true)
			sim.sleep(exclusionDelay)
		}
		defer target.holdDown(true)()
		sim.sleep(sim.random.drawDuration(exclusionDelay/4, exclusionDelay))
		if sim.random.drawChance(0.7) {
			backup, unsyncedMarkers = other.disk.Clone(), other.recorder.copyUnsynced()
		}
		sim.sleep(sim.random.drawDuration(time.Millisecond, 2*time.Second))
		other.holdDown(true)()
		if isRollback && other.lastNodeID == nodeID {
			backup.SetCapacity(0)
			other.mayRetire = true
			other.replaceDisk(backup)
			maps.Copy(other.recorder.unsynced, unsyncedMarkers)
		}
		releaseOther()
		sim.sleep(2 * exclusionDelay)
	}
	if sim.random.drawChance(0.5) {
		inject(false)
		return
	}
	sim.loseDisk(other, "rollback beside a dead node", func() {
		// The position records then reveal nothing.
		sim.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut("witness/")}
		}
		inject(true)
		sim.store.intercept = nil
	})
}

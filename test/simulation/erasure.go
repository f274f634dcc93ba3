package simulation

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// erasureCheckCount is the number of searches for removed bytes per erase deadline.
const erasureCheckCount = 20

// findRemovedBytes returns an error if an object or a member's file has a message or a session ID that
// was removed by cutoff. It skips an object for one deadline after its late arrival, because nothing
// can delete it earlier.
func (sim *simulatedCluster) findRemovedBytes(removed removals, cutoff time.Duration) error {
	ctx := context.Background()
	var contents []storedContent
	checkContent := func(location string, data []byte) error {
		contents = append(contents, storedContent{location, data})
		return removed.checkContent(location, data, cutoff)
	}
	err := objstore.ListAll(ctx, sim.store.content, "", func(object objstore.ObjectInfo) error {
		arrival, isLate := sim.store.latePuts[object.Key]
		if isLate && sim.scheduler.Elapsed()-arrival < sim.settings.EraseDeadline {
			return nil
		}
		data, err := sim.store.content.Get(ctx, object.Key, 0, objstore.WholeObject)
		if err != nil {
			return err
		}
		return checkContent("object "+object.Key, data)
	})
	for _, m := range sim.getMembers() {
		if err == nil {
			err = m.visitFiles(checkContent)
		}
	}
	if err != nil {
		return err
	}
	return sim.findDecryptableMessage(contents, removed, cutoff)
}

func (m *machine) visitFiles(visit func(location string, data []byte) error) error {
	for _, name := range m.disk.ListFiles() {
		data, err := disk.ReadFile(m.disk, name)
		if err == nil {
			err = visit(m.address+" file "+name, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkEraseDeadline requires that nothing remains of the removals that are one erase deadline old.
func (sim *simulatedCluster) checkEraseDeadline(removed removals) {
	if err := sim.findRemovedBytes(removed, sim.scheduler.Elapsed()-sim.settings.EraseDeadline); err != nil {
		sim.fail("erasure: %w, after the erase deadline of %v", err, sim.settings.EraseDeadline)
	}
}

// checkErasure is checkEraseDeadline, and counts every acknowledged message except liveMarkers as due.
func (sim *simulatedCluster) checkErasure(liveMarkers map[marker]bool) {
	sim.checkEraseDeadline(sim.collectAllRemovals(liveMarkers))
}

// checkErasureUnderLoad runs the workload for duration, and holds each removal to its own deadline. The
// cluster must be available. The deadline of an earlier removal starts with the call.
func (sim *simulatedCluster) checkErasureUnderLoad(duration time.Duration) {
	sim.startWorkload()
	sim.startTransientSessions()
	end := sim.scheduler.Elapsed() + duration
	sim.sleep(sim.settings.EraseDeadline)
	for ; sim.scheduler.Elapsed() < end; sim.sleep(sim.settings.EraseDeadline / erasureCheckCount) {
		sim.checkEraseDeadline(sim.collectRemovals())
		sim.countEvent("erasure check under load")
	}
}

// checkErasureAfterFaults continues one in three simulations that have a short erase deadline.
func (sim *simulatedCluster) checkErasureAfterFaults() {
	if sim.settings.EraseDeadline < timeLimit && sim.random.drawChance(1.0/3) {
		_ = sim.workload.Wait() // the tasks return no errors
		sim.waitUntil("the repair of all groups", sim.checkReplication)
		sim.checkErasureUnderLoad(2 * sim.settings.EraseDeadline)
	}
}

// checkFinalErasure requires, of an idle cluster, that everything except liveMarkers is erased within
// the deadline, and that the status reports a pending erasure until then and none in the end.
func (sim *simulatedCluster) checkFinalErasure(liveMarkers map[marker]bool) {
	removed := sim.collectAllRemovals(liveMarkers)
	isDue := false
	sim.main.Go(func() {
		for ; !isDue; sim.sleep(sim.settings.EraseDeadline / erasureCheckCount) {
			isDue = sim.checkErasureStatus(removed) == nil || isDue
		}
	})
	sim.sleep(sim.settings.EraseDeadline)
	isDue = true
	sim.checkErasure(liveMarkers)
	for _, arrival := range slices.Sorted(maps.Values(sim.store.latePuts)) {
		if remaining := arrival + sim.settings.EraseDeadline - sim.scheduler.Elapsed(); remaining > 0 {
			sim.sleep(remaining)
			sim.checkErasure(liveMarkers)
		}
	}
	sim.waitUntil("a status without a pending erasure", func() error { return sim.checkErasureStatus(removed) })
}

// checkErasureStatus returns an error while the status has a pending erasure. It fails the simulation
// if the status has none although bytes of removed remain.
func (sim *simulatedCluster) checkErasureStatus(removed removals) error {
	status, err := sim.getStatus(drawElement(sim.random, sim.getMembers()...))
	if err != nil {
		return err
	}
	if status.Total.OldestPendingErasureAgeMs > 0 || len(status.Partitions) == 0 {
		return fmt.Errorf("the status is %v", status)
	}
	if err := sim.findRemovedBytes(removed, sim.scheduler.Elapsed()); err != nil {
		sim.fail("erasure: the status has no pending erasure, but %w", err)
	}
	return nil
}

func (sim *simulatedCluster) getStatus(m *machine) (*pb.ClusterStatus, error) {
	return callMachine(sim, m, 5*time.Second, func(ctx context.Context) (*pb.ClusterStatus, error) {
		return m.node.Agent().GetStatus(ctx)
	})
}

// checkDiskErasure requires that a decommissioned machine holds no message and no transient session's ID.
func (m *machine) checkDiskErasure() {
	stopped := machine{address: m.address, disk: cloneWithoutLatency(m.disk)}
	if err := stopped.visitFiles(func(location string, data []byte) error {
		if bytes.Contains(data, markerPrefix) || bytes.Contains(data, []byte(transientPrefix)) {
			return fmt.Errorf("%s holds a message or a session ID", location)
		}
		return nil
	}); err != nil {
		m.sim.fail("erasure: the decommissioning is complete, but %w", err)
	}
	m.sim.countEvent("erased disk of a decommissioned node")
}

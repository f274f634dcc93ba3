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
func (w *world) findRemovedBytes(removed removals, cutoff time.Duration) error {
	ctx := context.Background()
	var contents []storedContent
	checkContent := func(location string, data []byte) error {
		contents = append(contents, storedContent{location, data})
		return removed.checkContent(location, data, cutoff)
	}
	err := objstore.ListAll(ctx, w.store.content, "", func(object objstore.ObjectInfo) error {
		arrival, isLate := w.store.latePuts[object.Key]
		if isLate && w.scheduler.Elapsed()-arrival < w.settings.EraseDeadline {
			return nil
		}
		data, err := w.store.content.Get(ctx, object.Key, 0, objstore.WholeObject)
		if err != nil {
			return err
		}
		return checkContent("object "+object.Key, data)
	})
	for _, m := range w.getMembers() {
		if err == nil {
			err = m.visitFiles(checkContent)
		}
	}
	if err != nil {
		return err
	}
	return w.findDecryptableMessage(contents, removed, cutoff)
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
func (w *world) checkEraseDeadline(removed removals) {
	if err := w.findRemovedBytes(removed, w.scheduler.Elapsed()-w.settings.EraseDeadline); err != nil {
		w.fail("erasure: %w, after the erase deadline of %v", err, w.settings.EraseDeadline)
	}
}

// checkErasure is checkEraseDeadline, and counts every acknowledged message except liveMarkers as due.
func (w *world) checkErasure(liveMarkers map[marker]bool) {
	w.checkEraseDeadline(w.collectAllRemovals(liveMarkers))
}

// checkErasureUnderLoad runs the workload for duration, and holds each removal to its own deadline. The
// cluster must be available. The deadline of an earlier removal starts with the call.
func (w *world) checkErasureUnderLoad(duration time.Duration) {
	w.startWorkload()
	w.startTransientSessions()
	end := w.scheduler.Elapsed() + duration
	w.sleep(w.settings.EraseDeadline)
	for ; w.scheduler.Elapsed() < end; w.sleep(w.settings.EraseDeadline / erasureCheckCount) {
		w.checkEraseDeadline(w.collectRemovals())
		w.countEvent("erasure check under load")
	}
}

// checkErasureAfterFaults continues one in three simulations that have a short erase deadline.
func (w *world) checkErasureAfterFaults() {
	if w.settings.EraseDeadline < timeLimit && w.random.drawChance(1.0/3) {
		_ = w.workload.Wait() // the tasks return no errors
		w.waitUntil("the repair of all groups", w.checkReplication)
		w.checkErasureUnderLoad(2 * w.settings.EraseDeadline)
	}
}

// checkFinalErasure requires, of an idle cluster, that everything except liveMarkers is erased within
// the deadline, and that the status reports a pending erasure until then and none in the end.
func (w *world) checkFinalErasure(liveMarkers map[marker]bool) {
	removed := w.collectAllRemovals(liveMarkers)
	isDue := false
	w.main.Go(func() {
		for ; !isDue; w.sleep(w.settings.EraseDeadline / erasureCheckCount) {
			isDue = w.checkErasureStatus(removed) == nil || isDue
		}
	})
	w.sleep(w.settings.EraseDeadline)
	isDue = true
	w.checkErasure(liveMarkers)
	for _, arrival := range slices.Sorted(maps.Values(w.store.latePuts)) {
		if remaining := arrival + w.settings.EraseDeadline - w.scheduler.Elapsed(); remaining > 0 {
			w.sleep(remaining)
			w.checkErasure(liveMarkers)
		}
	}
	w.waitUntil("a status without a pending erasure", func() error { return w.checkErasureStatus(removed) })
}

// checkErasureStatus returns an error while the status has a pending erasure. It fails the simulation
// if the status has none although bytes of removed remain.
func (w *world) checkErasureStatus(removed removals) error {
	status, err := w.getStatus(drawElement(w.random, w.getMembers()...))
	if err != nil {
		return err
	}
	if status.Total.OldestPendingErasureAgeMs > 0 || len(status.Partitions) == 0 {
		return fmt.Errorf("the status is %v", status)
	}
	if err := w.findRemovedBytes(removed, w.scheduler.Elapsed()); err != nil {
		w.fail("erasure: the status has no pending erasure, but %w", err)
	}
	return nil
}

func (w *world) getStatus(m *machine) (*pb.ClusterStatus, error) {
	return callMachine(w, m, 5*time.Second, func(ctx context.Context) (*pb.ClusterStatus, error) {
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
		m.world.fail("erasure: the decommissioning is complete, but %w", err)
	}
	m.world.countEvent("erased disk of a decommissioned node")
}

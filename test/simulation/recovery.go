package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The operator actions in this file destroy a quorum's synced data. Each follows a flush, so the history
// check still requires that nothing acknowledged is lost and nothing deleted returns.

// snapshots holds copies of disks.
type snapshots map[*machine]*memdisk.Disk

func (s snapshots) takeSnapshots(machines ...*machine) snapshots {
	for _, m := range machines {
		s[m] = m.disk.Clone()
		s[m].SetCapacity(0) // A clone has the capacity of a temporarily full disk.
	}
	return s
}

// scheduleSnapshots copies any set of disks within duration, at one instant or seconds apart.
func (w *world) scheduleSnapshots(duration time.Duration) snapshots {
	saved, snapshotTime := snapshots{}, w.random.drawDuration(time.Second, duration)
	fraction, maxSkew := drawElement(w.random, 0.6, 1), drawElement(w.random, time.Millisecond, 5*time.Second)
	for _, m := range w.machines {
		if w.random.drawChance(fraction) {
			delay := max(0, snapshotTime-w.random.drawDuration(time.Microsecond, maxSkew))
			w.scheduler.AfterFunc(delay, func() { saved.takeSnapshots(m) })
		}
	}
	return saved
}

// recoverRandomly sometimes takes an action that needs a recovery.
func (w *world) recoverRandomly(saved snapshots) {
	switch w.random.IntN(10) {
	case 0:
		w.rollBackDisks(saved)
	case 1:
		w.loseTwoDisks()
	}
}

// finishWorkload returns a client once every session has a new commit and everything is flushed.
func (w *world) finishWorkload() *client {
	w.isWorkloadRunning = false
	_ = w.workload.Wait() // the tasks return no errors
	w.waitUntil("the arrival of the delayed requests", func() error {
		if w.delayedWriteCount > 0 {
			return fmt.Errorf("%d batches are in transit", w.delayedWriteCount)
		}
		return nil
	})
	c := w.newClient()
	c.timeout = 3 * time.Second
	w.sleep(c.timeout)
	for _, committed := range w.sessions {
		w.waitUntil("a commit to "+committed.id, func() error {
			_, err := c.writeSession(c.newAppend(committed.id), 1)
			return err
		})
	}
	w.waitUntil("a flush", func() error { return c.flushSessions("", 1) })
	return c
}

func (w *world) rollBackDisks(saved snapshots) {
	c := w.finishWorkload()
	defer w.checkNewHistory(w.readPageCache())
	w.countEvent("start from snapshots")
	w.startFromSnapshots(saved, func(*machine) time.Duration { return w.drawFaultDuration() })
	for end := w.scheduler.Elapsed() + 15*time.Second; w.scheduler.Elapsed() < end; w.sleep(pollInterval) {
		_, _ = c.readSession(&pb.ReadRequest{SessionId: drawElement(w.random, w.sessions...).id}, 3)
	}
	w.recordExport()
	w.recoverFromBucket()
	w.removeAbandonedLogs()
}

// startFromSnapshots stops all machines, and starts each after its delay, from its snapshot if it has one.
func (w *world) startFromSnapshots(saved snapshots, getDelay func(*machine) time.Duration) {
	w.logger.Info("starting from snapshots", "count", len(saved))
	w.isRecovering = true
	for _, m := range w.getMembers() {
		w.scheduler.AfterFunc(getDelay(m), m.holdDown(true))
		if saved[m] != nil {
			m.mayRetire = true
			m.replaceDisk(saved[m])
		}
	}
}

// loseTwoDisks sometimes leaves a survivor that was isolated, and so may be a deposed leader.
func (w *world) loseTwoDisks() {
	w.waitUntil("the repair of all groups", w.checkReplication)
	members := w.getMembers()
	w.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	unblock := func() {}
	if w.random.drawChance(0.5) {
		unblock = w.isolateMachine(members[0])
		c := w.newClient()
		for range 200 {
			request := c.newAppend(drawElement(w.random, w.sessions...).id)
			c.submitWrites(members[0], w.random.drawDuration(time.Millisecond, 400*time.Millisecond), request)
		}
	}
	w.finishWorkload()
	cache, replaced := w.readPageCache(), pageCache{}
	w.countEvent("loss of two disks")
	w.isRecovering = true
	for _, lost := range members[1:replicaCount] {
		lost.replaceDisk(w.newDisk())
	}
	unblock()
	w.sleep(w.drawFaultDuration())
	w.waitUntil("the recovery", func() error {
		w.interruptSometimes(members[0])
		request := &pb.RecoverRequest{LostNodes: listAddresses(members[1:replicaCount]), Force: true}
		response, err := w.callRecover(members[0], request)
		if err == nil {
			maps.Copy(replaced, cache.selectRecoveredSessions(members[0], response))
			w.countEvent("recovery from survivors")
		} else if strings.Contains(err.Error(), "--from-bucket") {
			w.recoverFromBucket()
			replaced = cache
		}
		w.sleep(3 * time.Second)
		if replicationError := w.checkReplication(); replicationError != nil {
			return errors.Join(replicationError, err)
		}
		return nil
	})
	w.removeAbandonedLogs()
	w.checkNewHistory(replaced)
}

func listAddresses(machines []*machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}

// interruptSometimes schedules a power loss of caller or of another machine.
func (w *world) interruptSometimes(caller *machine) {
	const maxInterruptionCount = 2
	if w.eventCounts["interrupted recovery"] < maxInterruptionCount && w.random.drawChance(0.4) {
		w.countEvent("interrupted recovery")
		target := drawElement(w.random, caller, drawElement(w.random, w.getMembers()...))
		w.scheduler.AfterFunc(w.random.drawDuration(time.Second, 5*time.Second), func() { target.holdDown(true)() })
	}
}

func (w *world) callRecover(caller *machine, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	return callMachine(w, caller, 20*time.Second, func(ctx context.Context) (*pb.RecoverResponse, error) {
		return caller.node.Agent().Recover(ctx, request)
	})
}

// recoverFromBucket makes the calls of qcommit recover --from-bucket, and repeats them after interruptions.
func (w *world) recoverFromBucket() {
	w.isRecovering = true
	members := w.getMembers()
	removed := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.isRemoved })
	w.waitUntil("the end of the old cluster", func() (err error) {
		for _, m := range members {
			if m.node == nil || m.node.Host().ClusterID() != 0 {
				w.interruptSometimes(m)
				_, err = w.callRecover(m, &pb.RecoverRequest{LostNodes: listAddresses(removed), FromBucket: true, Force: true})
				w.sleep(2 * time.Second)
				return errors.Join(fmt.Errorf("%s was a member", m.address), err)
			}
		}
		return nil
	})
	w.waitUntil("the restore", func() error {
		request := &pb.InitializeRequest{Addresses: listAddresses(members), Restore: true, Force: len(removed) > 0}
		_, err := callMachine(w, members[0], 30*time.Second, func(ctx context.Context) (*pb.InitializeResponse, error) {
			return members[0].node.Agent().Initialize(ctx, request)
		})
		if err != nil && w.checkMachines() != nil {
			return err
		}
		return nil
	})
	w.waitUntil("the first elections", w.checkReplication)
	w.countEvent("recovery from the bucket")
}

// removeAbandonedLogs deletes the logs that were set aside, and ends the recovery.
func (w *world) removeAbandonedLogs() {
	w.sleep(5 * time.Second) // An interruption may be scheduled.
	w.waitUntil("the repair of all groups", w.checkReplication)
	w.isRecovering = false
	for _, m := range w.getMembers() {
		for _, name := range m.disk.ListFiles() {
			if directory, _, _ := strings.Cut(name, "/"); strings.Contains(directory, "-wal-") {
				_ = m.disk.Remove(directory) // An earlier iteration or the node may have removed it.
			}
		}
	}
}

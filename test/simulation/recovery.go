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
func (sim *simulatedCluster) scheduleSnapshots(duration time.Duration) snapshots {
	saved, snapshotTime := snapshots{}, sim.random.drawDuration(time.Second, duration)
	fraction, maxSkew := drawElement(sim.random, 0.6, 1), drawElement(sim.random, time.Millisecond, 5*time.Second)
	for _, m := range sim.machines {
		if sim.random.drawChance(fraction) {
			delay := max(0, snapshotTime-sim.random.drawDuration(time.Microsecond, maxSkew))
			sim.scheduler.AfterFunc(delay, func() { saved.takeSnapshots(m) })
		}
	}
	return saved
}

// recoverRandomly sometimes takes an action that needs a recovery.
func (sim *simulatedCluster) recoverRandomly(saved snapshots) {
	switch sim.random.IntN(10) {
	case 0:
		sim.rollBackDisks(saved)
	case 1:
		sim.loseTwoDisks()
	}
}

// finishWorkload returns a client once every session has a new commit and everything is flushed.
func (sim *simulatedCluster) finishWorkload() *client {
	sim.isWorkloadRunning = false
	_ = sim.workload.Wait() // the tasks return no errors
	sim.waitUntil("the arrival of the delayed requests", func() error {
		if sim.delayedWriteCount > 0 {
			return fmt.Errorf("%d batches are in transit", sim.delayedWriteCount)
		}
		return nil
	})
	c := sim.newClient()
	c.timeout = 3 * time.Second
	sim.sleep(c.timeout)
	c.waitForExpirations()
	for _, committed := range sim.sessions {
		sim.waitUntil("a commit to "+committed.id, func() error {
			_, err := c.writeSession(c.newAppend(committed.id), 1)
			return err
		})
	}
	sim.waitUntil("a flush", func() error { return c.flushSessions("", 1) })
	return c
}

func (sim *simulatedCluster) rollBackDisks(saved snapshots) {
	c := sim.finishWorkload()
	defer sim.checkNewHistory(sim.readPageCache())
	sim.countEvent("start from snapshots")
	sim.startFromSnapshots(saved, func(*machine) time.Duration { return sim.drawFaultDuration() })
	for end := sim.scheduler.Elapsed() + 15*time.Second; sim.scheduler.Elapsed() < end; sim.sleep(pollInterval) {
		_, _ = c.readSession(&pb.ReadRequest{SessionId: drawElement(sim.random, sim.sessions...).id}, 3)
	}
	sim.recordExport()
	sim.recoverFromBucket()
	sim.removeAbandonedLogs()
}

// startFromSnapshots stops all machines, and starts each after its delay, from its snapshot if it has one.
func (sim *simulatedCluster) startFromSnapshots(saved snapshots, getDelay func(*machine) time.Duration) {
	sim.logger.Info("starting from snapshots", "count", len(saved))
	sim.isRecovering = true
	for _, m := range sim.getMembers() {
		sim.scheduler.AfterFunc(getDelay(m), m.holdDown(true))
		if saved[m] != nil {
			m.mayRetire = true
			m.replaceDisk(saved[m])
		}
	}
}

// loseTwoDisks sometimes leaves a survivor that was isolated, and so may be a deposed leader.
func (sim *simulatedCluster) loseTwoDisks() {
	sim.waitUntil("the repair of all groups", sim.checkReplication)
	members := sim.getMembers()
	sim.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	unblock := func() {}
	if sim.random.drawChance(0.5) {
		unblock = sim.isolateMachine(members[0])
		c := sim.newClient()
		for range 200 {
			request := c.newAppend(drawElement(sim.random, sim.sessions...).id)
			c.submitWrites(members[0], sim.random.drawDuration(time.Millisecond, 400*time.Millisecond), request)
		}
	}
	sim.finishWorkload()
	cache, replaced := sim.readPageCache(), pageCache{}
	sim.countEvent("loss of two disks")
	sim.isRecovering = true
	for _, lost := range members[1:replicaCount] {
		lost.replaceDisk(sim.newDisk())
	}
	unblock()
	sim.sleep(sim.drawFaultDuration())
	sim.waitUntil("the recovery", func() error {
		sim.interruptSometimes(members[0])
		request := &pb.RecoverRequest{LostNodes: listAddresses(members[1:replicaCount]), Force: true}
		response, err := sim.callRecover(members[0], request)
		if err == nil {
			maps.Copy(replaced, cache.selectRecoveredSessions(members[0], response))
			sim.countEvent("recovery from survivors")
		} else if strings.Contains(err.Error(), "--from-bucket") {
			sim.recoverFromBucket()
			replaced = cache
		}
		sim.sleep(3 * time.Second)
		if replicationError := sim.checkReplication(); replicationError != nil {
			return errors.Join(replicationError, err)
		}
		return nil
	})
	sim.removeAbandonedLogs()
	sim.checkNewHistory(replaced)
}

func listAddresses(machines []*machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}

// interruptSometimes schedules a power loss of caller or of another machine.
func (sim *simulatedCluster) interruptSometimes(caller *machine) {
	const maxInterruptionCount = 2
	if sim.eventCounts["interrupted recovery"] < maxInterruptionCount && sim.random.drawChance(0.4) {
		sim.countEvent("interrupted recovery")
		target := drawElement(sim.random, caller, drawElement(sim.random, sim.getMembers()...))
		sim.scheduler.AfterFunc(sim.random.drawDuration(time.Second, 5*time.Second), func() { target.holdDown(true)() })
	}
}

func (sim *simulatedCluster) callRecover(caller *machine, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	return callMachine(sim, caller, 20*time.Second, func(ctx context.Context) (*pb.RecoverResponse, error) {
		return caller.node.Agent().Recover(ctx, request)
	})
}

// recoverFromBucket makes the calls of qcommit recover --from-bucket, and repeats them after interruptions.
func (sim *simulatedCluster) recoverFromBucket() {
	sim.isRecovering = true
	members := sim.getMembers()
	removed := slices.DeleteFunc(slices.Clone(sim.machines), func(m *machine) bool { return !m.isRemoved })
	sim.waitUntil("the end of the old cluster", func() (err error) {
		for _, m := range members {
			if m.node == nil || m.node.Host().ClusterID() != 0 {
				sim.interruptSometimes(m)
				_, err = sim.callRecover(m, &pb.RecoverRequest{
					LostNodes: listAddresses(removed), FromBucket: true, Force: true,
				})
				sim.sleep(2 * time.Second)
				return errors.Join(fmt.Errorf("%s was a member", m.address), err)
			}
		}
		return nil
	})
	sim.waitUntil("the restore", func() error {
		request := &pb.InitializeRequest{
			Addresses: listAddresses(members), Restore: true, Force: len(removed) > 0, DiscardUnpublished: true,
		}
		_, err := callMachine(sim, members[0],
			30*time.Second, func(ctx context.Context) (*pb.InitializeResponse, error) {
				return members[0].node.Agent().Initialize(ctx, request)
			})
		if err != nil && sim.checkMachines() != nil {
			return err
		}
		return nil
	})
	sim.waitUntil("the first elections", sim.checkReplication)
	sim.countEvent("recovery from the bucket")
}

// removeAbandonedLogs deletes the logs that were quarantined, and ends the recovery.
func (sim *simulatedCluster) removeAbandonedLogs() {
	sim.sleep(5 * time.Second) // An interruption may be scheduled.
	sim.waitUntil("the repair of all groups", sim.checkReplication)
	sim.isRecovering = false
	for _, m := range sim.getMembers() {
		sim.waitUntil("the report of the abandoned log of "+m.address, func() error {
			isQuarantined := func(name string) bool { return strings.Contains(name, "-wal-") }
			if !slices.ContainsFunc(m.disk.ListFiles(), isQuarantined) {
				return nil
			}
			status, err := sim.getStatus(m)
			for _, node := range status.GetNodes() {
				if node.Address == m.address && slices.Contains(node.ProblemCodes, "abandoned_log") {
					return nil
				}
			}
			return fmt.Errorf("status has the problems %v and the error %w", status.GetProblems(), err)
		})
		for _, name := range m.disk.ListFiles() {
			if directory, _, _ := strings.Cut(name, "/"); strings.Contains(directory, "-wal-") {
				_ = m.disk.Remove(directory) // An earlier iteration or the node may have removed it.
			}
		}
	}
}

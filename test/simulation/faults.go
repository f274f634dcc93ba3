package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const maxMachineCount = 6

// fault injects one fault, and returns when it has ended. It does nothing if it does not apply.
type fault struct {
	name   string
	weight int
	inject func(sim *simulatedCluster, target *machine)
}

var faults = []fault{
	{"kill", 3, func(sim *simulatedCluster, target *machine) { sim.crashMachines(false, target) }},
	{"power loss", 3, func(sim *simulatedCluster, target *machine) { sim.crashMachines(true, target) }},
	{"power loss of all", 1, func(sim *simulatedCluster, _ *machine) { sim.crashMachines(true, sim.machines...) }},
	{"power loss during recovery", 1, (*simulatedCluster).crashRepeatedly},
	{"clean restart", 1, (*simulatedCluster).restartCleanly},
	{"restart with harmful flags", 1, (*simulatedCluster).restartWithHarmfulFlags},
	{"settings change", 1, (*simulatedCluster).changeRetention},
	{"pause", 3, (*simulatedCluster).pauseProcess},
	{"slow node", 2, (*simulatedCluster).slowDownMachine},
	{"stalled shard", 2, (*simulatedCluster).stallShard},
	{"clock jump", 1, (*simulatedCluster).jumpClock},
	{"partition", 4, (*simulatedCluster).partitionNetwork},
	{"lossy network", 2, (*simulatedCluster).degradeNetwork},
	{"store faults", 2, (*simulatedCluster).degradeStore},
	{"store outage", 1, (*simulatedCluster).stopStore},
	{"bucket damage", 3, (*simulatedCluster).damageBucket},
	{"disk stall", 2, (*simulatedCluster).stallDisk},
	{"slow disk reads", 2, (*simulatedCluster).delayDiskReads},
	{"disk errors", 1, (*simulatedCluster).failDiskOperations},
	{"full disk", 1, (*simulatedCluster).fillDisk},
	{"bit flip outside the WAL", 1, (*simulatedCluster).flipCachedBits},
	{"bit flip in the WAL", 1, (*simulatedCluster).flipLogBit},
	{"emptied disk", 1, (*simulatedCluster).emptyDisk},
	{"rolled-back disk", 2, (*simulatedCluster).rollBackDisk},
	{"power loss beside a dead node", 2, (*simulatedCluster).failBesideDeadNode},
	{"destroyed machine", 1, (*simulatedCluster).destroyMachine},
	{"upgrade", 1, (*simulatedCluster).advanceUpgrade},
	{"split", 2, (*simulatedCluster).splitPartition},
	{"join", 1, (*simulatedCluster).joinMachine},
	{"decommission", 1, (*simulatedCluster).decommissionMachine},
}

// injectRandomFaults starts overlapping faults for duration, and returns when all have ended. Each
// simulation uses a random subset of the kinds, because one kind can mask the effect of another.
func (sim *simulatedCluster) injectRandomFaults(duration time.Duration) {
	var enabled []fault
	enabledFraction := drawElement(sim.random, 0.2, 0.4, 1)
	for _, candidate := range faults {
		if sim.random.drawChance(enabledFraction) {
			enabled = append(enabled, slices.Repeat([]fault{candidate}, candidate.weight)...)
		}
	}
	active, maxInterval := sched.NewGroup(sim.main, 0), sim.random.drawDuration(2*time.Second, 10*time.Second)
	for end := sim.scheduler.Elapsed() + duration; sim.scheduler.Elapsed() < end; {
		sim.sleep(sim.random.drawDuration(maxInterval/50, maxInterval))
		if len(enabled) == 0 {
			continue
		}
		chosen, target := drawElement(sim.random, enabled...), sim.chooseTarget()
		active.Go(func() error {
			sim.runFault(chosen, target)
			return nil
		})
	}
	sim.isWorkloadRunning = false
	_ = active.Wait() // the tasks return no errors
}

func (sim *simulatedCluster) runFault(chosen fault, target *machine) {
	sim.logger.Info("fault starts", "fault", chosen.name, "target", target.address)
	sim.countEvent("fault: " + chosen.name)
	chosen.inject(sim, target)
	sim.logger.Info("fault ends", "fault", chosen.name, "target", target.address)
}

// chooseTarget favors the leaders of groups, including the controller's.
func (sim *simulatedCluster) chooseTarget() *machine {
	if groups := sim.inspectGroups(); len(groups) > 0 && sim.random.drawChance(0.5) {
		if leader := drawElement(sim.random, groups...).findLeader(); leader.machine != nil {
			return leader.machine
		}
	}
	return drawElement(sim.random, sim.getMembers()...)
}

func (sim *simulatedCluster) drawFaultDuration() time.Duration {
	return sim.random.drawDuration(drawElement(sim.random, 10*time.Millisecond, 500*time.Millisecond), 8*time.Second)
}

// crashMachines stops targets at one instant, and restarts them independently.
func (sim *simulatedCluster) crashMachines(isPowerLoss bool, targets ...*machine) {
	var longest time.Duration
	for _, target := range targets {
		downtime := sim.drawFaultDuration()
		sim.scheduler.AfterFunc(downtime, target.holdDown(isPowerLoss))
		longest = max(longest, downtime)
	}
	sim.sleep(longest)
}

func (sim *simulatedCluster) crashRepeatedly(target *machine) {
	for range 2 + sim.random.IntN(5) {
		target.holdDown(sim.random.drawChance(0.7))()
		sim.sleep(sim.random.drawDuration(sim.settings.syncLatency, 30*sim.settings.syncLatency))
	}
}

func (sim *simulatedCluster) restartCleanly(target *machine) {
	_, _ = callMachine(sim, target, recoveryTimeout/4, func(context.Context) (struct{}, error) {
		running := target.node
		running.Drain()
		return struct{}{}, running.Stop() // handleExit checks the error
	})
}

func (sim *simulatedCluster) pauseProcess(target *machine) {
	if process := target.process; process != nil {
		process.Pause()
		sim.sleep(sim.drawFaultDuration())
		process.Resume()
	}
}

func (sim *simulatedCluster) jumpClock(target *machine) {
	offset := sim.random.drawDuration(time.Second, 100*time.Hour) * drawElement[time.Duration](sim.random, 1, -1)
	target.jumpClock(offset)
	sim.sleep(sim.drawFaultDuration())
	target.jumpClock(-offset)
}

func (m *machine) jumpClock(offset time.Duration) {
	if m.hasSlowClock() {
		m.slowClockEndTime = m.sim.scheduler.Elapsed()
	}
	m.clockOffset += offset
	if m.process != nil {
		m.process.JumpClock(offset)
	}
}

// blockLinks blocks the links for which isBlocked returns true, until unblock is called.
func (sim *simulatedCluster) blockLinks(isBlocked func(from, to *machine) bool) (unblock func()) {
	var blocked []link
	for _, from := range sim.machines {
		for _, to := range sim.machines {
			if from != to && isBlocked(from, to) {
				blocked = append(blocked, link{from.address, to.address})
				sim.network.blockCounts[blocked[len(blocked)-1]]++
			}
		}
	}
	return func() {
		for _, route := range blocked {
			sim.network.blockCounts[route]--
		}
	}
}

func (sim *simulatedCluster) isolateMachine(target *machine) (unblock func()) {
	return sim.blockLinks(func(from, to *machine) bool { return from == target || to == target })
}

func (sim *simulatedCluster) partitionNetwork(target *machine) {
	other := drawElement(sim.random, sim.machines...)
	unblock := sim.blockLinks(drawElement(sim.random,
		func(from, to *machine) bool { return from == target || to == target },
		func(from, _ *machine) bool { return from == target },
		func(_, to *machine) bool { return to == target },
		func(from, to *machine) bool { return from == target && to == other || from == other && to == target },
		func(_, _ *machine) bool { return sim.random.drawChance(0.4) },
	))
	sim.sleep(sim.drawFaultDuration())
	unblock()
}

func (sim *simulatedCluster) degradeNetwork(*machine) {
	sim.network.spikeProbability = drawElement(sim.random, 0, 0.005, 0.05)
	sim.network.breakProbability = drawElement(sim.random, 0, 0.005, 0.05)
	sim.responseLossProbability = drawElement(sim.random, 0, 0.1)
	sim.network.staleNameProbability = drawElement(sim.random, 0, 0.3)
	sim.sleep(sim.drawFaultDuration())
	sim.network.staleNameProbability = 0
	sim.network.spikeProbability, sim.network.breakProbability, sim.responseLossProbability = 0, 0, 0
}

func (sim *simulatedCluster) degradeStore(*machine) {
	drawProbability := func() float64 { return drawElement(sim.random, 0, 0.05, 0.3) }
	sim.store.faults = storeFaults{drawProbability(), drawProbability(), drawProbability(), drawProbability()}
	sim.sleep(2 * sim.drawFaultDuration())
	sim.store.faults = storeFaults{}
}

func (sim *simulatedCluster) stopStore(*machine) {
	sim.store.outageCount++
	sim.sleep(2 * sim.drawFaultDuration())
	sim.store.outageCount--
}

func (sim *simulatedCluster) stallDisk(target *machine) {
	stalled := target.disk
	stalled.SetStalled(true)
	sim.sleep(sim.drawFaultDuration())
	stalled.SetStalled(false)
}

// runDiskFault permits the process to stop while inject runs.
func (m *machine) runDiskFault(inject func(*memdisk.Disk)) {
	if !m.hasDiskFault {
		m.hasDiskFault, m.hasSeenDiskFault = true, true
		inject(m.disk)
		m.hasDiskFault = false
	}
}

func (sim *simulatedCluster) failDiskOperations(target *machine) {
	target.runDiskFault(func(device *memdisk.Disk) {
		probability := drawElement(sim.random, 0.002, 0.02, 0.3)
		prefix := drawElement(sim.random, "", "", "index", "cache")
		device.SetFaultInjector(func(_ memdisk.Operation, name string) error {
			if strings.HasPrefix(name, prefix) && sim.random.drawChance(probability) {
				return syscall.EIO
			}
			return nil
		})
		sim.sleep(sim.drawFaultDuration())
		device.SetFaultInjector(nil)
	})
}

func (sim *simulatedCluster) fillDisk(target *machine) {
	limitCapacity := func(device *memdisk.Disk) {
		device.SetCapacity(1 + device.GetUsedBytes() + drawElement[int64](sim.random, 0, 16<<10, 256<<10))
		sim.sleep(2 * sim.drawFaultDuration())
		device.SetCapacity(0)
	}
	if target.isDiskNew {
		target.runDiskFault(limitCapacity) // Only the first start of a node may fail without free space.
	} else {
		limitCapacity(target.disk)
	}
}

// flipBit damages one random file for which isEligible returns true, and reports whether one exists.
func (m *machine) flipBit(isEligible func(name string) bool) bool {
	sim := m.sim
	names := slices.DeleteFunc(m.disk.ListFiles(), func(name string) bool { return !isEligible(name) })
	if len(names) == 0 {
		return false
	}
	name := drawElement(sim.random, names...)
	// Every second flip is near the start of a block, because the rest of a WAL block is padding.
	bitIndex := sim.random.Uint64() &^ drawElement[uint64](sim.random, 0, 0x7800)
	sim.logger.Info("flipping a bit", "address", m.address, "file", name)
	return m.disk.FlipBit(name, bitIndex) == nil
}

func isLogFile(name string) bool { return strings.HasPrefix(name, "wal/") }

func (sim *simulatedCluster) flipCachedBits(target *machine) {
	for range 1 + sim.random.IntN(8) {
		target.flipBit(func(name string) bool { return !isLogFile(name) })
	}
}

func (sim *simulatedCluster) splitPartition(target *machine) {
	if len(sim.inspectGroups()) < 10 {
		request := &pb.SplitRequest{Hash: fmt.Sprintf("%x", sim.random.Uint64())}
		if _, err := callMachine(sim, target, 5*time.Second, func(ctx context.Context) (*pb.SplitResponse, error) {
			return target.node.Agent().Split(ctx, request)
		}); err == nil {
			sim.countEvent("completed split")
		}
	}
}

func (sim *simulatedCluster) joinMachine(*machine) {
	if len(sim.machines) < maxMachineCount {
		sim.addMachine()
	}
}

func (sim *simulatedCluster) decommissionMachine(target *machine) {
	if len(sim.getMembers()) <= replicaCount || target.isLeaving || sim.isDiskLossActive || sim.checkMachines() != nil {
		return
	}
	target.isLeaving = true
	sim.waitForDecommission(target)
	target.removePermanently()
}

// waitForDecommission declares the disk destroyed if the node has not erased it.
func (sim *simulatedCluster) waitForDecommission(target *machine) {
	isDiskDestroyed := false
	sim.waitUntil("the decommissioning of "+target.address, func() error {
		caller := drawElement(sim.random, sim.getMembers()...)
		response, err := callMachine(sim, caller,
			2*time.Second, func(ctx context.Context) (*pb.DecommissionResponse, error) {
				request := &pb.DecommissionRequest{Node: target.address, IsDiskDestroyed: isDiskDestroyed}
				return caller.node.Agent().Decommission(ctx, request)
			})
		if err == nil && !response.IsComplete {
			return fmt.Errorf("%d replicas remain", response.RemainingReplicaCount)
		}
		if response.GetHasUnerasedDisk() {
			isDiskDestroyed = true
			return errors.New("the disk is not erased")
		}
		return err
	})
	if !isDiskDestroyed && !target.isDeclaredLost {
		target.checkDiskErasure()
	}
	sim.countEvent("completed decommission")
}

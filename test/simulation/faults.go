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
	inject func(w *world, target *machine)
}

var faults = []fault{
	{"kill", 3, func(w *world, target *machine) { w.crashMachines(false, target) }},
	{"power loss", 3, func(w *world, target *machine) { w.crashMachines(true, target) }},
	{"power loss of all", 1, func(w *world, _ *machine) { w.crashMachines(true, w.machines...) }},
	{"power loss during recovery", 1, (*world).crashRepeatedly},
	{"clean restart", 1, (*world).restartCleanly},
	{"restart with harmful flags", 1, (*world).restartWithHarmfulFlags},
	{"settings change", 1, (*world).changeRetention},
	{"pause", 3, (*world).pauseProcess},
	{"slow node", 2, (*world).slowDownMachine},
	{"clock jump", 1, (*world).jumpClock},
	{"partition", 4, (*world).partitionNetwork},
	{"lossy network", 2, (*world).degradeNetwork},
	{"store faults", 2, (*world).degradeStore},
	{"store outage", 1, (*world).stopStore},
	{"bucket damage", 3, (*world).damageBucket},
	{"disk stall", 2, (*world).stallDisk},
	{"slow disk reads", 2, (*world).delayDiskReads},
	{"disk errors", 1, (*world).failDiskOperations},
	{"full disk", 1, (*world).fillDisk},
	{"bit flip outside the WAL", 1, (*world).flipCachedBits},
	{"bit flip in the WAL", 1, (*world).flipLogBit},
	{"emptied disk", 1, (*world).emptyDisk},
	{"rolled-back disk", 2, (*world).rollBackDisk},
	{"destroyed machine", 1, (*world).destroyMachine},
	{"split", 2, (*world).splitPartition},
	{"join", 1, (*world).joinMachine},
	{"decommission", 1, (*world).decommissionMachine},
}

// injectRandomFaults starts overlapping faults for duration, and returns when all have ended. Each
// simulation uses a random subset of the kinds, because one kind can mask the effect of another.
func (w *world) injectRandomFaults(duration time.Duration) {
	var enabled []fault
	enabledFraction := drawElement(w.random, 0.2, 0.4, 1)
	for _, candidate := range faults {
		if w.random.drawChance(enabledFraction) {
			enabled = append(enabled, slices.Repeat([]fault{candidate}, candidate.weight)...)
		}
	}
	active, maxInterval := sched.NewGroup(w.main, 0), w.random.drawDuration(2*time.Second, 10*time.Second)
	for end := w.scheduler.Elapsed() + duration; w.scheduler.Elapsed() < end; {
		w.sleep(w.random.drawDuration(maxInterval/50, maxInterval))
		if len(enabled) == 0 {
			continue
		}
		chosen, target := drawElement(w.random, enabled...), w.chooseTarget()
		active.Go(func() error {
			w.logger.Info("fault starts", "fault", chosen.name, "target", target.address)
			w.countEvent("fault: " + chosen.name)
			chosen.inject(w, target)
			w.logger.Info("fault ends", "fault", chosen.name, "target", target.address)
			return nil
		})
	}
	w.isWorkloadRunning = false
	_ = active.Wait() // the tasks return no errors
}

// chooseTarget favors the leaders of groups, including the controller's.
func (w *world) chooseTarget() *machine {
	if groups := w.inspectGroups(); len(groups) > 0 && w.random.drawChance(0.5) {
		if leader := drawElement(w.random, groups...).findLeader(); leader.machine != nil {
			return leader.machine
		}
	}
	return drawElement(w.random, w.getMembers()...)
}

func (w *world) drawFaultDuration() time.Duration {
	return w.random.drawDuration(drawElement(w.random, 10*time.Millisecond, 500*time.Millisecond), 8*time.Second)
}

// crashMachines stops targets at one instant, and restarts them independently.
func (w *world) crashMachines(isPowerLoss bool, targets ...*machine) {
	var longest time.Duration
	for _, target := range targets {
		downtime := w.drawFaultDuration()
		w.scheduler.AfterFunc(downtime, target.holdDown(isPowerLoss))
		longest = max(longest, downtime)
	}
	w.sleep(longest)
}

func (w *world) crashRepeatedly(target *machine) {
	for range 2 + w.random.IntN(5) {
		target.holdDown(w.random.drawChance(0.7))()
		w.sleep(w.random.drawDuration(w.settings.syncLatency, 30*w.settings.syncLatency))
	}
}

func (w *world) restartCleanly(target *machine) {
	_, _ = callMachine(w, target, recoveryTimeout/4, func(context.Context) (struct{}, error) {
		running := target.node
		running.Drain()
		return struct{}{}, running.Stop() // handleExit checks the error
	})
}

func (w *world) pauseProcess(target *machine) {
	if process := target.process; process != nil {
		process.Pause()
		w.sleep(w.drawFaultDuration())
		process.Resume()
	}
}

func (w *world) jumpClock(target *machine) {
	offset := w.random.drawDuration(time.Second, 100*time.Hour) * drawElement[time.Duration](w.random, 1, -1)
	target.jumpClock(offset)
	w.sleep(w.drawFaultDuration())
	target.jumpClock(-offset)
}

func (m *machine) jumpClock(offset time.Duration) {
	if m.clockOffset += offset; m.process != nil {
		m.process.JumpClock(offset)
	}
}

// blockLinks blocks the links for which isBlocked returns true, until unblock is called.
func (w *world) blockLinks(isBlocked func(from, to *machine) bool) (unblock func()) {
	var blocked []link
	for _, from := range w.machines {
		for _, to := range w.machines {
			if from != to && isBlocked(from, to) {
				blocked = append(blocked, link{from.address, to.address})
				w.network.blockCounts[blocked[len(blocked)-1]]++
			}
		}
	}
	return func() {
		for _, route := range blocked {
			w.network.blockCounts[route]--
		}
	}
}

func (w *world) isolateMachine(target *machine) (unblock func()) {
	return w.blockLinks(func(from, to *machine) bool { return from == target || to == target })
}

func (w *world) partitionNetwork(target *machine) {
	other := drawElement(w.random, w.machines...)
	unblock := w.blockLinks(drawElement(w.random,
		func(from, to *machine) bool { return from == target || to == target },
		func(from, _ *machine) bool { return from == target },
		func(_, to *machine) bool { return to == target },
		func(from, to *machine) bool { return from == target && to == other || from == other && to == target },
		func(_, _ *machine) bool { return w.random.drawChance(0.4) },
	))
	w.sleep(w.drawFaultDuration())
	unblock()
}

func (w *world) degradeNetwork(*machine) {
	w.network.spikeProbability = drawElement(w.random, 0, 0.005, 0.05)
	w.network.breakProbability = drawElement(w.random, 0, 0.005, 0.05)
	w.responseLossProbability = drawElement(w.random, 0, 0.1)
	w.sleep(w.drawFaultDuration())
	w.network.spikeProbability, w.network.breakProbability, w.responseLossProbability = 0, 0, 0
}

func (w *world) degradeStore(*machine) {
	drawProbability := func() float64 { return drawElement(w.random, 0, 0.05, 0.3) }
	w.store.faults = storeFaults{drawProbability(), drawProbability(), drawProbability(), drawProbability()}
	w.sleep(2 * w.drawFaultDuration())
	w.store.faults = storeFaults{}
}

func (w *world) stopStore(*machine) {
	w.store.outageCount++
	w.sleep(2 * w.drawFaultDuration())
	w.store.outageCount--
}

func (w *world) stallDisk(target *machine) {
	stalled := target.disk
	stalled.SetStalled(true)
	w.sleep(w.drawFaultDuration())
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

func (w *world) failDiskOperations(target *machine) {
	target.runDiskFault(func(device *memdisk.Disk) {
		probability, prefix := drawElement(w.random, 0.002, 0.02, 0.3), drawElement(w.random, "", "", "index", "cache")
		device.SetFaultInjector(func(_ memdisk.Operation, name string) error {
			if strings.HasPrefix(name, prefix) && w.random.drawChance(probability) {
				return syscall.EIO
			}
			return nil
		})
		w.sleep(w.drawFaultDuration())
		device.SetFaultInjector(nil)
	})
}

func (w *world) fillDisk(target *machine) {
	limitCapacity := func(device *memdisk.Disk) {
		device.SetCapacity(1 + device.GetUsedBytes() + drawElement[int64](w.random, 0, 16<<10, 256<<10))
		w.sleep(2 * w.drawFaultDuration())
		device.SetCapacity(0)
	}
	if target.node == nil && len(target.disk.ListFiles()) == 0 {
		target.runDiskFault(limitCapacity) // Only the first start of a node may fail without free space.
	} else {
		limitCapacity(target.disk)
	}
}

// flipBit damages one random file for which isEligible returns true, and reports whether one exists.
func (m *machine) flipBit(isEligible func(name string) bool) bool {
	w := m.world
	names := slices.DeleteFunc(m.disk.ListFiles(), func(name string) bool { return !isEligible(name) })
	if len(names) == 0 {
		return false
	}
	name := drawElement(w.random, names...)
	// Every second flip is near the start of a block, because the rest of a WAL block is padding.
	bitIndex := w.random.Uint64() &^ drawElement[uint64](w.random, 0, 0x7800)
	w.logger.Info("flipping a bit", "address", m.address, "file", name)
	return m.disk.FlipBit(name, bitIndex) == nil
}

func isLogFile(name string) bool { return strings.HasPrefix(name, "wal/") }

func (w *world) flipCachedBits(target *machine) {
	for range 1 + w.random.IntN(8) {
		target.flipBit(func(name string) bool { return !isLogFile(name) })
	}
}

func (w *world) splitPartition(target *machine) {
	if len(w.inspectGroups()) < 10 {
		request := &pb.SplitRequest{Hash: fmt.Sprintf("%x", w.random.Uint64())}
		if _, err := callMachine(w, target, 5*time.Second, func(ctx context.Context) (*pb.SplitResponse, error) {
			return target.node.Agent().Split(ctx, request)
		}); err == nil {
			w.countEvent("completed split")
		}
	}
}

func (w *world) joinMachine(*machine) {
	if len(w.machines) < maxMachineCount {
		w.addMachine()
	}
}

func (w *world) decommissionMachine(target *machine) {
	if len(w.getMembers()) <= replicaCount || target.isLeaving || w.isDiskLossActive || w.checkMachines() != nil {
		return
	}
	target.isLeaving = true
	w.waitForDecommission(target)
	target.removePermanently()
}

// waitForDecommission declares the disk destroyed if the node has not erased it.
func (w *world) waitForDecommission(target *machine) {
	isDiskDestroyed := false
	w.waitUntil("the decommissioning of "+target.address, func() error {
		caller := drawElement(w.random, w.getMembers()...)
		response, err := callMachine(w, caller, 2*time.Second, func(ctx context.Context) (*pb.DecommissionResponse, error) {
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
	if !isDiskDestroyed {
		target.checkDiskErasure()
	}
	w.countEvent("completed decommission")
}

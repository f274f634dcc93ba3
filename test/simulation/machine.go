package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/controller/bootstrap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/platform/bootclock"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/replication"
)

// machine is an address with a disk, and a supervisor that restarts its process.
type machine struct {
	// bootTime is the time of the last power loss.
	bootTime time.Duration

	sim      *simulatedCluster
	address  string
	disk     *memdisk.Disk
	recorder *syncRecorder
	// hasRestarted is true from the end of a process until the cluster stays healthy.
	hasRestarted bool
	// formerNodeID is the ID that preceded lastNodeID, or 0.
	lastNodeID, formerNodeID uint64
	// permittedLogName is empty, or the directory of a kept log that the operator removes.
	permittedLogName string
	// isDeclaredLost is true once recover has been told that the disk of this removed machine is gone.
	isDeclaredLost bool
	// firstBackup is the disk before the cluster was initialized, or nil.
	firstBackup *memdisk.Disk
	clockOffset time.Duration
	// slowClockEndTime is 0, or when a slow clock last jumped.
	slowClockEndTime time.Duration
	cpu              cpuModel
	// readLatency is the mean duration of a disk read.
	readLatency time.Duration
	// isLogSyncStalled blocks the syncs of the WAL, but no other disk operation.
	isLogSyncStalled bool
	// isLogErasureStalled blocks the writes of zeros to the WAL, but no other disk operation.
	isLogErasureStalled bool
	// syncDelays holds, by directory, the time that is added to each sync of a file.
	syncDelays map[string]time.Duration
	// copiedStore, unless nil, replaces the simulated cluster's store.
	copiedStore *objectStore
	// sharesStoreLocation gives copiedStore the location of the cluster's store.
	sharesStoreLocation bool
	// flags, unless nil, replaces the values with which the cluster was initialized.
	flags *clustersettings.Values

	// process is nil while the machine is down, and node also while it is starting.
	process  *simsched.Process
	endpoint *endpoint
	node     *node.Node

	// holdCount is the number of faults that keep the machine down.
	holdCount int
	// isLeaving is true from the start of a permanent removal, and isRemoved from its last process on.
	isLeaving, isRemoved bool
	// rejoinsAfterDecommission lets a decommissioned machine start as a new node. The random fault does not,
	// because it then removes the machine, which would destroy a member.
	rejoinsAfterDecommission bool
	// hasDiskFault is true while a fault is installed on the disk. hasSeenDiskFault stays true for
	// the life of the process, and permits it to stop.
	hasDiskFault, hasSeenDiskFault bool
	// isDiskNew is true until a node has started on the disk. Before that, the disk has no reserved space.
	isDiskNew bool
	// mayRetire is true from a rollback or a bit flip in the WAL until the node retires.
	mayRetire bool
	// isSpare is true while the machine awaits a restore, and must not join the simulated cluster's cluster.
	isSpare bool
	// mayBeFenced is true from the start of a restore that replaces the machine's cluster.
	mayBeFenced     bool
	fencedExitCount int
	// expectedRefusal, unless nil, is an error with which the node may exit. exitError is that of its last exit.
	expectedRefusal, exitError error
	// hasOldBinary applies to the next process.
	hasOldBinary bool
}

func (sim *simulatedCluster) newMachine(address string) *machine {
	return &machine{
		sim: sim, address: address, disk: sim.newDisk(), isDiskNew: true,
		recorder:     &syncRecorder{unsynced: map[string][]marker{}, synced: map[marker]bool{}},
		hasOldBinary: sim.random.drawChance(sim.settings.oldBinaryProbability),
	}
}

func (sim *simulatedCluster) addMachine() *machine {
	m := sim.newMachine(fmt.Sprintf("node%d:7400", len(sim.machines)))
	sim.machines = append(sim.machines, m)
	m.startProcess()
	return m
}

func (sim *simulatedCluster) newDisk() *memdisk.Disk {
	latency := sim.random.drawDuration(sim.settings.syncLatency/3, sim.settings.syncLatency*2)
	return memdisk.New(memdisk.Options{
		Seed: sim.random.Uint64(), Runtime: sim.main, WriteLatency: latency / 8, SyncLatency: latency,
	})
}

// startProcess does nothing if the machine is running, held down or removed.
func (m *machine) startProcess() {
	if m.process != nil || m.holdCount > 0 || m.isRemoved {
		return
	}
	sim := m.sim
	m.process, m.hasSeenDiskFault = sim.scheduler.NewProcess(m.address), m.hasDiskFault
	m.process.JumpClock(m.clockOffset)
	m.endpoint = sim.network.openEndpoint(m.process, m.address, &m.cpu)
	config := node.Config{
		Runtime: m.process, FS: recordingFS{slowReadFS{m.disk.Mount(), m}, m.recorder}, Network: m.endpoint,
		Store: &storeClient{sim.store, m.process, m.address}, Logger: sim.newLogger(m.address),
		Address: m.address, HTTPAddress: m.address + "1", Settings: sim.settings.Settings,
		RefusesConnection: m.isConnectionRefused, GenerateKey: sim.generateKey, MeasureCPU: newCPUMeter(m.process),
		DescribeProcess: m.describeProcess,
	}
	config.BootClock = bootclock.Clock{ID: 1 + uint64(m.bootTime), Offset: sim.scheduler.Elapsed() - m.bootTime}
	if m.copiedStore != nil {
		config.Store = &storeClient{m.copiedStore, m.process, m.address}
		if !m.sharesStoreLocation {
			config.StoreLocation = "copy"
		}
	}
	if m.flags != nil {
		config.Values = *m.flags
	}
	config.ShardCount = sim.drawShardCount()
	m.selectBinary(&config)
	config.Network = fragmentCounter{config.Network, m.sim}
	for _, seed := range sim.getMembers() {
		config.Seeds = append(config.Seeds, seed.address)
	}
	if m.isSpare {
		config.Seeds = nil
	}
	m.process.Go(func() { m.handleExit(m.runNode(config)) })
}

func (m *machine) runNode(config node.Config) error {
	started, err := node.Start(config)
	if err != nil {
		return err
	}
	if started.Host().NodeID() != m.lastNodeID {
		m.formerNodeID = m.lastNodeID
	}
	m.node, m.isDiskNew, m.lastNodeID = started, false, started.Host().NodeID()
	m.startListener()
	return started.Wait()
}

// handleExit runs in the exiting process and does not return.
func (m *machine) handleExit(err error) {
	sim := m.sim
	sim.logger.Info("process exited", "address", m.address, "error", err)
	m.exitError = err
	_, isAbandoned := errors.AsType[*bootstrap.AbandonedError](err)
	isRecoveryStep := sim.isRecovering && (isAbandoned || errors.Is(err, replication.ErrDivergedLog))
	switch {
	case m.expectedRefusal != nil && errors.Is(err, m.expectedRefusal):
	case errors.Is(err, controller.ErrDecommissioned) && m.isLeaving:
		m.isRemoved = !m.rejoinsAfterDecommission
	case errors.Is(err, ownership.ErrFenced) && m.mayBeFenced:
		m.fencedExitCount++
	case errors.Is(err, node.ErrRetired) && (m.mayRetire || isRecoveryStep):
		sim.countEvent("retirement")
		m.mayRetire = false
	case errors.Is(err, node.ErrRetired):
		sim.fail("%s retired although its disk is neither old nor damaged: %w", m.address, err)
	case err != nil && !m.hasSeenDiskFault:
		sim.fail("%s stopped without a disk fault: %w", m.address, err)
	}
	sim.scheduler.AfterFunc(sim.random.drawDuration(20*time.Millisecond, time.Second), m.startProcess)
	m.stopProcess(false)
}

// stopProcess is SIGKILL, or a power loss, which also drops unsynced writes and resets no connection.
func (m *machine) stopProcess(isPowerLoss bool) {
	m.hasRestarted = true
	if isPowerLoss {
		m.disk.Crash()
		m.bootTime = m.sim.scheduler.Elapsed()
	} else {
		m.disk.KillProcess()
	}
	if process := m.process; process != nil {
		if m.node != nil {
			m.sim.listeners[m.address].closeSockets(isPowerLoss)
		}
		m.process, m.node = nil, nil
		m.endpoint.close(isPowerLoss)
		process.Kill()
	}
}

// holdDown stops the machine until release is called.
func (m *machine) holdDown(isPowerLoss bool) (release func()) {
	m.holdCount++
	m.stopProcess(isPowerLoss)
	return func() {
		m.holdCount--
		m.startProcess()
	}
}

// replaceDisk restarts the machine with another disk.
func (m *machine) replaceDisk(replacement *memdisk.Disk) {
	m.stopProcess(m.sim.random.drawChance(0.5))
	m.disk, m.isDiskNew = replacement, len(replacement.ListFiles()) == 0
	clear(m.recorder.unsynced)
	m.startProcess()
}

func (m *machine) removePermanently() {
	m.isLeaving, m.isRemoved = true, true
	m.stopProcess(true)
}

// getReplica returns nil if the machine is down or has no replica of the group.
func (m *machine) getReplica(groupID uint64) *replication.Group {
	if m.node == nil {
		return nil
	}
	return m.node.Host().GetGroup(groupID)
}

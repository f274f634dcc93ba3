package simulation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/controller"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The steps of a split, a move or a replacement are milliseconds apart, so a fault at a random time seldom falls
// between two of them. This file recognizes the steps in the Raft messages, and starts faults there.

// protocolStep is a kind of Raft message.
type protocolStep string

const (
	noStep            protocolStep = ""
	splitAppend       protocolStep = "append of a split"
	splitCommit       protocolStep = "commit of a split"
	membershipAppend  protocolStep = "append of a membership change"
	membershipCommit  protocolStep = "commit of a membership change"
	snapshotStep      protocolStep = "snapshot"
	splitSnapshotStep protocolStep = "snapshot of a right half"
	transferStep      protocolStep = "leadership transfer"
)

var protocolSteps = []protocolStep{
	splitAppend, splitCommit, membershipAppend, membershipCommit, snapshotStep, splitSnapshotStep, transferStep,
}

var stepFaults = []fault{
	{"kill", 2, func(sim *simulatedCluster, target *machine) { sim.crashMachines(false, target) }},
	{"power loss", 2, func(sim *simulatedCluster, target *machine) { sim.crashMachines(true, target) }},
	{"power loss of all", 1, func(sim *simulatedCluster, _ *machine) { sim.crashMachines(true, sim.machines...) }},
	{"pause", 1, (*simulatedCluster).pauseProcess},
	{"partition", 1, (*simulatedCluster).partitionNetwork},
	{"disk stall", 1, (*simulatedCluster).stallDisk},
	{"emptied disk", 3, (*simulatedCluster).emptyDisk},
}

var reconfigurations = []fault{
	{"split", 1, (*simulatedCluster).splitPartition},
	{"split with delayed applies", 3, (*simulatedCluster).splitWithDelayedApplies},
	{"join", 1, (*simulatedCluster).joinMachine},
	{"decommission", 2, (*simulatedCluster).decommissionMachine},
	{"replacement", 1, (*simulatedCluster).emptyDisk},
	{"repair", 1, (*simulatedCluster).destroyMachine},
}

const (
	// maxStepFaultCount bounds the faults in each reconfiguration, whose repairs cause further steps.
	maxStepFaultCount = 6
	maxApplyDelay     = 20 * time.Second
)

// RunStepFaultSeed is RunSeed with reconfigurations instead of faults at random times, and with faults at their steps.
func RunStepFaultSeed(seed uint64, logOutput io.Writer) (Report, error) {
	return runScript(seed, logOutput, func(sim *simulatedCluster) {
		// Without the disk cache, a follower reads its WAL for a split. Frequent flushes cause snapshots.
		sim.settings.DiskCacheSize, sim.settings.BufferLimit = 0, 64<<20
		sim.settings.FlushInterval = sim.random.drawDuration(300*time.Millisecond, time.Second)
		sim.startCluster()
		sim.startWorkload()
		sim.startOperator()
		injector := &stepFaultInjector{
			sim: sim, tasks: sched.NewGroup(sim.main, 0), awaitedCommits: map[replicaKey]awaitedCommit{},
			frameLossCounts: map[string]int{},
		}
		sim.network.filterFrame = injector.inspectFrame
		for range 3 {
			injector.drawPlans()
			injector.startFault(drawFault(sim.random, reconfigurations), sim.chooseTarget(), 0)
			sim.sleep(sim.random.drawDuration(5*time.Second, 15*time.Second))
		}
		injector.remainingCount, sim.isWorkloadRunning = 0, false
		_ = injector.tasks.Wait() // the tasks return no errors
	})
}

func drawFault(random generator, candidates []fault) fault {
	var weighted []fault
	for _, candidate := range candidates {
		weighted = append(weighted, slices.Repeat([]fault{candidate}, candidate.weight)...)
	}
	return drawElement(random, weighted...)
}

// splitWithDelayedApplies lets the followers acknowledge a split of a partition that target leads, but apply nothing
// from there on for many seconds.
func (sim *simulatedCluster) splitWithDelayedApplies(target *machine) {
	views := slices.DeleteFunc(sim.inspectGroups(), func(view *groupView) bool {
		return view.id == controller.GroupID || view.findLeader().machine != target
	})
	if len(views) == 0 {
		return
	}
	delayed := slices.DeleteFunc(sim.getMembers(), func(m *machine) bool { return m == target })
	for _, m := range delayed {
		m.readLatency = drawElement(sim.random, 0, 3*time.Second, maxApplyDelay, maxApplyDelay, maxApplyDelay)
	}
	request := &pb.SplitRequest{Hash: fmt.Sprintf("%x", drawElement(sim.random, views...).id)}
	// A fault can fail the call.
	_, _ = callMachine(sim, target, 5*time.Second, func(ctx context.Context) (*pb.SplitResponse, error) {
		return target.node.Agent().Split(ctx, request)
	})
	sim.sleep(pollInterval)
	for _, m := range delayed {
		m.readLatency = 0
	}
	sim.sleep(maxApplyDelay * 3 / 2) // The fault lasts until the started reads return.
}

type stepFaultInjector struct {
	sim   *simulatedCluster
	tasks *sched.Group
	// plans has the steps that cause a fault in the current reconfiguration.
	plans          map[protocolStep]stepFaultPlan
	remainingCount int
	// lastGroupID is the group of the last step that caused a fault.
	lastGroupID    uint64
	awaitedCommits map[replicaKey]awaitedCommit
	// frameLossCounts holds, by address, the number of faults that lose all frames from and to it.
	frameLossCounts map[string]int
}

type stepFaultPlan struct {
	fault fault
	// skipCount is the number of occurrences of the step that precede the fault.
	skipCount int
}

type replicaKey struct{ groupID, replicaID uint64 }

// awaitedCommit is the step that occurs when a replica is sent a commit index of at least index.
type awaitedCommit struct {
	step  protocolStep
	index uint64
}

func (i *stepFaultInjector) drawPlans() {
	i.plans, i.remainingCount = map[protocolStep]stepFaultPlan{}, maxStepFaultCount
	for _, step := range protocolSteps {
		candidates := append(slices.Clone(stepFaults), fault{"frame loss", 12, i.loseFramesOfTarget})
		if step == splitAppend || step == splitCommit || step == membershipAppend {
			candidates = append(candidates, fault{"rolling frame loss", 24, i.loseFramesOfFollowers})
		}
		plan := stepFaultPlan{fault: drawFault(i.sim.random, candidates)}
		if step == membershipAppend || step == membershipCommit {
			plan.skipCount = i.sim.random.IntN(24) // A move sends four entries to three followers, in several groups.
		}
		if step == splitSnapshotStep || i.sim.random.drawChance(0.6) { // That step occurs only after another fault.
			i.plans[step] = plan
		}
	}
}

func (i *stepFaultInjector) startFault(chosen fault, target *machine, delay time.Duration) {
	i.tasks.Go(func() error {
		i.sim.sleep(delay)
		i.sim.runFault(chosen, target)
		return nil
	})
}

// loseFrames differs from a partition, after which the connections can still deliver the entries that they hold.
func (i *stepFaultInjector) loseFrames(target *machine, duration time.Duration) {
	i.frameLossCounts[target.address]++
	i.sim.sleep(duration)
	i.frameLossCounts[target.address]--
}

// loseFramesOfTarget outlasts the other faults, so that the remaining replicas must elect a leader.
func (i *stepFaultInjector) loseFramesOfTarget(sim *simulatedCluster, target *machine) {
	i.loseFrames(target, sim.random.drawDuration(5*time.Second, 20*time.Second))
}

// loseFramesOfFollowers makes one follower of the last step's group after the other miss entries. The group
// keeps its quorum, so all followers can come to need a snapshot.
func (i *stepFaultInjector) loseFramesOfFollowers(sim *simulatedCluster, _ *machine) {
	groupID := i.lastGroupID
	for _, m := range sim.getMembers() {
		if m.node == nil {
			continue
		}
		if replica := m.node.Host().GetGroup(groupID); replica != nil && !replica.IsElected() {
			i.loseFrames(m, sim.random.drawDuration(1500*time.Millisecond, 4*time.Second))
		}
	}
}

func (i *stepFaultInjector) inspectFrame(route link, frame *rpb.Frame) bool {
	if i.frameLossCounts[route.from] > 0 || i.frameLossCounts[route.to] > 0 {
		return false
	}
	sim, isDelivered := i.sim, true
	for _, message := range frame.Messages {
		step := i.recognizeStep(message)
		plan, isPlanned := i.plans[step]
		if !isPlanned || i.remainingCount == 0 {
			continue
		}
		plan.skipCount--
		i.plans[step] = plan
		if plan.skipCount >= 0 {
			continue
		}
		delete(i.plans, step)
		i.remainingCount--
		i.lastGroupID = message.GroupId
		sim.countEvent("fault at step: " + string(step))
		target := drawElement(sim.random, sim.findMachine(route.from), sim.findMachine(route.to),
			sim.findMachine(route.from), sim.findMachine(route.to), drawElement(sim.random, sim.getMembers()...))
		// The fault precedes the message, or follows it by up to the time in which the recipient responds.
		var delay time.Duration
		if sim.random.drawChance(0.3) {
			isDelivered = false
		} else if sim.random.drawChance(0.5) {
			delay = sim.random.drawDuration(sim.network.latency, 3*sim.network.latency+2*sim.settings.syncLatency)
		}
		i.startFault(plan.fault, target, delay)
	}
	return isDelivered
}

func (i *stepFaultInjector) recognizeStep(message *rpb.RaftMessage) protocolStep {
	key := replicaKey{message.GroupId, message.To}
	if index := findSplitEntry(message); index != 0 {
		i.awaitedCommits[key] = awaitedCommit{splitCommit, index}
		return splitAppend
	}
	if index := findMembershipEntry(message); index != 0 {
		i.awaitedCommits[key] = awaitedCommit{membershipCommit, index}
		return membershipAppend
	}
	if awaited, exists := i.awaitedCommits[key]; exists && message.Commit >= awaited.index {
		delete(i.awaitedCommits, key)
		return awaited.step
	}
	switch messageType := raftpb.MessageType(message.Type); {
	case messageType == raftpb.MsgTimeoutNow:
		return transferStep
	case messageType != raftpb.MsgSnap:
		return noStep
	case message.LearnerMembershipIndex == 0 && i.isReplicaEmpty(key):
		return splitSnapshotStep
	}
	return snapshotStep
}

func (i *stepFaultInjector) isReplicaEmpty(key replicaKey) bool {
	return slices.ContainsFunc(i.sim.inspectGroups(), func(view *groupView) bool {
		replica, exists := view.replicas[key.replicaID]
		return view.id == key.groupID && exists && replica.AppliedIndex() == 0
	})
}

// findEntry returns the index of the last entry of message for which isSelected returns true, or 0.
func findEntry(message *rpb.RaftMessage, isSelected func(*rpb.Entry) bool) uint64 {
	for offset, entry := range slices.Backward(message.Entries) {
		if isSelected(entry) {
			return message.Index + 1 + uint64(offset)
		}
	}
	return 0
}

func isMembershipEntry(entry *rpb.Entry) bool {
	return raftpb.EntryType(entry.Type) != raftpb.EntryNormal
}

func findMembershipEntry(message *rpb.RaftMessage) uint64 {
	return findEntry(message, isMembershipEntry)
}

func findSplitEntry(message *rpb.RaftMessage) uint64 {
	return findEntry(message, func(entry *rpb.Entry) bool {
		if message.GroupId == controller.GroupID || isMembershipEntry(entry) || len(entry.Data) == 0 {
			return false
		}
		kind, err := logentry.DecodeKind(entry.Data)
		return err == nil && kind == logentry.Split
	})
}

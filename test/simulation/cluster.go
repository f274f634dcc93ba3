// Package simulation runs a whole cluster of real nodes on one thread, with a simulated clock,
// network, disks and object store. A seed determines the settings, the workload, the faults and the
// order of all tasks, so a failure replays exactly. docs/verification.md describes the checks.
package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// timeLimit bounds the virtual time of one simulation.
	timeLimit = 20 * time.Minute
	// recoveryTimeout bounds each liveness condition.
	recoveryTimeout = 2 * time.Minute
	pollInterval    = 100 * time.Millisecond
	// One of restoreSeedInterval seeds continues with a restore.
	restoreSeedInterval = 5
)

// Report describes one simulation.
type Report struct {
	// TraceHash covers the time and the task of every scheduling step.
	TraceHash   uint64
	StepCount   uint64
	VirtualTime time.Duration
	Operations  []history.Operation
	// EventCounts holds the number of injected faults and of rare events, by name.
	EventCounts map[string]int
}

// settings are drawn once per simulation, so that different seeds stress different paths.
type settings struct {
	node.Settings
	nodeCount, partitionCount, clientCount, sessionCount int

	thinkTime, syncLatency                      time.Duration
	removalProbability, largeMessageProbability float64
	clientsFlush                                bool
	// oldBinaryProbability applies to each initial machine, and upgradeProbability to each start of such a machine.
	oldBinaryProbability, upgradeProbability float64
	// usesMetadata adds metadata, commit times and lists by recency to the workload.
	usesMetadata bool
	// usesTurns adds writers, closing and TTLs, on sessions of their own.
	usesTurns     bool
	clientRouting routing.Mode
	// capacityDivisor, unless 0, divides the execution capacity of each pipeline.
	capacityDivisor int
}

func drawSettings(random generator) settings {
	drawn := settings{
		Settings:  node.GetDefaultSettings(),
		nodeCount: drawElement(random, 3, 3, 3, 4, 5), partitionCount: drawElement(random, 1, 1, 2, 4),
		clientCount: 3 + random.IntN(4), sessionCount: drawElement(random, 5, 12, 40),
		thinkTime:          random.drawDuration(100*time.Millisecond, 500*time.Millisecond),
		syncLatency:        random.drawDuration(100*time.Microsecond, 10*time.Millisecond),
		removalProbability: drawElement(random, 0.01, 0.05, 0.15), largeMessageProbability: drawElement(random, 0, 0.01,
			0.1),
		clientsFlush: random.drawChance(0.7),
	}
	drawn.BufferLimit = drawElement[int64](random, 128<<10, 1<<20, 64<<20)
	drawn.MemtableSize = drawElement[int64](random, 8<<10, 32<<10, 1<<20)
	drawn.FlushInterval = random.drawDuration(300*time.Millisecond, 10*time.Second)
	drawn.EraseDeadline = drawElement(random, 10*time.Second, 20*time.Second, 24*time.Hour)
	drawn.DedupWindow = drawElement(random, 3*time.Second, time.Hour)
	drawn.DeadNodeTimeout = drawElement(random, 2*time.Second, 5*time.Second, 15*time.Second)
	drawn.MemoryCacheSize = drawElement[int64](random, 64<<10, 16<<20)
	drawn.DiskCacheSize = drawElement[int64](random, 0, 1<<20, 16<<20)
	drawn.SegmentSize = drawElement[int64](random, 32<<10, 128<<10)
	drawn.MaxProposalCount = drawElement(random, 1, 2, 16)
	drawn.FragmentSize = drawElement(random, 256, 256, 4<<10, 128<<10)
	drawn.oldBinaryProbability, drawn.upgradeProbability = drawElement(random, 0, 0, 0, 0.5), 0.3
	return drawn
}

// simulatedCluster is the state of one simulation. Its tasks belong to the process main, which never fails.
type simulatedCluster struct {
	scheduler *simsched.Scheduler
	main      *simsched.Process
	random    generator
	settings  settings
	logOutput io.Writer
	logger    *slog.Logger
	// result is set by the first violation, or at the end of the script.
	result      *sched.Future[struct{}]
	eventCounts map[string]int

	network  *network
	store    *objectStore
	machines []*machine
	// listeners holds the newest listener at each address.
	listeners map[string]*listener
	// spareCount is the number of machines that were started for restores.
	spareCount int
	// isDiskLossActive is true from the choice of a disk to lose until the cluster has replaced it.
	isDiskLossActive bool
	// damagedKeys holds the objects that were ever damaged.
	damagedKeys []string
	// segments holds the markers that each key has encrypted.
	segments map[format.SegmentKey][]encryptedMarker
	// isRecovering permits a node with an intact disk to quarantine its log, but not to find it old.
	isRecovering bool
	// delayedWriteCount is positive while writes of clients have yet to reach their node.
	delayedWriteCount int

	createdClientCount      int
	sessions                []*session
	turns                   []*turn
	attempts                []*attempt // by request ID
	operations              []history.Operation
	workload                *sched.Group
	watchers                []watcher
	isWorkloadRunning       bool
	isCheckingRecovery      bool
	responseLossProbability float64
	lastCommitNumber        int
	lastMarker              marker
	// unpublishedSnapshotIndexes has, by group ID, the checkpoints that a test has written as release 0.4.0 did.
	unpublishedSnapshotIndexes map[uint64]uint64
}

// RunSeed runs a random workload under random faults, ends the faults, and returns an error if the
// cluster broke a promise or did not recover. logOutput, unless nil, receives all logs.
func RunSeed(seed uint64, logOutput io.Writer) (Report, error) {
	return runScript(seed, logOutput, func(sim *simulatedCluster) {
		sim.settings.Layout = selectLayout(seed)
		selectSpilling(&sim.settings, seed)
		selectMetadata(&sim.settings, seed)
		selectTurns(&sim.settings, seed)
		selectRouting(&sim.settings, seed)
		sim.startCluster()
		sim.startOperator()
		sim.startWorkload()
		sim.startTransientSessions()
		duration := sim.random.drawDuration(10*time.Second, 40*time.Second)
		saved := sim.scheduleSnapshots(duration)
		sim.scheduleLongOutage(seed, duration)
		sim.injectRandomFaults(duration)
		sim.checkErasureAfterFaults()
		sim.recoverRandomly(saved)
		// The choice draws no random number, so that the recovery is checked as in every other run.
		if seed%restoreSeedInterval == 0 {
			sim.checkRecovery()
			sim.restoreRandomly()
		}
	})
}

// runScript runs script in a new simulatedCluster, and then all final checks.
func runScript(seed uint64, logOutput io.Writer, script func(*simulatedCluster)) (Report, error) {
	return runScriptWithin(timeLimit, seed, logOutput, script)
}

func runScriptWithin(
	limit time.Duration, seed uint64, logOutput io.Writer, script func(*simulatedCluster),
) (Report, error) {
	scheduler, random := simsched.New(seed), generator{rand.New(rand.NewPCG(seed, 1<<63))}
	sim := &simulatedCluster{
		scheduler: scheduler, random: random, settings: drawSettings(random), logOutput: logOutput,
		eventCounts: map[string]int{}, listeners: map[string]*listener{},
		segments: map[format.SegmentKey][]encryptedMarker{},
		network: &network{
			scheduler: scheduler, random: random, endpoints: map[string]*endpoint{}, blockCounts: map[link]int{},
			latency:    random.drawDuration(100*time.Microsecond, 5*time.Millisecond),
			sendDelays: map[string]time.Duration{},
		},
		store: &objectStore{
			scheduler: scheduler, random: random, content: memstore.New(), pendingCounts: map[string]int{},
			latePuts: map[string]time.Duration{}, wasStored: map[string]bool{},
			latency: random.drawDuration(2*time.Millisecond, 60*time.Millisecond),
		},
	}
	sim.logger = sim.newLogger("simulation")
	sim.network.checkFrame = newCheckpointChecker(sim).checkSender
	var violation error
	err := scheduler.Run(limit, func(main *simsched.Process) {
		sim.main, sim.result, sim.workload = main, sched.NewFuture[struct{}](main), sched.NewGroup(main, 0)
		main.Go(func() {
			script(sim)
			sim.checkRecovery()
			sim.result.Set(struct{}{}, nil)
		})
		_, violation = sim.result.Wait(context.Background(), sched.NoTimeout)
	})
	// A wrong answer often explains a later failure, so the history is checked in every case.
	violation = errors.Join(violation, sim.checkHistory())
	if violation != nil {
		err = errors.Join(err, fmt.Errorf("seed %d at virtual time %v: %w", seed, scheduler.Elapsed(), violation))
	}
	return Report{
		scheduler.TraceHash(), scheduler.StepCount(), scheduler.Elapsed(), sim.operations, sim.eventCounts,
	}, err
}

func (sim *simulatedCluster) checkHistory() (violation error) {
	options := history.Options{StepLimit: 60 * history.DefaultStepLimit, DedupWindow: sim.settings.DedupWindow}
	for _, found := range history.Check(sim.operations, options) {
		violation = errors.Join(violation, errors.New(found.String()))
	}
	return violation
}

// fail ends the simulation with a violation. It returns to its caller.
func (sim *simulatedCluster) fail(format string, arguments ...any) {
	sim.result.Set(struct{}{}, fmt.Errorf(format, arguments...))
}

func (sim *simulatedCluster) countEvent(name string) { sim.eventCounts[name]++ }

func (sim *simulatedCluster) sleep(duration time.Duration) {
	_ = sched.Sleep(context.Background(), sim.main, duration) // the context is never canceled
}

// waitUntil polls until check returns nil, and fails with its last error after recoveryTimeout.
func (sim *simulatedCluster) waitUntil(description string, check func() error) {
	deadline := sim.scheduler.Elapsed() + recoveryTimeout
	for err := check(); err != nil; err = check() {
		if sim.scheduler.Elapsed() > deadline {
			sim.fail("liveness: %s did not happen within %v: %w\n%s",
				description, recoveryTimeout, err, sim.describeReplicas())
		}
		sim.sleep(pollInterval)
	}
}

func (sim *simulatedCluster) newLogger(name string) *slog.Logger {
	if sim.logOutput == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(sim.logOutput, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.StringValue(fmt.Sprintf("%.6f", sim.scheduler.Elapsed().Seconds()))
			}
			return attribute
		},
	})).With("process", name)
}

// startCluster starts and initializes the nodes, and waits until every group is complete.
func (sim *simulatedCluster) startCluster() {
	sim.logger.Info("starting", "settings", fmt.Sprintf("%+v", sim.settings))
	request := &pb.InitializeRequest{PartitionCount: uint32(sim.settings.partitionCount)}
	for range sim.settings.nodeCount {
		request.Addresses = append(request.Addresses, sim.addMachine().address)
	}
	sim.sleep(time.Second)
	for _, m := range sim.machines {
		m.firstBackup = m.disk.Clone()
	}
	first := sim.machines[0]
	if _, err := callMachine(sim, first, time.Minute, func(ctx context.Context) (*pb.InitializeResponse, error) {
		return first.node.Agent().Initialize(ctx, request)
	}); err != nil {
		sim.fail("initialize the cluster: %w", err)
	}
	sim.waitUntil("the first elections", sim.checkReplication)
	for index := range sim.settings.sessionCount {
		sim.sessions = append(sim.sessions, &session{id: fmt.Sprintf("%c/%d", 'a'+index%3, index)})
	}
	// This cluster or a restored one may be finalized, and would refuse a later machine of the previous release.
	sim.settings.oldBinaryProbability = 0
}

// startWorkload starts the clients, and a reader that has only the bucket.
func (sim *simulatedCluster) startWorkload() {
	sim.isWorkloadRunning = true
	for range sim.settings.clientCount {
		sim.startWorkloadTask(sim.newClient().runWorkload)
	}
	if sim.settings.usesTurns {
		sim.startWorkloadTask(sim.runTurns)
	}
	sim.startWatchers()
	sim.startWorkloadTask(func() {
		for sim.isWorkloadRunning {
			sim.recordExport()
			sim.sleep(sim.random.drawDuration(300*time.Millisecond, 5*time.Second))
		}
	})
}

func (sim *simulatedCluster) startWorkloadTask(task func()) {
	sim.workload.Go(func() error {
		task()
		return nil
	})
}

func (sim *simulatedCluster) findMachine(address string) *machine {
	if index := slices.IndexFunc(sim.machines, func(m *machine) bool { return m.address == address }); index >= 0 {
		return sim.machines[index]
	}
	return nil
}

// getMembers returns the machines that are not removed or about to be.
func (sim *simulatedCluster) getMembers() []*machine {
	return slices.DeleteFunc(slices.Clone(sim.machines), func(m *machine) bool { return m.isLeaving })
}

// Package chaos injects faults into a cluster of real processes under load, and checks the answers.
//
// Two kinds of load run at once: the remnant workload of package bench, and a few clients that
// contend for a few sessions with every operation and record a history for package history.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/objstore"
)

const (
	// HistoryFileName is the recorded history in Options.Directory.
	HistoryFileName = "history.jsonl"
	// recoveryTimeout bounds a fault with the recovery from it, and the start of the cluster.
	recoveryTimeout  = 2 * time.Minute
	loadSessionCount = 2000
)

// nodeArguments make flushes, compaction, erasure and the expiry of commit IDs frequent.
var nodeArguments = []string{
	"--test-faults", "--flush-interval=500ms", "--erase-deadline=20s", "--dedup-window=" + dedupWindow.String(),
}

const dedupWindow = time.Minute

// Options configure Run.
type Options struct {
	// Executable is the path of the qcommit binary.
	Executable string
	// Directory receives the cluster's data and logs, and the history. It must hold no cluster.
	Directory string
	NodeCount int
	// Duration is the time after which no further fault starts.
	Duration time.Duration
	// Seed determines the load and the faults, but not their interleaving.
	Seed uint64
	// Rate is the commit rate of the remnant workload.
	Rate float64
	// FaultNames is a subset of GetFaultNames. Empty selects all.
	FaultNames []string
	// NodeArguments are appended to each node's command.
	NodeArguments []string
	// Log receives a line per fault.
	Log io.Writer
}

// test is the state of one Run.
type test struct {
	options Options
	random  *rand.Rand
	cluster *devcluster.Cluster
	store   objstore.Store
	// nodes are those that have not been decommissioned.
	nodes     []*devcluster.Node
	load      *bench.Run
	contended *contendedLoad
	episodes  []episode
}

// episode is one fault with the recovery from it.
type episode struct {
	faultName          string
	startTime, endTime time.Time
}

// Run runs the test. An error means that the cluster did not recover or could not be verified; the
// report, unless it is nil, then covers what was recorded. Violations are in the report.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := validateOptions(&options); err != nil {
		return nil, err
	}
	startContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startContext, devcluster.Options{
		Executable: options.Executable, Directory: options.Directory, NodeCount: options.NodeCount,
		NodeArguments: devcluster.OverrideFlags(nodeArguments, options.NodeArguments...),
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()
	t := &test{
		options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), cluster: cluster,
		nodes: slices.Clone(cluster.Nodes),
	}
	t.store, err = cluster.OpenStore(ctx)
	if err != nil {
		return nil, err
	}
	t.load, err = bench.New(ctx, bench.Options{
		Client: client.Options{Endpoints: cluster.GetEndpoints()}, Workload: "remnant", Rate: options.Rate,
		Duration: options.Duration + 2*recoveryTimeout, Seed: options.Seed, SessionCount: loadSessionCount,
		ClientCount: 2,
	})
	if err != nil {
		return nil, err
	}
	defer t.load.Close()
	t.contended, err = newContendedLoad(cluster.GetEndpoints(), t.store, options.Seed)
	if err != nil {
		return nil, err
	}
	defer t.contended.closeClients()
	if err = t.runFaultsUnderLoad(ctx); err == nil {
		err = t.verifyFinalState(ctx)
	}
	return t.buildReport(), errors.Join(err, t.saveHistory())
}

func validateOptions(options *Options) error {
	if options.Duration <= 0 {
		return fmt.Errorf("duration is %v; expected more than 0", options.Duration)
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", options.Directory)
	}
	for _, name := range options.FaultNames {
		if faults[name] == nil {
			return fmt.Errorf("fault %q is unknown; expected some of %v", name, GetFaultNames())
		}
	}
	if len(options.FaultNames) == 0 {
		options.FaultNames = GetFaultNames()
	}
	return nil
}

func (t *test) runFaultsUnderLoad(ctx context.Context) error {
	loadContext, stopLoad := context.WithCancel(ctx)
	var loads errgroup.Group
	loads.Go(func() error { return t.load.Generate(loadContext) })
	loads.Go(func() error { return t.contended.generateLoad(loadContext) })
	err := t.injectFaults(ctx)
	stopLoad()
	return errors.Join(err, loads.Wait())
}

// injectFaults runs the faults one at a time, in rounds that contain each once.
func (t *test) injectFaults(ctx context.Context) error {
	startTime := time.Now()
	for {
		for _, index := range t.random.Perm(len(t.options.FaultNames)) {
			// The gap keeps two faults from sharing a second of the load's report.
			if err := sleepFor(ctx, time.Second); err != nil || time.Since(startTime) >= t.options.Duration {
				return err
			}
			current := episode{faultName: t.options.FaultNames[index], startTime: time.Now()}
			fmt.Fprintf(t.options.Log, "%s %5.0f s  %s\n", current.startTime.Format(time.TimeOnly+".000"),
				time.Since(startTime).Seconds(), current.faultName)
			err := t.runEpisode(ctx, faults[current.faultName])
			current.endTime = time.Now()
			t.episodes = append(t.episodes, current)
			if err != nil {
				return fmt.Errorf("fault %s: %w", current.faultName, err)
			}
		}
	}
}

func (t *test) runEpisode(ctx context.Context, inject fault) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("the cluster did not recover within %v",
		recoveryTimeout))
	defer cancel()
	if err := inject(t, ctx); err != nil {
		return err
	}
	for _, node := range t.nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

func (t *test) verifyFinalState(ctx context.Context) error {
	if err := t.runEpisode(ctx, (*test).waitForRepair); err != nil {
		return err
	}
	if err := t.contended.recordFinalState(ctx); err != nil {
		return err
	}
	if err := errors.Join(t.load.VerifyReads(ctx, 1), t.load.VerifyExport(ctx, t.store)); err != nil {
		return err
	}
	_, err := t.cluster.RunCommand(ctx, "verify", "--store", t.cluster.StoreURL)
	return err
}

func (t *test) saveHistory() error {
	file, err := os.Create(filepath.Join(t.options.Directory, HistoryFileName))
	if err != nil {
		return err
	}
	return errors.Join(history.Write(file, t.contended.operations), file.Close())
}

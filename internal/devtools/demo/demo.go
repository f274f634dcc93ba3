// Package demo shows the main job on a temporary cluster: load, the loss of a node, and verification.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

const (
	// DefaultDuration is longer than the flush interval, so that a flush happens under load.
	DefaultDuration = 12 * time.Second
	minDuration     = 3 * time.Second
	warmupDuration  = time.Second
	startTimeout    = time.Minute
)

// Options configure Run.
type Options struct {
	// Executable is the path of the qcommit binary.
	Executable string
	Rate       float64
	Duration   time.Duration
	// Progress receives a description of each step.
	Progress io.Writer
}

// GetDefaultRate returns a commit rate that leaves this machine mostly idle.
func GetDefaultRate() float64 { return float64(min(10_000, 500*runtime.GOMAXPROCS(0))) }

// Report is the result of Run.
type Report struct {
	*bench.Report
	// KillSecond is the second of the load in which a node was killed.
	KillSecond int `json:"kill_s"`
	// StoreCalls counts the calls by operation, up to the final flush.
	StoreCalls  map[string]int64 `json:"store_calls"`
	StoredBytes int64            `json:"stored_bytes"`
}

// Run runs the demonstration and removes its files.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.Duration < minDuration {
		return nil, fmt.Errorf("duration is %v; expected at least %v", options.Duration, minDuration)
	}
	directory, err := os.MkdirTemp("", "qcommit-demo-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	fmt.Fprintln(options.Progress,
		"1. Starting 3 nodes and a fake S3 store that takes 30 ms per call and fails 1% of calls.")
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(startContext, devcluster.Options{
		Executable: options.Executable, Directory: directory,
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()
	load, err := bench.New(ctx, bench.Options{
		Client: client.Options{Endpoints: cluster.GetEndpoints()}, Workload: "remnant", Rate: options.Rate,
		SessionCount: 1 + int(options.Rate), Warmup: warmupDuration, Duration: options.Duration, Seed: 1,
	})
	if err != nil {
		return nil, err
	}
	defer load.Close()
	report := &Report{KillSecond: int(options.Duration.Seconds()) * 2 / 3}
	fmt.Fprintf(options.Progress, "2. Sending %.0f commits/s for %v, with reads. "+
		"Each commit is synced on 2 of 3 disks.\n", options.Rate, options.Duration)
	if err := runLoad(ctx, load, cluster.Nodes[1], report.KillSecond, options.Progress); err != nil {
		return nil, err
	}
	fmt.Fprintln(options.Progress, "4. Flushing, then checking every commit through reads and from the bucket alone.")
	if err := verifyLoad(ctx, load, cluster, report); err != nil {
		return nil, err
	}
	return report, nil
}

// runLoad kills node in the middle of the load's second killSecond.
func runLoad(ctx context.Context, load *bench.Run, node *devcluster.Node, killSecond int, progress io.Writer) error {
	killed := make(chan struct{})
	timer := time.AfterFunc(warmupDuration+time.Duration(killSecond)*time.Second+time.Second/2, func() {
		defer close(killed)
		node.Kill()
		fmt.Fprintf(progress, "3. Killed a node with SIGKILL after %d commits. The load continues.\n",
			load.GetProgress().AcknowledgedCount)
	})
	err := load.Generate(ctx)
	if !timer.Stop() {
		<-killed
	}
	return errors.Join(err, ctx.Err())
}

func verifyLoad(ctx context.Context, load *bench.Run, cluster *devcluster.Cluster, report *Report) error {
	if err := load.Flush(ctx); err != nil {
		return err
	}
	statistics, err := cluster.Store.GetStats(ctx)
	if err != nil {
		return err
	}
	store, err := cluster.OpenStore(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(load.VerifyReads(ctx, 1), load.VerifyExport(ctx, store)); err != nil {
		return err
	}
	report.Report, report.StoreCalls, report.StoredBytes = load.GetReport(), statistics.Calls, statistics.StoredBytes
	return nil
}

// PrintText writes the report for a terminal.
func (r *Report) PrintText(output io.Writer) {
	format := bench.FormatMilliseconds
	fmt.Fprintf(output, "\n%6s %10s %11s %11s %11s\n", "second", "commits/s", "p50", "p99", "slowest")
	for _, second := range r.Seconds {
		fmt.Fprintf(output, "%6d %10.0f %11s %11s %11s", second.StartSecond, second.CommitsPerSecond,
			format(second.P50), format(second.P99), format(second.LongestStall))
		if second.StartSecond == r.KillSecond {
			fmt.Fprint(output, "   <- node killed")
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintf(output, "%6s %10.0f %11s %11s %11s\n\n", "all", r.CommitsPerSecond, format(r.P50), format(r.P99),
		format(r.LongestStall))
	var callCount int64
	for _, count := range r.StoreCalls {
		callCount += count
	}
	fmt.Fprintf(output, "Store: %d calls (%d PUTs) for %d commits, %.1f MB stored\n",
		callCount, r.StoreCalls["PutObject"], r.AcknowledgedCount, float64(r.StoredBytes)/1e6)
	r.PrintFindings(output)
}

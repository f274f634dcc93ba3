package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/goruntime"
)

func init() { commandConstructors = append(commandConstructors, newBenchCommand) }

// benchGCPercent trades memory for fewer collections in the load generator.
const benchGCPercent = 400

type benchFlags struct {
	connection                            connectionFlags
	options                               bench.Options
	startTime, storeURL, cpuProfilePath   string
	childCount                            int
	verifyShare                           float64
	countsMessages, isPreloadOnly, isJSON bool
}

func newBenchCommand() *cobra.Command {
	var b benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run open-loop load and verify every answer",
		Long: "Latency starts at each request's scheduled time, and a failed request counts as infinitely slow (1e9 " +
			"ms in JSON).\n" +
			"The exit status is 1 if verification finds a violation. See docs/testing.md for the workloads.",
		Example: "  qcommit bench --endpoints 127.0.0.1:7400 --workload remnant --rate 30000 --duration 1m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("rate") && b.options.BurstSize == 0 {
				b.options.Rate = bench.GetDefaultRate(b.options.Workload)
			}
			return b.runBenchmark(command.Context(), command.OutOrStdout())
		},
	}
	b.connection.register(command)
	flags, options := command.Flags(), &b.options
	flags.StringVar(&options.Workload, "workload", "remnant", "one of "+strings.Join(bench.GetWorkloadNames(), ", "))
	flags.Float64Var(&options.Rate, "rate", 0,
		"commits, or deltas, per second of all processes together (default: the workload's, or 0 with --burst)")
	flags.IntVar(&options.BurstSize, "burst", 0, "send this many commits at one instant, once a second")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "timed duration")
	flags.DurationVar(&options.Warmup, "warmup", 3*time.Second, "untimed load before the timed duration")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the schedule and the sizes")
	flags.StringVar(&options.Payload, "payload", bench.PayloadText, "text (JSON messages) or random")
	flags.IntVar(&options.SessionCount, "sessions", 0,
		"live sessions, or stored sessions for resume (default: the workload's)")
	flags.IntVar(&options.ClientCount, "clients", 0,
		"SDK clients in each process (default: 1,000 in all for fleet, otherwise one per 50,000 commits/s)")
	flags.IntVar(&b.childCount, "processes", 1, "processes on this machine that share its load")
	flags.BoolVar(&options.Client.DisableGateways, "no-gateways", false, "connect to every leader in any cluster")
	flags.BoolVar(&options.Client.FailOnBufferFull, "fail-on-buffer-full", false,
		"count buffer_full as an error instead of retrying")
	flags.IntVar(&options.ProcessIndex, "client-index", 0, "index of this process among --client-count")
	flags.IntVar(&options.ProcessCount, "client-count", 1,
		"processes that share the load; combine their --json reports with 'bench merge'")
	flags.StringVar(&b.startTime, "start-time", "",
		"start of the warmup, as RFC 3339 or Unix seconds; equal for all processes")
	flags.BoolVar(&b.isPreloadOnly, "preload", false,
		"only write the stored sessions of resume, which it otherwise does if they are missing")
	flags.IntVar(&options.StoredCommitCount, "stored-commits", 1, "commits in each stored session of resume")
	flags.IntVar(&options.StoredCommitSize, "stored-commit-size", 400, "bytes in each of those commits")
	flags.Float64Var(&b.verifyShare, "verify-share", 1,
		"share of the sessions that the final verification reads in full")
	flags.BoolVar(&b.countsMessages, "verify-counts", false,
		"also list all sessions and compare their message counts with the acknowledgments of all processes")
	flags.StringVar(&b.storeURL, "store", "", "also flush and verify every commit from this store URL")
	flags.StringSliceVar(&options.MetricsURLs, "metrics-urls", nil,
		"sample the load of the nodes from these /metrics URLs, for 'bench summarize'")
	flags.StringSliceVar(&options.HTTPURLs, "http-urls", nil,
		"the nodes' base URLs, such as http://127.0.0.1:7401, for the event streams of streams-browsers")
	flags.StringVar(&b.cpuProfilePath, "cpu-profile", "", "write a CPU profile of the load generator to this file")
	command.PersistentFlags().BoolVar(&b.isJSON, "json", false, "print JSON")
	command.AddCommand(&cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Combine the JSON reports of the processes of one run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return b.mergeReports(command.OutOrStdout(), paths)
		},
	})
	command.AddCommand(newBenchSummarizeCommand(&b.isJSON), newBenchWorkersCommand(&b.isJSON))
	return command
}

func (b *benchFlags) buildOptions() (options bench.Options, err error) {
	options = b.options
	options.Client, err = b.connection.loadOptions()
	if err != nil {
		return options, err
	}
	options.Client.DisableGateways = b.options.Client.DisableGateways
	options.Client.FailOnBufferFull = b.options.Client.FailOnBufferFull
	if !(b.verifyShare >= 0 && b.verifyShare <= 1) {
		return options, fmt.Errorf("--verify-share is %v; expected 0 to 1", b.verifyShare)
	}
	if b.childCount < 1 {
		return options, fmt.Errorf("--processes is %d; expected at least 1", b.childCount)
	}
	if b.countsMessages && !bench.CanCountMessages(options.Workload) {
		return options, fmt.Errorf("--verify-counts requires a workload that only appends to new sessions, not %q",
			options.Workload)
	}
	if b.isPreloadOnly && options.Workload != "resume" {
		return options, fmt.Errorf("--preload requires --workload resume, not %q", options.Workload)
	}
	if b.storeURL == "" {
		options.UnverifiedShare = 1 - b.verifyShare
	}
	if b.startTime != "" {
		options.StartTime, err = parseStartTime(b.startTime)
	}
	return options, err
}

func parseStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	startTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return startTime, fmt.Errorf("--start-time is %q; expected RFC 3339 or Unix seconds", text)
	}
	return startTime, nil
}

func (b *benchFlags) runBenchmark(ctx context.Context, output io.Writer) error {
	options, err := b.buildOptions()
	if err != nil {
		return err
	}
	if b.childCount > 1 && !b.isPreloadOnly {
		return b.runProcesses(ctx, output)
	}
	var store objstore.Store
	if b.storeURL != "" {
		store, err = objstore.Open(ctx, b.storeURL, objstore.Options{})
		if err != nil {
			return err
		}
	}
	goruntime.ApplyPolicy(goruntime.Policy{GCPercent: benchGCPercent})
	run, err := bench.New(ctx, options)
	if err != nil {
		return err
	}
	defer run.Close()
	if err := run.Preload(ctx); err != nil || b.isPreloadOnly {
		return err
	}
	if err := b.generateLoad(ctx, run); err != nil {
		return err
	}
	if err = run.VerifyReads(ctx, b.verifyShare); err == nil && store != nil {
		err = run.VerifyExport(ctx, store)
	}
	if err == nil && b.countsMessages {
		err = run.CountMessages(ctx)
	}
	report := run.GetReport()
	return errors.Join(cli.PrintReport(output, report, report.ViolationCount, b.isJSON), err)
}

func (b *benchFlags) generateLoad(ctx context.Context, run *bench.Run) error {
	if b.cpuProfilePath != "" {
		file, err := os.Create(b.cpuProfilePath)
		if err != nil {
			return fmt.Errorf("--cpu-profile: %w", err)
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return fmt.Errorf("--cpu-profile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	return run.Generate(ctx)
}

func (b *benchFlags) mergeReports(output io.Writer, paths []string) error {
	reports := make([]*bench.Report, len(paths))
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		reports[index] = new(bench.Report)
		if err := json.Unmarshal(content, reports[index]); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return b.printMergedReports(output, reports, false)
}

// printMergedReports keeps the histograms if isPartial, so that the result can be merged again.
func (b *benchFlags) printMergedReports(output io.Writer, reports []*bench.Report, isPartial bool) error {
	merged, err := bench.MergeReports(reports)
	if err != nil {
		return err
	}
	if !isPartial {
		merged.Measurements = nil
	}
	return cli.PrintReport(output, merged, merged.ViolationCount, b.isJSON)
}

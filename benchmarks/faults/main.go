// Command faults runs a workload on a local cluster through a schedule of faults, and reports and plots
// failures and latency by second. run.sh builds and starts it.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/devtools/bench/summary"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

const (
	// isolatedVariable is set once the process runs in its own namespaces.
	isolatedVariable = "FAULT_BENCHMARK_IS_ISOLATED"
	// connectDelay lets the load generators start and connect their clients.
	connectDelay = 4 * time.Second
)

func main() {
	log.SetFlags(log.Ltime)
	options, err := parseOptions()
	if err != nil {
		log.Fatal(err)
	}
	if options.needsNetwork() && os.Getenv(isolatedVariable) == "" {
		log.Fatal(restartInNamespaces())
	}
	if err := runBenchmark(options); err != nil {
		log.Fatal(err)
	}
}

// restartInNamespaces replaces the process by one whose changes to the network are private and end with it.
func restartInNamespaces() error {
	const script = `mount -t tmpfs tmpfs /run && ip link set dev lo up && exec "$@"`
	arguments := []string{
		"env", isolatedVariable + "=1", "unshare", "--map-root-user", "--net", "--mount", "sh", "-c", script, "sh",
	}
	return syscall.Exec("/usr/bin/env", slices.Concat(arguments, os.Args), os.Environ())
}

// benchmark is one run.
type benchmark struct {
	options *options
	cluster *devcluster.Cluster
	// endpoints are those of the initial nodes.
	endpoints []string
	// network is nil unless the schedule drops packets.
	network *devcluster.Network
	// origin is the end of the warmup.
	origin time.Time
}

func runBenchmark(options *options) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	b := &benchmark{options: options}
	if err := b.startCluster(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.removeCluster()) }()
	log.Printf("%d nodes are ready; the run takes %v; output is in %s",
		options.nodeCount, options.warmup+options.getDuration(), options.outputDirectory)
	b.endpoints = b.cluster.GetEndpoints()
	b.origin = time.Now().Add(connectDelay + options.warmup).Truncate(time.Second)
	cpuBefore, err := readCPUTimes()
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	var reportPaths []string
	generators := b.listGenerators()
	verificationErrors := make([]error, len(generators))
	for index, generator := range generators {
		path := filepath.Join(options.outputDirectory, generator.name+".json")
		reportPaths = append(reportPaths, path)
		group.Go(func() (err error) {
			verificationErrors[index], err = b.runGenerator(groupContext, generator, path)
			return err
		})
	}
	// A schedule that could not be completed still has a summary, which shows why.
	faults, scheduleError := b.runSchedule(groupContext)
	if err := group.Wait(); err != nil {
		return err
	}
	cpuAfter, err := readCPUTimes()
	if err != nil {
		return err
	}
	summaryError := b.writeSummary(reportPaths, faults)
	fmt.Printf("%d nodes of %d cores; steal time %.1f core-seconds; output in %s\n",
		options.nodeCount, options.coresPerNode, cpuAfter.Steal-cpuBefore.Steal, options.outputDirectory)
	return errors.Join(scheduleError, summaryError, errors.Join(verificationErrors...))
}

func (b *benchmark) startCluster(ctx context.Context) (err error) {
	options := b.options
	if options.needsNetwork() {
		b.network, err = devcluster.CreateNetwork(len(options.cpus.nodes))
		if err != nil {
			return err
		}
	}
	if options.outputDirectory == "" {
		options.outputDirectory, err = os.MkdirTemp("", "qcommit-faults-")
	} else {
		err = os.Mkdir(options.outputDirectory, 0o755)
	}
	if err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	b.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Executable: options.binary, Directory: filepath.Join(options.outputDirectory, "cluster"),
		NodeCount: options.nodeCount, NodeCPUs: options.cpus.nodes, StoreCPUs: options.cpus.store,
		IsStoreInMemory: true, IsSecure: options.isSecure,
		NodeArguments: options.nodeArguments, InitArguments: options.initArguments, Network: b.network,
	})
	return err
}

// removeCluster keeps the logs.
func (b *benchmark) removeCluster() (err error) {
	b.cluster.Kill()
	for _, node := range b.cluster.Nodes {
		err = errors.Join(err, node.RemoveData())
	}
	return err
}

func (b *benchmark) writeSummary(reportPaths []string, faults []summary.Fault) error {
	var faultLines []byte
	for _, fault := range faults {
		faultLines = fmt.Appendln(faultLines, fault)
	}
	if err := os.WriteFile(filepath.Join(b.options.outputDirectory, "faults.txt"), faultLines, 0o644); err != nil {
		return err
	}
	result, err := summary.SummarizeFiles(reportPaths, faults)
	if err != nil {
		return err
	}
	result.PrintText(os.Stdout)
	plotPath := filepath.Join(b.options.outputDirectory, "plot.svg")
	if err := os.WriteFile(plotPath, result.RenderPlot(), 0o644); err != nil {
		return err
	}
	if result.ViolationCount > 0 {
		return fmt.Errorf("verification found %d violations", result.ViolationCount)
	}
	return nil
}

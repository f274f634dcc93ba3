// Command interfaces times each operation through each interface of a development cluster, and prints
// a Markdown table. run.sh starts the cluster.
//
// Every case is a closed loop. The Python and TypeScript SDKs run it in worker.py and worker.mjs.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

var (
	clusterDirectory = flag.String("cluster", "", "directory of a running `qcommit dev`")
	qcommitPath      = flag.String("qcommit", "bin/qcommit", "the qcommit binary")
	pythonPath       = flag.String("python", "sdk/python/.venv/bin/python",
		"a Python interpreter with the SDK's dependencies")
	casePattern   = flag.String("cases", "", "regular expression that selects cases by name")
	interfaceList = flag.String("interfaces", "go,http,cli,asyncio,blocking,typescript", "interfaces to time")
	caseDuration  = flag.Duration("duration", 2*time.Second,
		"measured time of each case, after a warm-up of a quarter of it")
	listedCount = flag.Int("sessions", 1_000_000, "sessions to list, export and import")
)

// job is one case for one interface. The workers receive it on standard input.
type job struct {
	Endpoints []string `json:"endpoints"`
	Operation string   `json:"operation"`
	// SessionIDs has one element per worker. For "list" it is the prefix.
	SessionIDs []string `json:"session_ids"`
	Messages   []string `json:"messages"`
	// ExpectedCount is the number of messages or sessions that the operation returns.
	ExpectedCount int     `json:"expected_count"`
	WarmupSeconds float64 `json:"warmup_s"`
	Seconds       float64 `json:"duration_s"`
}

type result struct {
	LatencySeconds []float64 `json:"latencies_s"`
	Seconds        float64   `json:"elapsed_s"`
}

// operation performs a job's operation once, and returns the count to compare with ExpectedCount.
type operation func(ctx context.Context, workerIndex int) (int, error)

type benchmark struct {
	cluster   devcluster.Description
	endpoints []string
	client    *client.Client
}

// runLoop runs each worker at least once, and until the given time has passed.
func runLoop(ctx context.Context, j job, seconds float64, run operation) (measured result, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for workerIndex := range j.SessionIDs {
		group.Go(func() error {
			var latencies []float64
			for len(latencies) == 0 || time.Since(startTime).Seconds() < seconds {
				callTime := time.Now()
				if count, err := run(ctx, workerIndex); err != nil {
					return err
				} else if count != j.ExpectedCount {
					return fmt.Errorf("count is %d; expected %d", count, j.ExpectedCount)
				}
				latencies = append(latencies, time.Since(callTime).Seconds())
			}
			mutex.Lock()
			defer mutex.Unlock()
			measured.LatencySeconds = append(measured.LatencySeconds, latencies...)
			return nil
		})
	}
	err = group.Wait()
	measured.Seconds = time.Since(startTime).Seconds()
	return measured, err
}

func runWorker(ctx context.Context, j job, arguments ...string) (measured result, err error) {
	input, err := json.Marshal(j)
	if err != nil {
		return measured, err
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	command.Env = append(os.Environ(), "PYTHONPATH=sdk/python/src")
	output, err := command.Output()
	if err != nil {
		return measured, err
	}
	return measured, json.Unmarshal(output, &measured)
}

func (b *benchmark) runJob(ctx context.Context, interfaceName string, j job) (result, error) {
	var run operation
	switch interfaceName {
	case "go":
		run = b.newGoOperation(j)
	case "http":
		var closeConnections func()
		run, closeConnections = b.newHTTPOperation(j)
		defer closeConnections()
	case "cli":
		run = b.newCLIOperation(j)
	case "asyncio", "blocking":
		return runWorker(ctx, j, *pythonPath, "sdk/python/benchmark_worker.py", interfaceName)
	case "typescript":
		return runWorker(ctx, j, "node", "sdk/typescript/scripts/benchmark-worker.js")
	default:
		return result{}, fmt.Errorf("-interfaces has the unknown name %q", interfaceName)
	}
	if _, err := runLoop(ctx, j, j.WarmupSeconds, run); err != nil {
		return result{}, err
	}
	return runLoop(ctx, j, j.Seconds, run)
}

// formatCell returns the median latency of one worker, and the rate and p99 of several.
func formatCell(measured result, workerCount int) string {
	slices.Sort(measured.LatencySeconds)
	formatQuantile := func(quantile float64) string {
		milliseconds := 1000 * measured.LatencySeconds[int(quantile*float64(len(measured.LatencySeconds)))]
		if milliseconds < 10 {
			return fmt.Sprintf("%.2g", milliseconds)
		}
		return fmt.Sprintf("%.0f", milliseconds)
	}
	if workerCount == 1 {
		return formatQuantile(0.5)
	}
	return fmt.Sprintf("%.0f/s, %s", float64(len(measured.LatencySeconds))/measured.Seconds, formatQuantile(0.99))
}

func (b *benchmark) runCase(ctx context.Context, c benchmarkCase, interfaceNames []string) error {
	var cells []string
	for _, name := range interfaceNames {
		if c.interfaces != nil && !slices.Contains(c.interfaces, name) {
			cells = append(cells, "")
			continue
		}
		if c.prepare != nil {
			if err := c.prepare(ctx, b); err != nil {
				return fmt.Errorf("prepare %s: %w", c.name, err)
			}
		}
		j := c.newJob(b.endpoints)
		measured, err := b.runJob(ctx, name, j)
		if err == nil && c.sessionID == "" {
			err = b.deleteSessions(ctx, j.SessionIDs)
		}
		if err != nil {
			return fmt.Errorf("%s through %s: %w", c.name, name, err)
		}
		cells = append(cells, formatCell(measured, len(j.SessionIDs)))
	}
	fmt.Printf("| %s | %s |\n", c.name, strings.Join(cells, " | "))
	return nil
}

func runBenchmark(ctx context.Context) error {
	selection, err := regexp.Compile(*casePattern)
	if err != nil {
		return fmt.Errorf("-cases: %w", err)
	}
	description, err := os.ReadFile(filepath.Join(*clusterDirectory, devcluster.DescriptionFileName))
	if err != nil {
		return fmt.Errorf("-cluster: %w", err)
	}
	b := &benchmark{}
	if err := json.Unmarshal(description, &b.cluster); err != nil {
		return err
	}
	for _, node := range b.cluster.Nodes {
		b.endpoints = append(b.endpoints, node.GRPCAddress)
	}
	b.client, err = client.New(client.Options{Endpoints: b.endpoints, Timeout: 5 * time.Minute})
	if err != nil {
		return err
	}
	defer b.client.Close()
	interfaceNames := strings.Split(*interfaceList, ",")
	fmt.Printf("| Case | %s |\n| --- |%s\n",
		strings.Join(interfaceNames, " | "), strings.Repeat(" --: |", len(interfaceNames)))
	for _, c := range getCases() {
		if selection.MatchString(c.name) {
			if err := b.runCase(ctx, c, interfaceNames); err != nil {
				return err
			}
		}
	}
	return b.runTransfers(ctx, selection)
}

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

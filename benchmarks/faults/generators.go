package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

const (
	requestTimeout = 2 * time.Second
	// verifiedCommitCount bounds the commits that the final verification reads back, in all processes together.
	verifiedCommitCount = 1e6
)

// generator is one invocation of qcommit bench.
type generator struct {
	name string
	cpus []int
	// The flags that all generators share go between subcommand and arguments.
	subcommand, arguments []string
}

func (b *benchmark) listGenerators() []generator {
	o := b.options
	var metricsURLs []string
	scheme := "http://"
	if o.isSecure {
		scheme = "https://"
	}
	for _, node := range b.cluster.Nodes {
		metricsURLs = append(metricsURLs, scheme+node.HTTPAddress+"/metrics")
	}
	commitCount := o.rate * (o.warmup + o.getDuration()).Seconds()
	arguments := []string{
		"--workload=fleet", fmt.Sprint("--rate=", o.rate), fmt.Sprint("--processes=", o.processCount),
		fmt.Sprint("--verify-share=", min(1, verifiedCommitCount/commitCount/float64(o.processCount))),
		"--verify-counts", "--metrics-urls=" + strings.Join(metricsURLs, ","),
	}
	arguments = devcluster.OverrideFlags(arguments, o.benchArguments...)
	generators := []generator{{"go", o.cpus.goClients, []string{"bench"}, arguments}}
	addWorkers := func(name string, command []string) {
		if len(command) > 0 {
			arguments := append([]string{"--name", name, "--"}, command...)
			generators = append(generators, generator{name, o.cpus.workers, []string{"bench", "workers"}, arguments})
		}
	}
	addWorkers("python", o.pythonWorkerCommand)
	addWorkers("typescript", o.typescriptWorkerCommand)
	return generators
}

// runGenerator writes the generator's report to reportPath. verificationError is set if the generator
// failed after it had printed the report.
func (b *benchmark) runGenerator(ctx context.Context, g generator, reportPath string) (verificationError, err error) {
	o := b.options
	commonFlags := []string{
		"--json", "--endpoints=" + strings.Join(b.endpoints, ","), "--request-timeout=" + requestTimeout.String(),
		"--start-time=" + b.origin.Add(-o.warmup).Format(time.RFC3339Nano),
		"--warmup=" + o.warmup.String(), "--duration=" + o.getDuration().String(),
	}
	arguments := slices.Concat([]string{o.binary}, g.subcommand, commonFlags, g.arguments)
	command := newPinnedCommand(ctx, g.cpus, arguments...)
	command.Env, command.Stderr = append(os.Environ(), b.cluster.GetCredentialVariables()...), os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	report, err := command.Output()
	if err != nil {
		err = fmt.Errorf("load generator %s: %w", g.name, err)
	}
	if err != nil && !json.Valid(report) {
		return nil, err
	}
	return err, os.WriteFile(reportPath, report, 0o644)
}

package main

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	binary, outputDirectory                      string
	nodeCount, coresPerNode, processCount        int
	rate                                         float64
	schedule                                     []fault
	warmup, healthyTime, faultTime, recoveryTime time.Duration
	nodeArguments, initArguments, benchArguments []string
	pythonWorkerCommand, typescriptWorkerCommand []string
	cpus                                         cpuAssignment
	isSecure                                     bool
}

func addFieldsFlag(fields *[]string, name, usage string) {
	pflag.Func(name, usage, func(value string) error {
		*fields = strings.Fields(value)
		return nil
	})
}

func parseOptions() (*options, error) {
	o := &options{}
	pflag.StringVar(&o.binary, "binary", "bin/qcommit", "the binary of the nodes and of the load generator")
	pflag.StringVar(&o.outputDirectory, "output", "",
		"new directory for data, logs, reports and plot (default: temporary)")
	pflag.IntVar(&o.nodeCount, "nodes", 5, "node count")
	pflag.IntVar(&o.coresPerNode, "cores", 1, "cores per node")
	pflag.IntVar(&o.processCount, "processes", 10, "processes that share the Go clients")
	pflag.Float64Var(&o.rate, "rate", 30_000, "commits per second of the Go clients")
	pflag.DurationVar(&o.warmup, "warmup", 10*time.Second, "untimed load")
	pflag.DurationVar(&o.healthyTime, "healthy", 20*time.Second, "time before the first fault")
	pflag.DurationVar(&o.faultTime, "hold", 15*time.Second, "time until a fault is undone")
	pflag.DurationVar(&o.recoveryTime, "recovery", 25*time.Second, "time from then until the next fault")
	pflag.BoolVar(&o.isSecure, "secure", false, "use TLS and tokens on all connections")
	addFieldsFlag(&o.nodeArguments, "node-flags", "space-separated flags for qcommit node")
	addFieldsFlag(&o.initArguments, "init-flags", "space-separated flags for qcommit init")
	addFieldsFlag(&o.benchArguments, "bench-flags",
		"space-separated flags for qcommit bench, such as '--workload turns'")
	addFieldsFlag(&o.pythonWorkerCommand, "python-worker", "command of a Python worker; empty for none")
	addFieldsFlag(&o.typescriptWorkerCommand, "typescript-worker", "command of a TypeScript worker; empty for none")
	faultNames := pflag.StringSlice("faults", getFaultNames(),
		"the schedule; a name may repeat; empty for a healthy run")
	cpuList := pflag.String("cpus", fmt.Sprint("0-", runtime.NumCPU()-1), "the CPUs to divide among all processes")
	pflag.Parse()
	switch {
	case pflag.NArg() > 0:
		return nil, fmt.Errorf("unexpected argument %q", pflag.Arg(0))
	case min(o.nodeCount, o.coresPerNode, o.processCount) < 1:
		return nil, fmt.Errorf("--nodes is %d, --cores %d and --processes %d; expected at least 1 each",
			o.nodeCount, o.coresPerNode, o.processCount)
	case min(o.healthyTime, o.faultTime, o.recoveryTime) < time.Second:
		return nil, fmt.Errorf("--healthy is %v, --hold %v and --recovery %v; expected at least 1s each",
			o.healthyTime, o.faultTime, o.recoveryTime)
	}
	finalNodeCount := o.nodeCount
	for _, name := range *faultNames {
		index := slices.Index(getFaultNames(), name)
		if index < 0 {
			return nil, fmt.Errorf("--faults has %q; expected any of %s", name, strings.Join(getFaultNames(), ", "))
		}
		o.schedule = append(o.schedule, allFaults[index])
		finalNodeCount += allFaults[index].addedNodeCount
	}
	var err error
	o.cpus, err = assignCPUs(*cpuList, finalNodeCount, o.coresPerNode)
	return o, err
}

func (o *options) needsNetwork() bool {
	return slices.ContainsFunc(o.schedule, func(f fault) bool { return f.needsNetwork })
}

// getFaultOffset returns the time from the end of the warmup until the fault with index is due.
func (o *options) getFaultOffset(index int) time.Duration {
	return o.healthyTime + time.Duration(index)*(o.faultTime+o.recoveryTime)
}

func (o *options) getDuration() time.Duration { return o.getFaultOffset(len(o.schedule)) }

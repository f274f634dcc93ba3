package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

const storeCoreCount, workerCoreCount = 2, 2

// cpuAssignment gives each kind of process its own CPUs.
type cpuAssignment struct {
	nodes                     [][]int
	store, workers, goClients []int
}

func assignCPUs(list string, nodeCount, coresPerNode int) (cpuAssignment, error) {
	cpus, err := devcluster.ParseCPUList(list)
	if err != nil {
		return cpuAssignment{}, fmt.Errorf("--cpus: %w", err)
	}
	storeIndex := nodeCount * coresPerNode
	workerIndex := storeIndex + storeCoreCount
	clientIndex := workerIndex + workerCoreCount
	if len(cpus) <= clientIndex {
		return cpuAssignment{}, fmt.Errorf("--cpus has %d CPUs; expected more than %d for %d nodes of %d cores",
			len(cpus), clientIndex, nodeCount, coresPerNode)
	}
	return cpuAssignment{
		nodes: slices.Collect(slices.Chunk(cpus[:storeIndex], coresPerNode)),
		store: cpus[storeIndex:workerIndex], workers: cpus[workerIndex:clientIndex], goClients: cpus[clientIndex:],
	}, nil
}

func newPinnedCommand(ctx context.Context, cpus []int, arguments ...string) *exec.Cmd {
	var list []string
	for _, cpu := range cpus {
		list = append(list, strconv.Itoa(cpu))
	}
	return exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", strings.Join(list, ",")}, arguments...)...)
}

// readCPUTimes returns the sums over all CPUs of the machine.
func readCPUTimes() (procfs.CPUStat, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	statistics, err := filesystem.Stat()
	return statistics.CPUTotal, err
}

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// processStartDelay lets the child processes connect their clients before the load starts.
const processStartDelay = 3 * time.Second

// runProcesses divides this process's share of the load among b.childCount copies of the command.
func (b *benchFlags) runProcesses(ctx context.Context, output io.Writer) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	startTime := cmp.Or(b.startTime, time.Now().Add(processStartDelay).Format(time.RFC3339Nano))
	reports, failures := make([]*bench.Report, b.childCount), make([]error, b.childCount)
	var children sync.WaitGroup
	for index := range reports {
		arguments := devcluster.OverrideFlags(os.Args[1:],
			"--processes=1", "--json", "--start-time", startTime,
			"--client-count", strconv.Itoa(b.options.ProcessCount*b.childCount),
			"--client-index", strconv.Itoa(b.options.ProcessIndex*b.childCount+index),
		)
		if index > 0 && b.cpuProfilePath != "" {
			arguments = devcluster.OverrideFlags(arguments, "--cpu-profile", os.DevNull)
		}
		child := exec.CommandContext(ctx, executable, arguments...)
		child.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(1, runtime.GOMAXPROCS(0)/b.childCount)))
		child.Stderr = os.Stderr
		child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
		children.Go(func() {
			// A child that found a violation fails, and still prints its report.
			content, err := child.Output()
			if decodeError := json.Unmarshal(content, &reports[index]); err != nil || decodeError != nil {
				failures[index] = fmt.Errorf("load process %d: %w", index, cmp.Or(err, decodeError))
			}
		})
	}
	children.Wait()
	if slices.Contains(reports, nil) {
		return cmp.Or(failures...)
	}
	return errors.Join(b.printMergedReports(output, reports, b.startTime != ""), cmp.Or(failures...))
}

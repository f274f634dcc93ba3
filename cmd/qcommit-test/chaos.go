package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/devtools/chaos"
)

func newChaosCommand() *cobra.Command {
	var options chaos.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "chaos [flags] [-- node flags]",
		Short: "Inject faults into a temporary cluster under load and check every answer",
		Long: "Starts its own cluster and fake store on loopback. The exit status is 1 after a violation, " +
			"if a node exits by itself,\n" +
			"or if the cluster does not recover. The logs and the history are then kept.",
		Example: "  qcommit-test chaos --duration 30m --nodes 5 --seed 7",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.NodeArguments, err = cli.GetNodeArguments(command, arguments)
			if err != nil {
				return err
			}
			options.Executable, err = findExecutable(options.Executable)
			if err != nil {
				return fmt.Errorf("--node-binary: %w; make build-test builds one", err)
			}
			options.Log = command.ErrOrStderr()
			isTemporary := options.Directory == ""
			if isTemporary {
				options.Directory, err = os.MkdirTemp("", "qcommit-chaos-")
				if err != nil {
					return err
				}
			}
			report, err := chaos.Run(command.Context(), options)
			if report != nil {
				err = errors.Join(err, cli.PrintReport(command.OutOrStdout(), report, report.ViolationCount, isJSON))
			}
			if isTemporary && (err == nil || report == nil) {
				return errors.Join(err, os.RemoveAll(options.Directory))
			}
			if err != nil && report != nil {
				return fmt.Errorf("%w\nthe logs and %s are in %s", err, chaos.HistoryFileName, options.Directory)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Executable, "node-binary", "bin/qcommit-faults",
		"a qcommit that was built with -tags faults")
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "time after which no further fault starts")
	flags.IntVar(&options.NodeCount, "nodes", 5, "initial node count")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the load and the faults")
	flags.Float64Var(&options.Rate, "rate", 1000, "commits per second of the remnant workload")
	flags.StringSliceVar(&options.FaultNames, "faults", nil,
		"some of "+strings.Join(chaos.GetFaultNames(), ", ")+" (default: all)")
	flags.StringVar(&options.Directory, "dir", "",
		"keep data, logs and the history in this empty directory (default: a temporary one)")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

// findExecutable returns the absolute path of the executable name.
func findExecutable(name string) (string, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

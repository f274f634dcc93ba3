package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/devtools/chaos"
)

func init() { commandConstructors = append(commandConstructors, newChaosCommand) }

func newChaosCommand() *cobra.Command {
	var options chaos.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "chaos [flags] [-- node flags]",
		Short: "Inject faults into a temporary cluster under load and check every answer",
		Long: "Starts its own cluster and fake store on loopback. The exit status is 1 after a violation, if a node exits by itself,\n" +
			"or if the cluster does not recover. The logs and the history are then kept.",
		Example: "  qcommit chaos --duration 30m --nodes 5 --seed 7",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.NodeArguments, err = getNodeArguments(command, arguments); err != nil {
				return err
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.Log = command.ErrOrStderr()
			isTemporary := options.Directory == ""
			if isTemporary {
				if options.Directory, err = os.MkdirTemp("", "qcommit-chaos-"); err != nil {
					return err
				}
			}
			report, err := chaos.Run(command.Context(), options)
			if report != nil {
				err = errors.Join(err, printReport(command.OutOrStdout(), report, report.ViolationCount, isJSON))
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
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "time after which no further fault starts")
	flags.IntVar(&options.NodeCount, "nodes", 5, "initial node count")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the load and the faults")
	flags.Float64Var(&options.Rate, "rate", 1000, "commits per second of the remnant workload")
	flags.StringSliceVar(&options.FaultNames, "faults", nil, "some of "+strings.Join(chaos.GetFaultNames(), ", ")+" (default: all)")
	flags.StringVar(&options.Directory, "dir", "", "keep data, logs and the history in this empty directory (default: a temporary one)")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

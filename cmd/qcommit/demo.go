package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/devtools/demo"
)

func init() { commandConstructors = append(commandConstructors, newDemoCommand) }

func newDemoCommand() *cobra.Command {
	var options demo.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a temporary cluster under load, kill a node and verify every commit",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Executable, err = os.Executable()
			if err != nil {
				return err
			}
			options.Progress = command.OutOrStdout()
			if isJSON {
				options.Progress = io.Discard
			}
			report, err := demo.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return cli.PrintReport(command.OutOrStdout(), report, report.ViolationCount, isJSON)
		},
	}
	command.Flags().Float64Var(&options.Rate, "rate", demo.GetDefaultRate(),
		"commits per second; the default depends on the core count")
	command.Flags().DurationVar(&options.Duration, "duration", demo.DefaultDuration, "duration of the load")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

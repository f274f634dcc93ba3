package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/devtools/bench/summary"
)

func newBenchSummarizeCommand(isJSON *bool) *cobra.Command {
	var faultsPath, plotPath string
	command := &cobra.Command{
		Use:   "summarize REPORT.json...",
		Short: "Report and plot failures and latency around each fault of a run",
		Long: "Takes one JSON report per client machine and workload, all with the same --start-time and --warmup.\n" +
			"Each line of --faults is NAME NODES START END. NODES are indexes into the run's --metrics-urls,\n" +
			"separated by commas, or - for none. START and END are the Unix seconds at which the fault\n" +
			"was injected and undone.",
		Example: "  qcommit bench summarize --faults faults.txt --plot run.svg report-*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, reportPaths []string) (err error) {
			var faults []summary.Fault
			if faultsPath != "" {
				faults, err = summary.ReadFaults(faultsPath)
				if err != nil {
					return fmt.Errorf("--faults: %w", err)
				}
			}
			result, err := summary.SummarizeFiles(reportPaths, faults)
			if err != nil {
				return err
			}
			if plotPath != "" {
				if err := os.WriteFile(plotPath, result.RenderPlot(), 0o644); err != nil {
					return fmt.Errorf("--plot: %w", err)
				}
			}
			return cli.PrintReport(command.OutOrStdout(), result, result.ViolationCount, *isJSON)
		},
	}
	command.Flags().StringVar(&faultsPath, "faults", "", "file that lists the faults")
	command.Flags().StringVar(&plotPath, "plot", "", "write an SVG plot by second to this file")
	return command
}

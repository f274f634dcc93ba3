package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/devtools/history"
)

func newCheckCommand() *cobra.Command {
	var options history.Options
	var isJSON bool
	command := &cobra.Command{
		Use:     "check HISTORY.jsonl...",
		Short:   "Check recorded client histories for linearizability and the seven promises",
		Long:    "Merges the history files and checks them. The exit status is 1 if there is a violation.",
		Example: "  qcommit-test check --clock-uncertainty 5ms client-0.jsonl client-1.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if options.ClockUncertainty < 0 || options.StepLimit < 1 {
				return fmt.Errorf("--clock-uncertainty is %v and --step-limit is %d; expected at least 0 and 1",
					options.ClockUncertainty, options.StepLimit)
			}
			var operations []history.Operation
			for _, path := range paths {
				fileOperations, err := readHistoryFile(path)
				if err != nil {
					return err
				}
				operations = append(operations, fileOperations...)
			}
			violations := history.Check(operations, options)
			report := checkReport{len(operations), int64(len(violations)), violations}
			return cli.PrintReport(command.OutOrStdout(), report, report.ViolationCount, isJSON)
		},
	}
	command.Flags().DurationVar(&options.ClockUncertainty, "clock-uncertainty", 0,
		"bound on the error of any recording machine's clock")
	command.Flags().DurationVar(&options.DedupWindow, "dedup-window", 5*time.Minute,
		"deduplication window of the recorded cluster")
	command.Flags().IntVar(&options.StepLimit, "step-limit", history.DefaultStepLimit,
		"model steps per search, after which a session counts as undecided")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func readHistoryFile(path string) ([]history.Operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	operations, err := history.Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return operations, nil
}

type checkReport struct {
	OperationCount int                 `json:"operation_count"`
	ViolationCount int64               `json:"violation_count"`
	Violations     []history.Violation `json:"violations,omitempty"`
}

// PrintText writes the report for a terminal.
func (r checkReport) PrintText(output io.Writer) {
	for _, violation := range r.Violations {
		fmt.Fprintln(output, violation)
	}
	fmt.Fprintf(output, "%d operations, %d violations\n", r.OperationCount, r.ViolationCount)
}

package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/devtools/bench"
)

func newBenchWorkersCommand(isJSON *bool) *cobra.Command {
	var options bench.WorkerOptions
	var startTime string
	command := &cobra.Command{
		Use:     "workers [flags] -- COMMAND...",
		Short:   "Measure the open-loop load of Python or TypeScript worker processes",
		Example: "  qcommit bench workers --endpoints 127.0.0.1:7400 --name python -- python sdk/python/load_worker.py",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Command, options.StartTime = arguments, time.Now().Add(processStartDelay)
			if startTime != "" {
				options.StartTime, err = parseStartTime(startTime)
				if err != nil {
					return err
				}
			}
			report, err := bench.RunWorkers(command.Context(), options)
			if err != nil {
				return err
			}
			return cli.PrintReport(command.OutOrStdout(), report, report.ViolationCount, *isJSON)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Endpoints, "endpoints", []string{"127.0.0.1:7400"}, "addresses of one or more nodes")
	flags.StringVar(&options.Name, "name", "workers", "name of the workload in the report")
	flags.IntVar(&options.ProcessCount, "processes", 2, "worker processes")
	flags.Float64Var(&options.Rate, "rate", 200, "commits per second of these processes together")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "timed duration")
	flags.DurationVar(&options.Warmup, "warmup", 3*time.Second, "untimed load before the timed duration")
	flags.DurationVar(&options.Timeout, "request-timeout", client.DefaultTimeout, "timeout of each request")
	flags.StringVar(&startTime, "start-time", "", "start of the warmup, as RFC 3339 or Unix seconds")
	return command
}

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/messagetext"

	"github.com/qcommit/qcommit/internal/platform/goruntime"
)

// clientCommandAnnotation marks the commands that usually send one request and exit.
const clientCommandAnnotation = "client"

// clientFlags holds the flags that the session commands share.
type clientFlags struct {
	connectionFlags
	isJSON bool
}

func (f *clientFlags) register(command *cobra.Command) {
	f.connectionFlags.register(command)
	command.Annotations = map[string]string{clientCommandAnnotation: ""}
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON")
}

// printResult prints value with --json, and otherwise one formatted line.
func (f *clientFlags) printResult(command *cobra.Command, value any, format string, arguments ...any) error {
	if f.isJSON {
		return cli.PrintJSON(command.OutOrStdout(), value)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}

// withUsageHint adds the command's usage line to the error of validate.
func withUsageHint(validate cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if err := validate(command, arguments); err != nil {
			return fmt.Errorf("%w; usage: %s", err, command.UseLine())
		}
		return nil
	}
}

// getOptionalUint64 returns the value of a uint64 flag, or nil if the flag is not set.
func getOptionalUint64(command *cobra.Command, name string) *uint64 {
	value, err := command.Flags().GetUint64(name)
	if err != nil || !command.Flags().Changed(name) {
		return nil
	}
	return &value
}

// reduceGarbageCollection suits a command that streams data through a small heap.
func reduceGarbageCollection() { goruntime.ApplyPolicy(goruntime.Policy{BallastSize: 64 << 20}) }

func formatUnixMicroseconds(microseconds int64) string {
	return string(messagetext.AppendTime(nil, microseconds))
}

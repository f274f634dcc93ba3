// Command qcommit-test has the tools that test qcommit itself: fault injection and the history checker.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/platform/goruntime"
)

func main() {
	goruntime.StartHeapTuning()
	goruntime.ApplyPolicy(goruntime.Policy{})
	root := &cobra.Command{
		Use:               "qcommit-test",
		Short:             "Test qcommit under faults",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: cli.ResolveInput,
	}
	root.AddCommand(newChaosCommand(), newCheckCommand())
	cli.WrapFlagValues(root)
	if err := cli.ExecuteCommand(root); err != nil {
		os.Exit(1)
	}
}

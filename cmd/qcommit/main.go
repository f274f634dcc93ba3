// Command qcommit runs a node, a development cluster or a client operation.
package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/platform/goruntime"
)

// commandConstructors holds one entry per subcommand, added by that subcommand's file.
var commandConstructors []func() *cobra.Command

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "qcommit",
		Short: "Durable millisecond commits in front of an object store",
		Long: "Durable millisecond commits in front of an object store.\n\nEvery flag can also be set by a " +
			"variable: --data-dir by QCOMMIT_DATA_DIR.",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, arguments []string) error {
			if _, isClientCommand := command.Annotations[clientCommandAnnotation]; !isClientCommand {
				goruntime.ApplyPolicy(goruntime.Policy{})
			}
			command.SetErr(&serialWriter{output: command.ErrOrStderr()})
			return cli.ResolveInput(command, arguments)
		},
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	groupCommands(root)
	cli.WrapFlagValues(root)
	return root
}

func main() {
	goruntime.StartHeapTuning()
	err := cli.ExecuteCommand(newRootCommand())
	if errors.Is(err, errClusterHasProblems) {
		os.Exit(2)
	}
	if err != nil {
		os.Exit(1)
	}
}

// Command qcommit runs a node, a development cluster or a client operation.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/qcommit/qcommit/internal/platform/gcdelay"
	"github.com/qcommit/qcommit/internal/platform/heaptuning"
)

// commandConstructors holds one entry per subcommand, added by that subcommand's file.
var commandConstructors []func() *cobra.Command

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "qcommit",
		Short:         "Durable millisecond commits in front of an object store",
		Long:          "Durable millisecond commits in front of an object store.\n\nEvery flag can also be set by a variable: --data-dir by QCOMMIT_DATA_DIR.",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if _, isClientCommand := command.Annotations[clientCommandAnnotation]; !isClientCommand {
				gcdelay.Cancel()
			}
			command.SetErr(&serialWriter{output: command.ErrOrStderr()})
			return applyEnvironment(command.Flags())
		},
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	addDayUnits(root)
	return root
}

// applyEnvironment sets each flag that is absent from the command line from its QCOMMIT_ variable.
func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "QCOMMIT_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !flag.Changed && err == nil {
			if setError := flags.Set(flag.Name, value); setError != nil {
				err = fmt.Errorf("environment variable %s: %w", name, setError)
			}
		}
	})
	return err
}

func main() {
	heaptuning.Start()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "qcommit:", err)
		os.Exit(1)
	}
}

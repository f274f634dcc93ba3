// Package cli has what the commands qcommit and qcommit-test share: the rules for flags, arguments and
// environment variables, the output of reports, and the handling of signals.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// ResolveInput refuses empty arguments and applies the environment variables. It is a PersistentPreRunE.
func ResolveInput(command *cobra.Command, arguments []string) error {
	if err := checkEmptyArguments(command, arguments); err != nil {
		return err
	}
	return applyEnvironment(command.Flags())
}

// ExecuteCommand runs root with a context that SIGINT and SIGTERM cancel. It prints the error that it returns.
func ExecuteCommand(root *cobra.Command) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process.
	err := root.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
	}
	return err
}

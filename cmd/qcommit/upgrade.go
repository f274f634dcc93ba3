package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newUpgradeCommand) }

func newUpgradeCommand() *cobra.Command {
	finalize := newFinalizeCommand()
	command := &cobra.Command{
		Use: "upgrade", Short: "Complete a rolling upgrade", Example: finalize.Example,
		Args: withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(finalize)
	return command
}

func newFinalizeCommand() *cobra.Command {
	var flags clientFlags
	var request pb.FinalizeUpgradeRequest
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Start to use the formats of the new release, which rules out a rollback",
		Long: "Start to use the formats of the release that all nodes run. Until then, the cluster writes only what " +
			"the previous release reads.\n" +
			"Afterwards, a node of the previous release is refused. This cannot be undone.",
		Example: "  qcommit upgrade finalize --dry-run\n  qcommit upgrade finalize",
		Args:    withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callAdmin(command.Context(), &flags.connectionFlags, pb.AdminClient.FinalizeUpgrade,
				&request)
			if err != nil {
				return err
			}
			return flags.printMessage(command.OutOrStdout(), response, func() {
				fmt.Fprintln(command.OutOrStdout(), describeFinalization(response))
			})
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "check the nodes and change nothing")
	return command
}

func describeFinalization(response *pb.FinalizeUpgradeResponse) string {
	previous, version := response.PreviousFormatVersion, response.FormatVersion
	switch {
	case previous == version:
		return fmt.Sprintf("the cluster is already finalized at format version %d", version)
	case response.DryRun:
		return fmt.Sprintf("dry run: would raise the format version from %d to %d", previous, version)
	}
	return fmt.Sprintf("raised the format version from %d to %d", previous, version)
}

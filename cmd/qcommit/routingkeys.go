package main

import (
	"fmt"

	"github.com/spf13/cobra"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newEnableRoutingKeysCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "enable-routing-keys",
		Short: "Make the sessions whose IDs start with the same {key} neighbors",
		Long: "Make the sessions whose IDs start with the same {key} neighbors, as they are in a new cluster.\n" +
			"It changes nothing while any session ID has that form. This cannot be undone.",
		Example: "  qcommit upgrade enable-routing-keys",
		Args:    withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callAdmin(command.Context(), &flags.connectionFlags, pb.AdminClient.EnableRoutingKeys,
				&pb.EnableRoutingKeysRequest{})
			if err != nil {
				return err
			}
			return flags.printMessage(command.OutOrStdout(), response, func() {
				fmt.Fprintln(command.OutOrStdout(), "routing keys are on")
			})
		},
	}
	flags.register(command)
	return command
}

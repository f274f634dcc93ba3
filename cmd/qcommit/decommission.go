package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newDecommissionCommand) }

func newDecommissionCommand() *cobra.Command {
	var flags clientFlags
	var returnsEarly, isDiskDestroyed bool
	command := &cobra.Command{
		Use:   "decommission NODE",
		Short: "Move all replicas off a node and remove it from the cluster",
		Long: "Move all replicas off a node, named by its address or ID, and remove it from the cluster.\nThe " +
			"cluster continues if this command is interrupted; repeat it to follow the progress.",
		Example: "  qcommit decommission 10.0.0.4:7400",
		Args:    withUsageHint(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			request, lastLine := &pb.DecommissionRequest{Node: arguments[0], IsDiskDestroyed: isDiskDestroyed}, ""
			for {
				progress, err := callAdmin(command.Context(), &flags.connectionFlags, pb.AdminClient.Decommission,
					request)
				if err != nil {
					return err
				}
				request.Node = progress.NodeId // Another node may take the address meanwhile.
				line := fmt.Sprintf("node %s has %d replicas left\n", progress.Address, progress.RemainingReplicaCount)
				if progress.IsComplete {
					line = fmt.Sprintf("node %s has left the cluster and can be stopped\n", progress.Address)
				}
				if progress.HasUnerasedDisk {
					line += "its disk was not erased; erase or destroy it, " +
						"then repeat this command with --disk-destroyed\n"
				}
				if progress.IsComplete || returnsEarly {
					return flags.printMessage(command.OutOrStdout(), progress, func() {
						fmt.Fprint(command.OutOrStdout(), line)
					})
				}
				if line != lastLine {
					fmt.Fprint(command.ErrOrStderr(), line)
				}
				lastLine = line
				time.Sleep(500 * time.Millisecond)
			}
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&returnsEarly, "no-wait", false, "return once the decommissioning has started")
	command.Flags().BoolVar(&isDiskDestroyed, "disk-destroyed", false,
		"confirm that the disk of a stopped node is erased or destroyed, so that no erasure waits for it")
	return command
}

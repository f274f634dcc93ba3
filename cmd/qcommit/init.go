package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newInitCommand) }

const restoreWarning = `The cluster has the last state that was published in the bucket. It lacks the commits, trims and
deletes that were only on the old disks, so recently deleted messages can be present again. If those
disks still exist, "qcommit extract" reads these changes from them.`

func newInitCommand() *cobra.Command {
	var flags clientFlags
	var wait time.Duration
	request := &pb.InitializeRequest{}
	command := &cobra.Command{
		Use:   "init --endpoints A,B,C[,...]",
		Short: "Form a cluster from 3 to 1,000 running, uninitialized nodes",
		Long: "Form a cluster from 3 to 1,000 running, uninitialized nodes. The first endpoint contacts the " +
			"others.\nAn interrupted init can be repeated.\n\nWith --restore: " + restoreWarning,
		Example: "  qcommit init --endpoints 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400",
		Args:    withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			if wait < time.Millisecond || wait > time.Hour {
				return fmt.Errorf("--wait is %s, expected 1ms to 1h", wait)
			}
			if len(flags.endpoints) < 3 {
				return fmt.Errorf("--endpoints has %d addresses, expected at least 3; usage: %s",
					len(flags.endpoints), command.UseLine())
			}
			request.Addresses, request.WaitMs = flags.endpoints, uint32(wait.Milliseconds())
			flags.endpoints = flags.endpoints[:1]
			deadline := time.Now().Add(wait)
			response, err := callAdmin(command.Context(), &flags.connectionFlags, pb.AdminClient.Initialize, request)
			for errors.Is(err, errUnreachable) && time.Now().Before(deadline) {
				time.Sleep(200 * time.Millisecond)
				response, err = callAdmin(command.Context(), &flags.connectionFlags, pb.AdminClient.Initialize, request)
			}
			if err != nil {
				return err
			}
			if request.Restore {
				fmt.Fprintln(command.ErrOrStderr(), restoreWarning)
			}
			printInitWarnings(command, response)
			return flags.printMessage(command.OutOrStdout(), response, func() {
				fmt.Fprintf(command.OutOrStdout(),
					"initialized cluster %s (generation %d) with %d nodes and %d partitions\n",
					response.ClusterId, response.Generation, response.NodeCount, response.PartitionCount)
			})
		},
	}
	flags.register(command)
	flags.removeDefaultTimeout(command)
	command.Flags().Uint32Var(&request.PartitionCount, "partitions", 0,
		"initial partition count (default: up to four per node)")
	command.Flags().BoolVar(&request.Restore, "restore", false,
		"start from the data in the bucket after the loss of all disks")
	command.Flags().BoolVar(&request.Force, "force", false,
		"fence the store's previous cluster even if its nodes are running or do not answer")
	command.Flags().BoolVar(&request.IsStoreCopy, "store-is-copy", false,
		"the store is a copy, so nodes of its previous cluster that cannot read their own store may keep running")
	command.Flags().BoolVar(&request.AllowMissingData, "allow-missing-data", false,
		"restore even if objects are missing or damaged; their messages are unreadable")
	command.Flags().BoolVar(&request.DiscardUnpublished, "discard-unpublished", false,
		"restore even if a flush without a manifest is incomplete; its changes are deleted")
	command.Flags().BoolVar(&request.LastComplete, "last-complete", false,
		"restore each partition's last complete state if the store lags behind its source; later changes are deleted")
	command.Flags().BoolVar(&request.IsStoreNew, "new-store", false,
		"for qcommit dev: no other cluster knows the store")
	command.Flags().Lookup("new-store").Hidden = true
	command.Flags().DurationVar(&wait, "wait", 30*time.Second, "how long to wait for each node to come up")
	return command
}

func printInitWarnings(command *cobra.Command, response *pb.InitializeResponse) {
	for _, warning := range response.Warnings {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
	}
}

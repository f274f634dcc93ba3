package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newRecoverCommand) }

const recoverWarning = `Acknowledged commits and deletes that only the lost nodes had are gone, and
unacknowledged ones on a survivor take effect. A lost node that starts again rejoins as a new one.`

const withoutStoreWarning = `If all disks of a partition were restored from snapshots, it serves their old state until
the store answers, and the commits of that time are kept only for qcommit extract.`

var errRecoveryNotForced = errors.New("nothing was changed; add --force to recover")

func newRecoverCommand() *cobra.Command {
	var flags clientFlags
	request := &pb.RecoverRequest{}
	command := &cobra.Command{
		Use:   "recover {NODE... | --from-bucket [NODE...] | --without-store}",
		Short: "Resume partitions that wait for lost nodes or the store, or whose disks are older than the bucket",
		Long: "Declare the disks of the named nodes (addresses or IDs) permanently lost, " +
			"and resume each group that has no\n" +
			"quorum without them, or waits for them, from its newest surviving log. Without --force, only\n" +
			"report what would happen.\n\n" +
			recoverWarning + "\n\nWith --from-bucket: suspend writes, flush, and restart all nodes except the\n" +
			"named ones as a new cluster with the content of the bucket.\n\n" + fromBucketWarning +
			"\n\nWith --without-store: let the partitions whose replicas have all restarted serve during an\n" +
			"outage of the object store.\n\n" + withoutStoreWarning,
		Example: "  qcommit recover --endpoints 10.0.0.1:7400 10.0.0.2:7400 10.0.0.3:7400 --force",
		Args: withUsageHint(func(command *cobra.Command, arguments []string) error {
			if request.FromBucket || request.WithoutStore {
				return nil
			}
			return cobra.MinimumNArgs(1)(command, arguments)
		}),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.LostNodes = arguments
			if request.FromBucket {
				return recoverFromBucket(command, &flags, request)
			}
			response, err := callAdmin(command.Context(), &flags.connectionFlags, pb.AdminClient.Recover, request)
			if err != nil {
				return err
			}
			if err := flags.printMessage(command.OutOrStdout(), response, func() {
				if request.WithoutStore {
					printRecoveredGroups(command.OutOrStdout(), "that wait for the store", response.WaitingGroups)
					fmt.Fprintln(command.OutOrStdout(), withoutStoreWarning)
				} else {
					printRecovery(command.OutOrStdout(), response)
				}
			}); err != nil {
				return err
			}
			if !request.Force {
				return errRecoveryNotForced
			}
			return nil
		},
	}
	flags.register(command)
	flags.removeDefaultTimeout(command)
	command.Flags().BoolVar(&request.Force, "force", false, "accept the possible loss of acknowledged commits")
	command.Flags().BoolVar(&request.FromBucket, "from-bucket", false,
		"continue from the content of the bucket, as a new cluster on the same nodes")
	command.Flags().BoolVar(&request.AllowMissingData, "allow-missing-data", false,
		"with --from-bucket, continue although objects are missing or damaged")
	command.Flags().BoolVar(&request.WithoutStore, "without-store", false,
		"let partitions whose replicas have all restarted serve during an outage of the object store")
	return command
}

func printRecovery(output io.Writer, response *pb.RecoverResponse) {
	fmt.Fprintf(output, "Lost nodes: %s\n", strings.Join(response.LostNodeIds, ", "))
	if len(response.WaitingGroups) > 0 {
		printRecoveredGroups(output, "in which a restarted replica waits for a lost node", response.WaitingGroups)
	}
	if len(response.Groups) == 0 && len(response.WaitingGroups) > 0 {
		fmt.Fprintln(output,
			"No acknowledged commit is lost, unless a restarted node's disk is damaged or an older copy.\n"+
				"Because that is possible, these partitions end their writer epochs, and their versions jump.")
	} else {
		printRecoveredGroups(output, "without a quorum", response.Groups)
	}
	fmt.Fprintln(output, recoverWarning)
}

func printRecoveredGroups(output io.Writer, description string, groups []*pb.RecoveredGroup) {
	fmt.Fprintf(output, "Groups %s: %d\n", description, len(groups))
	for _, group := range groups {
		if group.SurvivorAddress == "" {
			fmt.Fprintf(output, "  %s has no surviving replica; only recover --from-bucket brings it back\n",
				group.Name)
		} else {
			fmt.Fprintf(output, "  %s continues from log index %d on %s\n",
				group.Name, group.LastIndex, group.SurvivorAddress)
		}
	}
}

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

var errRecoveryNotForced = errors.New("nothing was changed; add --force to recover")

func newRecoverCommand() *cobra.Command {
	var flags clientFlags
	request := &pb.RecoverRequest{}
	command := &cobra.Command{
		Use:   "recover {NODE... | --from-bucket [NODE...]}",
		Short: "Resume partitions that have lost two replicas, or whose disks are older than the bucket",
		Long: "Declare the disks of the named nodes (addresses or IDs) permanently lost, " +
			"and resume each group that has no\n" +
			"quorum without them from its newest surviving log. Without --force, only report what would happen.\n\n" +
			recoverWarning + "\n\nWith --from-bucket: suspend writes, flush, and restart all nodes except the\n" +
			"named ones as a new cluster with the content of the bucket.\n\n" + fromBucketWarning,
		Example: "  qcommit recover --endpoints 10.0.0.1:7400 10.0.0.2:7400 10.0.0.3:7400 --force",
		Args: withUsageHint(func(command *cobra.Command, arguments []string) error {
			if request.FromBucket {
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
				printRecovery(command.OutOrStdout(), response)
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
	return command
}

func printRecovery(output io.Writer, response *pb.RecoverResponse) {
	fmt.Fprintf(output, "Lost nodes: %s\nGroups without a quorum: %d\n",
		strings.Join(response.LostNodeIds, ", "), len(response.Groups))
	for _, group := range response.Groups {
		if group.SurvivorAddress == "" {
			fmt.Fprintf(output, "  %s has no surviving replica; only recover --from-bucket brings it back\n",
				group.Name)
		} else {
			fmt.Fprintf(output, "  %s continues from log index %d on %s\n",
				group.Name, group.LastIndex, group.SurvivorAddress)
		}
	}
	// Voters that have waited for a named node continue without it, although their group is not listed.
	fmt.Fprintln(output, recoverWarning)
}

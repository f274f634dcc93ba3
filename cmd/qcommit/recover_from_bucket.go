package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// leaveTimeout bounds the restart of the called node.
const leaveTimeout = time.Minute

const fromBucketWarning = `Commits and deletes that cannot be flushed are not in the new cluster.
Each node keeps a log that has any as abandoned-wal-*, which qcommit status names and qcommit extract reads.`

// recoverFromBucket makes the nodes leave their cluster, and restores the bucket on them.
func recoverFromBucket(command *cobra.Command, flags *clientFlags, request *pb.RecoverRequest) error {
	ctx, progress := command.Context(), command.ErrOrStderr()
	called, response := flags.connectionFlags, &pb.RecoverResponse{Addresses: flags.endpoints}
	response.LostAddresses = request.LostNodes
	// No endpoint is a member if all nodes have found their disks old, or after an interruption.
	member, err := findMemberEndpoint(ctx, called)
	if member != "" {
		called.endpoints = []string{member}
		response, err = requestAbandonment(ctx, &called, request)
	}
	if err != nil {
		return err
	}
	addresses := strings.Join(response.Addresses, ",")
	fmt.Fprintf(progress, "Nodes of the new cluster: %s\n", addresses)
	for _, group := range response.Groups {
		fmt.Fprintf(progress, "  partition %s cannot flush: %s\n", group.Name, group.Cause)
	}
	fmt.Fprintln(progress, fromBucketWarning)
	if !request.Force {
		return errRecoveryNotForced
	}
	restore := &pb.InitializeRequest{
		Addresses: response.Addresses, Restore: true, AllowMissingData: request.AllowMissingData,
		LostAddresses: response.LostAddresses,
		// Every leader has published its manifest, and the nodes keep the logs of the other partitions.
		DiscardUnpublished: true,
	}
	var restored *pb.InitializeResponse
	if err = waitUntilNodeHasLeft(ctx, called); err == nil {
		restored, err = callAdmin(ctx, &called, pb.AdminClient.Initialize, restore)
	}
	if err != nil {
		arguments := append([]string{"--endpoints", addresses}, response.LostAddresses...)
		if request.AllowMissingData {
			arguments = append(arguments, "--allow-missing-data")
		}
		return fmt.Errorf("the nodes have left their cluster, and init --restore failed: %w; to finish, run "+
			"qcommit recover --from-bucket --force %s", err, strings.Join(arguments, " "))
	}
	printInitWarnings(command, restored)
	return flags.printMessage(command.OutOrStdout(), restored, func() {
		fmt.Fprintf(command.OutOrStdout(), "continuing as cluster %s (generation %d) with %d nodes and %d partitions\n",
			restored.ClusterId, restored.Generation, restored.NodeCount, restored.PartitionCount)
	})
}

// requestAbandonment refuses nodes of the first release, which report no version. They ignore from_bucket, and would
// perform an ordinary recovery.
func requestAbandonment(
	ctx context.Context, member *connectionFlags, request *pb.RecoverRequest,
) (*pb.RecoverResponse, error) {
	status, err := callAdmin(ctx, member, pb.AdminClient.GetStatus, &pb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	for _, node := range status.Nodes {
		if node.Version == "" && !node.IsSilent {
			return nil, fmt.Errorf("node %s reports no version, so it does not support --from-bucket, and nothing was "+
				"changed; start all nodes with the current binary", node.Address)
		}
	}
	return callAdmin(ctx, member, pb.AdminClient.Recover, request)
}

// findMemberEndpoint returns the first endpoint that belongs to a cluster, or "" if all answer and none does.
func findMemberEndpoint(ctx context.Context, flags connectionFlags) (member string, err error) {
	for _, address := range flags.endpoints {
		flags.endpoints = []string{address}
		status, callError := callAdmin(ctx, &flags, pb.AdminClient.GetStatus, &pb.GetStatusRequest{})
		if status.GetClusterId() != "" {
			return address, nil
		}
		err = errors.Join(err, callError)
	}
	return "", err
}

func waitUntilNodeHasLeft(ctx context.Context, flags connectionFlags) error {
	for deadline := time.Now().Add(leaveTimeout); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if member, err := findMemberEndpoint(ctx, flags); member == "" && err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return fmt.Errorf("node %s did not leave its cluster within %s", flags.endpoints[0], leaveTimeout)
}

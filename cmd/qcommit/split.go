package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newSplitCommand) }

func newSplitCommand() *cobra.Command {
	var flags clientFlags
	var sessionID string
	command := &cobra.Command{
		Use:   "split (PARTITION | --session ID)",
		Short: "Divide a partition into two halves",
		Long: "Divide a partition into two halves. PARTITION is any hash in its range, " +
			"such as the one that status prints.\nPartitions never merge, and each active one adds store calls.",
		Example: "  qcommit split 8000000000000001\n  qcommit split --session chat/42",
		Args:    withUsageHint(cobra.MaximumNArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			if sessionID != "" {
				arguments = append(arguments, clustermap.FormatID(uint64(keyspace.HashSessionID(sessionID))))
			}
			if len(arguments) != 1 {
				return errors.New("expected either PARTITION or --session; usage: " + command.UseLine())
			}
			response, err := callAdmin(command.Context(), &flags.connectionFlags, pb.AdminClient.Split,
				&pb.SplitRequest{Hash: arguments[0]})
			if err != nil {
				return err
			}
			return flags.printMessage(command.OutOrStdout(), response, func() {
				fmt.Fprintf(command.OutOrStdout(), "split into partitions %s and %s\n",
					response.LeftFirstHash, response.RightFirstHash)
			})
		},
	}
	flags.register(command)
	flags.removeDefaultTimeout(command)
	command.Flags().StringVar(&sessionID, "session", "", "split the partition that holds this session")
	return command
}

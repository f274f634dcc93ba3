package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
)

func init() { commandConstructors = append(commandConstructors, newStatCommand) }

func newStatCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "stat SESSION",
		Short: "Print the version, index range and metadata of a session",
		Args:  withUsageHint(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				head, err := cluster.Stat(command.Context(), &client.StatRequest{SessionId: arguments[0]})
				if err != nil {
					return err
				}
				updateTime := formatUnixMicroseconds(head.UpdateTime)
				result := map[string]any{
					"version": head.Version, "first_index": head.FirstIndex, "next_index": head.NextIndex,
					"update_time": updateTime, "flushed": head.Flushed,
				}
				if len(head.Metadata) > 0 {
					result["metadata"] = json.RawMessage(head.Metadata)
				}
				const line = "\n%-12s %v"
				lines := addNonzeroField(result, line, "closed", head.Closed) +
					addNonzeroField(result, line, "ttl_ms", head.TtlMs) +
					addNonzeroField(result, line, "writer_epoch", head.WriterEpoch) +
					addNonzeroField(result, line, "sequence", head.Sequence)
				if head.SizeBytes != nil {
					result["size_bytes"] = *head.SizeBytes
					lines += fmt.Sprintf(line, "size_bytes", *head.SizeBytes)
				}
				return flags.printResult(command, result,
					"version      %d\nfirst_index  %d\nnext_index   %d\nupdate_time  %s\nflushed      %t%s%s",
					head.Version, head.FirstIndex, head.NextIndex, updateTime, head.Flushed, lines,
					formatMetadata("\nmetadata     ", head.Metadata, cli.IsTerminal(command.OutOrStdout())))
			})
		},
	}
	flags.register(command)
	return command
}

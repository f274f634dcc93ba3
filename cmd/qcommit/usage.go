package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

func init() { commandConstructors = append(commandConstructors, newGetUsageCommand) }

func newGetUsageCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:     "get-usage [PREFIX]",
		Short:   "Count the sessions with a prefix, and the bytes of their messages",
		Example: "  qcommit get-usage tenant-7/",
		Args:    withUsageHint(cobra.MaximumNArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				request := &client.GetUsageRequest{Prefix: strings.Join(arguments, "")}
				usage, err := cluster.GetUsage(command.Context(), request)
				if err != nil {
					return err
				}
				text := fmt.Sprintf("%d sessions, %d bytes of overhead, %d bytes of messages",
					usage.SessionCount, usage.OverheadBytes, usage.SizeBytes)
				if usage.DamagedSessionCount > 0 {
					text += fmt.Sprintf(", without the bytes of %d damaged sessions", usage.DamagedSessionCount)
				}
				return flags.printResult(command, messagetext.ConvertUsage(usage), "%s", text)
			})
		},
	}
	flags.register(command)
	return command
}

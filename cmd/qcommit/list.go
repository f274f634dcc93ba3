package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

func init() { commandConstructors = append(commandConstructors, newListCommand) }

type listFlags struct {
	clientFlags
	prefix, cursor, order string
	limit                 uint64
}

func newListCommand() *cobra.Command {
	var flags listFlags
	command := &cobra.Command{
		Use:   "list",
		Short: "Print the ID, version, update time and metadata of each session",
		Args:  withUsageHint(cobra.ExactArgs(0)),
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.withClient(func(cluster *client.Client) error { return flags.run(command, cluster) })
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.prefix, "prefix", "", "list only the sessions whose ID starts with this")
	command.Flags().StringVar(&flags.cursor, "cursor", "",
		"continue after an earlier listing, from the cursor in its JSON")
	command.Flags().Uint64Var(&flags.limit, "limit", 0, "print at most this many sessions (default all)")
	command.Flags().StringVar(&flags.order, "order", "id", "id, or recent for the most recently updated session first")
	return command
}

// run prints each page as it arrives, so that its memory does not depend on the session count.
func (f *listFlags) run(command *cobra.Command, cluster *client.Client) error {
	order, err := backend.ParseListOrder(f.order)
	if err != nil {
		return err
	}
	isTerminal := cli.IsTerminal(command.OutOrStdout())
	// The writer keeps its first error for Flush.
	writer := bufio.NewWriter(command.OutOrStdout())
	request := &client.ListRequest{Prefix: f.prefix, Cursor: f.cursor, Order: order}
	if f.isJSON {
		fmt.Fprint(writer, `{"sessions":[`)
	}
	separator := ""
	for remainingCount := cmp.Or(f.limit, math.MaxUint64); remainingCount > 0; {
		request.Limit = uint32(min(remainingCount, backend.MaxListLimit))
		page, err := cluster.List(command.Context(), request)
		if err != nil {
			return err
		}
		for _, session := range page.Sessions {
			updateTime := formatUnixMicroseconds(session.UpdateTime)
			if f.isJSON {
				fmt.Fprintf(writer, `%s{"session_id":%s,"version":%d,"update_time":%q%s}`,
					separator, quoteJSON(session.SessionId), session.Version, updateTime,
					cli.EscapeJSON(command.OutOrStdout(), messagetext.AppendMetadataMember(nil, session.Metadata)))
				separator = ","
			} else {
				fmt.Fprintf(writer, "%s\t%d\t%s%s\n", session.SessionId, session.Version, updateTime,
					formatMetadata("\t", session.Metadata, isTerminal))
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		remainingCount -= uint64(len(page.Sessions))
		request.Cursor = page.Cursor
		if page.Cursor == "" {
			break
		}
	}
	if f.isJSON && request.Cursor != "" {
		fmt.Fprintf(writer, "],\"cursor\":%s}\n", quoteJSON(request.Cursor))
	} else if f.isJSON {
		fmt.Fprintln(writer, "]}")
	}
	return writer.Flush()
}

// formatMetadata returns label and metadata as one field of a line, or "" if metadata is empty.
func formatMetadata(label string, metadata []byte, isTerminal bool) string {
	if len(metadata) == 0 {
		return ""
	}
	// A tab in JSON is insignificant whitespace, and would start another field.
	metadata = bytes.ReplaceAll(metadata, []byte("\t"), []byte(" "))
	line, _ := messagetext.Text.AppendLine([]byte(label), metadata, isTerminal) // Text accepts all bytes.
	return string(line[:len(line)-1])
}

func quoteJSON(text string) []byte {
	quoted, _ := json.Marshal(text) // Every string can be marshaled.
	return quoted
}

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

func init() { commandConstructors = append(commandConstructors, newReadCommand) }

type readFlags struct {
	clientFlags
	limit          uint64
	isFollowing    bool
	hasCommitTimes bool
	encoding       messagetext.Encoding
}

func newReadCommand() *cobra.Command {
	var flags readFlags
	command := &cobra.Command{
		Use:     "read SESSION",
		Short:   "Print the messages of a session, one per line",
		Example: "  qcommit read chat/1\n  qcommit read chat/1 --last-count 10 --follow",
		Args:    withUsageHint(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				return flags.run(command, cluster, arguments[0])
			})
		},
	}
	flags.register(command)
	command.Flags().Uint64("from-index", 0, "start at this index")
	command.Flags().BoolVarP(&flags.isFollowing, "follow", "f", false, "keep printing new messages, as watch does")
	return command
}

// register adds the flags that read and watch share.
func (f *readFlags) register(command *cobra.Command) {
	f.clientFlags.register(command)
	command.Flags().Uint64("last-count", 0, "start this many messages before the end")
	command.Flags().Uint64Var(&f.limit, "limit", 0, "print at most this many messages (default all)")
	command.Flags().BoolVar(&f.hasCommitTimes, "with-commit-times", false,
		"print the commit time and a tab before each message; with --json, add commit_times")
	command.Flags().Var(&f.encoding, "encoding",
		"form of each message (default text; with --json, the first of json, text and base64 that fits)")
}

func (f *readFlags) newRequest(command *cobra.Command, sessionID string) *client.ReadRequest {
	return &client.ReadRequest{
		SessionId: sessionID, Limit: f.limit, WithCommitTimes: f.hasCommitTimes,
		FromIndex: getOptionalUint64(command, "from-index"), LastCount: getOptionalUint64(command, "last-count"),
	}
}

func (f *readFlags) run(command *cobra.Command, cluster *client.Client, sessionID string) error {
	if f.isFollowing {
		watch := watchFlags{readFlags: *f}
		return watch.watchSession(command, cluster, sessionID)
	}
	output := command.OutOrStdout()
	var merged *client.ReadResponse
	for page, err := range cluster.ReadPages(command.Context(), f.newRequest(command, sessionID)) {
		switch {
		case err != nil:
		case !f.isJSON:
			err = f.printLines(output, page)
		case merged == nil:
			merged = page
		default:
			page.Messages, page.FirstIndex = append(merged.Messages, page.Messages...), merged.FirstIndex
			page.CommitTimes = append(merged.CommitTimes, page.CommitTimes...)
			merged = page
		}
		if err != nil {
			return err
		}
	}
	if merged != nil {
		return f.printPage(output, merged, "")
	}
	return nil
}

func (f *readFlags) printLines(output io.Writer, page *client.ReadResponse) error {
	isTerminal, writer := cli.IsTerminal(output), bufio.NewWriterSize(output, 64<<10)
	defer writer.Flush()
	for offset, message := range page.Messages {
		if f.hasCommitTimes {
			fmt.Fprint(writer, formatUnixMicroseconds(page.CommitTimes[offset]), "\t")
		}
		line, err := cmp.Or(f.encoding, messagetext.Text).AppendLine(writer.AvailableBuffer(), message, isTerminal)
		if err != nil {
			return newMessageEncodingError(page, offset, err)
		}
		if _, err := writer.Write(line); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// printPage omits an empty cursor.
func (f *readFlags) printPage(output io.Writer, page *client.ReadResponse, cursor string) (err error) {
	encoding := f.encoding
	if encoding == "" {
		encoding = messagetext.SelectEncoding(page.Messages)
	}
	values := make([]any, len(page.Messages))
	for offset, message := range page.Messages {
		values[offset], err = encoding.FormatValue(message)
		if err != nil {
			return newMessageEncodingError(page, offset, err)
		}
	}
	result := map[string]any{
		"encoding": encoding, "messages": values, "first_index": page.FirstIndex, "next_index": page.NextIndex,
		"version": page.Version, "has_more": page.HasMore,
	}
	for name, isSet := range map[string]bool{"closed": page.Closed, "truncated": page.Truncated} {
		if isSet {
			result[name] = true
		}
	}
	if page.Metadata != nil {
		result["metadata"] = json.RawMessage(cmp.Or(string(page.Metadata), "null"))
	}
	if cursor != "" {
		result["cursor"] = cursor
	}
	if f.hasCommitTimes {
		commitTimes := make([]string, len(page.CommitTimes))
		for offset, commitTime := range page.CommitTimes {
			commitTimes[offset] = formatUnixMicroseconds(commitTime)
		}
		result["commit_times"] = commitTimes
	}
	return cli.PrintJSON(output, result)
}

func newMessageEncodingError(page *client.ReadResponse, offset int, cause error) error {
	return fmt.Errorf("message %d: %w; --encoding base64 prints any message", page.FirstIndex+uint64(offset), cause)
}

package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

func init() { commandConstructors = append(commandConstructors, newCommitCommand) }

type commitFlags struct {
	clientFlags
	file           string
	isEmpty        bool
	commitID       string
	metadata       string
	clearsMetadata bool
	encoding       messagetext.Encoding
	writerFlags
}

func newCommitCommand() *cobra.Command {
	var flags commitFlags
	command := &cobra.Command{
		Use:   "commit SESSION [MESSAGE...]",
		Short: "Append messages to a session, atomically",
		Long: "Append messages to a session, atomically. Each argument is one message. Without any, " +
			"each line of --file or of standard input is one.",
		Example: `  qcommit commit chat/1 '{"role":"user","content":"Hello"}'
  qcommit commit chat/1 --truncate-from 0 --expected-version 7 < summary.jsonl
  qcommit commit turn/1 --empty --acquire-writer --ttl 24h
  qcommit commit chat/1 --empty --trim-before 100
  qcommit commit chat/1 --empty --metadata '{"title":"Trip to Oslo"}'`,
		Args: withUsageHint(cobra.MinimumNArgs(1)),
		RunE: flags.run,
	}
	flags.register(command)
	command.Annotations[cli.DataArgumentsAnnotation] = ""
	command.Flags().StringVar(&flags.file, "file", "", "read one message per line from this file; - is standard input")
	command.Flags().BoolVar(&flags.isEmpty, "empty", false,
		"commit no messages: only create the session, or apply the other flags")
	command.Flags().Var(&flags.encoding, "encoding",
		"form of each message (default text for arguments, json for lines)")
	command.Flags().StringVar(&flags.commitID, "commit-id", "",
		"ID that makes a repetition return the first result (default generated)")
	command.Flags().Uint64("expected-version", 0,
		"fail unless the session has this version; 0 means that it does not exist")
	command.Flags().Uint64("truncate-from", 0, "first remove the messages from this index on")
	command.Flags().Uint64("trim-before", 0, "also remove the messages before this index")
	command.Flags().StringVar(&flags.metadata, "metadata", "", "replace the session's metadata with this `JSON` value")
	command.Flags().BoolVar(&flags.clearsMetadata, "clear-metadata", false, "remove the session's metadata")
	flags.registerWriterFlags(command)
	command.MarkFlagsMutuallyExclusive("metadata", "clear-metadata")
	return command
}

func (f *commitFlags) run(command *cobra.Command, arguments []string) error {
	var metadata []byte
	if f.metadata != "" || f.clearsMetadata {
		metadata = []byte(f.metadata)
	}
	messages, err := f.loadMessages(command, arguments[1:])
	if err != nil {
		return err
	}
	request := &client.CommitRequest{
		SessionId: arguments[0], Messages: messages, CommitId: f.commitID, Metadata: metadata,
		ExpectedVersion: getOptionalUint64(command, "expected-version"),
		TruncateFrom:    getOptionalUint64(command, "truncate-from"),
		TrimBefore:      getOptionalUint64(command, "trim-before"),
	}
	if err := f.setWriterFields(command, request); err != nil {
		return err
	}
	return f.withClient(func(cluster *client.Client) error {
		response, err := cluster.Commit(command.Context(), request)
		if err != nil {
			return err
		}
		result := map[string]any{
			"version": response.Version, "first_index": response.FirstIndex, "next_index": response.NextIndex,
			"commit_time": formatUnixMicroseconds(response.CommitTime),
		}
		suffix := addNonzeroField(result, ", %s %v", "writer_epoch", response.WriterEpoch) +
			addNonzeroField(result, ", %s %v", "duplicate", response.Duplicate)
		return f.printResult(command, result, "committed version %d: first_index %d, next_index %d%s",
			response.Version, response.FirstIndex, response.NextIndex, suffix)
	})
}

func (f *commitFlags) loadMessages(command *cobra.Command, arguments []string) (messages [][]byte, err error) {
	if len(arguments) > 0 && (f.file != "" || f.isEmpty) || f.file != "" && f.isEmpty {
		return nil, errors.New("MESSAGE arguments, --file and --empty are mutually exclusive")
	}
	for index, argument := range arguments {
		message, err := cmp.Or(f.encoding, messagetext.Text).Parse([]byte(argument))
		if err != nil {
			return nil, fmt.Errorf("message argument %d: %w", index+1, err)
		}
		messages = append(messages, message)
	}
	if len(arguments) == 0 && !f.isEmpty && (f.file != "" || !cli.IsTerminal(command.InOrStdin())) {
		messages, err = f.readMessages(command)
	}
	if err == nil && len(messages) == 0 && !f.isEmpty {
		err = errors.New("no messages: pass them as arguments, with --file or on standard input, or pass --empty")
	}
	return messages, err
}

func (f *commitFlags) readMessages(command *cobra.Command) (messages [][]byte, err error) {
	name, input := "stdin", command.InOrStdin()
	if f.file != "" && f.file != "-" {
		file, err := os.Open(f.file)
		if err != nil {
			return nil, fmt.Errorf("--file: %w", err)
		}
		defer file.Close()
		name, input = f.file, file
	}
	encoding, size := cmp.Or(f.encoding, messagetext.JSON), 0
	err = messagetext.ReadLines(name, input, func(_ int, line []byte) error {
		message, err := encoding.Parse(line)
		if err != nil {
			return fmt.Errorf("%w; --encoding is %s, and --encoding text accepts any line", err, encoding)
		}
		messages, size = append(messages, bytes.Clone(message)), size+len(message)
		if len(messages) > backend.MaxMessageCount || size > backend.MaxCommitSize {
			return fmt.Errorf("%w; `qcommit import` loads a file of any size", backend.ValidateMessages(messages))
		}
		return nil
	})
	return messages, err
}

package main

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
)

func init() { commandConstructors = append(commandConstructors, newDeleteCommand) }

type deleteFlags struct {
	clientFlags
	prefix   string
	isDryRun bool
	commitID string
	// isConfirmed comes from the command line only.
	isConfirmed bool
}

func newDeleteCommand() *cobra.Command {
	var flags deleteFlags
	command := &cobra.Command{
		Use:     "delete {SESSION | --prefix PREFIX}",
		Short:   "Delete a session, or all sessions with a prefix",
		Example: "  qcommit delete chat/1\n  qcommit delete --prefix tenant-7/ --dry-run",
		Args:    withUsageHint(flags.validate),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				if len(arguments) == 1 {
					return flags.deleteSession(command, cluster, arguments[0])
				}
				return flags.deletePrefix(command, cluster)
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.prefix, "prefix", "", "delete every session whose ID starts with this; not atomic")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "with --prefix, print the sessions and delete nothing")
	command.Flags().Bool("yes", false, "with --prefix on a terminal, do not ask for confirmation")
	command.Flags().StringVar(&flags.commitID, "commit-id", "",
		"ID that makes a repetition return the first result (default generated)")
	command.Flags().Uint64("expected-version", 0, "fail unless the session has this version")
	registerWriterEpoch(command)
	return command
}

// validate runs before the environment is applied, so a QCOMMIT_PREFIX that was set for another
// command never selects sessions to delete.
func (f *deleteFlags) validate(command *cobra.Command, arguments []string) error {
	f.isConfirmed, _ = command.Flags().GetBool("yes")
	switch {
	case len(arguments) > 1 || (len(arguments) == 1) == (f.prefix != ""):
		return errors.New("expected either one SESSION or a nonempty --prefix")
	case f.prefix != "" && (f.commitID != "" || command.Flags().Changed("expected-version")):
		return errors.New("--commit-id and --expected-version apply to one SESSION, not to --prefix")
	case f.prefix != "" && command.Flags().Changed("writer-epoch"):
		return errors.New("--writer-epoch applies to one SESSION, not to --prefix")
	}
	return nil
}

func (f *deleteFlags) deleteSession(command *cobra.Command, cluster *client.Client, sessionID string) error {
	if f.isDryRun {
		return errors.New("--dry-run requires --prefix; `qcommit stat` shows one session")
	}
	writerEpoch, err := getPositiveUint64(command, "writer-epoch")
	if err != nil {
		return err
	}
	response, err := cluster.Delete(command.Context(), &client.DeleteRequest{
		SessionId: sessionID, CommitId: f.commitID, ExpectedVersion: getOptionalUint64(command, "expected-version"),
		WriterEpoch: writerEpoch,
	})
	if err != nil {
		return err
	}
	format := "session %q does not exist"
	if response.Deleted {
		format = "deleted session %q"
	}
	return f.printResult(command, map[string]any{"deleted": response.Deleted}, format, sessionID)
}

func (f *deleteFlags) deletePrefix(command *cobra.Command, cluster *client.Client) (err error) {
	request := &client.DeletePrefixRequest{Prefix: f.prefix, DryRun: f.isDryRun}
	switch {
	case f.isDryRun && !f.isJSON:
		return f.printMatchingSessions(command, cluster)
	case !f.isDryRun && !f.isConfirmed && cli.IsTerminal(command.InOrStdin()):
		request.Cursor, err = f.confirmPrefix(command, cluster)
		if err != nil {
			return err
		}
	}
	total, err := cluster.DeletePrefix(command.Context(), request)
	if err != nil {
		return err
	}
	result := map[string]any{
		"matched_count": total.MatchedCount, "deleted_count": total.DeletedCount,
		"skipped_count": total.SkippedCount, "dry_run": f.isDryRun,
	}
	err = f.printResult(command, result, "deleted %d sessions", total.DeletedCount)
	if err != nil || total.SkippedCount == 0 || f.isDryRun {
		return err
	}
	return fmt.Errorf("%d sessions remain, because they were created or truncated after the start; "+
		"stop their writers and repeat the command", total.SkippedCount)
}

// confirmPrefix returns the cursor that deletes the sessions whose count the user has confirmed.
func (f *deleteFlags) confirmPrefix(command *cobra.Command, cluster *client.Client) (string, error) {
	count, err := cluster.DeletePrefix(command.Context(), &client.DeletePrefixRequest{Prefix: f.prefix, DryRun: true})
	if err != nil || count.MatchedCount == 0 {
		return count.GetStartCursor(), err
	}
	fmt.Fprintf(command.ErrOrStderr(), "This permanently deletes %d sessions whose IDs start with %q.\n",
		count.MatchedCount, f.prefix)
	isConfirmed := promptForConfirmation(command)
	if !isConfirmed {
		return "", errors.New("nothing was deleted; --dry-run prints the sessions")
	}
	return count.StartCursor, nil
}

func (f *deleteFlags) printMatchingSessions(command *cobra.Command, cluster *client.Client) error {
	writer := bufio.NewWriter(command.OutOrStdout())
	count := 0
	for session, err := range cluster.ListAll(command.Context(), f.prefix) {
		if err != nil {
			return errors.Join(err, writer.Flush())
		}
		count++
		fmt.Fprintln(writer, session.SessionId)
	}
	fmt.Fprintf(writer, "dry run: would delete %d sessions\n", count)
	return writer.Flush()
}

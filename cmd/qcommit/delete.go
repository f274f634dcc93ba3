package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

func init() { commandConstructors = append(commandConstructors, newDeleteCommand) }

// deleteParallelism bounds the concurrent deletes of --prefix.
const deleteParallelism = 2048

type deleteFlags struct {
	clientFlags
	prefix   string
	isDryRun bool
	commitID string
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
	command.Flags().StringVar(&flags.commitID, "commit-id", "",
		"ID that makes a repetition return the first result (default generated)")
	command.Flags().Uint64("expected-version", 0, "fail unless the session has this version")
	return command
}

// validate runs before the environment is applied, so a QCOMMIT_PREFIX that was set for another
// command never selects sessions to delete.
func (f *deleteFlags) validate(command *cobra.Command, arguments []string) error {
	switch {
	case len(arguments) > 1 || (len(arguments) == 1) == (f.prefix != ""):
		return errors.New("expected either one SESSION or a nonempty --prefix")
	case f.prefix != "" && (f.commitID != "" || command.Flags().Changed("expected-version")):
		return errors.New("--commit-id and --expected-version apply to one SESSION, not to --prefix")
	}
	return nil
}

func (f *deleteFlags) deleteSession(command *cobra.Command, cluster *client.Client, sessionID string) error {
	if f.isDryRun {
		return errors.New("--dry-run requires --prefix; `qcommit stat` shows one session")
	}
	response, err := cluster.Delete(command.Context(), &client.DeleteRequest{
		SessionId: sessionID, CommitId: f.commitID, ExpectedVersion: getOptionalUint64(command, "expected-version"),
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

func (f *deleteFlags) deletePrefix(command *cobra.Command, cluster *client.Client) error {
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(deleteParallelism)
	writer := bufio.NewWriter(command.OutOrStdout())
	var (
		matchedCount int64
		deletedCount atomic.Int64
		listError    error
	)
	for session, err := range cluster.ListAll(ctx, f.prefix) {
		listError = cmp.Or(err, ctx.Err())
		if listError != nil {
			break
		}
		matchedCount++
		if !f.isDryRun {
			group.Go(func() error {
				response, err := cluster.Delete(ctx, &client.DeleteRequest{SessionId: session.SessionId})
				if response.GetDeleted() {
					deletedCount.Add(1)
				}
				return err
			})
		} else if !f.isJSON {
			fmt.Fprintln(writer, session.SessionId)
		}
	}
	if err := cmp.Or(group.Wait(), listError, writer.Flush()); err != nil {
		return fmt.Errorf("after deleting at least %d sessions: %w", deletedCount.Load(), err)
	}
	result := map[string]any{"matched_count": matchedCount, "deleted_count": deletedCount.Load(), "dry_run": f.isDryRun}
	if f.isDryRun {
		return f.printResult(command, result, "dry run: would delete %d sessions", matchedCount)
	}
	return f.printResult(command, result, "deleted %d sessions", deletedCount.Load())
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/platform/disk"
)

func init() { commandConstructors = append(commandConstructors, newWatchCommand) }

type watchFlags struct {
	readFlags
	cursor, cursorPath          string
	hasMetadata, hasTruncations bool
	prefix                      string
	skipsExisting               bool
}

func newWatchCommand() *cobra.Command {
	var flags watchFlags
	command := &cobra.Command{
		Use:   "watch (SESSION | --prefix PREFIX)",
		Short: "Print a session's messages, or the changed sessions of a prefix, as they are committed",
		Example: "  qcommit watch chat/1 --last-count 10\n  qcommit watch chat/1 --json --cursor-file chat.cursor\n" +
			"  qcommit watch --prefix tenant-7/ --json --cursor-file tenant-7.cursor",
		Args: withUsageHint(flags.validateArguments),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				if len(arguments) == 0 {
					return flags.watchPrefix(command, cluster)
				}
				return flags.watchSession(command, cluster, arguments[0])
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.cursor, "cursor", "", "resume after the page with this cursor")
	command.Flags().StringVar(&flags.cursorPath, "cursor-file", "",
		"resume from this file if it exists, and save the cursor there after each printed page")
	command.Flags().BoolVar(&flags.hasMetadata, "with-metadata", false,
		"with --json, print the metadata in the first page and after each change")
	command.Flags().BoolVar(&flags.hasTruncations, "with-truncations", false,
		"with --json, continue after a truncation with a page that has \"truncated\": true")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "print the changes of all sessions with this prefix")
	command.Flags().BoolVar(&flags.skipsExisting, "skip-existing", false,
		"with --prefix and without a cursor, print only later changes")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	for _, name := range []string{
		"last-count", "limit", "with-commit-times", "encoding", "with-metadata", "with-truncations",
	} {
		command.MarkFlagsMutuallyExclusive("prefix", name)
	}
	return command
}

func (f *watchFlags) validateArguments(command *cobra.Command, arguments []string) error {
	switch {
	case command.Flags().Changed("prefix"):
		return cobra.ExactArgs(0)(command, arguments)
	case f.skipsExisting:
		return errors.New("--skip-existing requires --prefix")
	case (f.hasMetadata || f.hasTruncations) && !f.isJSON:
		return errors.New("--with-metadata and --with-truncations require --json")
	}
	return cobra.ExactArgs(1)(command, arguments)
}

// watchPrefix prints a line for each page with --json, and otherwise one for each change.
func (f *watchFlags) watchPrefix(command *cobra.Command, cluster *client.Client) error {
	ctx := command.Context()
	cursor, err := f.loadCursor()
	if err != nil {
		return err
	}
	request := &client.WatchPrefixRequest{Prefix: f.prefix, Cursor: cursor, SkipExisting: f.skipsExisting}
	for page, err := range cluster.WatchPrefix(ctx, request) {
		if err != nil && ctx.Err() != nil {
			return nil // A signal is the normal end of a watch.
		} else if err != nil {
			return err
		}
		if page.DeletesMissing {
			fmt.Fprintln(command.ErrOrStderr(),
				"warning: some deletes since the cursor are no longer known; compare with qcommit list")
		}
		if _, err := command.OutOrStdout().Write(f.formatChanges(page)); err != nil {
			return err
		}
		if err := f.saveCursor(page.Cursor); err != nil {
			return err
		}
	}
	return nil
}

func (f *watchFlags) formatChanges(page *client.WatchPrefixResponse) (text []byte) {
	if f.isJSON {
		return append(messagetext.AppendChanges(nil, page), '\n')
	}
	for _, change := range page.Changes {
		state := "changed"
		if change.Deleted {
			state = "deleted"
		} else if change.Closed {
			state = "closed"
		}
		text = fmt.Appendf(text, "%s\t%d\t%s\n", state, change.Version, change.SessionId)
	}
	return text
}

func (f *watchFlags) watchSession(command *cobra.Command, cluster *client.Client, sessionID string) error {
	ctx, output := command.Context(), command.OutOrStdout()
	cursor, err := f.loadCursor()
	if err != nil {
		return err
	}
	request := f.newRequest(command, sessionID)
	request.WithMetadata, request.WithTruncations = f.hasMetadata, f.hasTruncations
	if cursor == "" && f.cursorPath != "" && request.GetFromIndex() == 0 {
		cursor, err = f.saveStartCursor(ctx, cluster, request)
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	for page, err := range cluster.WatchFromCursor(ctx, request, cursor) {
		switch {
		case err != nil && ctx.Err() != nil:
			return nil // A signal is the normal end of a watch.
		case err != nil:
		case f.isJSON:
			err = f.printPage(output, page, client.FormatCursor(sessionID, page))
		default:
			err = f.printLines(output, page)
		}
		if err != nil {
			return err
		}
		if err := f.saveCursor(client.FormatCursor(sessionID, page)); err != nil {
			return err
		}
	}
	return nil
}

// saveStartCursor saves and returns the position before the first message of request, so that a later run does not
// apply --last-count again.
func (f *watchFlags) saveStartCursor(
	ctx context.Context, cluster *client.Client, request *client.ReadRequest,
) (string, error) {
	page, err := cluster.Read(ctx,
		&client.ReadRequest{SessionId: request.SessionId, LastCount: request.LastCount, Limit: 1})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return "", err
	}
	cursor := client.FormatCursor(request.SessionId, &client.ReadResponse{
		RewriteVersion: page.GetRewriteVersion(), NextIndex: page.GetFirstIndex(), ClusterId: page.GetClusterId(),
	})
	return cursor, f.saveCursor(cursor)
}

func (f *watchFlags) loadCursor() (string, error) {
	if f.cursorPath == "" {
		return f.cursor, nil
	}
	content, err := os.ReadFile(f.cursorPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("read --cursor-file: %w", err)
	}
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")), nil
}

func (f *watchFlags) saveCursor(cursor string) error {
	if f.cursorPath == "" {
		return nil
	}
	directory := disk.NewUnlockedFS(filepath.Dir(f.cursorPath))
	if err := disk.WriteFileAtomically(directory, filepath.Base(f.cursorPath), []byte(cursor+"\n")); err != nil {
		return fmt.Errorf("save --cursor-file: %w", err)
	}
	return nil
}

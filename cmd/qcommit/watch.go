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
	"github.com/qcommit/qcommit/internal/platform/disk"
)

func init() { commandConstructors = append(commandConstructors, newWatchCommand) }

type watchFlags struct {
	readFlags
	cursor, cursorPath string
}

func newWatchCommand() *cobra.Command {
	var flags watchFlags
	command := &cobra.Command{
		Use:     "watch SESSION",
		Short:   "Print a session's messages as they are committed, and resume from a cursor",
		Example: "  qcommit watch chat/1 --last-count 10\n  qcommit watch chat/1 --json --cursor-file chat.cursor",
		Args:    withUsageHint(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				return flags.watchSession(command, cluster, arguments[0])
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.cursor, "cursor", "", "resume after the page with this cursor")
	command.Flags().StringVar(&flags.cursorPath, "cursor-file", "",
		"resume from this file if it exists, and save the cursor there after each printed page")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	return command
}

func (f *watchFlags) watchSession(command *cobra.Command, cluster *client.Client, sessionID string) error {
	ctx, output := command.Context(), command.OutOrStdout()
	cursor, err := f.loadCursor()
	if err != nil {
		return err
	}
	request := f.newRequest(command, sessionID)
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

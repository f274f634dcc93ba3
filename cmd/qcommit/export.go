package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/transfer/backup"
	"github.com/qcommit/qcommit/internal/transfer/exporter"
)

func init() { commandConstructors = append(commandConstructors, newExportCommand) }

type exportFlags struct {
	retryingStoreFlags
	feed                                                    feedFlags
	prefix, encoding, format, outputDirectory, resumeCursor string
	shard                                                   bucket.Shard
}

func newExportCommand() *cobra.Command {
	var flags exportFlags
	command := &cobra.Command{
		Use:   "export --store URL",
		Short: "Print every published commit, or the changes since a cursor, from the bucket alone",
		Long: `Print one JSON line for each published commit with live messages.
No node is needed, and a cluster may be running.

The lines of a session are consecutive and in order. A commit uses base64 if any of its messages is not
single-line JSON. Run "qcommit flush" first to include the newest commits. Progress goes to standard error.

A damaged session is skipped and named on standard error. All others are exported, and the exit status is 1.

With --cursor-file it is a change feed: each run exports the commits and deletes since the previous one, at least
once. It skips nothing: damage stops its partition with an error.`,
		Example: "  qcommit export --store s3://bucket/qcommit > sessions.jsonl\n  qcommit export --store " +
			"s3://bucket/qcommit --prefix tenant-7/ --output-dir sessions\n  qcommit export --store " +
			"s3://bucket/qcommit --cursor-file feed.cursor --output-dir changes --follow",
		Args: withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.register(command)
	flags.feed.register(command)
	command.Flags().StringVar(&flags.format, "format", string(exporter.JSONLines), "jsonl or parquet")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "export only the sessions whose ID starts with this")
	command.Flags().StringVar(&flags.encoding, "encoding", string(messagetext.JSON),
		"json where possible, or base64 for every commit")
	command.Flags().StringVar(&flags.outputDirectory, "output-dir", "",
		"write one file per session to this new or empty directory; with --cursor-file, one file per batch")
	command.Flags().StringVar(&flags.resumeCursor, "resume", "", "continue with the cursor of an interrupted export")
	command.Flags().Func("shard", "export one of COUNT disjoint parts of the sessions: `INDEX/COUNT`, from 0/COUNT on",
		func(text string) (err error) {
			flags.shard, err = bucket.ParseShard(text)
			return err
		})
	return command
}

func (f *exportFlags) run(command *cobra.Command) error {
	encoding := messagetext.Encoding(f.encoding)
	if encoding != messagetext.JSON && encoding != messagetext.Base64 {
		return fmt.Errorf("--encoding is %q; expected json or base64", f.encoding)
	}
	if err := f.validateFlags(command); err != nil {
		return err
	}
	cursor, err := f.parseResumeCursor()
	if err != nil {
		return err
	}
	store, err := f.openStore(command)
	if err != nil {
		return err
	}
	errorOutput := command.ErrOrStderr()
	options := exporter.Options{
		Prefix: f.prefix, ForcesBase64: encoding == messagetext.Base64, Progress: &exporter.Progress{}, Shard: f.shard,
		Cursor: cursor, BackupID: f.backupID,
		OnSkip:     func(sessionID string, damage error) { printSkippedSession(errorOutput, sessionID, damage) },
		OnOutdated: func(sessionID string) { printOutdatedSession(errorOutput, sessionID) },
	}
	if f.feed.cursorPath != "" {
		return f.runFeed(command, store, options)
	}
	return f.runSnapshot(command, store, options)
}

// parseResumeCursor returns nil without --resume. It replaces "latest" in f.backupID by the cursor's backup.
func (f *exportFlags) parseResumeCursor() (cursor *bucket.ExportCursor, err error) {
	if f.resumeCursor != "" {
		if cursor, err = bucket.ParseExportCursor(f.resumeCursor); err != nil {
			return nil, fmt.Errorf("--resume: %w", err)
		}
		if f.backupID == backup.LatestID && cursor.Source.BackupID != "" {
			f.backupID = cursor.Source.BackupID
		}
	}
	return cursor, nil
}

func (f *exportFlags) runSnapshot(command *cobra.Command, store objstore.Store, options exporter.Options) (err error) {
	var output interface {
		exporter.Output
		io.Closer
	} = exporter.NewStreamOutput(command.OutOrStdout())
	if f.outputDirectory != "" && options.Cursor != nil {
		output = exporter.ResumeDirectoryOutput(f.outputDirectory)
	} else if f.outputDirectory != "" {
		output, err = exporter.NewDirectoryOutput(f.outputDirectory)
		if err != nil {
			return fmt.Errorf("--output-dir: %w", err)
		}
	}
	progress := options.Progress
	describeProgress := func() string {
		return fmt.Sprintf("%d sessions, %d commits, %s", progress.SessionCount.Load(), progress.CommitCount.Load(),
			statusview.FormatBytes(float64(progress.WrittenBytes.Load())))
	}
	stopProgress := startProgress(command.ErrOrStderr(), func() string {
		if f.prefix != "" {
			return describeProgress()
		}
		return fmt.Sprintf("%s (about %d%%)", describeProgress(), progress.Percent.Load())
	})
	resumeAdvice := "append its output"
	if exporter.Format(f.format) == exporter.Parquet {
		resumeAdvice = "write its output to another file"
		err = exporter.ExportParquet(command.Context(), store, command.OutOrStdout(), options)
	} else {
		err = exporter.Export(command.Context(), store, output, options)
	}
	stopProgress()
	if err == nil && len(f.outdatedPartitions) > 0 {
		err = fmt.Errorf("%w: backup %s lacks flushed commits or deletes", exporter.ErrOutdated, f.backupID)
	}
	isFinished := err == nil || errors.Is(err, bucket.ErrDamageSkipped) || errors.Is(err, exporter.ErrOutdated)
	if closeError := output.Close(); closeError != nil {
		err, isFinished = closeError, false
	}
	hasOutput := progress.WrittenBytes.Load() > 0
	if isFinished {
		fmt.Fprintln(command.ErrOrStderr(), "exported", describeProgress())
	} else if interruption, isResumable := errors.AsType[*bucket.InterruptedError](err); isResumable && hasOutput {
		err = fmt.Errorf("%w\nthe output is incomplete; to get the rest, repeat the command with --resume %s "+
			"and %s", err, interruption.Cursor, resumeAdvice)
	} else if hasOutput {
		err = errors.Join(err, errors.New("the output is incomplete"))
	}
	return err
}

func printSkippedSession(output io.Writer, sessionID string, damage error) {
	if sessionID == "" {
		fmt.Fprintf(output, "skipped sessions whose IDs are unreadable: %v\n", damage)
	} else {
		fmt.Fprintf(output, "skipped session %q: %v\n", sessionID, damage)
	}
}

func printOutdatedSession(output io.Writer, sessionID string) {
	fmt.Fprintf(output, "outdated session %q: no manifest has its last commits or its delete\n", sessionID)
}

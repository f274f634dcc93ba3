package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/transfer/exporter"
)

// feedFlags are the flags of export that make it a change feed.
type feedFlags struct {
	cursorPath            string
	follows, allowsResync bool
	lastBatch             int64
	pollInterval          time.Duration
}

func (f *feedFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.cursorPath, "cursor-file", "",
		"export the commits and deletes since the last run with this `FILE`; also writes FILE.sessions")
	flags.BoolVar(&f.follows, "follow", false, "with --cursor-file, keep exporting new changes")
	flags.DurationVar(&f.pollInterval, "poll-interval", 5*time.Second, "pause of --follow between reads of the bucket")
	flags.Int64Var(&f.lastBatch, "last-batch", 0,
		"with --cursor-file, the `NUMBER` of the last batch of which the consumer has taken a record, or 0 if none")
	flags.BoolVar(&f.allowsResync, "resync", false,
		"with --cursor-file, export a restored or recovered partition again from the start instead of failing")
}

// validateFlags refuses the flags that would have no effect.
func (f *exportFlags) validateFlags(command *cobra.Command) error {
	isFeed, isParquet := f.feed.cursorPath != "", exporter.Format(f.format) == exporter.Parquet
	switch {
	case !isParquet && exporter.Format(f.format) != exporter.JSONLines:
		return fmt.Errorf("--format is %q; expected jsonl or parquet", f.format)
	case !isFeed && (f.feed.follows || f.feed.allowsResync):
		return errors.New("--follow and --resync require --cursor-file")
	case !isFeed && command.Flags().Changed("last-batch"):
		return errors.New("--last-batch requires --cursor-file")
	case f.feed.lastBatch < 0:
		return fmt.Errorf("--last-batch is %d; expected at least 0", f.feed.lastBatch)
	case !f.feed.follows && command.Flags().Changed("poll-interval"):
		return errors.New("--poll-interval requires --follow")
	case f.feed.pollInterval <= 0:
		return fmt.Errorf("--poll-interval is %v; expected more than 0", f.feed.pollInterval)
	case isFeed && (f.resumeCursor != "" || f.backupID != ""):
		return errors.New("--cursor-file cannot be combined with --resume or --backup")
	case isFeed && isParquet && f.outputDirectory == "":
		return errors.New("--format parquet with --cursor-file requires --output-dir, which gets one file per batch")
	case !isFeed && isParquet && f.outputDirectory != "":
		return errors.New("--format parquet without --cursor-file writes to standard output; omit --output-dir")
	}
	return nil
}

func (f *exportFlags) runFeed(command *cobra.Command, store objstore.Store, options exporter.Options) error {
	ctx, runtime := command.Context(), sched.NewSystemRuntime()
	feedOptions := exporter.FeedOptions{
		Options: options, CursorPath: f.feed.cursorPath, OutputDirectory: f.outputDirectory,
		Stream: command.OutOrStdout(), Format: exporter.Format(f.format), AllowsResync: f.feed.allowsResync,
	}
	if command.Flags().Changed("last-batch") {
		feedOptions.LastBatch = &f.feed.lastBatch
	}
	feed, err := exporter.OpenFeed(runtime, store, feedOptions)
	if err != nil {
		return err
	}
	describeProgress := func() string {
		progress := options.Progress
		return fmt.Sprintf("%d commits, %d deletes, %s", progress.CommitCount.Load(), progress.DeleteCount.Load(),
			statusview.FormatBytes(float64(progress.WrittenBytes.Load())))
	}
	exportChanges := func() error {
		defer startProgress(command.ErrOrStderr(), describeProgress)()
		return feed.ExportChanges(ctx)
	}
	err = feed.CheckPublication(ctx)
	if err == nil {
		err = exportChanges()
	}
	for f.feed.follows && err == nil {
		err = sched.Sleep(ctx, runtime, f.feed.pollInterval)
		if err == nil {
			err = exportChanges()
		}
	}
	if f.feed.follows && errors.Is(err, context.Canceled) {
		err = nil
	}
	if err == nil {
		fmt.Fprintln(command.ErrOrStderr(), "exported", describeProgress())
	}
	return cmp.Or(addFeedAdvice(err), feed.Close())
}

func addFeedAdvice(err error) error {
	var advice string
	switch {
	case err == nil:
		return nil
	case errors.Is(err, bucket.ErrOtherCluster):
		advice = "check --store; for this cluster, start with a new cursor file and an empty destination"
	case errors.Is(err, exporter.ErrLastBatchRequired):
		advice = "nothing was skipped; repeat the command with --last-batch and the batch number of the last record " +
			"that the consumer has taken"
	case errors.Is(err, bucket.ErrHistoryReplaced):
		advice = "the destination can have changes that the cluster has lost; repeat the command with --resync to " +
			"export the affected partitions again, with a delete for each session that they lack"
	case tree.IsDamage(err):
		advice = "nothing was skipped; run \"qcommit verify\", restore the damaged objects or delete, trim or " +
			"replace their sessions, and repeat the command"
	default:
		advice = "nothing was skipped; the next run continues at the cursor"
	}
	return fmt.Errorf("%w\n%s", err, advice)
}

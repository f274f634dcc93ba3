package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/transfer/backup"
)

func init() { commandConstructors = append(commandConstructors, newBackupCommand) }

const repositoryUsage = "`URL` of the backups: the --to of qcommit backup"

// backupFlags holds the flags of the backup commands that need no node.
type backupFlags struct {
	outageFlags
	sourceFlagName, sourceURL, targetURL string
	isJSON, isWorker                     bool
}

func (f *backupFlags) register(command *cobra.Command, sourceFlagName, sourceUsage string) {
	f.outageFlags.register(command)
	f.sourceFlagName = sourceFlagName
	command.Args = withUsageHint(cobra.NoArgs)
	command.Flags().StringVar(&f.sourceURL, sourceFlagName, "", sourceUsage)
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON")
}

func (f *backupFlags) openSource(command *cobra.Command) (*bucket.RetryingStore, error) {
	return f.openRetryingStore(command, f.sourceFlagName, f.sourceURL)
}

// registerCopy adds the flags that runCopy needs.
func (f *backupFlags) registerCopy(command *cobra.Command, targetUsage string) {
	command.Flags().StringVar(&f.targetURL, "to", "", targetUsage)
	command.Flags().BoolVar(&f.isWorker, "worker", false,
		"share the work of the same command without --worker, which alone completes the copy")
}

type copyFunc func(
	source, target objstore.Store, options backup.CopyOptions, progress *backup.Progress,
) (backup.Summary, error)

// runCopy runs a backup or a restore with progress, and prints its result.
func (f *backupFlags) runCopy(command *cobra.Command, copyStore copyFunc) (backup.Summary, error) {
	source, sourceError := f.openSource(command)
	target, targetError := f.openRetryingStore(command, "to", f.targetURL)
	if err := errors.Join(sourceError, targetError); err != nil {
		return backup.Summary{}, err
	}
	var progress backup.Progress
	describeTransfers := func() string {
		return fmt.Sprintf("%d objects and %s copied, %s verified", progress.CopiedObjectCount.Load(),
			statusview.FormatBytes(float64(progress.CopiedBytes.Load())),
			statusview.FormatBytes(float64(progress.VerifiedBytes.Load())))
	}
	stopProgress := startProgress(command.ErrOrStderr(), func() string {
		if count := progress.RemainingTaskCount.Load(); count > 0 || progress.PartitionCount.Load() == 0 {
			return fmt.Sprintf("%d tasks remain, %s", count, describeTransfers())
		}
		return fmt.Sprintf("%d of %d partitions, %s",
			progress.FinishedPartitionCount.Load(), progress.PartitionCount.Load(), describeTransfers())
	})
	options := backup.CopyOptions{IsWorker: f.isWorker}
	options.CopyInStore = func(ctx context.Context, key string, size int64) error {
		return objstore.CopyObject(ctx, source.Store, target.Store, key, size)
	}
	summary, err := copyStore(source, target, options, &progress)
	stopProgress()
	if err != nil {
		return summary, err
	}
	if f.isWorker && f.isJSON {
		return summary, cli.PrintJSON(command.OutOrStdout(),
			map[string]int64{"copied_bytes": progress.CopiedBytes.Load()})
	} else if f.isWorker {
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s; the command without --worker completes the copy\n",
			describeTransfers())
		return summary, err
	}
	for _, problem := range slices.Concat(summary.Problems, summary.OutdatedPartitions, summary.OtherProblems) {
		fmt.Fprintln(command.ErrOrStderr(), problem)
	}
	for _, key := range summary.RepairedKeys {
		fmt.Fprintf(command.ErrOrStderr(), "repaired %s, which was missing or corrupt in the target\n", key)
	}
	if f.isJSON {
		return summary, cli.PrintJSON(command.OutOrStdout(), struct {
			backup.Summary
			CopiedBytes int64 `json:"copied_bytes"`
		}{summary, progress.CopiedBytes.Load()})
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "backup %s holds %s; %s\n",
		summary.ID, statusview.FormatBytes(float64(summary.StoredBytes)), describeTransfers())
	return summary, err
}

func newBackupCommand() *cobra.Command {
	var flags backupFlags
	var options backup.CreateOptions
	command := &cobra.Command{
		Use:   "backup --store URL --to URL",
		Short: "Make, list, prune and restore incremental backups of the bucket",
		Long: `Copy the published state of a cluster to another bucket or prefix, and verify the copy.

The cluster may be running. Only new objects are copied, so repeating the command also resumes an
interrupted backup. Run "qcommit flush" first to include the newest commits.`,
		Example: "  qcommit backup --store s3://bucket/qcommit --to s3://backups/qcommit",
		RunE: func(command *cobra.Command, _ []string) error {
			createBackup := func(
				source, target objstore.Store, copyOptions backup.CopyOptions, progress *backup.Progress,
			) (backup.Summary, error) {
				options.CopyOptions = copyOptions
				return backup.CreateBackup(command.Context(), source, target, options, progress)
			}
			summary, err := flags.runCopy(command, createBackup)
			switch {
			case err != nil:
				return err
			case len(summary.Problems) > 0:
				return fmt.Errorf("the backup is stored with %d damaged objects; qcommit verify names the sessions",
					len(summary.Problems))
			case len(summary.OutdatedPartitions) > 0:
				return fmt.Errorf("the backup is stored with an older state of %d partitions, or without them; "+
					"qcommit verify of the source names the sessions", len(summary.OutdatedPartitions))
			case len(summary.OtherProblems) > 0:
				return fmt.Errorf(
					"the backup is complete, but %d objects of the source or an earlier backup are damaged",
					len(summary.OtherProblems))
			}
			return nil
		},
	}
	flags.register(command, "store", "the cluster's store `URL`: s3://bucket/prefix?endpoint=...")
	flags.registerCopy(command, "`URL` of an empty prefix, or of this cluster's backups")
	command.Flags().BoolVar(&options.VerifiesAll, "verify-all", false,
		"also read all objects that earlier backups have copied, and replace damaged ones")
	command.Flags().BoolVar(&options.IsSourceConfirmed, "confirm-source", false,
		"state that --store is the cluster to back up; needed once after backup restore or init --restore")
	command.AddCommand(newBackupListCommand(), newBackupPruneCommand(), newBackupDeleteCommand())
	command.AddCommand(newBackupRestoreCommand(), newBackupRestoreSessionsCommand(), newBackupMonitorCommand())
	return command
}

func newBackupListCommand() *cobra.Command {
	var flags backupFlags
	command := &cobra.Command{
		Use:   "list --from URL",
		Short: "List the completed backups, oldest first",
		RunE: func(command *cobra.Command, _ []string) error {
			repository, err := flags.openSource(command)
			if err != nil {
				return err
			}
			summaries, err := backup.ListBackups(command.Context(), repository)
			if err != nil {
				return err
			}
			if flags.isJSON {
				return cli.PrintJSON(command.OutOrStdout(), summaries)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "ID\tDURATION\tPARTITIONS\tSIZE\tPROBLEMS")
			for _, summary := range summaries {
				fmt.Fprintln(table, formatBackupRow(summary))
			}
			return table.Flush()
		},
	}
	flags.register(command, "from", repositoryUsage)
	return command
}

func formatBackupRow(summary backup.Summary) string {
	if summary.PartitionCount == 0 {
		return summary.ID + "\tunknown\tunknown\tunknown\tmissing or corrupt record"
	}
	duration := summary.EndTime.Sub(summary.StartTime).Round(100 * time.Millisecond)
	return fmt.Sprintf("%s\t%v\t%d\t%s\t%d", summary.ID, duration, summary.PartitionCount,
		statusview.FormatBytes(float64(summary.StoredBytes)), summary.CountProblems())
}

package main

import (
	"errors"
	"fmt"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/transfer/backup"
)

func init() { commandConstructors = append(commandConstructors, newBackupCommand) }

const repositoryUsage = "`URL` of the backups: the --to of qcommit backup"

// backupFlags holds the flags of the backup commands that need no node.
type backupFlags struct {
	outageFlags
	sourceFlagName, sourceURL, targetURL string
	isJSON                               bool
}

func (f *backupFlags) register(command *cobra.Command, sourceFlagName, sourceUsage string) {
	f.outageFlags.register(command)
	f.sourceFlagName = sourceFlagName
	command.Args = withUsageHint(cobra.NoArgs)
	command.Flags().StringVar(&f.sourceURL, sourceFlagName, "", sourceUsage)
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON")
}

func (f *backupFlags) openSource(command *cobra.Command) (objstore.Store, error) {
	return f.openRetryingStore(command, f.sourceFlagName, f.sourceURL)
}

type copyFunc func(source, target objstore.Store, progress *backup.Progress) (backup.Summary, error)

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
		return fmt.Sprintf("%d of %d partitions, %s",
			progress.FinishedPartitionCount.Load(), progress.PartitionCount.Load(), describeTransfers())
	})
	summary, err := copyStore(source, target, &progress)
	stopProgress()
	if err != nil {
		return summary, err
	}
	for _, problem := range summary.Problems {
		fmt.Fprintln(command.ErrOrStderr(), problem)
	}
	if f.isJSON {
		return summary, printJSON(command.OutOrStdout(), struct {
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
	var verifiesAll bool
	command := &cobra.Command{
		Use:   "backup --store URL --to URL",
		Short: "Make, list, prune and restore incremental backups of the bucket",
		Long: `Copy the published state of a cluster to another bucket or prefix, and verify the copy.

The cluster may be running. Only new objects are copied, so repeating the command also resumes an
interrupted backup. Run "qcommit flush" first to include the newest commits.`,
		Example: "  qcommit backup --store s3://bucket/qcommit --to s3://backups/qcommit",
		RunE: func(command *cobra.Command, _ []string) error {
			createBackup := func(source, target objstore.Store, progress *backup.Progress) (backup.Summary, error) {
				return backup.CreateBackup(command.Context(), source, target, verifiesAll, progress)
			}
			summary, err := flags.runCopy(command, createBackup)
			if err == nil && len(summary.Problems) > 0 {
				return fmt.Errorf("the backup is stored with %d damaged objects; qcommit verify names the sessions",
					len(summary.Problems))
			}
			return err
		},
	}
	flags.register(command, "store", "the cluster's store `URL`: s3://bucket/prefix?endpoint=...")
	command.Flags().StringVar(&flags.targetURL, "to", "", "`URL` of an empty prefix, or of this cluster's backups")
	command.Flags().BoolVar(&verifiesAll, "verify-all", false,
		"also read the objects that earlier backups have copied, and replace damaged ones")
	command.AddCommand(newBackupListCommand(), newBackupPruneCommand())
	command.AddCommand(newBackupRestoreCommand(), newBackupRestoreSessionsCommand())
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
				return printJSON(command.OutOrStdout(), summaries)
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
		return summary.ID + "\tunknown\tunknown\tunknown\tcorrupt record"
	}
	duration := summary.EndTime.Sub(summary.StartTime).Round(100 * time.Millisecond)
	return fmt.Sprintf("%s\t%v\t%d\t%s\t%d", summary.ID, duration, summary.PartitionCount,
		statusview.FormatBytes(float64(summary.StoredBytes)), len(summary.Problems))
}

type pruneFlags struct {
	backupFlags
	options backup.PruneOptions
}

func newBackupPruneCommand() *cobra.Command {
	var flags pruneFlags
	command := &cobra.Command{
		Use:   "prune --from URL {--keep-last COUNT | --keep-within DURATION}",
		Short: "Delete old backups, and the objects that no other backup needs",
		Long: `Delete the backups that no --keep flag selects, and the objects that no other backup needs.
The newest backup, and the newest one without problems, always stay.`,
		Example: "  qcommit backup prune --from s3://backups/qcommit --keep-within 14d",
		RunE:    func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.register(command, "from", repositoryUsage)
	command.Flags().IntVar(&flags.options.KeepCount, "keep-last", 0, "keep this many of the newest backups")
	command.Flags().DurationVar(&flags.options.KeepDuration, "keep-within", 0, "keep the backups younger than this")
	command.Flags().BoolVar(&flags.options.IsDryRun, "dry-run", false, "only report what would be deleted")
	return command
}

func (f *pruneFlags) run(command *cobra.Command) error {
	count, duration := f.options.KeepCount, f.options.KeepDuration
	if count < 0 || duration < 0 || count == 0 && duration == 0 {
		return fmt.Errorf("--keep-last is %d and --keep-within is %v; expected one above 0 and none below",
			count, duration)
	}
	repository, err := f.openSource(command)
	if err != nil {
		return err
	}
	var listedCount atomic.Int64
	f.options.OnProgress = listedCount.Store
	describeProgress := func() string { return fmt.Sprintf("%d objects listed", listedCount.Load()) }
	stopProgress := startProgress(command.ErrOrStderr(), describeProgress)
	result, err := backup.PruneBackups(command.Context(), repository, f.options)
	stopProgress()
	if err != nil {
		return err
	}
	if f.isJSON {
		return printJSON(command.OutOrStdout(), result)
	}
	verb := "deleted"
	if f.options.IsDryRun {
		verb = "would delete"
	}
	for _, id := range result.DeletedIDs {
		fmt.Fprintln(command.OutOrStdout(), verb, "backup", id)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s %d objects with %s; %d backups stay\n",
		verb, result.DeletedObjectCount, statusview.FormatBytes(float64(result.DeletedBytes)), len(result.KeptIDs))
	return err
}

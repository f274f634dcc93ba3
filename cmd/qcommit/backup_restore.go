package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/transfer/backup"
	"github.com/qcommit/qcommit/internal/transfer/exporter"
	"github.com/qcommit/qcommit/internal/transfer/importer"
)

func registerBackupID(command *cobra.Command, backupID *string) {
	command.Flags().StringVar(backupID, "backup", "", "`ID` from qcommit backup list, or latest")
	_ = command.MarkFlagRequired("backup") // The flag exists.
}

func registerLeaseFlag(command *cobra.Command, omitsLease *bool) {
	command.Flags().BoolVar(omitsLease, "without-lease", false,
		"for a read-only --from: do not exclude prunes, which can then delete the backup during the restore")
}

func newBackupRestoreCommand() *cobra.Command {
	var flags backupFlags
	var backupID string
	var allowsDamage, isDrill, omitsLease bool
	command := &cobra.Command{
		Use:     "restore --from URL --backup ID --to URL",
		Short:   "Copy a backup to an empty prefix, on which qcommit init --restore starts a cluster",
		Example: "  qcommit backup restore --from s3://backups/qcommit --backup latest --to s3://bucket/restored",
		RunE: func(command *cobra.Command, _ []string) error {
			restoreCluster := func(
				source, target objstore.Store, copyOptions backup.CopyOptions, progress *backup.Progress,
			) (backup.Summary, error) {
				options := backup.RestoreOptions{CopyOptions: copyOptions, AllowsDamage: allowsDamage}
				options.OmitsLease = omitsLease
				summary, err := backup.RestoreCluster(command.Context(), source, target, backupID, options, progress)
				if err == nil && !isDrill && !flags.isWorker {
					recordRestore(command, source, summary.ID)
				}
				return summary, err
			}
			_, err := flags.runCopy(command, restoreCluster)
			if err == nil && !flags.isWorker {
				fmt.Fprintln(command.ErrOrStderr(),
					"next, start empty nodes with the --to URL as their --store, and run qcommit init --restore")
			}
			return err
		},
	}
	flags.register(command, "from", repositoryUsage)
	registerBackupID(command, &backupID)
	registerLeaseFlag(command, &omitsLease)
	flags.registerCopy(command, "`URL` of an empty prefix, the store of the new cluster")
	command.Flags().BoolVar(&allowsDamage, "allow-missing-data", false,
		"finish even if objects are damaged or partitions are outdated")
	command.Flags().BoolVar(&isDrill, "drill", false, "the original cluster stays in use; leave no note in --from")
	return command
}

// recordRestore only reports a failure, because the restore is complete and --from may be read-only.
func recordRestore(command *cobra.Command, repository objstore.Store, backupID string) {
	if err := backup.RecordRestore(command.Context(), repository, backupID); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "backups of the old store will not notice this restore: %v\n", err)
	}
	fmt.Fprintln(command.ErrOrStderr(), "the restored cluster needs its own backup command, with a new --to")
}

// restoreParallelism is the number of sessions that are written concurrently.
const restoreParallelism = 256

type restoreSessionsFlags struct {
	clientFlags
	outageFlags
	repositoryURL, backupID, sessionID, prefix, addedPrefix string
	omitsLease, allowsTrimmed, mergesCommits                bool
}

func newBackupRestoreSessionsCommand() *cobra.Command {
	var flags restoreSessionsFlags
	command := &cobra.Command{
		Use:   "restore-sessions --from URL --backup ID {--session ID | --prefix PREFIX}",
		Short: "Write sessions of a backup to a running cluster",
		Long: `Write sessions of a backup to a running cluster. Messages, indexes, commit times, metadata, closing and
TTLs are kept, but versions are new. Repeating the command resumes it.

No stored message is removed or replaced. A session whose messages differ from the backup is reported:
delete it first, or restore it under another ID with --add-prefix. The same two ways undo a trim.`,
		Example: "  qcommit backup restore-sessions --from s3://backups/qcommit --backup latest --prefix tenant-7/",
		Args:    withUsageHint(cobra.NoArgs),
		RunE:    func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.clientFlags.register(command)
	flags.outageFlags.register(command)
	registerBackupID(command, &flags.backupID)
	registerLeaseFlag(command, &flags.omitsLease)
	registerTrimmedFlag(command, &flags.allowsTrimmed)
	registerMergeFlag(command, &flags.mergesCommits)
	command.Flags().StringVar(&flags.repositoryURL, "from", "", repositoryUsage)
	command.Flags().StringVar(&flags.sessionID, "session", "", "restore the session with this `ID`")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "restore the sessions whose ID starts with this")
	command.Flags().StringVar(&flags.addedPrefix, "add-prefix", "", "prepend this to every restored session ID")
	return command
}

func (f *restoreSessionsFlags) run(command *cobra.Command) error {
	if (f.sessionID == "") == (f.prefix == "") {
		return errors.New("expected either --session or --prefix; usage: " + command.UseLine())
	}
	repository, err := f.openRetryingStore(command, "from", f.repositoryURL)
	if err != nil {
		return err
	}
	releaseLease, err := backup.AcquireRestoreLease(command.Context(), repository, f.backupID, f.omitsLease)
	if err != nil {
		return err
	}
	defer releaseLease()
	view, summary, err := openBackup(command, repository, f.backupID)
	if err != nil {
		return err
	}
	reduceGarbageCollection()
	var progress importer.Progress
	describeProgress := func() string {
		return fmt.Sprintf("%d sessions created, %d messages restored, %d already stored or since trimmed",
			progress.CreatedSessionCount.Load(), progress.ImportedMessageCount.Load(),
			progress.ExistingMessageCount.Load()+progress.TrimmedMessageCount.Load())
	}
	stopProgress := startProgress(command.ErrOrStderr(), describeProgress)
	err = f.withClient(func(cluster *client.Client) error { return f.copySessions(command, view, cluster, &progress) })
	stopProgress()
	switch {
	case err != nil:
		return fmt.Errorf("%w; %s", err, describeProgress())
	case progress.ReadBytes.Load() == 0:
		return fmt.Errorf("backup %s has no session that matches %q", summary.ID, cmp.Or(f.sessionID, f.prefix))
	case progress.ErrorCount.Load() > 0:
		return fmt.Errorf("%d sessions were not restored; delete them first or pass --add-prefix; %s",
			progress.ErrorCount.Load(), describeProgress())
	case len(summary.OutdatedPartitions) > 0:
		return fmt.Errorf("the restored sessions can be outdated, because backup %s lacks flushed commits or "+
			"deletes; %s", summary.ID, describeProgress())
	}
	return f.printResult(command, map[string]any{
		"created_session_count":  progress.CreatedSessionCount.Load(),
		"restored_message_count": progress.ImportedMessageCount.Load(),
		"existing_message_count": progress.ExistingMessageCount.Load() + progress.TrimmedMessageCount.Load(),
	}, "%s", describeProgress())
}

// copySessions pipes an export of view into an import.
func (f *restoreSessionsFlags) copySessions(
	command *cobra.Command, view objstore.Store, cluster *client.Client, progress *importer.Progress,
) error {
	ctx, cancel := context.WithCancel(command.Context())
	errorOutput := command.ErrOrStderr()
	reader, writer := io.Pipe()
	exportResult := make(chan error, 1)
	go func() {
		output := exporter.NewStreamOutput(writer)
		err := exporter.Export(ctx, view, output, exporter.Options{
			Prefix: cmp.Or(f.sessionID, f.prefix), IsExactID: f.sessionID != "", Progress: &exporter.Progress{},
			OnSkip: func(sessionID string, damage error) { printSkippedSession(errorOutput, sessionID, damage) },
		})
		exportResult <- errors.Join(err, output.Close(), writer.Close())
	}()
	source := importer.Source{Name: "backup", Open: func() (io.ReadCloser, error) { return reader, nil }}
	err := importer.Import(ctx, cluster, []importer.Source{source}, importer.Options{
		Format: importer.FormatExport, Prefix: f.addedPrefix, Parallelism: restoreParallelism, Progress: progress,
		AllowsTrimmed: f.allowsTrimmed, MergesCommits: f.mergesCommits,
		ReportError:   func(err error) { fmt.Fprintln(errorOutput, err) },
		ReportWarning: func(warning string) { fmt.Fprintln(errorOutput, warning) },
	})
	cancel()
	reader.Close()
	return cmp.Or(err, <-exportResult)
}

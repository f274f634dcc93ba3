package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/transfer/backup"
)

const backupIDUsage = "`ID` from qcommit backup list, or latest"

func registerBackupID(command *cobra.Command, backupID *string) {
	command.Flags().StringVar(backupID, "backup", "", backupIDUsage)
	_ = command.MarkFlagRequired("backup") // The flag exists.
}

func registerLeaseFlag(command *cobra.Command, omitsLease *bool) {
	command.Flags().BoolVar(omitsLease, "without-lease", false,
		"for a read-only --from: do not exclude prunes, which can then delete the backup during the restore")
}

func newBackupRestoreCommand() *cobra.Command {
	var flags backupFlags
	var backupID, tokenSource string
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
				options.OmitsLease, options.TokenSource = omitsLease, tokenSource
				options.OpenStore = func(url string) (objstore.Store, error) {
					return openStoreURL(command, "tokens-from", url)
				}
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
	command.Flags().StringVar(&tokenSource, "tokens-from", "",
		"`URL` of the store with the current tokens (default: the backed-up store), backup or none")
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

package main

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/transfer/backup"
)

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
The newest backup always stays. The exit status is 1 if damage has kept anything else from being deleted.`,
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
	for _, problem := range slices.Concat(result.UnrecordedBackups, result.Problems) {
		fmt.Fprintln(command.ErrOrStderr(), problem)
	}
	if err := f.printResult(command, result); err != nil || len(result.Problems) == 0 {
		return err
	}
	return fmt.Errorf("the prune is incomplete because of %d problems", len(result.Problems))
}

func (f *pruneFlags) printResult(command *cobra.Command, result backup.PruneResult) error {
	if f.isJSON {
		return cli.PrintJSON(command.OutOrStdout(), result)
	}
	verb := "deleted"
	if f.options.IsDryRun {
		verb = "would delete"
	}
	for _, id := range result.DeletedIDs {
		fmt.Fprintln(command.OutOrStdout(), verb, "backup", id)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "%s %d objects with %s; %d backups stay\n",
		verb, result.DeletedObjectCount, statusview.FormatBytes(float64(result.DeletedBytes)), len(result.KeptIDs))
	return err
}

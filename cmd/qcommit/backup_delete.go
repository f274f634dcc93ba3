package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/transfer/backup"
)

type backupDeleteFlags struct {
	backupFlags
	// These come from the command line only. backupID is empty for --all.
	backupID    string
	isConfirmed bool
}

func newBackupDeleteCommand() *cobra.Command {
	var flags backupDeleteFlags
	command := &cobra.Command{
		Use:   "delete --from URL {--backup ID | --all}",
		Short: "Delete one backup, or all backups with their objects",
		Long: `With --backup, delete one backup, also if its record is missing or corrupt. A prune deletes
its objects once a newer backup exists. With --all, delete every backup and object.
Repeating the command resumes it.`,
		Example: "  qcommit backup delete --from s3://backups/retired --all --yes",
		RunE:    func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.register(command, "from", repositoryUsage)
	command.Args = withUsageHint(cobra.MatchAll(cobra.NoArgs, flags.readCommandLine))
	command.Flags().String("backup", "", "`ID` from qcommit backup list")
	command.Flags().Bool("all", false, "delete every backup and object")
	command.Flags().Bool("yes", false, "confirm --all without a prompt")
	return command
}

// readCommandLine runs before the environment is applied, so a variable that was set for another command deletes
// nothing.
func (f *backupDeleteFlags) readCommandLine(command *cobra.Command, _ []string) error {
	flags := command.Flags()
	// The flags exist with these types.
	deletesAll, _ := flags.GetBool("all")
	f.backupID, _ = flags.GetString("backup")
	f.isConfirmed, _ = flags.GetBool("yes")
	if deletesAll == (f.backupID != "") {
		return errors.New("expected either --backup or --all on the command line")
	}
	return nil
}

func (f *backupDeleteFlags) run(command *cobra.Command) error {
	repository, err := f.openSource(command)
	if err != nil {
		return err
	}
	subject := "backup " + f.backupID
	if f.backupID != "" {
		err = backup.DeleteBackup(command.Context(), repository, f.backupID)
	} else {
		subject = "all backups in " + f.sourceURL
		fmt.Fprintf(command.ErrOrStderr(), "This permanently deletes %s.\n", subject)
		if !f.isConfirmed && !promptForConfirmation(command) {
			return errors.New("nothing was deleted; confirm with --yes")
		}
		err = backup.DeleteRepository(command.Context(), repository)
	}
	if err != nil {
		return err
	}
	if f.isJSON {
		return cli.PrintJSON(command.OutOrStdout(), map[string]bool{"deleted": true})
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), "deleted", subject)
	return err
}

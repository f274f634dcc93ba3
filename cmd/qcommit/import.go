package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/transfer/importer"
)

func init() { commandConstructors = append(commandConstructors, newImportCommand) }

// maxNamedSkippedFiles bounds the warning about the files of a directory that are not imported.
const maxNamedSkippedFiles = 10

type importFlags struct {
	clientFlags
	sessionID string
	isDryRun  bool
	options   importer.Options
	progress  importer.Progress
}

func newImportCommand() *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import {FILE | DIRECTORY | -}...",
		Short: "Load conversations from JSONL or JSON files, or the output of export",
		Long: `Load JSONL files or JSON arrays, plain or with gzip. Each line or element is, by --format:

  messages       one message. The session ID is the file's name or its path within DIRECTORY.
  conversations  one conversation, as in fine-tuning and ShareGPT files. The session ID is its ID
                 field, or else the file's name and the record's number.
  rows           one message of the session that --session-field names.
  export         one commit from "qcommit export".

Repeating an import resumes it: stored messages are compared with the input, and the rest appended.`,
		Example: `  qcommit import conversations/ --prefix tenant-7/
  qcommit import rows.jsonl.gz --session-field session_id
  qcommit export --store s3://old/qcommit | qcommit import -`,
		Args: withUsageHint(cobra.MinimumNArgs(1)),
		RunE: func(command *cobra.Command, paths []string) error {
			sources, err := flags.findSources(command, paths)
			if err != nil {
				return err
			}
			return flags.withClient(func(cluster *client.Client) error { return flags.run(command, cluster, sources) })
		},
	}
	flags.register(command)
	flagSet, options := command.Flags(), &flags.options
	flagSet.StringVar(&flags.sessionID, "session", "",
		"session ID for a single file, instead of its name and ID fields")
	flagSet.StringVar(&options.Prefix, "prefix", "", "prepend this to every session ID")
	flagSet.StringVar((*string)(&options.Format), "format", string(importer.FormatAuto),
		"messages, conversations, rows, export, or auto to decide for each file")
	flagSet.StringVar(&options.SessionField, "session-field", "", "`field` with the session ID; a.b is a nested one")
	flagSet.StringVar(&options.MessagesField, "messages-field", "", "`field` with the messages; a.b is a nested one")
	flagSet.BoolVar(&options.KeepsFields, "keep-fields", false,
		"store a conversation's other fields, such as tools or system, as its first message")
	flagSet.BoolVar(&options.SkipsDamaged, "skip-damaged", false,
		"continue after invalid records and a truncated end; the exit status is still 1")
	flagSet.BoolVar(&options.ContinuesSessions, "continue-sessions", false,
		"apply the output of extract, which can also remove messages and sessions")
	registerTrimmedFlag(command, &options.AllowsTrimmed)
	registerMergeFlag(command, &options.MergesCommits)
	flagSet.BoolVar(&flags.isDryRun, "dry-run", false, "print the sessions that would change, and store nothing")
	flagSet.IntVar(&options.Parallelism, "parallelism", 1024, "number of sessions written concurrently")
	command.MarkFlagsMutuallyExclusive("session", "session-field")
	return command
}

func (f *importFlags) findSources(command *cobra.Command, paths []string) ([]importer.Source, error) {
	var sources []importer.Source
	var skippedPaths []string
	for index, path := range paths {
		if path != "-" {
			found, skipped, err := importer.FindSources([]string{path})
			if err != nil {
				return nil, err
			}
			sources, skippedPaths = append(sources, found...), append(skippedPaths, skipped...)
			continue
		}
		if slices.Index(paths, path) < index {
			return nil, errors.New(`the argument "-" is repeated, but standard input can be read only once`)
		}
		open := func() (io.ReadCloser, error) { return io.NopCloser(command.InOrStdin()), nil }
		sources = append(sources, importer.Source{Name: "stdin", Open: open})
	}
	if count := len(skippedPaths); count > 0 {
		f.progress.SkippedFileCount.Add(int64(count))
		fmt.Fprintf(command.ErrOrStderr(), "skipped %d files that are not named %s, such as %q\n",
			count, importer.SourcePatterns, skippedPaths[:min(count, maxNamedSkippedFiles)])
	}
	if f.sessionID != "" {
		if len(sources) != 1 {
			return nil, fmt.Errorf("--session requires exactly one file, but there are %d", len(sources))
		}
		sources[0].SessionID, sources[0].IsSessionExplicit = f.sessionID, true
	}
	return sources, nil
}

func describeImport(progress *importer.Progress, sourceCount int) string {
	text := fmt.Sprintf("%d of %d files, %.1f MB read: %d messages imported, %d already stored, %d sessions created",
		progress.FileCount.Load(), sourceCount, float64(progress.ReadBytes.Load())/1e6,
		progress.ImportedMessageCount.Load(), progress.ExistingMessageCount.Load(), progress.CreatedSessionCount.Load())
	if count := progress.DeletedSessionCount.Load(); count > 0 {
		text += fmt.Sprintf(", %d sessions deleted", count)
	}
	if count := progress.TrimmedMessageCount.Load(); count > 0 {
		text += fmt.Sprintf(", %d messages not stored because their sessions are trimmed", count)
	}
	if count := progress.SkippedFileCount.Load(); count > 0 {
		text += fmt.Sprintf(", %d files skipped", count)
	}
	if count := progress.SkippedRecordCount.Load(); count > 0 {
		text += fmt.Sprintf(", %d damaged records skipped", count)
	}
	return text
}

func registerTrimmedFlag(command *cobra.Command, allowsTrimmed *bool) {
	command.Flags().BoolVar(allowsTrimmed, "allow-trimmed", false,
		"succeed although messages below the first index of a stored session are neither stored nor compared")
}

func (f *importFlags) run(command *cobra.Command, cluster importer.Cluster, sources []importer.Source) error {
	reduceGarbageCollection()
	dryRun := importer.NewDryRun(cluster)
	if f.isDryRun {
		cluster = dryRun
	}
	progress, errorOutput := &f.progress, command.ErrOrStderr()
	f.options.Progress = progress
	f.options.ReportError = func(err error) { fmt.Fprintln(errorOutput, err) }
	f.options.ReportWarning = func(warning string) { fmt.Fprintln(errorOutput, warning) }
	stopProgress := startProgress(errorOutput, func() string { return describeImport(progress, len(sources)) })
	err := importer.Import(command.Context(), cluster, sources, f.options)
	stopProgress()
	if err != nil && progress.ReadBytes.Load() > 0 {
		return fmt.Errorf("%w; repeat the command to resume", err)
	} else if err != nil {
		return err
	}
	err = f.printSummary(command, len(sources), dryRun.ListSessions())
	return errors.Join(err, checkImportIsComplete(progress))
}

func (f *importFlags) printSummary(command *cobra.Command, sourceCount int, planned []importer.PlannedSession) error {
	progress := &f.progress
	result := map[string]any{
		"file_count":             progress.FileCount.Load(),
		"read_bytes":             progress.ReadBytes.Load(),
		"error_count":            progress.ErrorCount.Load(),
		"imported_message_count": progress.ImportedMessageCount.Load(),
		"existing_message_count": progress.ExistingMessageCount.Load(),
		"trimmed_message_count":  progress.TrimmedMessageCount.Load(),
		"created_session_count":  progress.CreatedSessionCount.Load(),
		"deleted_session_count":  progress.DeletedSessionCount.Load(),
		"skipped_file_count":     progress.SkippedFileCount.Load(),
		"skipped_record_count":   progress.SkippedRecordCount.Load(),
	}
	if !f.isDryRun {
		return f.printResult(command, result, "%s", describeImport(progress, sourceCount))
	}
	result["dry_run"], result["sessions"] = true, planned
	var table strings.Builder
	for _, session := range planned {
		if session.IsDeleted {
			fmt.Fprintf(&table, "%q\tdeleted\n", session.SessionID)
			if session.MessageCount == 0 {
				continue
			}
		}
		fmt.Fprintf(&table, "%q\t%d messages\t%#q\n", session.SessionID, session.MessageCount, session.Preview)
	}
	return f.printResult(command, result, "%sdry run, nothing was stored: %s",
		table.String(), describeImport(progress, sourceCount))
}

func checkImportIsComplete(progress *importer.Progress) error {
	storedCount := progress.ImportedMessageCount.Load() + progress.ExistingMessageCount.Load()
	switch {
	case progress.ErrorCount.Load() > 0:
		return fmt.Errorf("%d files or sessions are incomplete; correct the errors above and repeat the command",
			progress.ErrorCount.Load())
	case storedCount == 0 && progress.SkippedRecordCount.Load()+progress.SkippedFileCount.Load() > 0:
		return errors.New("the input has no message apart from what was skipped")
	case progress.SkippedRecordCount.Load() > 0:
		return fmt.Errorf("the sessions lack the %d skipped records", progress.SkippedRecordCount.Load())
	}
	return nil
}

func registerMergeFlag(command *cobra.Command, mergesCommits *bool) {
	command.Flags().BoolVar(mergesCommits, "merge-commits", false,
		"store exported commits together and with new times, which is faster for small ones")
}

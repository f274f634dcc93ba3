package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/importer"
)

func init() { commandConstructors = append(commandConstructors, newImportCommand) }

type importFlags struct {
	clientFlags
	sessionID, prefix, format string
	parallelism               int
}

func newImportCommand() *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import {FILE | DIRECTORY | -}...",
		Short: "Load JSONL conversation files, or the output of export",
		Long: `Load JSONL conversation files (one message per line), or the output of "qcommit export".

A conversation's session ID is its file name, or its path within DIRECTORY, without the extension.
Repeating an import resumes it: stored messages are compared with the input, and the rest appended.`,
		Example: "  qcommit import conversations/ --prefix tenant-7/\n  qcommit export --store s3://old/qcommit | qcommit import -",
		Args:    withUsageHint(cobra.MinimumNArgs(1)),
		RunE: func(command *cobra.Command, paths []string) error {
			sources, err := flags.findSources(command, paths)
			if err != nil {
				return err
			}
			return flags.withClient(func(cluster *client.Client) error { return flags.run(command, cluster, sources) })
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.sessionID, "session", "", "session ID for a single conversation file")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "prepend this to every session ID")
	command.Flags().StringVar(&flags.format, "format", string(importer.FormatAuto), "messages, export, or auto to decide by each file's first line")
	command.Flags().IntVar(&flags.parallelism, "parallelism", 1024, "number of sessions written concurrently")
	return command
}

func (f *importFlags) findSources(command *cobra.Command, paths []string) ([]importer.Source, error) {
	sources, err := importer.FindSources(slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return path == "-" }))
	if err != nil {
		return nil, err
	}
	if slices.Contains(paths, "-") {
		sources = append(sources, importer.Source{Name: "stdin", Open: func() (io.ReadCloser, error) { return io.NopCloser(command.InOrStdin()), nil }})
	}
	if f.sessionID != "" {
		if len(sources) != 1 {
			return nil, fmt.Errorf("--session requires exactly one file, but there are %d", len(sources))
		}
		sources[0].SessionID, sources[0].IsSessionExplicit = f.sessionID, true
	}
	return sources, nil
}

func (f *importFlags) run(command *cobra.Command, cluster *client.Client, sources []importer.Source) error {
	reduceGarbageCollection()
	var progress importer.Progress
	describe := func() string {
		return fmt.Sprintf("%d of %d files, %.1f MB read: %d messages imported, %d already stored", progress.FileCount.Load(), len(sources),
			float64(progress.ReadBytes.Load())/1e6, progress.ImportedMessageCount.Load(), progress.ExistingMessageCount.Load())
	}
	errorOutput := command.ErrOrStderr()
	stopProgress := startProgress(errorOutput, describe)
	err := importer.Import(command.Context(), cluster, sources, importer.Options{
		Format: importer.Format(f.format), Prefix: f.prefix, Parallelism: f.parallelism, Progress: &progress,
		ReportError: func(err error) { fmt.Fprintln(errorOutput, err) },
	})
	stopProgress()
	if err != nil && progress.ReadBytes.Load() > 0 {
		return fmt.Errorf("%w; repeat the command to resume", err)
	} else if err != nil {
		return err
	}
	err = f.printResult(command, map[string]any{
		"file_count": progress.FileCount.Load(), "read_bytes": progress.ReadBytes.Load(), "error_count": progress.ErrorCount.Load(),
		"imported_message_count": progress.ImportedMessageCount.Load(), "existing_message_count": progress.ExistingMessageCount.Load(),
	}, "%s", describe())
	if errorCount := progress.ErrorCount.Load(); errorCount > 0 {
		return errors.Join(err, fmt.Errorf("%d files or sessions are incomplete; correct the errors above and repeat the command", errorCount))
	}
	return err
}

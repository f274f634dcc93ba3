package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/partition/extract"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/transfer/exporter"
)

func init() { commandConstructors = append(commandConstructors, newExtractCommand) }

// extractionCacheSize is divided among the logs of an extraction.
const extractionCacheSize = 768 << 20

// extraction is one run of the command.
type extraction struct {
	allowsSingleReplica bool

	output      *exporter.StreamOutput
	errorOutput io.Writer
	// closers run in reverse order at the end.
	closers                                 []func() error
	sessionCount, commitCount, removalCount int
}

func newExtractCommand() *cobra.Command {
	var e extraction
	command := &cobra.Command{
		Use:   "extract DIRECTORY...",
		Short: "Print the unflushed commits on the disks of stopped nodes, for import",
		Long: `Print the unflushed commits of a fenced or stopped cluster in the format of "qcommit export".

Each DIRECTORY is a node's data directory or a WAL directory, or a copy of one. A partition needs two of
its three replicas, because one alone can be outdated. "qcommit import" removes nothing, so each session
with an unflushed delete, trim, truncation or replacement of metadata is listed on standard error, as a JSON
line with the range of flushed messages that remain.`,
		Example: "  qcommit extract old/node-0 old/node-1 > unflushed.jsonl\n  qcommit import unflushed.jsonl",
		Args:    withUsageHint(cobra.MinimumNArgs(1)),
		RunE: func(command *cobra.Command, paths []string) error {
			e.output, e.errorOutput = exporter.NewStreamOutput(command.OutOrStdout()), command.ErrOrStderr()
			e.closers = append(e.closers, e.output.Close)
			err := e.extractDirectories(command.Context(), paths)
			for _, closer := range slices.Backward(e.closers) {
				err = errors.Join(err, closer())
			}
			return err
		},
	}
	command.Flags().BoolVar(&e.allowsSingleReplica, "allow-single-replica", false,
		"also extract partitions with one replica, which can lack commits and hold deleted messages")
	return command
}

func (e *extraction) openDirectory(path string) (*disk.Directory, error) {
	directory, err := disk.OpenDirectory(path)
	if err == nil {
		e.closers = append(e.closers, directory.Close)
	}
	return directory, err
}

// findDataDirectory returns a directory whose entry "wal" is the log at or in path.
func (e *extraction) findDataDirectory(path string) (string, error) {
	if _, err := os.Stat(filepath.Join(path, "wal", "control")); err == nil {
		return path, nil
	}
	if _, err := os.Stat(filepath.Join(path, "control")); err != nil {
		return "", fmt.Errorf("expected a data directory or a WAL directory: %w", err)
	}
	path, err := filepath.Abs(path)
	if err != nil || filepath.Base(path) == "wal" {
		return filepath.Dir(path), err
	}
	parent, err := os.MkdirTemp("", "qcommit-extract-")
	if err != nil {
		return "", err
	}
	e.closers = append(e.closers, func() error { return os.RemoveAll(parent) })
	return parent, os.Symlink(path, filepath.Join(parent, "wal"))
}

func (e *extraction) openLog(path string, cacheSize int64) (*logstore.Store, error) {
	path, err := e.findDataDirectory(path)
	if err != nil {
		return nil, err
	}
	directory, err := e.openDirectory(path)
	if err != nil {
		return nil, err
	}
	log, err := logstore.Open(logstore.Options{FS: directory, Runtime: sched.NewSystemRuntime(), CacheSize: cacheSize})
	if err == nil {
		e.closers = append(e.closers, log.Close)
	}
	return log, err
}

func (e *extraction) extractDirectories(ctx context.Context, paths []string) error {
	var logs []*logstore.Store
	for _, path := range paths {
		log, err := e.openLog(path, extractionCacheSize/int64(len(paths)))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		logs = append(logs, log)
	}
	ranges, err := extract.FindStoredRanges(logs)
	if err != nil {
		return err
	}
	skippedCount := 0
	for _, stored := range ranges {
		if stored.ReplicaCount == 0 || stored.ReplicaCount == 1 && !e.allowsSingleReplica {
			skippedCount++
			fmt.Fprintf(e.errorOutput, "skipped the hashes %v: %d of 3 replicas found\n",
				stored.HashRange, stored.ReplicaCount)
		} else if err := e.extractRange(ctx, stored); err != nil {
			return err
		}
	}
	fmt.Fprintf(e.errorOutput, "extracted %d commits; %d of %d changed sessions have removals\n",
		e.commitCount, e.removalCount, e.sessionCount)
	if skippedCount > 0 {
		return fmt.Errorf("%d hash ranges were skipped; add more directories, or pass --allow-single-replica",
			skippedCount)
	}
	return nil
}

func (e *extraction) extractRange(ctx context.Context, stored extract.StoredRange) error {
	sessions, err := stored.ExtractSessions()
	if err != nil {
		return err
	}
	for _, session := range sessions {
		e.sessionCount++
		err := session.ReadCommits(func(commit format.Commit) error {
			e.commitCount++
			return exporter.WriteCommit(e.output, session.ID, commit)
		})
		if err = errors.Join(err, e.reportRemoval(session), ctx.Err()); err != nil {
			return fmt.Errorf("session %q: %w", session.ID, err)
		}
	}
	return nil
}

func (e *extraction) reportRemoval(session *extract.Session) error {
	if !session.HasRemoval {
		return nil
	}
	e.removalCount++
	removal := map[string]any{"session_id": session.ID, "is_deleted": session.Head.IsDeleted}
	if !session.Head.IsDeleted {
		removal["truncate_from"] = session.KeptEndIndex
		removal["trim_before"] = min(session.Head.FirstIndex, session.KeptEndIndex)
		if session.HasMetadataRemoval {
			removal["clear_metadata"] = true
		}
	}
	return json.NewEncoder(e.errorOutput).Encode(removal)
}

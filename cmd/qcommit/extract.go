package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/api/unflushed"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/node/identity"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/partition/extract"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/transfer/exporter"
)

func init() { commandConstructors = append(commandConstructors, newExtractCommand) }

// extractionCacheSize is divided among the logs of an extraction.
const extractionCacheSize = 768 << 20

// extraction is one run of the command.
type extraction struct {
	allowsSingleReplica bool
	omitsStore          bool
	selection           extract.Selection
	storeFlags
	outageFlags

	// store is nil with --without-store.
	store               objstore.Store
	skippedSessionCount int
	output              *exporter.StreamOutput
	errorOutput         io.Writer
	// closers run in reverse order at the end.
	closers                 []func() error
	sessionCount, stepCount int
}

func newExtractCommand() *cobra.Command {
	var e extraction
	command := &cobra.Command{
		Use:   "extract DIRECTORY...",
		Short: "Print the unflushed commits on the disks of stopped nodes, for import",
		Long: `Print the unflushed commits and removals of a fenced or stopped cluster, for "qcommit import".

Each DIRECTORY is a node's data directory or a WAL directory, or a copy of one. A partition needs two of
its three replicas, because one alone can be outdated.

Each line is one request, which the import makes conditional on the state in --store that it follows. A session
is skipped if the bucket has another state. So is each session that the bucket lacks, because it may be erased,
unless a flag includes it.`,
		Example: "  qcommit extract --store s3://bucket/prefix --include-new-sessions old/node-0 old/node-1" +
			" > unflushed.jsonl\n  qcommit import --continue-sessions unflushed.jsonl",
		Args: withUsageHint(cobra.MinimumNArgs(1)),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if e.storeURL == "" && !e.omitsStore {
				return errors.New("--store is required, because only the bucket shows the state that the changes " +
					"follow; --without-store prints them for reading, and for import --prefix")
			}
			if e.storeURL != "" {
				if e.store, err = e.openRetryingStore(command, "store", e.storeURL); err != nil {
					return err
				}
			}
			e.output, e.errorOutput = exporter.NewStreamOutput(command.OutOrStdout()), command.ErrOrStderr()
			e.closers = append(e.closers, e.output.Close)
			err = e.extractDirectories(command.Context(), paths)
			for _, closer := range slices.Backward(e.closers) {
				err = errors.Join(err, closer())
			}
			return err
		},
	}
	command.Flags().BoolVar(&e.allowsSingleReplica, "allow-single-replica", false,
		"also extract partitions with one replica or with damage, which can lack commits and hold deleted messages")
	command.Flags().BoolVar(&e.selection.IncludesNewSessions, "include-new-sessions", false,
		"also extract the sessions that the logs create; pass it if no client has removed anything since the logs end")
	command.Flags().StringArrayVar(&e.selection.SessionIDs, "include-session", nil,
		"also extract the session with this `ID`, although a client may have changed or removed it (repeatable)")
	command.Flags().BoolVar(&e.omitsStore, "without-store", false,
		"read no bucket; the output can include sessions that were deleted after the logs end")
	e.storeFlags.register(command)
	command.MarkFlagsMutuallyExclusive("store", "without-store")
	e.outageFlags.register(command)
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

func (e *extraction) openLog(path string, cacheSize int64) (*logstore.ReadOnlyStore, error) {
	path, err := e.findDataDirectory(path)
	if err != nil {
		return nil, err
	}
	directory, err := e.openDirectory(path)
	if err != nil {
		return nil, err
	}
	log, err := logstore.OpenReadOnly(logstore.Options{
		FS: directory.GetReadOnlyFS(), Runtime: sched.NewSystemRuntime(), CacheSize: cacheSize,
	})
	if err == nil {
		e.closers = append(e.closers, log.Close)
	}
	return log, err
}

func (e *extraction) extractDirectories(ctx context.Context, paths []string) (err error) {
	var logs []*logstore.ReadOnlyStore
	for _, path := range paths {
		log, err := e.openLog(path, extractionCacheSize/int64(len(paths)))
		if err == nil && e.store != nil {
			err = e.checkLineage(ctx, log)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if log.LostRecordCount > 0 {
			fmt.Fprintf(e.errorOutput, "%s has lost %d records, and does not count as a replica\n",
				path, log.LostRecordCount)
		}
		logs = append(logs, log)
	}
	ranges, err := extract.FindStoredRanges(logs, func(manifest *format.Manifest) (bool, error) {
		if e.store == nil {
			return false, nil
		}
		return bucket.ContainsFlushedWrites(ctx, sched.NewSystemRuntime(), e.store, manifest)
	})
	if err != nil {
		return err
	}
	skippedCount := 0
	for _, stored := range ranges {
		if e.store != nil {
			if err := stored.ReadSnapshotObjects(ctx, sched.NewSystemRuntime(), e.store); err != nil {
				return fmt.Errorf("read the unpublished flush of the hashes %v from --store: %w", stored.Range, err)
			}
		}
		if stored.DamagedEntryCount > 0 {
			fmt.Fprintf(e.errorOutput, "the hashes %v have %d log entries that are damaged in every directory\n",
				stored.Range, stored.DamagedEntryCount)
		}
		if stored.LacksSnapshotEntries {
			fmt.Fprintf(e.errorOutput, "a node with a full disk has replaced log entries of the hashes %v by a flush "+
				"that may be unpublished; the directory of its leader has them, and so has --store until the "+
				"objects are collected\n", stored.Range)
		}
		if !stored.HasLog() || !stored.IsComplete() && !e.allowsSingleReplica {
			skippedCount++
			fmt.Fprintf(e.errorOutput, "skipped the hashes %v: %d of 3 replicas found that are current voters\n",
				stored.Range, stored.ReplicaCount)
		} else if err := e.extractRange(ctx, stored); err != nil {
			return err
		}
	}
	fmt.Fprintf(e.errorOutput, "extracted %d changes of %d sessions\n", e.stepCount, e.sessionCount)
	if skippedCount > 0 {
		err = fmt.Errorf("%d hash ranges were skipped; add more directories, or pass --allow-single-replica",
			skippedCount)
	}
	if e.skippedSessionCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d sessions were skipped; --include-new-sessions and --include-session "+
			"select those that the bucket lacks or has changed", e.skippedSessionCount))
	}
	return err
}

// checkLineage refuses a store whose data has another origin than that of log, because versions would not compare.
func (e *extraction) checkLineage(ctx context.Context, log *logstore.ReadOnlyStore) error {
	_, clusterID, err := identity.ReadIDs(log)
	if err != nil || clusterID == 0 {
		return err
	}
	originID, err := ownership.ReadOriginID(log)
	if err != nil {
		return err
	}
	records, err := bucket.ReadOwnership(ctx, e.store)
	if err != nil {
		return fmt.Errorf("--store: %w", err)
	}
	if slices.Contains([]uint64{0, clusterID, originID}, records.GetOriginID()) ||
		slices.Contains(records.PlannedClusterIDs, clusterID) {
		return nil
	}
	return fmt.Errorf("the log belongs to cluster %016x, but --store has the data of the unrelated cluster %016x; "+
		"check the bucket and the prefix", clusterID, records.GetOriginID())
}

// readStoredHeads returns nil with --without-store.
func (e *extraction) readStoredHeads(
	ctx context.Context, hashRange keyspace.Range, sessions []*extract.Session,
) (map[string]bucket.StoredHead, error) {
	if e.store == nil {
		return nil, nil
	}
	sessionIDs := make([]string, len(sessions))
	for index, session := range sessions {
		sessionIDs[index] = session.ID
	}
	heads, err := bucket.ReadHeads(ctx, sched.NewSystemRuntime(), e.store, hashRange, sessionIDs)
	if err != nil {
		return nil, fmt.Errorf("compare the hashes %v with --store: %w", hashRange, err)
	}
	return heads, nil
}

func (e *extraction) extractRange(ctx context.Context, stored extract.StoredRange) error {
	sessions, err := stored.ExtractSessions()
	if err != nil {
		return err
	}
	heads, err := e.readStoredHeads(ctx, stored.Range, sessions)
	if err != nil {
		return err
	}
	for _, session := range sessions {
		change, conflict := e.selection.PlanChangeWithoutStore(session), ""
		if e.store != nil {
			change, conflict = e.selection.PlanChange(session, heads[session.ID].Head, heads[session.ID].Manifest)
		}
		if conflict != "" {
			e.skippedSessionCount++
			fmt.Fprintf(e.errorOutput, "skipped session %q: %s\n", session.ID, conflict)
		} else if err := errors.Join(e.writeChange(session.ID, change), ctx.Err()); err != nil {
			return fmt.Errorf("session %q: %w", session.ID, err)
		}
	}
	return nil
}

func (e *extraction) writeChange(sessionID string, change extract.Change) error {
	err := change.ReadSteps(func(commit format.Commit, step unflushed.Step) error {
		if e.stepCount++; step.Number == 0 {
			e.sessionCount++
		}
		return exporter.WriteStep(e.output, sessionID, commit, step)
	})
	if errors.Is(err, logstore.ErrCorrupt) {
		e.skippedSessionCount++
		_, err = fmt.Fprintf(e.errorOutput, "skipped the rest of session %q: %v\n", sessionID, err)
	}
	return err
}

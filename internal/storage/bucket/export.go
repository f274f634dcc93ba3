package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// manifestTaskCount is the number of manifests that are read at once.
const manifestTaskCount = 8

// ErrDamageSkipped is wrapped by the error of an export that is complete except for damaged sessions.
var ErrDamageSkipped = errors.New("the bucket is damaged")

// ExportOptions select the sessions of Export.
type ExportOptions struct {
	Prefix string
	// IsExactID selects only the session whose ID is Prefix.
	IsExactID bool
	Shard     Shard
	// Cursor, unless nil, continues an interrupted export with the same Prefix and Shard.
	Cursor *ExportCursor
	// OnProgress, if set, receives the estimated fraction of the stored bytes that is finished.
	OnProgress func(fraction float64)
	// OnSkip, if set, receives each session that is omitted because of damage. sessionID is empty for
	// sessions whose IDs are in the damaged bytes.
	OnSkip func(sessionID string, damage error)
}

func (o *ExportOptions) matchesSession(sessionID string) bool {
	return sessionID == o.Prefix || !o.IsExactID && strings.HasPrefix(sessionID, o.Prefix)
}

// getHashRange returns the range with which a partition must overlap to be read.
func (o *ExportOptions) getHashRange() keyspace.Range {
	if hash := uint64(keyspace.HashSessionID(o.Prefix)); o.IsExactID {
		return keyspace.Range{First: hash, Last: hash}
	}
	return o.Shard.getRange()
}

type exporter struct {
	runtime sched.Runtime
	store   objstore.Store
	options ExportOptions
	emit    func(sessionID string, commit format.Commit) error
	// isVerified is set instead of emit in a search for damaged sessions, and selects objects to omit.
	isVerified func(run *formatpb.Run, key string) bool

	storedBytes, exportedBytes int64
	skippedCount               int64
	lastDamage                 error
	hasUnknownSessions         bool
	// remaining collects what an error has kept from being exported.
	remaining         []remainingRange
	hasPartialSession bool
}

// Export passes the live messages of each published session to emit, one commit at a time and one
// session after another. emit may keep the payloads. A session whose newest version has no live message
// ends with an empty commit. Each session comes from one manifest. If a running cluster collects an
// object meanwhile, the export continues with the next session in the newest manifest. A damaged
// session is skipped entirely.
func Export(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, options ExportOptions,
	emit func(sessionID string, commit format.Commit) error,
) error {
	e := &exporter{runtime: runtime, store: store, options: options, emit: emit}
	cursor := options.Cursor
	if cursor == nil {
		cursor = &ExportCursor{Prefix: options.Prefix, Shard: options.Shard}
		cursor.Ranges = []remainingRange{{Range: keyspace.AllHashes}}
	}
	if cursor.Shard != options.Shard {
		return fmt.Errorf("the shard is %v, but the interrupted export had %v", options.Shard, cursor.Shard)
	}
	if cursor.Prefix != options.Prefix {
		return fmt.Errorf("the prefix is %q, but the interrupted export had %q", options.Prefix, cursor.Prefix)
	}
	err := e.exportRanges(ctx, cursor.Ranges)
	hasSkipped := cursor.HasSkipped || e.lastDamage != nil
	switch {
	case err != nil && !e.hasPartialSession:
		return &InterruptedError{err, &ExportCursor{
			Prefix: cursor.Prefix, Shard: cursor.Shard, Ranges: e.remaining, HasSkipped: hasSkipped,
		}}
	case err != nil || !hasSkipped:
		return err
	case e.lastDamage == nil:
		return fmt.Errorf("%w: sessions were skipped before the interruption", ErrDamageSkipped)
	}
	skipped := fmt.Sprintf("%d sessions", e.skippedCount)
	if e.hasUnknownSessions {
		skipped += " and others whose IDs are unreadable"
	}
	return fmt.Errorf("%w: skipped %s; the last cause: %w", ErrDamageSkipped, skipped, e.lastDamage)
}

// skipSession takes an empty sessionID for sessions whose IDs are unreadable.
func (e *exporter) skipSession(sessionID string, damage error) {
	e.lastDamage = damage
	if sessionID == "" {
		e.hasUnknownSessions = true
	} else {
		e.skippedCount++
	}
	if e.options.OnSkip != nil {
		e.options.OnSkip(sessionID, damage)
	}
}

func (e *exporter) skipUnknownSessions(hashRange keyspace.Range, damage error) {
	e.skipSession("", fmt.Errorf("partition %v: %w", hashRange, damage))
}

func (e *exporter) exportRanges(ctx context.Context, ranges []remainingRange) error {
	for index, next := range ranges {
		if err := e.exportRange(ctx, next.Range, next.AfterID, 0); err != nil {
			e.remaining = append(e.remaining, ranges[index+1:]...)
			return err
		}
	}
	return nil
}

// exportRange exports the sessions after afterID. failureCount counts the attempts since the last progress.
func (e *exporter) exportRange(
	ctx context.Context, hashRange keyspace.Range, afterID string, failureCount int,
) error {
	if !e.options.getHashRange().OverlapsRange(hashRange) {
		return nil
	}
	manifests, err := LoadManifests(ctx, e.store, hashRange)
	if tree.IsDamage(err) {
		return e.exportIntactParts(ctx, hashRange, afterID, err)
	} else if err != nil {
		e.remaining = append(e.remaining, remainingRange{hashRange, afterID})
		return err
	}
	return e.exportManifests(ctx, manifests, afterID, failureCount)
}

// exportManifests takes manifests with adjacent ranges.
func (e *exporter) exportManifests(
	ctx context.Context, manifests []*format.Manifest, afterID string, failureCount int,
) error {
	hashRange := keyspace.Range{First: manifests[0].FirstHash, Last: manifests[len(manifests)-1].LastHash}
	shardRange := e.options.getHashRange()
	manifests = slices.DeleteFunc(manifests, func(manifest *format.Manifest) bool {
		return !shardRange.OverlapsRange(keyspace.GetRange(manifest))
	})
	if failureCount == 0 {
		for _, manifest := range manifests {
			selected := e.options.Shard.selectHashes(manifest)
			share := (1 + float64(selected.Last-selected.First)) / (1 + float64(manifest.LastHash-manifest.FirstHash))
			e.storedBytes += int64(share * float64(format.GetStoredBytes(manifest)))
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks := make([]*manifestTask, 0, len(manifests))
	for index, manifest := range manifests {
		for len(tasks) < min(len(manifests), index+manifestTaskCount) {
			tasks = append(tasks, e.startTask(ctx, manifests[len(tasks)], afterID, failureCount == 0))
		}
		task, previousFailureCount := tasks[index], failureCount
		task.permission.Set(struct{}{}, nil)
		// The task ends with ctx, and must not emit after the export has returned.
		_, err := task.result.Wait(context.WithoutCancel(ctx), sched.NoTimeout)
		if task.lastID != afterID {
			previousFailureCount = 0
		}
		if errors.Is(err, errCollected) && previousFailureCount < maxLoadAttempts {
			err = e.exportRange(ctx, keyspace.GetRange(manifest), task.lastID, previousFailureCount+1)
		} else if err != nil {
			e.remaining = append(e.remaining, remainingRange{keyspace.GetRange(manifest), task.lastID})
			e.hasPartialSession = task.isEmitting
		}
		if err != nil {
			if manifest.LastHash < hashRange.Last {
				hashRange.First = manifest.LastHash + 1
				e.remaining = append(e.remaining, remainingRange{hashRange, afterID})
			}
			return err
		}
	}
	return nil
}

// exportIntactParts exports the parts of hashRange that have a readable manifest or a current copy.
func (e *exporter) exportIntactParts(
	ctx context.Context, hashRange keyspace.Range, afterID string, damage error,
) error {
	parts, err := divideRange(ctx, e.store, hashRange)
	var copied *format.Manifest
	if len(parts) == 1 {
		copied, err = LoadCurrentCopy(ctx, e.runtime, e.store, hashRange)
	}
	if err != nil {
		e.remaining = append(e.remaining, remainingRange{hashRange, afterID})
		return err
	}
	if copied != nil {
		return e.exportManifests(ctx, []*format.Manifest{copied}, afterID, 0)
	}
	if len(parts) == 1 {
		e.skipUnknownSessions(hashRange, damage)
		return nil
	}
	var ranges []remainingRange
	for _, part := range parts {
		ranges = append(ranges, remainingRange{part, afterID})
	}
	return e.exportRanges(ctx, ranges)
}

func (e *exporter) emitSession(
	spool *sessionSpool, sessionID string, hash keyspace.SessionHash, head format.Head,
) error {
	var lastVersion uint64
	err := spool.visitExtents(func(extent spooledExtent) error {
		commits, err := format.DecodeLiveCommits(nil, extent.data, extent.Extent, hash, head.FirstIndex)
		if err != nil {
			return fmt.Errorf("session %q in object %s: %w", sessionID, extent.key, err)
		}
		for _, commit := range commits {
			if commit.Version == head.Version {
				commit.Metadata, commit.Extensions = head.Metadata, head.Extensions
			}
			if err := e.emit(sessionID, commit); err != nil {
				return err
			}
			lastVersion = commit.Version
		}
		e.exportedBytes += extent.Length
		if e.options.OnProgress != nil {
			e.options.OnProgress(min(1, float64(e.exportedBytes)/float64(max(1, e.storedBytes))))
		}
		return nil
	})
	if err != nil || lastVersion == head.Version {
		return err
	}
	return e.emit(sessionID, format.Commit{
		Version: head.Version, FirstIndex: head.NextIndex, CommitTime: head.GetCommitTime(),
		Payload: payload.Append(nil, nil), Metadata: head.Metadata, Extensions: head.Extensions,
	})
}

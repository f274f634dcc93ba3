package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// LoadLastCompleteStates returns for each partition the newest manifest whose objects all exist, in a store that has
// received any subset of a cluster's PUTs and DELETEs. With allowsMissingData, a partition that has none gets the
// newest one whose index files exist, or else its newest one, which needs IndexCheck.RepairManifest. Each state also
// has the complete flushes that follow its manifest.
func LoadLastCompleteStates(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, allowsMissingData bool,
) ([]PartitionState, error) {
	settings, err := readSettingValues(ctx, runtime, store)
	if err != nil {
		return nil, err
	}
	copies, err := listCopyEntries(ctx, runtime, store)
	if err != nil {
		return nil, err
	}
	return selectStates(ctx, runtime, store, copies, func(ctx context.Context, t *timeline) (PartitionState, error) {
		listing := newObjectListing(runtime, store)
		state, err := selectNewestState(ctx, t, settings.EraseDeadline, listing.hasAllObjects)
		if errors.Is(err, ErrNoState) && allowsMissingData {
			state, err = selectNewestState(ctx, t, settings.EraseDeadline, listing.hasIndexFiles)
		}
		if errors.Is(err, ErrNoState) && allowsMissingData {
			acceptAny := func(context.Context, *format.Manifest) (bool, error) { return true, nil }
			state, err = selectNewestState(ctx, t, settings.EraseDeadline, acceptAny)
		}
		if err == nil {
			state.Manifest, err = NewIndexCheck(runtime, store).applyLaterFlushes(ctx, t, state.Manifest)
		}
		return state, err
	})
}

// applyLaterFlushes continues manifest with the complete flushes of the timeline's hash, also after splits. A flush can
// be complete without any manifest that names it: the DELETE of that can overtake the PUT of its history record.
func (c *IndexCheck) applyLaterFlushes(
	ctx context.Context, t *timeline, manifest *format.Manifest,
) (_ *format.Manifest, err error) {
	for {
		if manifest, _, err = c.applyCompleteFlushes(ctx, manifest, keyspace.GetRange(manifest)); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(t.entries, func(entry timelineEntry) bool {
			return entry.Generation == manifest.Generation && entry.Depth > manifest.Depth
		}) {
			return manifest, nil
		}
		manifest = selectHalf(manifest, t.hash)
	}
}

// listCopyEntries returns the copies under latest/, because one can arrive before its manifest.
func listCopyEntries(ctx context.Context, runtime sched.Runtime, store objstore.Store) ([]timelineEntry, error) {
	var entries []timelineEntry
	if err := ListRangeKeys(ctx, store, ManifestCopyPrefix, keyspace.AllHashes, func(key string) error {
		entries = append(entries, timelineEntry{key: key})
		return nil
	}); err != nil {
		return nil, fmt.Errorf("list %s: %w", ManifestCopyPrefix, err)
	}
	err := sched.RunConcurrently(runtime, referenceTaskCount, len(entries), func(index int) error {
		copied, err := readManifestCopy(ctx, store, entries[index].key)
		if copied != nil {
			entries[index].ManifestID = format.GetManifestID(copied)
			entries[index].manifests = []*format.Manifest{copied}
		}
		return err
	})
	return slices.DeleteFunc(entries, func(entry timelineEntry) bool { return entry.manifests == nil }), err
}

// selectNewestState returns the newest manifest that isUsable accepts. It skips no change that precedes the newest
// one by more than eraseDeadline, because that could be a removal whose erasure has finished.
func selectNewestState(
	ctx context.Context, t *timeline, eraseDeadline time.Duration,
	isUsable func(context.Context, *format.Manifest) (bool, error),
) (PartitionState, error) {
	var newest, skipped *format.Manifest
	for index := len(t.entries) - 1; index >= 0; index-- {
		manifests, err := t.readEntry(ctx, index)
		if err != nil && !errors.Is(err, format.ErrCorrupt) {
			return PartitionState{}, err
		}
		for _, manifest := range slices.Backward(manifests) {
			if newest == nil {
				newest, skipped = manifest, manifest
			}
			skippedDuration := time.Duration(newest.LastCommitTime-skipped.LastCommitTime) * time.Microsecond
			if skippedDuration > eraseDeadline && manifest.LastVersion < skipped.LastVersion {
				return PartitionState{}, fmt.Errorf("%w: each manifest since %s lacks an object, and an earlier one "+
					"can have erased data", ErrNoState, formatTime(skipped.LastCommitTime))
			}
			if usable, err := isUsable(ctx, manifest); usable || err != nil {
				return newPartitionState(manifest, newest), err
			}
			skipped = manifest
		}
	}
	return PartitionState{}, fmt.Errorf("%w: it has no manifest whose objects all exist", ErrNoState)
}

package bucket

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// timelineEntry is an object with manifests: a manifest, a history record or a copy under latest/.
type timelineEntry struct {
	// The fields besides ManifestID are set only for a record.
	format.HistoryRecordID
	isRecord bool
	key      string
	// manifests is nil until the object has been read.
	manifests []*format.Manifest
}

// timeline holds the entries whose ranges contain one hash, oldest first. One task uses it at a time.
type timeline struct {
	store   objstore.Store
	hash    uint64
	entries []timelineEntry
}

// listTimelineEntries returns the manifests and history records of the partitions whose first hash is in hashRange.
func listTimelineEntries(
	ctx context.Context, store objstore.Store, hashRange keyspace.Range,
) (entries []timelineEntry, err error) {
	// A manifest moves from the first listing to the second, so this order misses none.
	err = ListRangeKeys(ctx, store, format.ManifestPrefix, hashRange, func(key string) error {
		if id, ok := format.ParseManifestKey(key); ok {
			entries = append(entries, timelineEntry{HistoryRecordID: format.HistoryRecordID{ManifestID: id}, key: key})
		}
		return nil
	})
	if err == nil {
		err = VisitHistoryRecords(ctx, store, hashRange, func(id format.HistoryRecordID) {
			entries = append(entries, timelineEntry{HistoryRecordID: id, isRecord: true, key: id.GetKey()})
		})
	}
	return entries, err
}

func (t *timeline) addEntries(entries []timelineEntry) {
	isKnown := map[string]bool{}
	for _, entry := range t.entries {
		isKnown[entry.key] = true
	}
	for _, entry := range entries {
		if entry.Range.ContainsHash(t.hash) && !isKnown[entry.key] {
			t.entries = append(t.entries, entry)
		}
	}
	slices.SortStableFunc(t.entries, func(a, b timelineEntry) int { return a.Compare(b.ManifestID) })
}

// errTimelineChanged means that a running cluster has archived or deleted an entry, and the indexes have changed.
var errTimelineChanged = errors.New("the cluster replaces the manifests faster than they can be read")

// readEntry returns the manifests of the entry at index, oldest first.
func (t *timeline) readEntry(ctx context.Context, index int) (_ []*format.Manifest, err error) {
	entry := &t.entries[index]
	if entry.manifests == nil && entry.isRecord {
		record, recordError := ReadHistoryRecord(ctx, t.store, entry.HistoryRecordID)
		entry.manifests, err = record.GetManifests(), recordError
	} else if entry.manifests == nil {
		var manifest *format.Manifest
		if manifest, err = readManifest(ctx, t.store, entry.ManifestID); err == nil {
			entry.manifests = []*format.Manifest{manifest}
		}
	}
	if !errors.Is(err, objstore.ErrNotFound) {
		return entry.manifests, err
	}
	listed, err := listTimelineEntries(ctx, t.store, entry.Range)
	if err != nil {
		return nil, err
	}
	// One collection replaces many manifests, so the listing replaces every unread entry that it covers.
	listedRange := entry.Range
	t.entries = slices.DeleteFunc(t.entries, func(other timelineEntry) bool {
		return other.manifests == nil && listedRange.ContainsHash(other.Range.First)
	})
	t.addEntries(listed)
	return nil, errTimelineChanged
}

// selectFunc returns the state of the hash of a timeline. Its Manifest is the stored one, which can extend beyond the
// ranges of newer manifests.
type selectFunc func(context.Context, *timeline) (PartitionState, error)

// selectStates returns states with disjoint ranges that cover all hashes, in order.
func selectStates(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, copies []timelineEntry, selectState selectFunc,
) ([]PartitionState, error) {
	entriesByRange, err := listCurrentEntries(ctx, store, copies)
	if err != nil {
		return nil, err
	}
	ranges := slices.SortedFunc(maps.Keys(entriesByRange), compareRanges)
	ids := make([]format.ManifestID, len(ranges))
	for index := range ranges {
		ids[index].Range = ranges[index]
	}
	parts := cutRange(keyspace.AllHashes, ids)
	selections := make([][]selection, len(parts))
	err = sched.RunConcurrently(runtime, referenceTaskCount, len(parts), func(index int) (err error) {
		var entries []timelineEntry
		for _, hashRange := range ranges {
			if hashRange.ContainsRange(parts[index]) {
				entries = append(entries, entriesByRange[hashRange]...)
			}
		}
		selections[index], err = selectPart(ctx, store, parts[index], entries, selectState)
		return err
	})
	if err != nil {
		return nil, err
	}
	return joinSelections(slices.Concat(selections...)), nil
}

// listCurrentEntries omits the manifests of abandoned restores.
func listCurrentEntries(
	ctx context.Context, store objstore.Store, copies []timelineEntry,
) (map[keyspace.Range][]timelineEntry, error) {
	entries, err := listTimelineEntries(ctx, store, keyspace.AllHashes)
	if err != nil {
		return nil, fmt.Errorf("list the manifests and their history: %w", err)
	}
	if entries = append(entries, copies...); len(entries) == 0 {
		return nil, explainMissingManifests(ctx, store)
	}
	ids := make([]format.ManifestID, len(entries))
	for index, entry := range entries {
		ids[index] = entry.ManifestID
	}
	generation, err := FindCurrentGeneration(ctx, store, ids)
	entriesByRange := map[keyspace.Range][]timelineEntry{}
	for _, entry := range entries {
		if entry.Generation <= generation {
			entriesByRange[entry.Range] = append(entriesByRange[entry.Range], entry)
		}
	}
	return entriesByRange, err
}

// selection is the state that was selected for the hashes in hashRange.
type selection struct {
	PartitionState
	hashRange keyspace.Range
}

// selectPart returns several selections only if a running cluster splits part meanwhile.
func selectPart(
	ctx context.Context, store objstore.Store, part keyspace.Range, entries []timelineEntry, selectState selectFunc,
) ([]selection, error) {
	t := &timeline{store: store, hash: part.First}
	t.addEntries(entries)
	state, err := selectState(ctx, t)
	for attemptCount := 1; errors.Is(err, errTimelineChanged) && attemptCount < maxLoadAttempts; attemptCount++ {
		state, err = selectState(ctx, t)
	}
	if err != nil {
		return nil, fmt.Errorf("partition %v: %w", part, err)
	}
	selected := selection{state, part}
	for _, entry := range t.entries {
		selected.hashRange.Last = min(selected.hashRange.Last, entry.Range.Last)
	}
	if selected.hashRange.Last == part.Last {
		return []selection{selected}, nil
	}
	part.First = selected.hashRange.Last + 1
	listed, err := listTimelineEntries(ctx, store, keyspace.AllHashes)
	if err != nil {
		return nil, err
	}
	rest, err := selectPart(ctx, store, part, listed, selectState)
	return append([]selection{selected}, rest...), err
}

// joinSelections splits each selected manifest until it overlaps no other selection.
func joinSelections(selections []selection) (states []PartitionState) {
	for hash := uint64(0); ; {
		for selections[0].hashRange.Last < hash {
			selections = selections[1:]
		}
		state, lastHash := selections[0].PartitionState, selections[0].hashRange.Last
		for _, other := range selections[1:] {
			if !state.hasSameSource(other.PartitionState) || other.hashRange.First > state.Manifest.LastHash {
				break
			}
			lastHash = other.hashRange.Last
			state.newestVersion = max(state.newestVersion, other.newestVersion)
			state.NewestCommitTime = max(state.NewestCommitTime, other.NewestCommitTime)
		}
		for state.Manifest.FirstHash < hash || state.Manifest.LastHash > lastHash {
			state.Manifest = selectHalf(state.Manifest, hash)
		}
		states, hash = append(states, state), state.Manifest.LastHash+1
		if state.Manifest.LastHash == keyspace.AllHashes.Last {
			return states
		}
	}
}

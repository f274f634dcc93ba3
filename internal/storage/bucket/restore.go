package bucket

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// UnfinishedRestoreKey exists while the store has only a part of a backup.
const UnfinishedRestoreKey = "restore.json"

// BuildRestoredManifests returns copies of published that are the first manifests of generation. Each starts
// a new history. random must be uniformly distributed.
func BuildRestoredManifests(
	published []*format.Manifest, generation, random uint64,
) (manifests []*format.Manifest, err error) {
	for _, manifest := range published {
		lastVersion := format.GetVersionCounter(manifest)
		switch hashRange := keyspace.GetRange(manifest); {
		case manifest.Generation >= generation:
			return nil, fmt.Errorf("cannot restore as generation %d: range %v already has generation %d",
				generation, hashRange, manifest.Generation)
		case lastVersion > format.MaxRestorableVersion:
			return nil, fmt.Errorf("cannot restore range %v: version %d is too near the limit 2^53; "+
				"use qcommit export, and import into a new cluster", hashRange, lastVersion)
		}
		manifest = manifest.CloneVT()
		manifests = append(manifests, manifest)
		manifest.InheritedReplacements = format.ListUnconfirmedReplacements(manifest)
		format.StartHistory(manifest, format.DrawHistoryVersion(lastVersion, random))
		manifest.Generation, manifest.LastVersion = generation, manifest.HistoryVersion
		// The search for orphans finds the keys of the old delete list again.
		manifest.LogIndex, manifest.FlushedIndex, manifest.Fence = 0, 0, nil
		manifest.DeleteList = keepRemovalTime(manifest.DeleteList)
	}
	return manifests, nil
}

// keepRemovalTime reduces a delete list to a batch without keys, or to nothing if it erases no removal. The batch
// keeps the erasure pending until the first collection and the disk stage after it, which covers a search for orphans.
func keepRemovalTime(deleteList []*formatpb.DeleteBatch) []*formatpb.DeleteBatch {
	var removalTime int64
	for _, batch := range deleteList {
		removalTime = format.GetOlderTime(removalTime, batch.OldestRemovalTime)
	}
	if removalTime == 0 {
		return nil
	}
	return []*formatpb.DeleteBatch{{LogIndex: 1, OldestRemovalTime: removalTime}}
}

// FindCurrentGeneration returns the highest generation whose manifests count. ids lists all manifests.
// Those of a higher generation are abandoned: release 73c4f65 published the first manifests of a
// restore before its marker, and left them behind after an interruption.
func FindCurrentGeneration(ctx context.Context, store objstore.Store, ids []format.ManifestID) (uint64, error) {
	if len(ids) == 0 {
		return 0, nil
	}
	var generations []uint64
	var current uint64
	for _, id := range ids {
		generations = append(generations, id.Generation)
		if id.LogIndex > 0 { // Only a running cluster publishes these.
			current = max(current, id.Generation)
		}
	}
	current = max(current, slices.Min(generations))
	if current == slices.Max(generations) {
		return current, nil
	}
	ownership, err := ReadOwnership(ctx, store)
	return max(current, ownership.GetOwner().Generation), err
}

// DeleteAbandonedManifests must precede a marker of a higher generation, which would make them count.
// ids lists all manifests.
func DeleteAbandonedManifests(ctx context.Context, store objstore.Store, ids []format.ManifestID) error {
	generation, err := FindCurrentGeneration(ctx, store, ids)
	var keys []string
	for _, id := range ids {
		if id.Generation > generation {
			keys = append(keys, id.GetKey())
		}
	}
	if err != nil || len(keys) == 0 {
		return err
	}
	return store.Delete(ctx, keys)
}

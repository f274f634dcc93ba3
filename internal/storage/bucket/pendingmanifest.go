package bucket

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// ErrIncompleteFlush is the result of PublishPendingManifest if the store lacks an object of the manifest.
var ErrIncompleteFlush = errors.New("an object of the manifest is missing or damaged")

// PublishPendingManifest publishes a committed manifest whose leader may have failed before its PUT. It does nothing
// if store has that manifest or a later one.
func PublishPendingManifest(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest,
) error {
	storedIDs, err := ListManifests(ctx, store, "")
	ids := selectOverlappingIDs(storedIDs, keyspace.GetRange(manifest))
	if err != nil || len(ids) > 0 && ids[0].Compare(format.GetManifestID(manifest)) >= 0 {
		return err
	}
	if isIntact, err := NewIndexCheck(runtime, store).areFilesIntact(ctx, manifest); !isIntact {
		return cmp.Or(err, ErrIncompleteFlush)
	}
	missing, err := checkReferences(ctx, runtime, store, manifest, ignoreQuarantined)
	if err != nil || len(missing.Examples) > 0 {
		return cmp.Or(err, ErrIncompleteFlush)
	}
	if err := PublishManifest(ctx, store, manifest); err != nil {
		return err
	}
	return WriteManifestCopy(ctx, store, manifest)
}

// ContainsFlushedWrites reports whether the current state of store is known to include every write of manifest.
// The presence of its key is not sufficient, because a restore can precede the PUT.
func ContainsFlushedWrites(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest,
) (bool, error) {
	manifests, err := loadManifestsOrCopies(ctx, runtime, store, keyspace.GetRange(manifest))
	if err != nil {
		return false, err
	}
	slices.SortFunc(manifests, func(a, b *format.Manifest) int { return cmp.Compare(a.FirstHash, b.FirstHash) })
	nextHash := manifest.FirstHash
	for _, stored := range manifests {
		if stored.FirstHash > nextHash ||
			!format.IsFlushedWrite(stored, manifest.LastVersion, manifest.LastCommitTime) {
			return false, nil
		}
		nextHash = stored.LastHash + 1
	}
	return len(manifests) > 0 && nextHash-1 >= manifest.LastHash, nil
}

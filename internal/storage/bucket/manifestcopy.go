package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// ManifestCopyPrefix starts the key of each partition's copy of a manifest. The copy follows the manifest, so it
// proves that the bucket had that one. It can be older than the newest: a late PUT replaces it, and release 0.3 writes
// none. The left half of a split continues its parent's key, so no copy needs a collection.
const ManifestCopyPrefix = "latest/"

func getManifestCopyKey(firstHash uint64) string {
	return fmt.Sprintf("%s%016x-manifest", ManifestCopyPrefix, firstHash)
}

// WriteManifestCopy must follow the publication of manifest and its check, because HasPublication accepts the copy.
func WriteManifestCopy(ctx context.Context, store objstore.Store, manifest *format.Manifest) error {
	return store.Put(ctx, getManifestCopyKey(manifest.FirstHash), format.EncodeManifest(manifest))
}

// RefreshManifestCopy is WriteManifestCopy, unless store has an intact copy of manifest or of a later one.
func RefreshManifestCopy(ctx context.Context, store objstore.Store, manifest *format.Manifest) error {
	copied, err := readManifestCopy(ctx, store, getManifestCopyKey(manifest.FirstHash))
	if err != nil || copied != nil && format.GetManifestID(copied).Compare(format.GetManifestID(manifest)) >= 0 {
		return err
	}
	return WriteManifestCopy(ctx, store, manifest)
}

// readManifestCopy returns nil if the copy is missing or corrupt.
func readManifestCopy(ctx context.Context, store objstore.Store, key string) (copied *format.Manifest, err error) {
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err == nil {
		copied, err = format.DecodeManifest(data)
	}
	if err != nil && !tree.IsDamage(err) {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return copied, nil
}

// visitManifestCopies passes the intact copies whose first hash is in hashRange to visit.
func visitManifestCopies(
	ctx context.Context, store objstore.Store, hashRange keyspace.Range, visit func(string, *format.Manifest),
) error {
	return ListRangeKeys(ctx, store, ManifestCopyPrefix, hashRange, func(key string) error {
		copied, err := readManifestCopy(ctx, store, key)
		if copied != nil {
			visit(key, copied)
		}
		return err
	})
}

// addCopiedVersions adds to changes the versions that only a copy of a lost successor of manifest shows.
func addCopiedVersions(
	ctx context.Context, store objstore.Store, manifest *format.Manifest, changes *UnpublishedChanges,
) error {
	return visitManifestCopies(ctx, store, changes.Range, func(key string, copied *format.Manifest) {
		if copied.Generation < manifest.Generation ||
			copied.LastVersion <= max(changes.publishedVersion, changes.copiedVersion) {
			return
		}
		changes.copiedVersion, changes.copiedHash = copied.LastVersion, copied.FirstHash
		if copied.LastVersion > changes.newestVersion {
			changes.newestVersion, changes.newestHash, changes.newestKey = copied.LastVersion, copied.FirstHash, key
			changes.HasUnknownSessions = true
		}
	})
}

// FindLostRanges returns the damage of each range whose newest manifest is unreadable. Unlike LoadReadableManifests, it
// includes a range that has an older manifest and a current copy of the missing one.
func FindLostRanges(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
) (map[keyspace.Range]error, error) {
	manifests, unreadable, err := LoadReadableManifests(ctx, store)
	if err != nil {
		return nil, err
	}
	damages := make([]error, len(manifests))
	err = sched.RunConcurrently(runtime, referenceTaskCount, len(manifests), func(index int) error {
		err := checkCopiedSuccessor(ctx, runtime, store, manifests[index])
		if errors.Is(err, errOnlyCopyExists) {
			damages[index], err = err, nil
		}
		return err
	})
	lostRanges := map[keyspace.Range]error{}
	for index, damage := range damages {
		if damage != nil {
			lostRanges[keyspace.GetRange(manifests[index])] = damage
		}
	}
	maps.Copy(lostRanges, unreadable)
	return lostRanges, err
}

var errOnlyCopyExists = errors.New("the manifest is missing, and only its copy exists")

// checkCopiedSuccessor returns errOnlyCopyExists if the current copy is that of a missing successor of manifest.
func checkCopiedSuccessor(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, manifest *format.Manifest,
) error {
	id := format.GetManifestID(manifest)
	copied, err := readManifestCopy(ctx, store, getManifestCopyKey(manifest.FirstHash))
	if copied.GetLogIndex() == 0 || format.GetManifestID(copied).Compare(id) <= 0 {
		return err
	}
	if copied, err = LoadCurrentCopy(ctx, runtime, store, id.Range); copied == nil {
		return err
	}
	// A running cluster may have published the successor since manifest was read.
	storedIDs, err := ListManifests(ctx, store, "")
	copiedID, ids := format.GetManifestID(copied), selectOverlappingIDs(storedIDs, id.Range)
	if err != nil || len(ids) > 0 && ids[0].Compare(copiedID) >= 0 {
		return err
	}
	return fmt.Errorf("%s: %w", copiedID.GetKey(), errOnlyCopyExists)
}

// LoadCurrentCopy takes a range whose newest manifest is unreadable. It returns nil unless the range has a copy, and
// the bucket shows no later change.
func LoadCurrentCopy(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, hashRange keyspace.Range,
) (*format.Manifest, error) {
	copied, err := readManifestCopy(ctx, store, getManifestCopyKey(hashRange.First))
	if copied == nil {
		return nil, err
	}
	ids, err := ListManifests(ctx, store, "")
	if err != nil {
		return nil, err
	}
	empty := format.NewManifest(0, hashRange.First, hashRange.Last)
	rebuilt, err := NewIndexCheck(runtime, store).rebuildFromCopy(ctx, empty, selectOverlappingIDs(ids, hashRange))
	if err != nil || format.GetManifestID(rebuilt) != format.GetManifestID(copied) {
		return nil, err
	}
	return copied, nil
}

// loadManifestsOrCopies returns the manifests that overlap hashRange, with a current copy for each unreadable one.
func loadManifestsOrCopies(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, hashRange keyspace.Range,
) ([]*format.Manifest, error) {
	state, err := LoadOverlappingState(ctx, store, hashRange)
	if !tree.IsDamage(err) {
		return state.Manifests, err
	}
	manifests, lostRanges, err := LoadReadableManifests(ctx, store)
	manifests = slices.DeleteFunc(manifests, func(manifest *format.Manifest) bool {
		return !hashRange.OverlapsRange(keyspace.GetRange(manifest))
	})
	for index, manifest := range manifests {
		if damage := lostRanges[keyspace.GetRange(manifest)]; damage != nil {
			manifests[index], err = LoadCurrentCopy(ctx, runtime, store, keyspace.GetRange(manifest))
			if manifests[index] == nil {
				return nil, cmp.Or(err, damage)
			}
		}
	}
	return manifests, err
}

// selectOverlappingIDs returns the newest first.
func selectOverlappingIDs(storedIDs []format.ManifestID, hashRange keyspace.Range) []format.ManifestID {
	ids := slices.DeleteFunc(slices.Clone(storedIDs), func(id format.ManifestID) bool {
		return !id.Range.OverlapsRange(hashRange)
	})
	slices.SortFunc(ids, func(a, b format.ManifestID) int { return b.Compare(a) })
	return ids
}

// readUsableCopy returns nil unless hashRange has a copy that is as new as ids, and whose index files are intact.
func (c *IndexCheck) readUsableCopy(
	ctx context.Context, hashRange keyspace.Range, ids []format.ManifestID,
) (*format.Manifest, error) {
	copied, err := readManifestCopy(ctx, c.store, getManifestCopyKey(hashRange.First))
	if copied == nil || keyspace.GetRange(copied) != hashRange ||
		len(ids) > 0 && format.GetManifestID(copied).Compare(ids[0]) < 0 {
		return nil, err
	}
	if isIntact, err := c.areFilesIntact(ctx, copied); !isIntact {
		return nil, err
	}
	return copied, nil
}

// rebuildFromCopy returns empty unless its range has a usable copy that accounts for all other index files.
func (c *IndexCheck) rebuildFromCopy(
	ctx context.Context, empty *format.Manifest, ids []format.ManifestID,
) (*format.Manifest, error) {
	copied, err := c.readUsableCopy(ctx, keyspace.GetRange(empty), ids)
	if copied == nil {
		return empty, err
	}
	rebuilt, unpublished, err := c.adoptPartitionFlushes(ctx, copied, ids)
	if err != nil || !unpublished.isEmpty() {
		return empty, err
	}
	if isIntact, err := c.areUnreferencedFilesIntact(ctx, rebuilt); !isIntact {
		return empty, err
	}
	return rebuilt, nil
}

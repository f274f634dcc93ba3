package bucket

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// AdoptFlushes makes ReadChanges deliver the completely uploaded flushes among unpublished, as a restore would use
// them, and returns the other changes. A flush has only committed writes, so its publication or repetition has the
// same versions.
func (f *Feed) AdoptFlushes(ctx context.Context, unpublished []UnpublishedChanges) ([]UnpublishedChanges, error) {
	f.adopted, f.unpublished = map[format.ManifestID]*format.Manifest{}, slices.Clone(unpublished)
	return f.findCompleteFlushes(ctx, unpublished, f.adopted)
}

// RecheckPublication is WaitForPublication and AdoptFlushes for a feed that is running. It waits only for incomplete
// flushes, because the wait stops the changes of all partitions, and a partition without a leader publishes nothing. It
// adopts a complete flush once two consecutive checks have found the partition at the same version.
func (f *Feed) RecheckPublication(ctx context.Context, shard Shard) ([]UnpublishedChanges, error) {
	startTime := f.Runtime.Elapsed()
	unpublished, err := FindUnpublishedChanges(ctx, f.Runtime, f.Store, shard)
	if err != nil {
		return nil, err
	}
	searchDuration := f.Runtime.Elapsed() - startTime
	unpublished = slices.DeleteFunc(unpublished, UnpublishedChanges.awaitsFirstManifest)
	incomplete, err := f.findCompleteFlushes(ctx, slices.Clone(unpublished), map[format.ManifestID]*format.Manifest{})
	if err != nil {
		return nil, err
	}
	stalled := slices.DeleteFunc(slices.Clone(unpublished), func(c UnpublishedChanges) bool {
		return slices.ContainsFunc(incomplete, c.hasSameManifest) ||
			!slices.ContainsFunc(f.unpublished, c.hasSameManifest)
	})
	if incomplete, err = waitForChanges(ctx, f.Runtime, f.Store, incomplete, searchDuration); err != nil {
		return nil, err
	}
	remaining, err := f.AdoptFlushes(ctx, append(stalled, incomplete...))
	f.unpublished = unpublished
	return remaining, err
}

// LimitRecheckDelay returns delay, or publicationTimeout if that is shorter and the last check has found changes. A
// lost manifest's flush is then adopted as soon as after a wait for its publication.
func (f *Feed) LimitRecheckDelay(delay time.Duration) time.Duration {
	if len(f.unpublished) > 0 {
		return min(delay, publicationTimeout)
	}
	return delay
}

// awaitsFirstManifest reports whether the changes belong to a half of a split that has published nothing. They cannot
// continue the parent's manifest, and the cursor stays before them until the half reaches the store again.
func (c UnpublishedChanges) awaitsFirstManifest() bool {
	id, _, isObject := format.ParseObjectKey(c.newestKey)
	return isObject && c.copiedVersion == 0 && !id.Range.ContainsRange(c.Range)
}

func (c UnpublishedChanges) hasSameManifest(other UnpublishedChanges) bool {
	return c.Range == other.Range && c.publishedVersion == other.publishedVersion
}

// findCompleteFlushes adds to successors each published manifest's successor by the complete flushes among unpublished.
// It returns the other changes, in the array of unpublished.
func (f *Feed) findCompleteFlushes(
	ctx context.Context, unpublished []UnpublishedChanges, successors map[format.ManifestID]*format.Manifest,
) ([]UnpublishedChanges, error) {
	if len(unpublished) == 0 {
		return nil, nil
	}
	manifests, err := loadManifestsOrCopies(ctx, f.Runtime, f.Store, keyspace.AllHashes)
	if err != nil {
		return nil, err
	}
	manifests = slices.DeleteFunc(manifests, func(manifest *format.Manifest) bool {
		return !slices.ContainsFunc(unpublished, func(changes UnpublishedChanges) bool {
			return changes.Range.OverlapsRange(keyspace.GetRange(manifest))
		})
	})
	adopted, _, err := NewIndexCheck(f.Runtime, f.Store).AdoptFlushes(ctx, manifests)
	if err != nil {
		return nil, err
	}
	for index, manifest := range manifests {
		if adopted[index] != manifest {
			successors[format.GetManifestID(manifest)] = adopted[index]
		}
	}
	return slices.DeleteFunc(unpublished, func(c UnpublishedChanges) bool { return c.AreContainedIn(adopted) }), nil
}

// isAheadByAdoption reports whether manifest has every version that the consumer has received from a published one.
func (p *FeedPosition) isAheadByAdoption(manifest *format.Manifest) bool {
	return p.UnpublishedVersion != 0 && p.UnpublishedVersion-1 <= manifest.LastVersion
}

// selectManifest returns published or its adopted successor, or nil while the consumer is ahead of both. The caller
// holds the lock.
func (f *Feed) selectManifest(position *FeedPosition, published *format.Manifest) *format.Manifest {
	selected, unpublishedVersion := published, uint64(0)
	if adopted := f.adopted[format.GetManifestID(published)]; adopted != nil {
		selected, unpublishedVersion = adopted, published.LastVersion+1
	}
	if selected.LastVersion < max(position.Version, position.ScanVersion) {
		return nil
	}
	position.UnpublishedVersion = unpublishedVersion
	return selected
}

// discardAdoption forgets incomplete, an object of which is gone, if AdoptFlushes has built it.
func (f *Feed) discardAdoption(ctx context.Context, incomplete *format.Manifest) error {
	return f.runLocked(ctx, func() error {
		maps.DeleteFunc(f.adopted, func(_ format.ManifestID, m *format.Manifest) bool { return m == incomplete })
		return nil
	})
}

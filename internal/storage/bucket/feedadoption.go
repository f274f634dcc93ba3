package bucket

import (
	"context"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// AdoptFlushes makes ReadChanges deliver the completely uploaded flushes among unpublished, as a restore would use
// them, and returns the other changes. A flush has only committed writes, so its publication or repetition has the
// same versions.
func (f *Feed) AdoptFlushes(ctx context.Context, unpublished []UnpublishedChanges) ([]UnpublishedChanges, error) {
	f.adopted = map[format.ManifestID]*format.Manifest{}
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
			f.adopted[format.GetManifestID(manifest)] = adopted[index]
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

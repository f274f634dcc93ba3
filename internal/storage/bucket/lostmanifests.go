package bucket

import (
	"context"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// LoadReadableManifests is LoadManifests of all hashes, but returns an empty manifest for each range whose own is
// corrupt or missing. lostRanges has the causes.
func LoadReadableManifests(
	ctx context.Context, store objstore.Store,
) (manifests []*format.Manifest, lostRanges map[keyspace.Range]error, err error) {
	manifests, err = LoadManifests(ctx, store, keyspace.AllHashes)
	if !tree.IsDamage(err) {
		return manifests, nil, err
	}
	parts, err := divideRange(ctx, store, keyspace.AllHashes)
	if err != nil {
		return nil, nil, err
	}
	lostRanges = map[keyspace.Range]error{}
	var highestVersion uint64
	for _, part := range parts {
		loaded, err := LoadManifests(ctx, store, part)
		if tree.IsDamage(err) {
			lostRanges[part] = err
			loaded = []*format.Manifest{format.NewManifest(0, part.First, part.Last)}
			err = visitManifestCopies(ctx, store, part, func(_ string, copied *format.Manifest) {
				highestVersion = max(highestVersion, format.GetVersionCounter(copied))
			})
		}
		if err != nil {
			return nil, nil, err
		}
		for _, manifest := range loaded {
			highestVersion = max(highestVersion, format.GetVersionCounter(manifest))
		}
		manifests = append(manifests, loaded...)
	}
	for _, manifest := range manifests {
		if lostRanges[keyspace.GetRange(manifest)] != nil {
			// The counter is unknown, but all partitions have made the jumps of the same restores.
			manifest.LastVersion = highestVersion
		}
	}
	return manifests, lostRanges, nil
}

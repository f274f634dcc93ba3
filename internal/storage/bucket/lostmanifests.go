package bucket

import (
	"context"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// loadReadableManifests is LoadManifests. With AllowsLostManifests, it returns an empty manifest for each
// range whose own is corrupt or missing, and records the cause.
func (c *IndexCheck) loadReadableManifests(ctx context.Context) ([]*format.Manifest, error) {
	c.lostRanges = map[format.HashRange]error{}
	manifests, err := LoadManifests(ctx, c.store, format.AllHashes)
	if !tree.IsDamage(err) || !c.AllowsLostManifests {
		return manifests, err
	}
	parts, err := divideRange(ctx, c.store, format.AllHashes)
	if err != nil {
		return nil, err
	}
	var highestVersion uint64
	for _, part := range parts {
		loaded, err := LoadManifests(ctx, c.store, part)
		if tree.IsDamage(err) {
			c.lostRanges[part] = err
			loaded = []*format.Manifest{format.NewManifest(0, part.First, part.Last)}
		} else if err != nil {
			return nil, err
		}
		for _, manifest := range loaded {
			highestVersion = max(highestVersion, format.GetVersionCounter(manifest))
		}
		manifests = append(manifests, loaded...)
	}
	for _, manifest := range manifests {
		if c.lostRanges[format.GetRange(manifest)] != nil {
			// The counter is unknown, but all partitions have made the jumps of the same restores.
			manifest.LastVersion = highestVersion
		}
	}
	return manifests, nil
}

// Package bucket reads and writes a cluster's state in the object store without any node: the
// cluster marker, manifests, restore, export and verification.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// maxLoadAttempts bounds the repetitions of a read that races with garbage collection.
const maxLoadAttempts = 10

// PublishManifest stores manifest. Its key determines its content, so a repeated or late PUT is harmless.
func PublishManifest(ctx context.Context, store objstore.Store, manifest *format.Manifest) error {
	return store.Put(ctx, format.GetManifestID(manifest).GetKey(), format.EncodeManifest(manifest))
}

// ListManifests returns the IDs of the manifests whose keys start with format.ManifestPrefix and then prefix.
func ListManifests(ctx context.Context, store objstore.Store, prefix string) (ids []format.ManifestID, err error) {
	err = objstore.ListAll(ctx, store, format.ManifestPrefix+prefix, func(object objstore.ObjectInfo) error {
		if id, ok := format.ParseManifestKey(object.Key); ok {
			ids = append(ids, id)
		}
		return nil
	})
	return ids, err
}

// LoadManifests returns the newest state of hashRange, as manifests with disjoint ranges in order. A
// half that has not published since its split is represented by the split of its parent's manifest.
func LoadManifests(ctx context.Context, store objstore.Store, hashRange format.HashRange) ([]*format.Manifest, error) {
	state, err := LoadRangeState(ctx, store, hashRange)
	return state.Manifests, err
}

// RangeState is the newest state of a hash range.
type RangeState struct {
	Manifests []*format.Manifest
	// HasDerivedManifest is true if a manifest is not in the bucket, but is a split of an ancestor's.
	HasDerivedManifest bool
}

// LoadRangeState is LoadManifests with the origin of the manifests.
func LoadRangeState(
	ctx context.Context, store objstore.Store, hashRange format.HashRange,
) (state RangeState, err error) {
	for range maxLoadAttempts {
		state, err = loadRangeStateOnce(ctx, store, hashRange)
		if !errors.Is(err, objstore.ErrNotFound) {
			break
		}
	}
	return state, err
}

func loadRangeStateOnce(
	ctx context.Context, store objstore.Store, hashRange format.HashRange,
) (state RangeState, err error) {
	ids, err := ListManifests(ctx, store, "")
	if err != nil {
		return RangeState{}, err
	}
	if len(ids) == 0 {
		return RangeState{}, errors.New(
			"the store holds no qcommit cluster; check the bucket and the prefix of the store URL")
	}
	generation, err := FindCurrentGeneration(ctx, store, ids)
	if err != nil {
		return RangeState{}, err
	}
	ids = slices.DeleteFunc(ids, func(id format.ManifestID) bool { return id.Generation > generation })
	slices.SortStableFunc(ids, func(a, b format.ManifestID) int { return b.Compare(a) })
	for hash := hashRange.First; ; hash++ {
		index := slices.IndexFunc(ids, func(id format.ManifestID) bool { return id.Range.ContainsHash(hash) })
		if index < 0 {
			return RangeState{}, fmt.Errorf("no manifest covers hash %016x: %w", hash, objstore.ErrNotFound)
		}
		manifest, err := readManifest(ctx, store, ids[index])
		if err != nil {
			return RangeState{}, err
		}
		overlapsManifest := func(id format.ManifestID) bool { return id.Range.OverlapsRange(format.GetRange(manifest)) }
		for manifest.FirstHash < hash || manifest.LastHash > hashRange.Last ||
			slices.ContainsFunc(ids[:index], overlapsManifest) {
			left, right := format.SplitManifest(manifest, manifest.LogIndex)
			manifest, state.HasDerivedManifest = left, true
			if hash > left.LastHash {
				manifest = right
			}
		}
		state.Manifests, hash = append(state.Manifests, manifest), manifest.LastHash
		if hash >= hashRange.Last {
			return state, nil
		}
	}
}

func readManifest(
	ctx context.Context, store objstore.Store, id format.ManifestID,
) (manifest *format.Manifest, err error) {
	data, err := store.Get(ctx, id.GetKey(), 0, objstore.WholeObject)
	if err == nil {
		manifest, err = format.DecodeManifest(data)
	}
	if err == nil && format.GetManifestID(manifest) != id {
		err = fmt.Errorf("%w: it holds the manifest of %s", format.ErrCorrupt, format.GetManifestID(manifest).GetKey())
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", id.GetKey(), err)
	}
	return manifest, nil
}

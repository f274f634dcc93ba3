// Package bucket reads and writes a cluster's state in the object store without any node: the
// cluster marker, manifests, restore, export and verification.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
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
func LoadManifests(ctx context.Context, store objstore.Store, hashRange keyspace.Range) ([]*format.Manifest, error) {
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
func LoadRangeState(ctx context.Context, store objstore.Store, hashRange keyspace.Range) (RangeState, error) {
	return loadState(ctx, store, hashRange, hashRange)
}

// LoadOverlappingState is LoadRangeState, but does not split the manifests that extend beyond hashRange.
func LoadOverlappingState(ctx context.Context, store objstore.Store, hashRange keyspace.Range) (RangeState, error) {
	return loadState(ctx, store, hashRange, keyspace.AllHashes)
}

// loadState returns manifests that cover hashRange and lie within bounds.
func loadState(
	ctx context.Context, store objstore.Store, hashRange, bounds keyspace.Range,
) (state RangeState, err error) {
	for range maxLoadAttempts {
		state, err = loadRangeStateOnce(ctx, store, hashRange, bounds)
		if !errors.Is(err, objstore.ErrNotFound) {
			break
		}
	}
	return state, err
}

func loadRangeStateOnce(
	ctx context.Context, store objstore.Store, hashRange, bounds keyspace.Range,
) (state RangeState, err error) {
	listing, err := listCurrentManifests(ctx, store)
	if err != nil {
		return RangeState{}, err
	}
	for hash := hashRange.First; ; bounds.First = hash {
		manifest, newerIDs, err := listing.readNewestManifest(ctx, hash)
		if err != nil {
			return RangeState{}, err
		}
		overlapsManifest := func(id format.ManifestID) bool {
			return id.Range.OverlapsRange(keyspace.GetRange(manifest))
		}
		for !bounds.ContainsRange(keyspace.GetRange(manifest)) || slices.ContainsFunc(newerIDs, overlapsManifest) {
			left, right := format.SplitManifest(manifest, manifest.LogIndex)
			manifest, state.HasDerivedManifest = left, true
			if hash > left.LastHash {
				manifest = right
			}
		}
		state.Manifests, hash = append(state.Manifests, manifest), manifest.LastHash+1
		if manifest.LastHash >= hashRange.Last {
			return state, nil
		}
	}
}

// manifestListing holds the IDs of the manifests up to the current generation, newest first.
type manifestListing struct {
	store      objstore.Store
	generation uint64
	ids        []format.ManifestID
}

func listCurrentManifests(ctx context.Context, store objstore.Store) (*manifestListing, error) {
	ids, err := ListManifests(ctx, store, "")
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, explainMissingManifests(ctx, store)
	}
	generation, err := FindCurrentGeneration(ctx, store, ids)
	listing := &manifestListing{store: store, generation: generation}
	listing.setIDs(slices.DeleteFunc(ids, func(id format.ManifestID) bool { return id.Generation > generation }))
	return listing, err
}

// explainMissingManifests returns the error for a store without any manifest.
func explainMissingManifests(ctx context.Context, store objstore.Store) error {
	copies, _, err := store.List(ctx, ManifestCopyPrefix, "")
	if len(copies) > 0 {
		return fmt.Errorf("the store has lost all keys under %s: %w", format.ManifestPrefix, objstore.ErrNotFound)
	}
	return cmp.Or(err,
		errors.New("the store holds no qcommit cluster; check the bucket and the prefix of the store URL"))
}

func (l *manifestListing) setIDs(ids []format.ManifestID) {
	slices.SortStableFunc(ids, func(a, b format.ManifestID) int { return b.Compare(a) })
	l.ids = ids
}

// readNewestManifest returns the newest manifest with hash, and the IDs that sort before it. If that manifest has been
// collected, only its range is listed again: in a large cluster, some manifest is collected during each pass.
func (l *manifestListing) readNewestManifest(
	ctx context.Context, hash uint64,
) (*format.Manifest, []format.ManifestID, error) {
	for attemptCount := 1; ; attemptCount++ {
		index := slices.IndexFunc(l.ids, func(id format.ManifestID) bool { return id.Range.ContainsHash(hash) })
		if index < 0 {
			return nil, nil, fmt.Errorf("no manifest covers hash %016x: %w", hash, objstore.ErrNotFound)
		}
		manifest, err := readManifest(ctx, l.store, l.ids[index])
		if !errors.Is(err, objstore.ErrNotFound) || attemptCount == maxLoadAttempts {
			return manifest, l.ids[:index], err
		}
		if hasSuccessor, listError := l.addSuccessors(ctx, l.ids[index]); listError != nil || !hasSuccessor {
			return nil, nil, cmp.Or(listError, err)
		}
	}
}

// addSuccessors adds the manifests up to the listing's generation that supersede missing, if any exist.
func (l *manifestListing) addSuccessors(ctx context.Context, missing format.ManifestID) (bool, error) {
	var successors []format.ManifestID
	err := ListRangeKeys(ctx, l.store, format.ManifestPrefix, missing.Range, func(key string) error {
		id, ok := format.ParseManifestKey(key)
		if ok && id.Generation <= l.generation && id.Compare(missing) > 0 && !slices.Contains(l.ids, id) {
			successors = append(successors, id)
		}
		return nil
	})
	l.setIDs(append(l.ids, successors...))
	return len(successors) > 0, err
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

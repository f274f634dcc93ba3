package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// readableSource presents a source without its corrupt manifests, and with their copies or those of a backup.
type readableSource struct {
	objstore.Store
	isCorrupt   map[string]bool
	substitutes objstore.Store
}

// Get implements objstore.Store.
func (s readableSource) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if data, err := s.substitutes.Get(ctx, key, offset, length); !errors.Is(err, objstore.ErrNotFound) {
		return data, err
	}
	return s.Store.Get(ctx, key, offset, length)
}

// List implements objstore.Store.
func (s readableSource) List(
	ctx context.Context, prefix, startAfter string,
) (objects []objstore.ObjectInfo, hasMore bool, _ error) {
	if !strings.HasPrefix(prefix, format.ManifestPrefix) {
		return s.Store.List(ctx, prefix, startAfter)
	}
	addObject := func(object objstore.ObjectInfo) error {
		if object.Key > startAfter {
			objects = append(objects, object)
		}
		return nil
	}
	sourceError := objstore.ListAll(ctx, s.Store, prefix, addObject)
	objects = slices.DeleteFunc(objects, func(object objstore.ObjectInfo) bool { return s.isCorrupt[object.Key] })
	if err := errors.Join(sourceError, objstore.ListAll(ctx, s.substitutes, prefix, addObject)); err != nil {
		return nil, false, err
	}
	slices.SortStableFunc(objects, func(a, b objstore.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
	return slices.CompactFunc(objects, func(a, b objstore.ObjectInfo) bool { return a.Key == b.Key }), false, nil
}

// newPlaceholder returns an empty manifest that any other one supersedes. It lets a copy pass a range without a
// manifest. It is never stored in a target, where it would look like an intact partition.
func newPlaceholder(hashRange keyspace.Range) *format.Manifest {
	return format.NewManifest(0, hashRange.First, hashRange.Last)
}

func isPlaceholder(manifest *format.Manifest) bool { return manifest.Generation == 0 }

func (r *record) listManifestsAndPlaceholders() []*format.Manifest {
	manifests := slices.Clone(r.manifests)
	for _, hashRange := range r.OmittedRanges {
		manifests = append(manifests, newPlaceholder(hashRange))
	}
	return manifests
}

func (r *record) hasSuccessor(manifest *format.Manifest) bool {
	id := format.GetManifestID(manifest)
	return slices.ContainsFunc(r.manifests, func(own *format.Manifest) bool {
		return keyspace.GetRange(own).OverlapsRange(id.Range) && format.GetManifestID(own).Compare(id) > 0
	})
}

// setReadableSource sets source, lostRanges and sourceProblems. Each range without a readable manifest gets its newest
// readable state in source or previous, or else a placeholder.
func (j *copyJob) setReadableSource(ctx context.Context, source objstore.Store, previous *record) (err error) {
	j.source = source
	j.lostRanges, err = bucket.FindLostRanges(ctx, sched.NewSystemRuntime(), source)
	if err != nil || len(j.lostRanges) == 0 {
		return err
	}
	readable := readableSource{Store: source, substitutes: memstore.New()}
	if readable.isCorrupt, err = bucket.FindCorruptManifests(ctx, source); err != nil {
		return err
	}
	var lastDamage error
	for hashRange, damage := range j.lostRanges {
		lastDamage = damage
		copied, err := bucket.LoadCurrentCopy(ctx, sched.NewSystemRuntime(), source, hashRange)
		for _, manifest := range append(slices.Clone(previous.manifests), cmp.Or(copied, newPlaceholder(hashRange))) {
			if err == nil && hashRange.OverlapsRange(keyspace.GetRange(manifest)) {
				err = bucket.PublishManifest(ctx, readable.substitutes, manifest)
			}
		}
		if err != nil {
			return err
		}
		if copied != nil && !previous.hasSuccessor(copied) {
			delete(j.lostRanges, hashRange)
			j.sourceProblems = append(j.sourceProblems, fmt.Sprintf("source: partition %v: %v", hashRange, damage))
		}
	}
	slices.Sort(j.sourceProblems)
	j.source = readable
	manifests, err := bucket.LoadManifests(ctx, readable, keyspace.AllHashes)
	if err == nil && len(slices.DeleteFunc(manifests, isPlaceholder)) == 0 {
		return fmt.Errorf("no partition has a readable manifest, here or in the previous backup: %w", lastDamage)
	}
	return err
}

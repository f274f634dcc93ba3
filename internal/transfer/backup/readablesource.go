package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// readableSource presents a source without its corrupt manifests, and with substitutes from the previous backup.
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

// setReadableSource sets source and lostRanges. Each such range gets its newest readable state in source or previous.
func (j *copyJob) setReadableSource(ctx context.Context, source objstore.Store, previous *record) (err error) {
	j.source = source
	if _, j.lostRanges, err = bucket.LoadReadableManifests(ctx, source); err != nil || len(j.lostRanges) == 0 {
		return err
	}
	readable := readableSource{Store: source, substitutes: memstore.New()}
	if readable.isCorrupt, err = bucket.FindCorruptManifests(ctx, source); err != nil {
		return err
	}
	for _, manifest := range previous.manifests {
		for hashRange := range j.lostRanges {
			if err == nil && hashRange.OverlapsRange(format.GetRange(manifest)) {
				err = bucket.PublishManifest(ctx, readable.substitutes, manifest)
			}
		}
	}
	if j.source = readable; err == nil {
		_, err = bucket.LoadManifests(ctx, readable, format.AllHashes)
	}
	if tree.IsDamage(err) {
		return fmt.Errorf("%w, here or in the previous backup; qcommit export saves the other partitions", err)
	}
	return err
}

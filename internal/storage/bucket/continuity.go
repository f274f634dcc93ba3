package bucket

import (
	"context"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// HasManifestSince reports whether store has the key of base, or of a later manifest within its range.
func HasManifestSince(ctx context.Context, store objstore.Store, base *format.Manifest) (isStored bool, err error) {
	if _, err := store.Get(ctx, format.GetManifestID(base).GetKey(), 0, 1); !tree.IsObjectDamage(err) {
		return err == nil, err
	}
	err = ListRangeKeys(ctx, store, format.ManifestPrefix, format.GetRange(base), func(key string) error {
		id, ok := format.ParseManifestKey(key)
		isStored = isStored || ok && !precedesManifest(id, base)
		return nil
	})
	return isStored && err == nil, err
}

package bucket

import (
	"context"
	"errors"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// FindCorruptManifests reads all manifests, and returns the keys of the corrupt ones.
func FindCorruptManifests(ctx context.Context, store objstore.Store) (map[string]bool, error) {
	ids, err := ListManifests(ctx, store, "")
	if err != nil {
		return nil, err
	}
	isCorrupt := map[string]bool{}
	for _, id := range ids {
		if _, err := readManifest(ctx, store, id); errors.Is(err, format.ErrCorrupt) {
			isCorrupt[id.GetKey()] = true
		} else if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return nil, err
		}
	}
	return isCorrupt, nil
}

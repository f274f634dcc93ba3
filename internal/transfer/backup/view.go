package backup

import (
	"context"
	"strings"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// view reads data objects and index files from a repository. All other calls go to a store in memory.
type view struct {
	objstore.Store
	repository objstore.Store
}

// Get implements objstore.Store.
func (v view) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if strings.HasPrefix(key, format.ObjectPrefix) {
		return v.repository.Get(ctx, key, offset, length)
	}
	return v.Store.Get(ctx, key, offset, length)
}

func (r *record) openView(ctx context.Context, repository objstore.Store) (objstore.Store, error) {
	store := view{memstore.New(), repository}
	if err := bucket.WriteClusterMarker(ctx, store, r.Cluster); err != nil {
		return nil, err
	}
	return store, r.publishState(ctx, store)
}

// OpenBackup returns a backup as a store that export and verification can read. It never changes repository.
func OpenBackup(ctx context.Context, repository objstore.Store, id string) (objstore.Store, Summary, error) {
	stored, err := readRecord(ctx, repository, id)
	if err != nil {
		return nil, Summary{}, err
	}
	store, err := stored.openView(ctx, repository)
	return store, stored.Summary, err
}

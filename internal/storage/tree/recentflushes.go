package tree

import (
	"context"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/cache"
)

// recentFlushStore reads the node's own small flushes from the memory cache. Their merge would otherwise make a store
// call for each of them.
type recentFlushStore struct {
	objstore.Store
	cache *cache.Cache
}

// Get implements objstore.Store. Only an upload caches the header of an object, so the bytes are never a damaged
// response of the store.
func (s recentFlushStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	end := offset + length
	if length > 0 && end < SmallFlushSize && s.cache.IsCached(cache.Range{Key: key, Length: end}) {
		if data, isCached := s.cache.ReadCached(cache.Range{Key: key, Offset: offset, Length: length}); isCached {
			return data, nil
		}
	}
	return s.Store.Get(ctx, key, offset, length)
}

package bucket_test

import (
	"context"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// compactingStore erases a session before the first read of an index file.
type compactingStore struct {
	objstore.Store
	cluster      *treetest.Cluster
	hasCompacted bool
}

func (s *compactingStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if !s.hasCompacted && strings.HasPrefix(key, format.ObjectPrefix) {
		s.hasCompacted = true
		s.cluster.Delete("1/1")
		s.cluster.Flush()
		compactiontest.RunMaintainers(s.cluster, 1)
	}
	return s.Store.Get(ctx, key, offset, length)
}

func TestReadHeadsContinuesAfterCompaction(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		store := &compactingStore{Store: c.Store, cluster: c}
		heads, err := bucket.ReadHeads(context.Background(), c.Runtime, store, keyspace.AllHashes,
			[]string{"0/0", "1/1"})
		if err != nil || heads["0/0"].NextIndex != 2 || heads["1/1"].Version != 0 {
			t.Errorf("ReadHeads = %+v, %v; expected only the head of 0/0", heads, err)
		}
	})
}

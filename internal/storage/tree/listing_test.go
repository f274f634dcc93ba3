package tree_test

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/heapcap"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// paddedStore lists pageCount pages of data objects after those that it has.
type paddedStore struct {
	objstore.Store
	pageCount int
	lastID    format.ObjectID
}

func (s *paddedStore) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	objects, _, err := s.Store.List(ctx, prefix, startAfter)
	for range 1000 {
		s.lastID.Sequence++
		objects = append(objects, objstore.ObjectInfo{Key: s.lastID.GetDataKey(), Size: 1})
	}
	s.pageCount--
	return objects, s.pageCount > 0, err
}

// All listed keys together would take 16 MB.
func TestListingHoldsOnlyOneBatchOfKeys(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 1, "")
		lostKey, current := c.FindObjectOf("session-000000"), acquireTree(c)
		defer current.Release()
		c.DamageObject(lostKey, treetest.Deletion)
		var keys []string
		check := tree.ListingCheck{
			Manifest: current.Manifest(), OpenRun: current.OpenRun, BatchSize: 50_000,
			OnMismatch: func(found tree.Mismatch) { keys = append(keys, found.Key) },
		}
		store := &paddedStore{c.Store, 1000, format.ObjectID{Range: keyspace.AllHashes, Generation: 2, Sequence: 1e9}}
		heapcap.Run(t, 12<<20, func() {
			_, err := check.CompareWithStore(context.Background(), store)
			c.Check(err)
		})
		if len(keys) != 1 || keys[0] != lostKey {
			t.Errorf("the mismatches are %q, expected %s", keys, lostKey)
		}
	})
}

package bucket_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// interceptedStore calls beforeGet with the key of each GET.
type interceptedStore struct {
	objstore.Store
	beforeGet func(key string)
}

func (s interceptedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.beforeGet(key)
	return s.Store.Get(ctx, key, offset, length)
}

func eraseSession(c *treetest.Cluster, id string) {
	c.Delete(id)
	c.Flush()
	compactiontest.RunMaintainers(c, 1)
}

func TestVerifyReportsNoDamageWhenErasuresOvertakeIt(t *testing.T) {
	const sessionCount, erasureCount = 20, 15
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for index := range sessionCount {
			c.Append(fmt.Sprint(index), c.NewMessages(2, 20)...)
		}
		c.Flush()
		erasedCount, hasLoadedManifest := 0, false
		store := interceptedStore{c.Store, func(key string) {
			if strings.HasPrefix(key, "manifests/") {
				hasLoadedManifest = true
			} else if hasLoadedManifest && erasedCount < erasureCount {
				hasLoadedManifest = false
				erasedCount++
				eraseSession(c, fmt.Sprint(erasedCount))
			}
		}}
		report, err := bucket.Verify(context.Background(), c.Runtime, store, nil)
		if err != nil || len(report.Problems) > 0 || report.SessionCount != sessionCount-erasureCount {
			t.Fatalf("after %d erasures, Verify reports %+v and the error %v", erasedCount, report, err)
		}
	})
}

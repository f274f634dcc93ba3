package compaction

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/heapcap"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestEachEditExpiresTheOldestSectionsUpToTheLimit(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		manifest := c.Partitions[0].GetManifest().CloneVT()
		for sequence := range uint64(10 * maxExpiredSectionCount) {
			section := &formatpb.DedupSection{File: &formatpb.IndexFile{Sequence: sequence}}
			manifest.DedupSections = append(manifest.DedupSections, section)
		}
		expirer := newCollector(c.getOptions(), c.Partitions[0])
		for len(manifest.DedupSections) > 0 {
			files := expirer.findExpiredSections(manifest, dedupWindow)
			if len(files) != 4096 || files[0] != manifest.DedupSections[0].File {
				t.Fatalf("%d of %d sections expire, expected the oldest 4096", len(files), len(manifest.DedupSections))
			}
			manifest.DedupSections = manifest.DedupSections[len(files):]
		}
	})
}

func TestOrphansBeyondTheLimitOfOneEditAreCollected(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		previous, content := c.Partitions[0].GetManifest(), []byte("orphan")
		c.runWithoutMaintainers(func() {
			c.Restore()
			id := format.ObjectID{Range: keyspace.GetRange(previous), Generation: previous.Generation}
			for id.Sequence = range uint64(10 * maxOrphanCount) {
				c.Check(c.Store.Put(context.Background(), id.GetDataKey(), content))
			}
		})
		largestCount := 0
		c.observeManifests(func(manifest *format.Manifest) {
			for _, batch := range manifest.DeleteList {
				largestCount = max(largestCount, len(batch.Keys))
			}
		})
		heapcap.Run(t, 16<<20, func() { c.AdvanceTime(time.Hour) })
		if key := c.FindBytes([][]byte{content}); key != "" || largestCount != 4096 {
			t.Errorf("the orphan %q remains and an edit had %d keys, expected none and 4096", key, largestCount)
		}
	})
}

func TestJobCopiesABoundedNumberOfObjects(t *testing.T) {
	for name, test := range map[string]struct {
		object        format.Object
		credit        int64
		expectedCount int
	}{
		"with credit":     {format.Object{}, 1 << 40, 4096},
		"for an erasure":  {format.Object{HasGarbage: true}, 0, 1024},
		"for their space": {format.Object{IsSparse: true}, 0, 1024},
	} {
		manifest, object := format.NewManifest(1, 0, 0), test.object
		manifest.Runs = []*formatpb.Run{{RewriteCredit: test.credit}}
		var objects []format.Object
		for sequence := range uint64(10 * test.expectedCount) {
			object.ID.Sequence, object.Size = sequence, 1000
			objects = append(objects, object)
		}
		heapcap.Run(t, 16<<20, func() {
			selected := selectRewrittenObjects(manifest, plan{end: 1, isErasure: true}, [][]format.Object{objects})
			if len(selected) != test.expectedCount {
				t.Errorf("%s, a job copies %d objects, expected %d", name, len(selected), test.expectedCount)
			}
		})
	}
}

func TestEachEditCopiesSectionsUpToTheLimit(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		for range 10*maxRelocationCount - 1 {
			c.Dedup = []format.DedupRecord{{CommitTime: c.Runtime.Now().UnixMicro()}}
			c.Flush()
		}
		c.deleteAfterSharedFlush(func() {})
		copiedCount, largestCount := 0, 0
		c.observeManifests(func(manifest *format.Manifest) {
			count := len(slices.DeleteFunc(manifest.DedupSections, format.HasSessionIDs))
			largestCount = max(largestCount, count-copiedCount)
			copiedCount = count
		})
		heapcap.Run(t, 32<<20, func() { c.AdvanceTime(c.eraseDeadline) })
		if copiedCount < 320 || largestCount != 32 {
			t.Errorf("%d sections were copied, and %d in one edit; expected 320 and 32", copiedCount, largestCount)
		}
		c.checkSessionIDErased()
	})
}

func TestSearchForOrphansHoldsOnlyOneBatchOfKeys(t *testing.T) {
	const batchSize = 100
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		current, _ := c.Partitions[0].AcquireTree(context.Background())
		defer current.Release()
		filter := newReferenceFilter(current, batchSize)
		for sequence := range uint64(10 * batchSize) {
			id := format.ObjectID{Sequence: sequence}
			c.Check(filter.addObject(id.GetDataKey(), id, true))
			if count := filter.batch.GetAddedCount(); count > batchSize {
				t.Fatalf("the search holds %d keys, expected at most %d", count, batchSize)
			}
		}
	})
}

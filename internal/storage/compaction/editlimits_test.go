package compaction

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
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
			id := format.ObjectID{Range: format.GetRange(previous), Generation: previous.Generation}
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
		c.AdvanceTime(time.Hour)
		if key := c.FindBytes([][]byte{content}); key != "" || largestCount != 4096 {
			t.Errorf("the orphan %q remains and an edit had %d keys, expected none and 4096", key, largestCount)
		}
	})
}

package compaction

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// putOrphan stores an object of an earlier term of the partition with manifest.
func (c *testCluster) putOrphan(manifest *format.Manifest, content []byte) {
	id := format.ObjectID{Range: keyspace.GetRange(manifest), Generation: manifest.Generation}
	c.Check(c.Store.Put(context.Background(), id.GetDataKey(), content))
}

func TestOrphanIsDeletedWithinCollectionStage(t *testing.T) {
	for delay := 10 * time.Second; delay < 16*time.Second; delay += 300 * time.Millisecond {
		runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
			content := []byte("orphan")
			c.AdvanceTime(delay)
			c.putOrphan(c.Partitions[0].GetManifest(), content)
			c.AdvanceTime(c.running[0].options.schedule.CollectionStage)
			if key := c.FindBytes([][]byte{content}); key != "" {
				t.Errorf("the orphan %q, stored at %v, remains after the collection stage", key, delay)
			}
		})
	}
}

// editObserver calls observeEdit before each edit of its Partition.
type editObserver struct {
	Partition
	observeEdit func(*formatpb.Edit)
}

func (o editObserver) CommitEdit(ctx context.Context, edit *formatpb.Edit) error {
	o.observeEdit(edit)
	return o.Partition.CommitEdit(ctx, edit)
}

func TestAncestorKeysDoNotWaitForFence(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.runWithoutMaintainers(func() {
			content, fenceCount := []byte("ancestor"), 0
			c.putOrphan(c.Partitions[0].GetManifest(), content)
			c.Split(0)
			for _, half := range c.Partitions[:2] {
				c.Check(half.Publish())
			}
			c.putOrphan(c.Partitions[0].GetManifest(), []byte("own"))
			maintainer := NewMaintainer(c.getOptions(), editObserver{c.Partitions[0], func(edit *formatpb.Edit) {
				if edit.Fence == nil {
					return
				}
				fenceCount++
				if key := c.FindBytes([][]byte{content}); key != "" && !slices.Contains(edit.OrphanKeys, key) {
					t.Errorf("the fence precedes the deletion of the ancestor's key %q", key)
				}
			}})
			for range 2 {
				c.AdvanceTime(maintainer.options.schedule.CheckInterval)
				current, err := c.Partitions[0].AcquireTree(context.Background())
				c.Check(err)
				c.Check(maintainer.collector.searchOrphans(context.Background(), current))
				current.Release()
			}
			if fenceCount != 1 {
				t.Errorf("the searches committed %d fences, expected 1", fenceCount)
			}
		})
	})
}

func TestSearchConfirmsReplacementsWithConcurrentReads(t *testing.T) {
	const runCount, getLatency = 32, 50 * time.Millisecond
	runClusterTest(t, replacementEraseDeadline, func(c *testCluster) {
		for range minIdleRunCount {
			c.appendToSessions(8, 2000)
			c.Flush()
		}
		indexKey := format.GetFileID(c.Partitions[0].GetManifest().Runs[0].File).GetIndexKey(1)
		for len(c.Partitions[0].GetManifest().Runs) > 1 {
			c.AdvanceTime(100 * time.Millisecond)
		}
		c.runWithoutMaintainers(func() {
			for range runCount {
				c.appendToSessions(8, 10)
				c.Flush()
			}
			c.Check(c.Store.Put(context.Background(), indexKey, []byte("ancestor")))
			c.Split(0)
			for _, half := range c.Partitions[:2] {
				c.Check(half.Publish())
			}
			maintainer := NewMaintainer(c.getOptions(), c.Partitions[0])
			c.AdvanceTime(maintainer.options.schedule.CheckInterval)
			current, err := c.Partitions[0].AcquireTree(context.Background())
			c.Check(err)
			defer current.Release()
			c.Store.SetGetHook(func(string) { c.AdvanceTime(getLatency) })
			defer c.Store.SetGetHook(nil)
			startTime := c.Runtime.Elapsed()
			c.Check(maintainer.collector.searchOrphans(context.Background(), current))
			if roundTripCount := int((c.Runtime.Elapsed() - startTime) / getLatency); roundTripCount > runCount/2 {
				t.Errorf("the search made %d sequential GETs, expected at most %d", roundTripCount, runCount/2)
			}
			if len(c.ListObjects(indexKey)) > 0 {
				t.Errorf("the parent's unreferenced key %q remains after the search", indexKey)
			}
		})
	})
}

func TestOwnOrphanIsListedAlthoughEachSearchFindsAncestorKeys(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.runWithoutMaintainers(func() {
			parent := c.Partitions[0].GetManifest()
			c.Split(0)
			for _, half := range c.Partitions[:2] {
				c.Check(half.Publish())
			}
			left := c.Partitions[0]
			c.putOrphan(left.GetManifest(), []byte("own"))
			ownID := format.ObjectID{Range: keyspace.GetRange(left.GetManifest()), Generation: parent.Generation}
			maintainer := NewMaintainer(c.getOptions(), left)
			for index, isFenced := range []bool{false, true} {
				ancestorID := format.ObjectID{Range: keyspace.GetRange(parent), Generation: parent.Generation}
				ancestorID.Sequence = uint64(index)
				c.Check(c.Store.Put(context.Background(), ancestorID.GetDataKey(), []byte("ancestor")))
				c.AdvanceTime(maintainer.options.schedule.CheckInterval)
				current, err := left.AcquireTree(context.Background())
				c.Check(err)
				c.Check(maintainer.collector.searchOrphans(context.Background(), current))
				current.Release()
				isListed := collectListedKeys(left.GetManifest())
				if !isListed[ancestorID.GetDataKey()] || isListed[ownID.GetDataKey()] != isFenced {
					t.Errorf("search %d listed %v, expected the ancestor's key, and the own key = %t",
						index, isListed, isFenced)
				}
			}
		})
	})
}

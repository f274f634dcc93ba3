package bucket_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// Each partition replaces its manifest between the listing and the GET.
func TestLoadManifestsFinishesWhileEveryPartitionCollectsItsManifest(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		const partitionCount = 32
		for index := range partitionCount - 1 {
			c.Split(index)
		}
		ctx, partitionsByKey := context.Background(), map[string]*treetest.Partition{}
		for _, partition := range c.Partitions {
			c.Check(partition.Publish())
			partitionsByKey[format.GetManifestID(partition.GetManifest()).GetKey()] = partition
		}
		c.Store.SetGetHook(func(key string) {
			if partition := partitionsByKey[key]; partition != nil {
				c.Check(partition.CommitEdit(ctx, format.NewEdit(partition.GetManifest())))
				c.Check(c.Store.Delete(ctx, []string{key}))
			}
		})
		manifests, err := bucket.LoadManifests(ctx, c.Store, keyspace.AllHashes)
		isNewest := func(manifest *format.Manifest, partition *treetest.Partition) bool {
			return format.GetManifestID(manifest) == format.GetManifestID(partition.GetManifest())
		}
		if err != nil || !slices.EqualFunc(manifests, c.Partitions, isNewest) {
			t.Fatalf("LoadManifests returned %d manifests and error %v, expected the %d newest",
				len(manifests), err, partitionCount)
		}
	})
}

// replaceAllObjects runs an erasure and the collection of its inputs.
func replaceAllObjects(c *treetest.Cluster) {
	flushSessions(c)
	c.Delete("0/0")
	c.Flush()
	compactiontest.RunMaintainersWithDeadline(c, 1, 4*time.Minute)
}

func TestFindLostObjectsIgnoresCollectedObjects(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c)
		outdated := []*format.Manifest{c.Partitions[0].GetManifest()}
		replaceAllObjects(c)
		for expected := range 2 {
			missing, err := bucket.FindLostObjects(context.Background(), c.Runtime, c.Store, outdated)
			if err != nil || missing.DataObjectCount != expected || missing.IndexPartCount != 0 {
				t.Fatalf("FindLostObjects returned %+v and error %v, expected %d data objects", missing, err, expected)
			}
			if expected == 0 {
				c.DamageObject(c.FindObjectOf("1/1"), treetest.Deletion)
			}
		}
	})
}

func TestIndexCheckIgnoresCollectedFiles(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		replaceAllObjects(c)
		collectionCount, isCollecting := 0, false
		c.Store.SetGetHook(func(key string) {
			runKey := format.GetFileID(c.Partitions[0].GetManifest().Runs[0].File).GetIndexKey(0)
			if key == runKey && !isCollecting && collectionCount < 12 {
				collectionCount, isCollecting = collectionCount+1, true
				replaceAllObjects(c)
				isCollecting = false
			}
		})
		check := bucket.NewIndexCheck(c.Runtime, c.Store)
		manifests, err := check.LoadManifests(context.Background())
		if damage := check.ListDamage(manifests...); err != nil || len(manifests) != 1 || len(damage) > 0 {
			t.Fatalf("an intact bucket has %d manifests, damage %v and error %v", len(manifests), damage, err)
		}
	})
}

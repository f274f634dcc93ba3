package compaction

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestRestoredObjectLeavesQuarantineBeforeItsDeletedSessionIsErased(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		requireQuarantinedCount := func(expected int) {
			c.AdvanceTime(2 * time.Minute)
			if count := len(format.GetQuarantinedObjects(c.Partitions[0].GetManifest().Runs...)); count != expected {
				t.Fatalf("%d objects are quarantined, expected %d", count, expected)
			}
		}
		c.appendToSessions(8, 100)
		c.Flush()
		key := c.FindObjectOf("session-7")
		original := c.DamageObject(key, treetest.FlippedBit)
		requireQuarantinedCount(1)
		c.Delete("session-7")
		c.Flush()
		c.AdvanceTime(5 * time.Minute)
		c.checkNoWrites(5 * time.Minute)
		c.Check(c.Store.Put(context.Background(), key, original))
		requireQuarantinedCount(0)
		c.CheckBucket()
	})
}

// The other half has no maintainer, so its sessions still need the intact extents of the parent's object.
func TestHalfKeepsAReleasedObjectOfItsParent(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.appendToSessions(8, 100)
		c.Flush()
		key := c.FindObjectOf("session-7")
		c.DamageObject(key, treetest.FlippedBit)
		var halves []*treetest.Partition
		c.runWithoutMaintainers(func() {
			c.Split(0)
			halves = c.Partitions
			c.Partitions = []*treetest.Partition{c.FindPartition("session-7")}
		})
		c.AdvanceTime(2 * shortEraseDeadline)
		quarantined := format.GetQuarantinedObjects(c.Partitions[0].GetManifest().Runs...)
		c.Partitions = halves
		c.Cache.Evict([]string{key})
		for index := range 7 {
			c.checkSession(getSessionID(index))
		}
		if len(quarantined) != 1 || quarantined[0].State != formatpb.QuarantinedObject_RELEASED {
			t.Fatalf("the quarantine is %v, expected one released object", quarantined)
		}
	})
}

func TestQuarantineEndsBeforeBacklogOfMerges(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		getRuns := func() []*formatpb.Run { return c.Partitions[0].GetManifest().Runs }
		c.appendToSessions(8, 100)
		c.Flush()
		key := c.FindObjectOf("session-7")
		original := c.DamageObject(key, treetest.FlippedBit)
		c.AdvanceTime(10 * time.Minute)
		if len(format.GetQuarantinedObjects(getRuns()...)) != 1 {
			c.Fatalf("%s is not quarantined", key)
		}
		c.runWithoutMaintainers(func() {
			// The first run is full, so no merge includes it. The later ones need one job for each few of them.
			c.Layout.FullRunWeight = tree.GetRunWeight(getRuns()[0])
			c.Restart()
			for number := range 600 {
				c.Append(treetest.GetSessionID(number), c.NewMessages(1, 10)...)
				c.Flush()
			}
			c.Check(c.Store.Put(context.Background(), key, original))
		})
		c.AdvanceTime(40 * time.Second)
		runCount := len(getRuns())
		if len(format.GetQuarantinedObjects(getRuns()...)) > 0 {
			c.Fatalf("the restored object %s is still quarantined beside %d runs", key, runCount)
		}
		c.AdvanceTime(5 * time.Second)
		if len(getRuns()) >= runCount {
			c.Fatalf("%d runs remain, expected merges that continue", runCount)
		}
	})
}

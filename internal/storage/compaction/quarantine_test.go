package compaction

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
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

package compaction

import (
	"context"
	"testing"
	"time"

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

package compaction

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestTombstoneOutlivesMergesUntilItsErasure(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		const id = "deleted-session"
		c.Append(id, c.NewMessages(1, 20)...)
		c.Flush()
		seenVersion := c.Partitions[0].GetManifest().LastVersion
		c.Delete(id)
		for range 3 {
			c.Append("kept", c.NewMessages(1, 20)...)
			c.Flush()
		}
		c.AdvanceTime(c.eraseDeadline / 5)
		manifest := c.Partitions[0].GetManifest()
		if isComplete := format.HasAllChangesAfter(manifest, seenVersion); len(manifest.Runs) != 1 || !isComplete {
			t.Fatalf("the partition has %d runs, and has the delete: %t; expected 1 run with the delete",
				len(manifest.Runs), isComplete)
		}
		c.CheckTrees()
		c.CheckBucket()
		c.AdvanceTime(c.eraseDeadline * 4 / 5)
		c.checkErased()
		if key := c.FindBytes([][]byte{[]byte(id)}); key != "" {
			t.Errorf("%s has the ID of the deleted session after the erase deadline", key)
		}
	})
}

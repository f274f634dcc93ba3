package compaction

import (
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// The restore joins the first half and the third quarter, whose parent shares an object with the intact last quarter.
func TestRestoreOfAdjacentLostPartitionsKeepsSharedObjects(t *testing.T) {
	for _, keepsMarker := range []bool{false, true} {
		runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
			const sessionCount = 32
			c.runWithoutMaintainers(func() { c.Split(0) })
			parentPrefix := format.ObjectPrefix + keyspace.GetRange(c.Partitions[1].GetManifest()).String()
			for range minIdleRunCount {
				c.appendToSessions(sessionCount, 2000)
				c.Flush()
			}
			c.AdvanceTime(3 * idleTimeout)
			c.runWithoutMaintainers(func() { c.Split(1) })
			c.AdvanceTime(shortEraseDeadline)
			c.runWithoutMaintainers(func() {
				for _, lost := range c.Partitions[:2] {
					c.deleteKeys(format.ManifestPrefix + keyspace.GetRange(lost.GetManifest()).String())
				}
				c.deleteKeys(bucket.ManifestCopyPrefix)
				c.RestoreAllowingLostManifests()
			})
			var intactIDs []string
			for index := range sessionCount {
				if id := getSessionID(index); c.FindPartition(id) == c.Partitions[1] {
					intactIDs = append(intactIDs, id)
				}
			}
			if keepsMarker {
				// Only the lost sessions still have messages in the parent's object.
				for ; len(intactIDs) > 0; intactIDs = intactIDs[1:] {
					c.Delete(intactIDs[0])
				}
				c.Flush()
			} else {
				c.deleteKeys("init/retained-")
			}
			c.AdvanceTime(2 * shortEraseDeadline)
			if len(c.ListObjects(parentPrefix)) == 0 {
				t.Errorf("keepsMarker=%t: the objects under %s were deleted", keepsMarker, parentPrefix)
				return
			}
			for _, id := range intactIDs {
				c.checkSession(id)
			}
			c.checkRetentionReport(keepsMarker)
			c.deleteKeys("init/retained-")
			c.AdvanceTime(shortEraseDeadline)
			c.checkRetentionReport(false)
		})
	}
}

func (c *testCluster) checkRetentionReport(isExpected bool) {
	c.Helper()
	var messages []string
	for index, maintainer := range c.running {
		messages = append(messages, maintainer.GetHealth(c.Partitions[index].GetManifest()).CollectionError)
	}
	if strings.Contains(strings.Join(messages, ""), "init/retained-") != isExpected {
		c.Fatalf("the collection errors are %q; expected a report of retained objects: %t", messages, isExpected)
	}
}

func TestRetainedObjectsOfOneLostPartitionAreReported(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.runWithoutMaintainers(func() { c.Split(0) })
		c.appendToSessions(32, 100)
		c.Flush()
		c.runWithoutMaintainers(func() {
			c.deleteKeys(format.ManifestPrefix + "0000000000000000")
			c.deleteKeys(bucket.ManifestCopyPrefix)
			c.RestoreAllowingLostManifests()
		})
		c.AdvanceTime(shortEraseDeadline)
		c.checkRetentionReport(true)
		c.deleteKeys("init/retained-")
		c.AdvanceTime(shortEraseDeadline)
		c.checkRetentionReport(false)
	})
}

func (c *testCluster) deleteKeys(prefix string) {
	for _, object := range c.ListObjects(prefix) {
		c.DamageObject(object.Key, treetest.Deletion)
	}
}

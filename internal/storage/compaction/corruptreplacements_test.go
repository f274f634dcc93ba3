package compaction

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestCorruptReplacementIsRepairedBeforeItsInputsAreDeleted(t *testing.T) {
	for name, isData := range map[string]bool{"data object": true, "index file": false} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, replacementEraseDeadline, func(c *testCluster) {
				for range minIdleRunCount {
					c.appendToSessions(8, 2000)
					c.Flush()
				}
				for len(c.Partitions[0].GetManifest().Runs) > 1 {
					c.AdvanceTime(100 * time.Millisecond)
				}
				key := format.GetFileID(c.Partitions[0].GetManifest().Runs[0].File).GetIndexKey(0)
				if isData {
					key = c.getFirstObjectKey(c.Partitions[0])
				}
				c.DamageObject(key, treetest.FlippedBit)
				c.AdvanceTime(c.eraseDeadline)
				c.CheckBucket()
				c.checkNoGarbage()
			})
		})
	}
}

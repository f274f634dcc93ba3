package compaction

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

var checksKnownBugs = flag.Bool("known-bugs", false, "add the checks that are expected to fail")

func TestIdleDescendantsReadNoManifestAgain(t *testing.T) {
	runEncryptionTest(t, func(c *testCluster, _ string) {
		c.runWithoutMaintainers(func() {
			for _, partitionIndex := range []int{0, 1, 0} {
				c.Split(partitionIndex)
			}
		})
		c.AdvanceTime(3 * c.eraseDeadline)
		c.runWithoutMaintainers(func() {
			ctx, getCount := context.Background(), c.Store.GetCallCounts().Get
			for index, maintainer := range c.running {
				manifest := c.Partitions[index].GetManifest()
				if index == 0 && getSharingRange(manifest) == keyspace.GetRange(manifest) {
					t.Fatal("the first partition shares no object")
				}
				_, err := maintainer.loadSharedDamage(ctx, manifest, 0)
				c.Check(err)
			}
			if count := c.Store.GetCallCounts().Get - getCount; count != 0 {
				t.Errorf("the searches for shared damage made %d GETs, expected 0", count)
			}
		})
	})
}

func TestDamagedObjectIsErasedDespiteRestarts(t *testing.T) {
	restartCount := 1
	if *checksKnownBugs {
		restartCount = 24 // elections-delay-erasure-of-damaged-object
	}
	runEncryptionTest(t, func(c *testCluster, key string) {
		c.runWithoutMaintainers(func() { c.Split(0) })
		c.finishErasure()
		c.runWithoutMaintainers(func() { c.eraseDeadline = time.Hour })
		c.Trim("session-9", 9)
		c.Flush()
		c.AdvanceTime(c.eraseDeadline / 5)
		c.DamageObject(key, treetest.FlippedBit)
		for range restartCount {
			c.runWithoutMaintainers(func() { c.history = NewHistory() })
			c.AdvanceTime(c.eraseDeadline * 4 / 5 / time.Duration(restartCount))
		}
		c.checkErased()
	})
}

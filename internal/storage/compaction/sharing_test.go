package compaction

import (
	"flag"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/treetest"
)

var checksKnownBugs = flag.Bool("known-bugs", false, "add the checks that are expected to fail")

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

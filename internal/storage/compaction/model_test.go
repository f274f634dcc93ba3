package compaction

import (
	"errors"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// sessionCount is small, so that the operations on a session interact.
const sessionCount = 12

func drawFlushes(t *rapid.T, c *testCluster) {
	for range rapid.SampledFrom([]int{1, 1, 2, 3, 25}).Draw(t, "flush count") {
		for range rapid.IntRange(1, 4).Draw(t, "change count") {
			c.DrawChange(t, sessionCount)
		}
		c.Flush()
	}
}

// drawOutage fails one kind of PUT for the flush and for the maintainers.
func drawOutage(t *rapid.T, c *testCluster) {
	pattern := rapid.SampledFrom([]string{".data", ".index", "manifests/"}).Draw(t, "failing keys")
	c.Store.DelayPuts(func(key string) bool { return strings.Contains(key, pattern) })
	c.DrawChange(t, sessionCount)
	if err := c.TryFlush(); !errors.Is(err, treetest.ErrInjected) {
		c.Check(err)
	}
	c.AdvanceTime(time.Duration(rapid.IntRange(0, 8000).Draw(t, "outage milliseconds")) * time.Millisecond)
	c.Store.DelayPuts(nil)
	c.Flush()
}

func drawAction(t *rapid.T, c *testCluster) {
	partitionIndex := rapid.IntRange(0, len(c.Partitions)-1).Draw(t, "partition")
	action := rapid.SampledFrom([]string{
		"flush", "flush", "flush", "sleep", "sleep", "outage", "late PUT", "split", "publish", "restart", "restore",
	}).Draw(t, "action")
	switch action {
	case "flush":
		drawFlushes(t, c)
	case "sleep":
		c.AdvanceTime(rapid.SampledFrom([]time.Duration{
			600 * time.Millisecond, 2 * time.Second, 6 * time.Second, 30 * time.Second,
		}).Draw(t, "duration"))
	case "outage":
		drawOutage(t, c)
	case "late PUT":
		c.Store.ApplyDelayedPuts()
	case "split":
		if len(c.Partitions) < 5 {
			c.runWithoutMaintainers(func() { c.Split(partitionIndex) })
		}
	case "publish":
		c.Check(c.Partitions[partitionIndex].Publish())
	case "restart":
		c.runWithoutMaintainers(c.Restart)
	case "restore":
		c.runWithoutMaintainers(func() { c.Restore() })
	}
}

// drawLayout includes sizes with which a few flushes give the structure of a large partition.
func drawLayout(t *rapid.T) tree.Layout {
	return tree.Layout{
		ObjectSize:       rapid.SampledFrom([]int{0, 2000}).Draw(t, "object size"),
		ExtentSize:       rapid.SampledFrom([]int64{0, 100}).Draw(t, "extent size"),
		SegmentSize:      rapid.SampledFrom([]int64{0, 300}).Draw(t, "segment size"),
		FullRunWeight:    rapid.SampledFrom([]int64{0, 8 << 10, 16 << 10}).Draw(t, "full run weight"),
		ListingBatchSize: rapid.SampledFrom([]int{0, 1, 3}).Draw(t, "listing batch size"),
		FreedObjectLimit: rapid.SampledFrom([]int{0, 8}).Draw(t, "freed object limit"),
	}
}

func TestRandomHistoryMatchesTheModelAndLeavesNoGarbage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		eraseDeadline := rapid.SampledFrom([]time.Duration{shortEraseDeadline, 4 * time.Minute}).Draw(t,
			"erase deadline")
		runSeededTest(t, rapid.Uint64().Draw(t, "seed"), eraseDeadline, func(c *testCluster) {
			c.setLayout(drawLayout(t))
			upgradeIndex := rapid.SampledFrom([]int{0, 0, 0, 8, 100}).Draw(t, "actions before the upgrade")
			for index := range rapid.IntRange(5, 25).Draw(t, "action count") {
				c.hasOldNodes, c.WritesExtensions = index < upgradeIndex, index >= upgradeIndex+4
				c.WritesPlainExtents = index < upgradeIndex+2
				drawAction(t, c)
				c.CheckTrees()
				c.CheckBucket()
			}
			c.Store.ApplyDelayedPuts()
			for _, partition := range c.Partitions {
				c.Check(partition.Publish())
			}
			c.AdvanceTime(c.eraseDeadline)
			c.checkErased()
			c.AdvanceTime(max(c.eraseDeadline/2, 2*idleTimeout))
			c.checkNoGarbage()
			c.checkNoWrites(c.eraseDeadline)
			c.CheckTrees()
			c.CheckBucket()
		})
	})
}

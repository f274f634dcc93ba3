package compaction

import (
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// interruptRepeatedly restarts the maintainers every interval, for duration, and runs action in between.
func (c *testCluster) interruptRepeatedly(interval, duration time.Duration, action func()) {
	for end := c.Runtime.Elapsed() + duration; c.Runtime.Elapsed() < end; {
		c.AdvanceTime(interval)
		c.runWithoutMaintainers(action)
	}
}

func (c *testCluster) startTerms() {
	for _, partition := range c.Partitions {
		partition.StartTerm()
	}
}

func TestFrequentElectionsDoNotPostponeCollectionOfSplitParent(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		c.appendToSessions(20, 100)
		c.Flush()
		c.runWithoutMaintainers(func() { c.Split(0) })
		c.Delete("session-0")
		c.Flush()
		c.interruptRepeatedly(20*time.Second, c.eraseDeadline, c.startTerms)
		c.checkErased()
		c.checkNoGarbage()
		c.CheckBucket()
	})
}

func TestFrequentSplitsDoNotPostponeErasure(t *testing.T) {
	for name, getIndex := range map[string]func(*testCluster) int{
		"left":  func(*testCluster) int { return 0 },
		"right": func(c *testCluster) int { return len(c.Partitions) - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 20*time.Minute, func(c *testCluster) {
				c.appendToSessions(20, 100)
				c.Flush()
				c.Delete("session-0")
				c.Flush()
				c.interruptRepeatedly(25*time.Second, c.eraseDeadline, func() { c.Split(getIndex(c)) })
				c.checkErased()
				c.CheckBucket()
			})
		})
	}
}

func TestFrequentElectionsDoNotPostponeDedupExpiry(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		c.interruptRepeatedly(dedupWindow/5, 6*dedupWindow, func() {
			c.startTerms()
			c.Dedup = []format.DedupRecord{{CommitTime: c.Runtime.Now().UnixMicro()}}
			c.appendToSessions(1, 100)
			c.Flush()
		})
		if count := len(c.Partitions[0].GetManifest().DedupSections); count < 5 || count > 8 {
			t.Fatalf("the manifest has %d deduplication sections, expected those of about one window: 5 to 8", count)
		}
	})
}

func TestErasureThatOutlastsEveryTermIsDivided(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		c.AdjustRun = func(run *formatpb.Run) { run.RewriteCredit = 0 }
		for range 300 {
			c.appendToSessions(2, 40)
			c.Flush()
			c.AdvanceTime(time.Second)
		}
		c.Delete("session-0")
		c.Flush()
		c.Store.SetGetHook(func(key string) {
			if strings.HasSuffix(key, ".data") {
				c.AdvanceTime(2 * time.Second)
			}
		})
		c.interruptRepeatedly(20*time.Second, c.eraseDeadline, c.startTerms)
		c.Store.SetGetHook(nil)
		c.checkErased()
		c.CheckBucket()
	})
}

package compaction

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const deletedID = "user@example.com"

// deleteAfterSharedFlush deletes a session whose ID shares an index file with the returned record.
func (c *testCluster) deleteAfterSharedFlush(beforeDelete func()) format.DedupRecord {
	record := format.DedupRecord{Key: [16]byte{1}, Version: 1}
	record.CommitTime = c.Runtime.Now().Add(maxSectionDelay).UnixMicro()
	c.AdjustInput = func(input *tree.FlushInput) { input.OldestDeleteTime = input.OldestRemovalTime }
	c.Dedup = []format.DedupRecord{record}
	c.appendToSessions(8, 100)
	c.Append(deletedID, c.NewMessages(1, 100)...)
	c.Flush()
	beforeDelete()
	c.Delete(deletedID)
	c.Flush()
	return record
}

func (c *testCluster) checkSessionIDErased() {
	c.Helper()
	c.checkErased()
	if key := c.FindBytes([][]byte{[]byte(deletedID)}); key != "" {
		c.Fatalf("%s holds the deleted session's ID after the erase deadline", key)
	}
	c.CheckBucket()
	c.checkNoWrites(10 * time.Minute)
}

func TestIdlePartitionsExpireSectionsThatHoldDeletedSessionID(t *testing.T) {
	for _, splits := range []bool{false, true} {
		runClusterTest(t, time.Hour, func(c *testCluster) {
			c.deleteAfterSharedFlush(func() {
				c.AdvanceTime(time.Minute)
				if splits {
					c.runWithoutMaintainers(func() { c.Split(0) })
				}
			})
			c.AdvanceTime(c.eraseDeadline)
			c.checkSessionIDErased()
		})
	}
}

func TestSectionThatOutlivesEraseDeadlineIsRelocated(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		expected := c.deleteAfterSharedFlush(func() {})
		c.AdvanceTime(c.eraseDeadline)
		current, _ := c.Partitions[0].AcquireTree(context.Background())
		defer current.Release()
		if record, _, err := current.FindDedup(expected.Key, expected.CommitTime); record != expected {
			t.Fatalf("the record is %+v, expected %+v: %v", record, expected, err)
		}
		c.checkSessionIDErased()
	})
}

func TestLeadershipsShorterThanGracePeriodDoNotPostponeErasure(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		c.deleteAfterSharedFlush(func() {})
		c.interruptRepeatedly(1500*time.Millisecond, c.eraseDeadline, c.startTerms)
		c.checkErased()
	})
}

// A leader with a slow clock has dated the delete.
func TestSectionOfOldDeleteIsRelocatedBeforeItExpires(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		c.deleteAfterSharedFlush(func() {
			c.AdjustInput = func(input *tree.FlushInput) {
				input.OldestRemovalTime -= defaultEraseDeadline.Microseconds()
				input.OldestDeleteTime = input.OldestRemovalTime
			}
		})
		c.AdvanceTime(3 * time.Minute)
		c.checkErased()
		if key := c.FindBytes([][]byte{[]byte(deletedID)}); key != "" {
			t.Fatalf("%s holds the deleted session's ID", key)
		}
	})
}

func TestSectionSharesAFileOnlyIfItExpiresWithinTheCollectionStage(t *testing.T) {
	schedule := clustersettings.NewEraseSchedule(defaultEraseDeadline)
	longestWindow := schedule.CollectionStage - maxSectionDelay
	for window, expected := range map[time.Duration]bool{
		time.Minute: false, longestWindow: false, longestWindow + time.Second: true, defaultEraseDeadline: true,
	} {
		if actual := NeedsOwnDedupFile(window, schedule); actual != expected {
			t.Errorf("NeedsOwnDedupFile with the window %v is %t, expected %t", window, actual, expected)
		}
	}
}

// An idle partition keeps its expired sections, so an erasure that waited for their files would stay pending.
func TestInheritedSectionWithoutSessionIDsLeavesNoErasurePending(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.AdjustInput = func(input *tree.FlushInput) { input.HasOwnDedupFile = true }
		c.Dedup = []format.DedupRecord{{Key: [16]byte{1}, Version: 1, CommitTime: c.Runtime.Now().UnixMicro()}}
		c.appendToSessions(8, 100)
		c.Flush()
		c.runWithoutMaintainers(func() { c.Split(0) })
		c.AdvanceTime(c.eraseDeadline)
		c.runWithoutMaintainers(func() {
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			maintainer := NewMaintainer(c.getOptions(), c.Partitions[0])
			c.Runtime.Go(func() { maintainer.Run(ctx) })
			c.AdvanceTime(c.eraseDeadline)
			if len(c.Partitions[1].GetManifest().DedupSections) == 0 {
				t.Fatal("the right half has no section, expected the inherited one")
			}
			cancel() // No further search ends, as with a slow store.
			c.AdvanceTime(c.eraseDeadline)
			if maintainer.IsAncestorCollectionLate() {
				t.Fatal("the collection is reported as late, although only a file without session IDs remains")
			}
		})
		c.CheckBucket()
	})
}

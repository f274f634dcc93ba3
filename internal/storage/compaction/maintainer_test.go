package compaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func (c *testCluster) appendToSessions(sessionCount, size int) {
	for index := range sessionCount {
		c.Append(fmt.Sprint("session-", index), c.NewMessages(2, size/2)...)
	}
}

func TestRemovedMessagesLeaveAnIdlePartitionWithinTheDeadline(t *testing.T) {
	for _, eraseDeadline := range []time.Duration{shortEraseDeadline, time.Hour} {
		runClusterTest(t, eraseDeadline, func(c *testCluster) {
			c.appendToSessions(4, 100)
			c.Flush()
			c.Delete("session-0")
			c.Trim("session-1", 1)
			c.Truncate("session-2", 1)
			if c.FindBytes(c.RemovedMessages) == "" {
				t.Fatal("the search does not find stored messages")
			}
			c.AdvanceTime(flushInterval)
			c.Flush()
			c.AdvanceTime(eraseDeadline - flushInterval)
			c.checkErased()
			c.CheckTrees()
			c.CheckBucket()
			if key := c.FindBytes([][]byte{[]byte("session-0")}); key != "" {
				t.Fatalf("%s still holds the ID of the deleted session", key)
			}
		})
	}
}

func TestSplitParentIsKeptUntilBothHalvesHaveRewrittenIt(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.appendToSessions(20, 100)
		c.Flush()
		parentObjects := c.ListObjects(format.ObjectPrefix)
		var right *treetest.Partition
		c.runWithoutMaintainers(func() {
			c.Split(0)
			c.Partitions, right = c.Partitions[:1], c.Partitions[1]
		})
		// The right half has no maintainer: first without a manifest, then with one that needs the parent.
		for range 2 {
			c.AdvanceTime(5 * shortEraseDeadline)
			remaining := c.ListObjects(format.ObjectPrefix + keyspace.AllHashes.String())
			if !slices.Equal(remaining, parentObjects) {
				t.Fatalf("the parent has objects %v before the right half is rewritten, expected %v",
					remaining, parentObjects)
			}
			c.CheckBucket()
			c.Check(right.Publish())
		}
		c.runWithoutMaintainers(func() { c.Partitions = append(c.Partitions, right) })
		c.AdvanceTime(shortEraseDeadline)
		c.checkNoGarbage()
		c.CheckBucket()
	})
}

func TestLatePutsOfAnOldLeaderAreIgnoredAndCollected(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.appendToSessions(2, 100)
		for _, prefix := range []string{format.ObjectPrefix, format.ManifestPrefix} {
			c.Store.DelayPuts(func(key string) bool { return strings.HasPrefix(key, prefix) })
			if err := c.TryFlush(); !errors.Is(err, treetest.ErrInjected) {
				t.Fatalf("TryFlush returned %v, expected the injected failure", err)
			}
		}
		c.Store.DelayPuts(nil)
		c.runWithoutMaintainers(c.Partitions[0].StartTerm)
		c.Delete("session-0")
		c.Flush()
		c.AdvanceTime(2 * shortEraseDeadline)
		c.checkErased()
		if keys := c.Store.ApplyDelayedPuts(); len(keys) < 2 || c.FindBytes(c.RemovedMessages) == "" {
			t.Fatalf("the late PUTs %q do not hold the deleted session", keys)
		}
		c.CheckBucket()
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
		c.checkNoGarbage()
	})
}

func TestAbandonedEditIsRejectedOnceItsObjectsAreOrphans(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		partition := c.Partitions[0]
		writeRun := func(flushedIndex uint64) (*tree.Job, *formatpb.Edit) {
			job := partition.GetKeyAllocator().BeginJob()
			changes := []tree.SessionChange{{ID: "session", Head: format.Head{Version: flushedIndex}}}
			edit, err := c.Trees.WriteRun(context.Background(), job,
				tree.FlushInput{FlushedIndex: flushedIndex, Sessions: slices.Values(changes)})
			c.Check(err)
			return job, edit
		}
		abandonedJob, abandonedEdit := writeRun(1)
		abandonedJob.End()
		_, unfinishedEdit := writeRun(2)
		c.AdvanceTime(2 * shortEraseDeadline)
		if err := partition.CommitEdit(context.Background(), abandonedEdit); !errors.Is(err, format.ErrEditRejected) {
			t.Fatalf("the abandoned edit returned %v, expected a rejection", err)
		}
		c.Check(partition.CommitEdit(context.Background(), unfinishedEdit))
		objects := c.ListObjects(format.ObjectPrefix)
		if len(objects) != 1 || objects[0].Key != format.GetFileID(unfinishedEdit.Flush.Run.File).GetIndexKey(0) {
			t.Fatalf("the bucket has %v, expected only the unfinished job's index", objects)
		}
	})
}

// stalePartition is a leader that no longer learns or commits anything.
type stalePartition struct {
	current *tree.Tree
	keys    *tree.KeyAllocator
}

func (p stalePartition) AcquireTree(context.Context) (*tree.Tree, error) {
	p.current.Retain()
	return p.current, nil
}
func (p stalePartition) GetKeyAllocator() *tree.KeyAllocator    { return p.keys }
func (stalePartition) GetConfirmedTime() time.Time              { return time.Time{} }
func (stalePartition) ConfirmPublication(context.Context) error { return nil }
func (stalePartition) CommitEdit(context.Context, *formatpb.Edit) error {
	return errors.New("not the leader")
}

func TestStaleMaintainerDeletesNothingThatIsNeeded(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.appendToSessions(8, 100)
		c.Flush()
		current, _ := c.Partitions[0].AcquireTree(context.Background())
		options := c.getOptions()
		options.History = NewHistory()
		stale := NewMaintainer(options, stalePartition{current, c.Partitions[0].GetKeyAllocator()})
		c.Runtime.Go(func() { stale.Run(context.Background()) })
		for round := range 20 {
			if round == 10 {
				c.runWithoutMaintainers(func() { c.Split(0) })
			}
			c.appendToSessions(8, 100)
			c.Flush()
			c.AdvanceTime(flushInterval)
			c.CheckBucket()
		}
	})
}

func TestReadOfACollectedObjectFailsInsteadOfSkippingMessages(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		for range 3 {
			c.appendToSessions(2, 100)
			c.Flush()
		}
		old, _ := c.Partitions[0].AcquireTree(context.Background())
		defer old.Release()
		c.Truncate("session-0", 5)
		c.Flush()
		c.AdvanceTime(shortEraseDeadline)
		messages, err := treetest.ReadMessages(old, "session-0", 0, 6, 1<<20)
		if !errors.Is(err, objstore.ErrNotFound) {
			t.Fatalf("the old tree returned %d messages and error %v, expected ErrNotFound", len(messages), err)
		}
		c.CheckTrees()
	})
}

func TestExportResumesAfterASplitAndACollection(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.appendToSessions(110, 1<<20)
		c.Flush()
		lastKey := c.ListObjects(format.ObjectPrefix)
		hasCollected := false
		c.Store.SetGetHook(func(key string) {
			if key == lastKey[len(lastKey)-1].Key {
				c.Store.SetGetHook(nil)
				c.runWithoutMaintainers(func() { c.Split(0) })
				c.AdvanceTime(2 * shortEraseDeadline)
				hasCollected = len(c.ListObjects(format.ObjectPrefix+keyspace.AllHashes.String())) == 0
			}
		})
		c.CheckBucket()
		if !hasCollected {
			t.Fatal("the parent's objects were not collected during the export")
		}
	})
}

func TestTombstoneSurvivesMergesThatExcludeTheOldestRun(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		c.Append("deleted", c.NewMessages(1, 100)...)
		for round := range 3 * dataFanIn {
			if round == dataFanIn+recentRunCount+1 {
				c.Delete("deleted")
			}
			c.appendToSessions(1, 100)
			c.Flush()
			c.AdvanceTime(flushInterval)
			c.CheckTrees()
		}
		if runCount := len(c.Partitions[0].GetManifest().Runs); runCount > dataFanIn+recentRunCount {
			t.Fatalf("the manifest has %d runs, so the tombstone was not merged", runCount)
		}
		c.runWithoutMaintainers(func() { c.Restore() })
		c.CheckTrees()
		c.CheckBucket()
		if version := c.Partitions[0].GetManifest().LastVersion; version <= c.Sessions["session-0"].Head.Version {
			t.Fatalf("the restored last version %d is not above the issued versions", version)
		}
	})
}

func TestDedupSectionsOutliveTheirRunsAndExpireAfterTheWindow(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		now := c.Runtime.Now()
		normal := format.DedupRecord{Key: [16]byte{1}, CommitTime: now.UnixMicro()}
		fromTheFuture := format.DedupRecord{Key: [16]byte{2}, CommitTime: now.Add(time.Hour).UnixMicro()}
		for _, record := range []format.DedupRecord{normal, fromTheFuture} {
			c.Dedup = []format.DedupRecord{record}
			c.appendToSessions(1, 100)
			c.Flush()
		}
		isFound := func(record format.DedupRecord) bool {
			current, _ := c.Partitions[0].AcquireTree(context.Background())
			defer current.Release()
			_, isFound, err := current.FindDedup(record.Key, record.CommitTime)
			c.Check(err)
			return isFound
		}
		for ; c.Runtime.Now().Sub(now) < dedupWindow+2*collectionInterval; c.AdvanceTime(flushInterval) {
			if c.Runtime.Now().Sub(now) < dedupWindow && !isFound(normal) {
				t.Fatalf("the record expired after %v", c.Runtime.Now().Sub(now))
			}
			c.appendToSessions(1, 100)
			c.Flush()
		}
		watermark := c.Partitions[0].GetManifest().DedupWatermark
		if isFound(normal) || !isFound(fromTheFuture) || watermark != normal.CommitTime {
			t.Fatalf("the watermark is %d, expected %d and only the future record", watermark, normal.CommitTime)
		}
	})
}

func TestSteadyLoadStaysWithinTheBudgetsAndEndsCompacted(t *testing.T) {
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		const flushCount = 300
		c.WritesManifestCopies = false // The budget excludes the copy of each manifest.
		for round := range flushCount {
			c.appendToSessions(10, 4000)
			c.Dedup = []format.DedupRecord{{Key: [16]byte{byte(round)}, CommitTime: c.Runtime.Now().UnixMicro()}}
			c.Flush()
			c.AdvanceTime(flushInterval)
			if runCount := len(c.Partitions[0].GetManifest().Runs); runCount > 40 {
				t.Fatalf("the manifest has %d runs after %d flushes", runCount, round+1)
			}
		}
		// This partition publishes each edit at once, and a real one shares the next flush's manifest.
		separateManifestCount := int(c.Partitions[0].GetManifest().LogIndex) - flushCount
		if writeCount := c.countWrites() - separateManifestCount; writeCount > 4*flushCount {
			t.Fatalf("%d flushes caused %d store writes, expected at most 4 each", flushCount, writeCount)
		}
		c.AdvanceTime(3 * collectionInterval)
		c.checkNoGarbage()
		c.checkNoWrites(time.Hour)
		if getCount := c.countColdGets("session-3"); getCount > 4 {
			t.Fatalf("a cold session of 1.2 MB needs %d GETs, expected at most 4", getCount)
		}
		c.CheckBucket()
	})
}

func TestErasureContinuesBeyondTheObjectLimitOfOneJob(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.AdjustRun = func(run *formatpb.Run) { run.RewriteCredit = 0 }
		for round := range maxErasedObjectCount + 10 {
			c.appendToSessions(2, 40)
			c.Flush()
			if round%dataFanIn == 0 {
				c.AdvanceTime(time.Second)
			}
		}
		c.Delete("session-0")
		c.Flush()
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
		c.CheckBucket()
	})
}

func TestClockJumpsNeitherDelayErasureNorExpireRecords(t *testing.T) {
	for _, offset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
			c.Dedup = []format.DedupRecord{{CommitTime: c.Runtime.Now().UnixMicro()}}
			c.appendToSessions(2, 100)
			c.Flush()
			c.Delete("session-0")
			c.Flush()
			c.Runtime.(*simsched.Process).JumpClock(offset)
			c.AdvanceTime(shortEraseDeadline)
			c.checkErased()
			manifest := c.Partitions[0].GetManifest()
			if len(manifest.DedupSections) != 1 || manifest.DedupWatermark != 0 {
				t.Fatalf("after a jump by %v, the deduplication section has expired", offset)
			}
		})
	}
}

func TestMergeYieldsToLateFlushesForABoundedTime(t *testing.T) {
	runClusterTest(t, 24*time.Hour, func(c *testCluster) {
		for _, isLateThroughout := range []bool{true, false} {
			c.isFlushLate = true
			for range minIdleRunCount {
				c.appendToSessions(4, 100)
				c.Flush()
			}
			c.AdvanceTime(maxYieldTime)
			if runCount := len(c.Partitions[0].GetManifest().Runs); runCount < minIdleRunCount {
				t.Fatalf("%d runs remain while a flush is late, expected no merge", runCount)
			}
			c.isFlushLate = isLateThroughout
			if isLateThroughout {
				c.AdvanceTime(idleTimeout)
			}
			c.AdvanceTime(5 * time.Second)
			if runCount := len(c.Partitions[0].GetManifest().Runs); runCount != 1 {
				t.Fatalf("%d runs remain with isFlushLate %v, expected 1", runCount, c.isFlushLate)
			}
		}
	})
}

// No leadership lasts for the batch stage, and the removal's time does not tell its age.
func TestRemovalDatedByFastClockIsErasedDuringShortLeaderships(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		const leadershipCount = 5
		c.appendToSessions(2, 100)
		c.Flush()
		c.Delete("session-0")
		c.Flush()
		c.Runtime.(*simsched.Process).JumpClock(-48 * time.Hour)
		for range leadershipCount {
			c.AdvanceTime(shortEraseDeadline / leadershipCount)
			c.runWithoutMaintainers(func() {})
		}
		c.checkErased()
	})
}

package scrub

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

const defaultEraseDeadline = 24 * time.Hour

type testCluster struct {
	*treetest.Cluster
	node     *Node
	scrubber *Scrubber
}

func runScrubTest(t *testing.T, test func(*testCluster)) {
	treetest.Run(t, 1, func(cluster *treetest.Cluster) {
		c := &testCluster{Cluster: cluster}
		c.startNode()
		test(c)
	})
}

func (c *testCluster) startNode() {
	c.node = NewNode(Options{
		Scheduler: pacing.NewScheduler(c.Runtime),
		Runtime:   c.Runtime, Store: c.Store, Trees: c.Trees, Logger: slog.New(slog.DiscardHandler),
	})
	c.startLeadership()
}

func (c *testCluster) startLeadership() {
	c.scrubber = c.node.NewScrubber(c.Partitions[0], clustersettings.NewEraseSchedule(defaultEraseDeadline))
}

func (c *testCluster) flushSessions(count, size int) {
	for index := range count {
		c.Append(fmt.Sprintf("session-%02d", index), c.NewMessages(1, size)...)
	}
	c.Flush()
	c.Check(bucket.WriteManifestCopy(context.Background(), c.Store, c.Partitions[0].GetManifest()))
}

func (c *testCluster) scrubTree(current *tree.Tree, duration time.Duration) {
	for end := c.Runtime.Elapsed() + duration; c.Runtime.Elapsed() < end; c.AdvanceTime(time.Second) {
		c.Check(c.scrubber.Scan(context.Background(), current, func() {}))
		c.Check(c.scrubber.Inspect(context.Background(), current))
	}
}

func (c *testCluster) scrubFor(duration time.Duration) {
	current, _ := c.Partitions[0].AcquireTree(context.Background())
	defer current.Release()
	c.scrubTree(current, duration)
}

func (c *testCluster) checkDamagedSessions(expected ...string) {
	c.Helper()
	if damage := c.scrubber.GetFindings().Damage; !slices.Equal(damage.GetSessionIds(), expected) {
		c.Fatalf("the scrub reports {%v}, expected the sessions %q", damage, expected)
	}
}

func TestDamagedSessionsAreNamedUntilTheObjectIsRestored(t *testing.T) {
	for _, damage := range treetest.Damages {
		runScrubTest(t, func(c *testCluster) {
			c.flushSessions(2, 100)
			c.Append("unrelated", c.NewMessages(1, 100)...)
			c.Flush()
			key := c.FindObjectOf("session-01")
			original := c.DamageObject(key, damage)
			c.scrubFor(2 * firstScanDelay)
			if damage == treetest.Deletion {
				c.checkDamagedSessions("session-00", "session-01")
			} else {
				c.checkDamagedSessions("session-01")
			}
			c.Check(c.Store.Put(context.Background(), key, original))
			c.scrubFor(2 * inspectionInterval)
			c.checkDamagedSessions()
		})
	}
}

func TestReportCountsTheSessionsThatItDoesNotName(t *testing.T) {
	runScrubTest(t, func(c *testCluster) {
		c.flushSessions(3*maxNamedCount, 100)
		c.DamageObject(c.FindObjectOf("session-00"), treetest.Deletion)
		c.scrubFor(2 * firstScanDelay)
		damage := c.scrubber.GetFindings().Damage
		if damage.GetSessionCount() != 3*maxNamedCount || len(damage.SessionIds) != maxNamedCount {
			t.Fatalf("the scrub reports {%v}", damage)
		}
	})
}

func TestIndexFilesManifestsAndCachedObjectsAreRepaired(t *testing.T) {
	for _, damage := range treetest.Damages {
		runScrubTest(t, func(c *testCluster) {
			c.flushSessions(2, 100)
			manifest := c.Partitions[0].GetManifest()
			_, err := treetest.ApplyDamage(context.Background(), c.Store, c.FindObjectOf("session-00"), damage)
			c.Check(err)
			c.DamageObject(format.GetFileID(manifest.Runs[0].File).GetIndexKey(0), damage)
			c.DamageObject(format.GetManifestID(manifest).GetKey(), treetest.FlippedBit)
			c.scrubFor(2 * firstScanDelay)
			c.checkDamagedSessions()
			c.CheckBucket()
		})
	}
}

func TestCollectedObjectsAreNeitherReportedNorStoredAgain(t *testing.T) {
	runScrubTest(t, func(c *testCluster) {
		ctx, partition := context.Background(), c.Partitions[0]
		c.flushSessions(1, 100)
		old, _ := partition.AcquireTree(ctx)
		defer old.Release()
		c.Delete("session-00")
		c.Flush()
		current, _ := partition.AcquireTree(ctx)
		defer current.Release()
		input := tree.MergeInput{Manifest: current.Manifest(), Runs: current.GetRuns(), IncludesOldestRun: true}
		input.Objects, _ = tree.ReadObjectTables(input.Runs)
		input.Pace = func(int64) error { return nil }
		edit, err := c.Trees.MergeRuns(ctx, partition.GetKeyAllocator().BeginJob(), input)
		c.Check(err)
		c.Check(partition.CommitEdit(ctx, edit))
		c.Check(c.Store.Delete(ctx, partition.GetManifest().DeleteList[0].Keys))
		putCount := c.Store.GetCallCounts().Put
		c.scrubTree(old, 2*firstScanDelay)
		c.checkDamagedSessions()
		if count := c.Store.GetCallCounts().Put - putCount; count != 0 {
			t.Fatalf("the scrub stored %d collected objects", count)
		}
	})
}

func TestScanIsPacedAndResumesAfterElections(t *testing.T) {
	runScrubTest(t, func(c *testCluster) {
		const sessionCount, sessionSize = 64, 1 << 20
		c.flushSessions(sessionCount, sessionSize)
		c.DamageObject(c.FindBytes([][]byte{c.Sessions["session-63"].Messages[0].Data[:64]}), treetest.FlippedBit)
		c.scrubFor(firstScanDelay - time.Second)
		startedAt, startBytes := c.Runtime.Elapsed(), c.Store.GetBytes.Load()
		for range 20 {
			c.startLeadership()
			c.scrubFor(time.Second)
			// The inspections add the damaged object, which holds 4 sessions.
			limit := int64((c.Runtime.Elapsed()-startedAt).Seconds()*pacing.ScanRate) + 8*sessionSize
			if readBytes := c.Store.GetBytes.Load() - startBytes; readBytes > limit {
				t.Fatalf("the scrub has read %d bytes, expected at most %d", readBytes, limit)
			}
		}
		c.checkDamagedSessions("session-63")
	})
}

func TestIntactPartitionCostsFewCallsAndNoWrites(t *testing.T) {
	runScrubTest(t, func(c *testCluster) {
		c.flushSessions(50, 1000)
		before := c.Store.GetCallCounts()
		c.scrubFor(time.Hour)
		after, passCount := c.Store.GetCallCounts(), int(time.Hour/listingInterval)
		if after.Put != before.Put || after.List-before.List != passCount || after.Get-before.Get != 4*passCount {
			t.Fatalf("the calls rose from %+v to %+v in %d passes", before, after, passCount)
		}
	})
}

func TestScrubStoresDamagedManifestCopyAgain(t *testing.T) {
	for _, damage := range treetest.Damages {
		runScrubTest(t, func(c *testCluster) {
			c.flushSessions(1, 100)
			key := c.ListObjects(bucket.ManifestCopyPrefix)[0].Key
			original := c.DamageObject(key, damage)
			c.scrubFor(2 * firstScanDelay)
			data, err := c.Store.Get(context.Background(), key, 0, int64(len(original)))
			if err != nil || !slices.Equal(data, original) {
				t.Errorf("%s: the copy is %x with error %v, expected %x", damage, data, err, original)
			}
		})
	}
}

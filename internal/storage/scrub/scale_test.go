package scrub

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// flushOldRun adds a run that claims a terabyte, and finishes a pass. The next pass is a week away.
func (c *testCluster) flushOldRun() {
	c.AdjustRun = func(run *formatpb.Run) { run.LiveBytes = 1 << 40 }
	c.flushSessions(2, 1<<20)
	c.AdjustRun = nil
	c.scrubFor(2 * firstScanDelay)
}

func (c *testCluster) mergeIndexes() {
	ctx, partition := context.Background(), c.Partitions[0]
	current, _ := partition.AcquireTree(ctx)
	defer current.Release()
	input := tree.MergeInput{Manifest: current.Manifest(), Runs: current.GetRuns(), IncludesOldestRun: true}
	input.Objects, _ = tree.ReadObjectTables(input.Runs)
	input.Pace = func(int64) error { return nil }
	edit, err := c.Trees.MergeRuns(ctx, partition.GetKeyAllocator().BeginJob(), input)
	c.Check(err)
	c.Check(partition.CommitEdit(ctx, edit))
}

func TestNewObjectsOfALargePartitionAreReadOnce(t *testing.T) {
	const roundCount, sessionCount, sessionSize = 3, 20, 1 << 20
	runScrubTest(t, func(c *testCluster) {
		c.flushOldRun()
		for range roundCount {
			c.flushSessions(sessionCount, sessionSize)
			c.mergeIndexes()
			c.startLeadership()
			startSize := c.Store.GetBytes.Load()
			c.scrubFor(readBackInterval)
			if size := c.Store.GetBytes.Load() - startSize; size/sessionSize != sessionCount {
				t.Fatalf("the scrub has read %d bytes, expected the %d new ones", size, sessionCount*sessionSize)
			}
		}
	})
}

func TestCorruptNewObjectIsFoundDespiteAMergeAtAnyStep(t *testing.T) {
	for stepCount := range time.Duration(4) {
		runScrubTest(t, func(c *testCluster) {
			c.flushOldRun()
			for _, id := range []string{"z", "y", "a"} {
				c.Append(id, c.NewMessages(1, 100)...)
				c.Flush()
			}
			c.DamageObject(c.FindObjectOf("a"), treetest.FlippedBit)
			c.scrubFor(readBackInterval - c.Runtime.Elapsed() + stepCount*time.Second)
			c.mergeIndexes()
			c.scrubFor(time.Minute)
			c.checkDamagedSessions("a")
		})
	}
}

// paddedStore lists paddingCount further keys after the objects of each partition.
type paddedStore struct {
	objstore.Store
	paddingCount int
}

func (s paddedStore) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	objects, hasMore, err := s.Store.List(ctx, prefix, startAfter)
	if hasMore || err != nil || !strings.HasPrefix(prefix, format.ObjectPrefix) {
		return objects, hasMore, err
	}
	count, _ := strconv.Atoi(strings.TrimPrefix(startAfter, "padding"))
	for range 1000 {
		count++
		objects = append(objects, objstore.ObjectInfo{Key: fmt.Sprintf("padding%09d", count)})
	}
	return objects, count < s.paddingCount, nil
}

func TestMissingObjectAmongMillionsIsFoundWithinADay(t *testing.T) {
	runScrubTest(t, func(c *testCluster) {
		store := paddedStore{c.Store, 3_000_000}
		c.node = NewNode(Options{
			Scheduler: pacing.NewScheduler(c.Runtime),
			Runtime:   c.Runtime, Store: store, Trees: c.Trees, Logger: slog.New(slog.DiscardHandler),
		})
		c.startLeadership()
		c.flushOldRun()
		c.scrubFor(time.Minute)
		c.DamageObject(c.FindObjectOf("session-00"), treetest.Deletion)
		for hour := 0; hour < 24 && c.scrubber.GetFindings().Damage == nil; hour++ {
			c.scrubFor(time.Hour)
		}
		c.checkDamagedSessions("session-00", "session-01")
	})
}

package compaction

import (
	"context"
	"errors"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

var freedObjectLimit = flag.Int("freed-object-limit", 256,
	"Layout.FreedObjectLimit of the test that frees 64 times as many objects; a node uses 16384")

// maxKeySize bounds the encoding of an object key in a manifest of these tests.
const maxKeySize = 64

// observeManifests passes each manifest that is stored from now on to observe.
func (c *testCluster) observeManifests(observe func(*format.Manifest)) {
	c.Store.ObservePut = func(key string, data []byte) {
		if strings.HasPrefix(key, format.ManifestPrefix) {
			manifest, err := format.DecodeManifest(data)
			c.Check(err)
			observe(manifest)
		}
	}
}

// writeObjects flushes objectCount sessions, which requires a layout with one commit per object.
func (c *testCluster) writeObjects(objectCount int) {
	for index := range objectCount {
		c.Append(getSessionID(index), c.NewMessages(1, 16)...)
	}
	c.Flush()
}

func TestManifestStaysSmallWhileOneErasureFreesAllObjects(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		objectCount := 64 * *freedObjectLimit
		c.setLayout(tree.Layout{ObjectSize: 1, FreedObjectLimit: *freedObjectLimit})
		c.writeObjects(objectCount)
		largestSize := 0
		c.observeManifests(func(manifest *format.Manifest) { largestSize = max(largestSize, manifest.SizeVT()) })
		for index := 1; index < objectCount; index++ {
			c.Delete(getSessionID(index))
		}
		c.Flush()
		deadline := c.Runtime.Elapsed() + c.eraseDeadline*3/4
		for format.GetOldestPendingErasure(c.Partitions[0].GetManifest()) != 0 && c.Runtime.Elapsed() < deadline {
			c.AdvanceTime(time.Second)
		}
		if count := len(c.listDataObjects()); count != 1 {
			t.Fatalf("%d data objects remain at the end of the erasure, expected 1", count)
		}
		t.Logf("the largest manifest has %d bytes for %d objects", largestSize, objectCount)
		if limit := maxKeySize * (3**freedObjectLimit + maxRewrittenObjectCount); largestSize > limit {
			t.Fatalf("a manifest has %d bytes, expected at most %d", largestSize, limit)
		}
		c.CheckBucket()
	})
}

func TestEncryptedObjectsBeyondTheLimitOfOneJobAreFreed(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		const limit = 64
		c.ForgetsSegments = true
		c.setLayout(tree.Layout{ObjectSize: 1, FreedObjectLimit: limit})
		c.appendToSessions(10*limit, 4000)
		c.Flush()
		c.AdvanceTime(3 * idleTimeout)
		for index := range 10 * limit {
			c.Delete(getSessionID(index))
		}
		c.finishErasure()
		if objects := c.ListObjects(format.ObjectPrefix); len(objects) > 0 {
			t.Fatalf("%d objects remain after the deletion of every session", len(objects))
		}
	})
}

func TestMergesContinueWithoutListingDataWhileDeletesFail(t *testing.T) {
	runClusterTest(t, 4*time.Minute, func(c *testCluster) {
		const limit, sessionCount, flushCount = 32, 4, 200
		c.setLayout(tree.Layout{ObjectSize: 1, FreedObjectLimit: limit})
		c.Store.RefusesDeletes = true
		for round := range flushCount {
			c.appendToSessions(sessionCount, 2000)
			c.Flush()
			c.Delete(getSessionID(round % sessionCount))
			c.AdvanceTime(flushInterval)
		}
		c.Flush()
		manifest, dataKeyCount := c.Partitions[0].GetManifest(), 0
		for _, batch := range manifest.DeleteList {
			dataKeyCount += len(batch.Keys) - len(slices.DeleteFunc(slices.Clone(batch.Keys), isDataKey))
		}
		if dataKeyCount > 4*limit || len(manifest.DeleteList) > flushCount/4 || len(manifest.Runs) > 2*dataFanIn {
			t.Fatalf("the manifest lists %d data keys in %d batches, and %d runs",
				dataKeyCount, len(manifest.DeleteList), len(manifest.Runs))
		}
		c.Store.RefusesDeletes = false
		c.finishErasure()
		c.CheckBucket()
	})
}

func TestMissingReplacementInAFullDeleteListDoesNotStopErasure(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		c.setLayout(tree.Layout{FreedObjectLimit: 1})
		for range minIdleRunCount {
			c.appendToSessions(3, 2000)
			c.Flush()
		}
		for len(c.Partitions[0].GetManifest().Runs) > 1 {
			c.AdvanceTime(100 * time.Millisecond)
		}
		current, _ := c.Partitions[0].AcquireTree(context.Background())
		output, err := current.GetRuns()[0].ReadObject(0)
		current.Release()
		c.Check(err)
		c.runWithoutMaintainers(func() { c.DamageObject(output.ID.GetDataKey(), treetest.Deletion) })
		c.Delete("session-0")
		c.finishErasure()
	})
}

func TestSplitOfManyFullRunsMergesNoHugeRun(t *testing.T) {
	runClusterTest(t, time.Hour, func(c *testCluster) {
		c.setLayout(tree.Layout{FullRunWeight: testFullRunWeight})
		for runIndex := range 30 {
			for index := range fullRunSessionCount * 14 / 10 {
				c.Append(getFullRunSessionID(runIndex, index), c.NewMessages(1, 40)...)
			}
			c.Flush()
		}
		var largestWeight int64
		observeWeights := func(manifest *format.Manifest) {
			for _, run := range manifest.Runs {
				largestWeight = max(largestWeight, tree.GetRunWeight(run))
			}
		}
		c.observeManifests(observeWeights)
		for splitCount := range 2 {
			c.runWithoutMaintainers(func() { c.Split(0) })
			c.AdvanceTime(c.eraseDeadline / 4)
			for runIndex := range 30 {
				c.Delete(getFullRunSessionID(runIndex, splitCount))
			}
			c.Flush()
			c.AdvanceTime(c.eraseDeadline)
			c.checkErased()
		}
		if largestWeight >= 2*testFullRunWeight {
			t.Fatalf("a run has the weight %d, expected less than twice %d", largestWeight, testFullRunWeight)
		}
		c.CheckBucket()
	})
}

func TestNoPlanExceedsTwoFullRuns(t *testing.T) {
	const fullRunWeight, fullObjectCount = 1 << 30, 1 << 18
	rapid.Check(t, func(t *rapid.T) {
		manifest := format.NewManifest(1, 0, 0)
		maxObjectCount := rapid.SampledFrom([]int64{fullObjectCount - 1, 2 * fullObjectCount}).Draw(t, "largest run")
		manifest.Runs = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *formatpb.Run {
			return &formatpb.Run{
				File:              &formatpb.IndexFile{LastHash: rapid.Uint64Range(0, 1).Draw(t, "last hash")},
				ObjectCount:       maxObjectCount / rapid.Int64Range(1, 100).Draw(t, "size divisor"),
				FlushCount:        rapid.SampledFrom([]uint32{1, 16, 65536}).Draw(t, "flush count"),
				OldestRemovalTime: rapid.Int64Range(0, 1).Draw(t, "removal time"),
			}
		}), 30, 300).Draw(t, "runs")
		deadline := rapid.SampledFrom([]time.Duration{shortEraseDeadline, defaultEraseDeadline}).Draw(t, "deadline")
		policy := planner{fullRunWeight: fullRunWeight, eraseDeadline: deadline}
		checkPlan := func(selected plan, ok bool) {
			if !ok || selected.end-selected.start == 1 {
				return
			}
			var objectCount int64
			for _, run := range manifest.Runs[selected.start:selected.end] {
				objectCount += run.ObjectCount
			}
			if objectCount >= 2*fullObjectCount {
				t.Fatalf("the plan %+v merges %d objects", selected, objectCount)
			}
		}
		checkPlan(policy.planCompaction(manifest.Runs, rapid.Bool().Draw(t, "is idle")))
		triggers := erasureTriggers{func(int64) bool { return true }, rapid.Bool().Draw(t, "is inheritance due")}
		checkPlan(policy.planErasure(manifest, triggers))
	})
}

func TestFirstErasureInAnIdlePartitionUploadsNoData(t *testing.T) {
	for _, flushCount := range []int{1, 2, 6, 40} {
		for _, flushesEachDelete := range []bool{false, true} {
			runClusterTest(t, time.Hour, func(c *testCluster) {
				c.setLayout(tree.Layout{ObjectSize: 256 << 10})
				for range flushCount {
					c.appendToSessions(50, 40_000/flushCount)
					c.Flush()
					c.AdvanceTime(flushInterval)
				}
				c.AdvanceTime(3 * idleTimeout)
				for index := range 10 {
					c.Delete(getSessionID(5 * index))
					if flushesEachDelete {
						c.Flush()
					}
				}
				if size := c.finishErasure(); size != 0 {
					t.Errorf("the erasure uploaded %d bytes of data after %d flushes, expected 0", size, flushCount)
				}
			})
		}
	}
}

func TestIdlePartitionExpiresSectionsOnlyOfAFullManifest(t *testing.T) {
	for sizeLimit, expectedCount := range map[int]int{0: 1, 100: 0} {
		runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
			c.setLayout(tree.Layout{ManifestSizeLimit: sizeLimit})
			c.Dedup = []format.DedupRecord{{CommitTime: c.Runtime.Now().UnixMicro()}}
			c.appendToSessions(1, 100)
			c.Flush()
			c.AdvanceTime(2 * dedupWindow)
			if count := len(c.Partitions[0].GetManifest().DedupSections); count != expectedCount {
				t.Errorf("%d sections remain with the size limit %d, expected %d", count, sizeLimit, expectedCount)
			}
		})
	}
}

func TestReportedErrorIsCutBetweenCharacters(t *testing.T) {
	var failing task
	for range reportedFailureCount {
		failing.recordResult(errors.New(strings.Repeat("é", 10*maxReportedErrorLength)))
	}
	if actual := getFirstError(&failing); actual != strings.Repeat("é", maxReportedErrorLength) {
		t.Fatalf("the reported error has %d bytes, expected %d characters", len(actual), maxReportedErrorLength)
	}
}

func TestErasureDoesNotWaitForAllMergesOfABacklog(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.writeFullRuns()
		c.Delete("long")
		for range 300 {
			c.appendToSessions(1, 40)
			c.Flush()
		}
		c.finishErasure()
	})
}

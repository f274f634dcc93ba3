package compaction

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	fullRunCount        = 4
	fullRunSessionCount = 64
	testFullRunWeight   = 256 * fullRunSessionCount
)

func getFullRunSessionID(runIndex, index int) string {
	return fmt.Sprintf("run-%d-%02d", runIndex, index)
}

// writeFullRuns gives each run sessions of its own, and two messages of the session "long".
func (c *testCluster) writeFullRuns() {
	c.setLayout(tree.Layout{FullRunWeight: testFullRunWeight})
	for runIndex := range fullRunCount {
		for index := range fullRunSessionCount + 2 {
			c.Append(getFullRunSessionID(runIndex, index), c.NewMessages(1, 40)...)
		}
		c.Append("long", c.NewMessages(2, 40)...)
		c.Flush()
	}
	c.AdvanceTime(3 * idleTimeout)
}

func TestErasureRewritesOnlyTheFullRunsThatItConcerns(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.writeFullRuns()
		before, id := c.Partitions[0].GetManifest().Runs, getFullRunSessionID(2, 7)
		c.Delete(id)
		c.finishErasure()
		after := c.Partitions[0].GetManifest().Runs
		if len(after) != fullRunCount {
			t.Fatalf("the manifest has %d runs, expected %d", len(after), fullRunCount)
		}
		for index, run := range after {
			if isRewritten := run != before[index]; isRewritten != (index == 2) {
				t.Fatalf("isRewritten is %t for run %d, but the session was in run 2", isRewritten, index)
			}
		}
		if key := c.FindBytes([][]byte{[]byte(id)}); key != "" {
			t.Fatalf("%s still holds the ID of the deleted session", key)
		}
		c.CheckTrees()
		c.CheckBucket()
	})
}

func TestPurgesSurviveAnElectionOrSplitAfterEveryJob(t *testing.T) {
	for name, remove := range map[string]func(*testCluster){
		"delete":   func(c *testCluster) { c.Delete("long") },
		"trim":     func(c *testCluster) { c.Trim("long", 3) },
		"truncate": func(c *testCluster) { c.Truncate("long", 3) },
		"recreate": func(c *testCluster) { c.Delete("long"); c.Append("long", c.NewMessages(3, 40)...) },
	} {
		for splitJobCount := range fullRunCount + 2 {
			t.Run(fmt.Sprint(name, "/", splitJobCount), func(t *testing.T) {
				runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
					c.writeFullRuns()
					remove(c)
					c.Flush()
					c.runWithoutMaintainers(func() { c.runJobsInNewTerms(splitJobCount) })
					c.finishErasure()
					c.CheckTrees()
				})
			})
		}
	}
}

// runJobsInNewTerms gives each job of the partition of the session "long" a new maintainer.
func (c *testCluster) runJobsInNewTerms(splitJobCount int) {
	c.AdvanceTime(shortEraseDeadline / 4)
	for jobCount := 0; slices.ContainsFunc(c.FindPartition("long").GetManifest().Runs, hasRemoval); jobCount++ {
		if jobCount == splitJobCount {
			c.Split(0)
		} else if jobCount > 2*fullRunCount+2 {
			c.Fatalf("the erasure is unfinished after %d jobs", jobCount)
		}
		c.runJobInNewTerm()
	}
}

func (c *testCluster) runJobInNewTerm() {
	c.startTerms()
	partition := c.FindPartition("long")
	current, _ := partition.AcquireTree(context.Background())
	c.Check(NewMaintainer(c.getOptions(), partition).compact(context.Background(), current))
	current.Release()
	c.CheckTrees()
	c.CheckBucket()
}

func TestShrunkenRunsAreJoinedOnlyAfterAllPurges(t *testing.T) {
	policy := planner{fullRunWeight: testFullRunWeight}
	runs := []*formatpb.Run{{}, {}, {ObjectCount: 100}, {OldestRemovalTime: 1, IsErasureIncomplete: true}}
	if selected, ok := policy.planCompaction(runs, true); ok {
		t.Fatalf("the plan is %+v during a purge, expected none", selected)
	}
	if selected, _ := policy.planCompaction(runs[:3], true); selected.start != 0 || selected.end != 2 {
		t.Fatalf("the plan is %+v, expected the runs 0 and 1", selected)
	}
}

func TestPurgedRunRemembersRequestsUntilTheReplayWindowEnds(t *testing.T) {
	const digest = 77
	hash := keyspace.HashSessionID("long")
	// The truncation removes no message of the request, nor any other of its run.
	for _, kept := range []format.IndexRange{{}, {Next: 7}} {
		runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
			pending := []format.SessionRequests{
				{SessionHash: hash, Requests: []format.Request{{Digest: digest, Messages: format.IndexRange{Next: 2}}}},
			}
			c.AdjustInput = func(input *tree.FlushInput) { input.Requests, pending = pending, nil }
			c.writeFullRuns()
			removal := format.Removal{Time: c.Runtime.Now().UnixMicro(), Kept: kept}
			pending = []format.SessionRequests{{SessionHash: hash, Removal: removal}}
			c.Truncate("long", kept.Next)
			var results []bool
			for index := range 2 {
				c.finishErasure()
				results = append(results, c.isReplay(hash, digest))
				c.Runtime.(interface{ JumpClock(time.Duration) }).JumpClock(format.ReplayWindow + 2*time.Hour)
				c.Delete(getFullRunSessionID(0, index))
			}
			if expected := []bool{true, kept.Next > 0}; !slices.Equal(results, expected) {
				t.Fatalf("with kept %v, isReplay is %v before and after the window, expected %v",
					kept, results, expected)
			}
		})
	}
}

func (c *testCluster) isReplay(sessionHash keyspace.SessionHash, digest uint64) bool {
	current, _ := c.Partitions[0].AcquireTree(context.Background())
	defer current.Release()
	hasRequest, err := current.HasRequest(sessionHash, digest)
	c.Check(err)
	// Without its removal a request never expires, and a node that is rolled back to release 0.4.0 does not look it up.
	hasRemoval := false
	for _, run := range c.Partitions[0].GetManifest().Runs {
		hasRemoval = hasRemoval || run.Removals != nil
	}
	return hasRemoval && hasRequest
}

func TestSplitAfterAPurgeHasEmptiedTheOldestRun(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.writeFullRuns()
		for index := range fullRunSessionCount + 2 {
			c.Delete(getFullRunSessionID(0, index))
		}
		c.Trim("long", 3)
		c.Flush()
		oldestID := format.GetFileID(c.Partitions[0].GetManifest().Runs[0].File)
		c.runWithoutMaintainers(func() {
			c.AdvanceTime(shortEraseDeadline / 4)
			for format.GetFileID(c.Partitions[0].GetManifest().Runs[0].File) == oldestID {
				c.runJobInNewTerm()
			}
			c.Split(0)
			c.history.observeInheritance(c.Partitions[0].GetManifest(), 0)
		})
		c.finishErasure()
		c.CheckBucket()
	})
}

// A purge has clipped the entries of the older run, but not yet those of the newer one.
func TestInheritedRunsAreNotJoinedDuringAPurge(t *testing.T) {
	manifest, parentFile := format.NewManifest(1, 0, 1), &formatpb.IndexFile{LastHash: 3}
	marked := &formatpb.Run{File: parentFile, OldestRemovalTime: 1}
	manifest.Runs = []*formatpb.Run{
		{File: parentFile}, {File: parentFile}, {File: parentFile, ObjectCount: 100}, marked,
	}
	policy := planner{fullRunWeight: testFullRunWeight, eraseDeadline: defaultEraseDeadline}
	for isPurging, expectedEnd := range map[bool]int{false: 2, true: 1} {
		marked.IsErasureIncomplete = isPurging
		selected, _ := policy.planErasure(manifest, erasureTriggers{func(int64) bool { return true }, true})
		if selected.start != 0 || selected.end != expectedEnd {
			t.Errorf("with isPurging %t the plan is %+v, expected the first %d runs", isPurging, selected, expectedEnd)
		}
	}
}

// A node that reads only version 1 can become the leader after any job, and would merge partly purged runs.
func TestNoPurgeStartsWhileAnOldNodeExists(t *testing.T) {
	runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
		c.hasOldNodes = true
		c.setLayout(tree.Layout{FullRunWeight: testFullRunWeight})
		for range fullRunCount {
			c.appendToSessions(fullRunSessionCount+2, 40)
			c.Flush()
		}
		c.observeManifests(func(manifest *format.Manifest) {
			if findPurgeEnd(manifest.Runs) != 0 {
				t.Errorf("the manifest at log index %d has an unfinished purge", manifest.LogIndex)
			}
		})
		c.Delete("session-0")
		c.Flush()
		c.AdvanceTime(shortEraseDeadline)
		c.checkErased()
	})
}

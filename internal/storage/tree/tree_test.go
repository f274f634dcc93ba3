package tree_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func acquireTree(c *treetest.Cluster) *tree.Tree {
	current, err := c.Partitions[0].AcquireTree(context.Background())
	c.Check(err)
	return current
}

func flushSessions(c *treetest.Cluster, count int, padding string) {
	for index := range count {
		c.Append(fmt.Sprintf("session-%06d%s", index, padding), c.NewMessages(1, 16)...)
	}
	c.Flush()
}

// mergeRuns merges the runs [start, end) of the first partition, and rewrites the selected objects.
func mergeRuns(c *treetest.Cluster, start, end int, isRewritten func() bool) {
	current, job := acquireTree(c), c.Partitions[0].GetKeyAllocator().BeginJob()
	defer current.Release()
	defer job.End()
	input := tree.MergeInput{
		Manifest: current.Manifest(), Runs: current.GetRuns()[start:end], IncludesOldestRun: start == 0,
		Rewritten: map[format.ObjectID]bool{}, Pace: func(int64) error { return nil },
	}
	var err error
	input.Objects, err = tree.ReadObjectTables(input.Runs)
	c.Check(err)
	for _, object := range slices.Concat(input.Objects...) {
		input.Rewritten[object.ID] = isRewritten()
	}
	edit, err := c.Trees.MergeRuns(context.Background(), job, input)
	c.Check(err)
	c.Check(c.Partitions[0].CommitEdit(context.Background(), edit))
	c.Check(c.Store.Delete(context.Background(), edit.Compaction.ReplacedKeys))
}

func TestAnyMergeKeepsEveryRangeOfEverySession(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			for range 30 {
				for range rapid.IntRange(1, 3).Draw(t, "change count") {
					c.DrawChange(t, 3)
				}
				c.Flush()
				runCount := len(c.Partitions[0].GetManifest().Runs)
				if runCount > 0 && rapid.IntRange(0, 2).Draw(t, "merge") == 0 {
					start := rapid.IntRange(0, runCount-1).Draw(t, "start")
					mergeRuns(c, start, rapid.IntRange(start+1, runCount).Draw(t, "end"), func() bool {
						return rapid.Bool().Draw(t, "rewrite")
					})
				}
				c.CheckTrees()
				id := treetest.GetSessionID(rapid.IntRange(0, 2).Draw(t, "read session"))
				if session := c.Sessions[id]; session != nil {
					low := rapid.Uint64Range(session.Head.FirstIndex, session.Head.NextIndex).Draw(t, "low")
					c.CheckRange(id, low, rapid.Uint64Range(low, session.Head.NextIndex).Draw(t, "high"))
				}
			}
			c.CheckBucket()
		})
	})
}

func TestSmallFlushCostsThreePutsAndNoGet(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		before := c.Store.GetCallCounts()
		c.Dedup = []format.DedupRecord{{Key: [16]byte{1}}}
		flushSessions(c, 100, "")
		c.CheckTrees()
		if after := c.Store.GetCallCounts(); after.Put != before.Put+3 || after.Get != before.Get {
			t.Fatalf("the calls went from %+v to %+v", before, after)
		}
	})
}

func TestLongSessionIsReadInPieces(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for range 2000 {
			c.Append("long", c.NewMessages(2, 10_000)...)
		}
		c.Append("maximal", c.NewMessages(1, payload.MaxSize)...)
		c.Flush()
		c.Restart()
		c.CheckRange("long", 3990, 4000)
		if fetchedBytes := c.Store.GetBytes.Load(); fetchedBytes > 256<<10 {
			t.Fatalf("a tail of 100 KB fetched %d bytes", fetchedBytes)
		}
		commits, err := acquireTree(c).ReadCommits(context.Background(), "long", 1, 4000, 1<<20)
		if err != nil || commits[0].FirstIndex != 0 || len(commits) < 50 || len(commits) > 60 {
			t.Fatalf("a page of 1 MiB has %d commits of 20 KB, error %v", len(commits), err)
		}
		c.CheckTrees()
		c.CheckBucket()
	})
}

func TestScanHeadsHonorsPrefixAndCursor(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for _, id := range []string{"a", "b", "b/1", "b/2", "b/3", "b/4", "c"} {
			c.Append(id)
			c.Flush()
		}
		c.Delete("b/2")
		c.Flush()
		for _, test := range [][3]string{
			{"b/", "", "b/1 b/3 b/4"}, {"b", "b", "b/1 b/3 b/4"}, {"b/", "b/3", "b/4"}, {"b/", "c", ""},
			{"", "", "a b b/1"},
		} {
			var ids []string
			c.Check(acquireTree(c).ScanHeads(test[0], test[1], func(id string, head format.Head) bool {
				if !head.IsDeleted {
					ids = append(ids, id)
				}
				return len(ids) < 3
			}))
			if actual := strings.Join(ids, " "); actual != test[2] {
				t.Fatalf("prefix %q after %q gave %q, expected %q", test[0], test[1], actual, test[2])
			}
		}
	})
}

func TestDedupLookupSkipsSectionsThatCannotMatch(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		var records []format.DedupRecord
		for index, key := range c.NewMessages(3000, 16) {
			records = append(records, format.DedupRecord{
				Key: [16]byte(key), Fingerprint: uint64(index), NextIndex: 4, CommitTime: int64(index / 1000 * index),
			})
		}
		for section := range slices.Chunk(records, 1000) {
			c.Dedup = slices.Clone(section)
			c.Flush()
		}
		current, operationCount := acquireTree(c), c.Disk.GetOperationCount()
		if _, isFound, err := current.FindDedup(records[0].Key, 6000); isFound || err != nil ||
			c.Disk.GetOperationCount() != operationCount {
			t.Fatalf("a new commit ID was found (%v), failed (%v) or read the disk", isFound, err)
		}
		for _, record := range records {
			if actual, isFound, err := current.FindDedup(record.Key, record.CommitTime); !isFound || actual != record {
				t.Fatalf("found %+v, expected %+v, error %v", actual, record, err)
			}
		}
	})
}

func TestHeadsSurviveAPowerLossWithoutTheStore(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 2000, "")
		c.Store.SetGetHook(func(key string) { t.Errorf("%s was fetched", key) })
		c.Restart()
		if head, _, err := acquireTree(c).GetHead("session-001999"); head != c.Sessions["session-001999"].Head {
			t.Fatalf("the head is %+v, error %v", head, err)
		}
	})
}

func TestDamagedLocalFileIsBypassedAndFetchedAgain(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 2000, "")
		c.Check(c.Disk.FlipBit(c.Disk.ListFiles()[0], 8*3*format.PageSize))
		c.Restart()
		sessionCount := 0
		c.Check(acquireTree(c).ScanHeads("", "", func(sessionID string, head format.Head) bool {
			sessionCount++
			return head == c.Sessions[sessionID].Head
		}))
		if err := c.Trees.GetDiskError(); sessionCount != 2000 || !errors.Is(err, format.ErrCorrupt) {
			t.Fatalf("found %d sessions and the disk error %v, expected 2000 and ErrCorrupt", sessionCount, err)
		}
		c.AdvanceTime(time.Second)
		c.Check(c.Trees.GetDiskError())
		defer func() { c.Check(c.Trees.GetDiskError()) }()
		c.CheckTrees()
	})
}

func TestFullDiskStillFlushesAndOpens(t *testing.T) {
	for _, capacity := range []int64{1, 600 << 10} {
		treetest.Run(t, 1, func(c *treetest.Cluster) {
			c.Disk.SetCapacity(capacity)
			flushSessions(c, 9000, strings.Repeat("x", 1000))
			if partCount := format.GetPartCount(c.Partitions[0].GetManifest().Runs[0].File); partCount < 2 {
				t.Fatalf("the index has %d parts, expected several", partCount)
			}
			c.CheckTrees()
			c.Restart()
			mergeRuns(c, 0, 1, func() bool { return true })
			c.CheckTrees()
		})
	}
}

func TestRemoveUnusedKeepsTheFilesOfRetainedTrees(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 10, "")
		flushSessions(c, 10, "")
		old := acquireTree(c)
		mergeRuns(c, 0, 2, func() bool { return false })
		for _, expectedCount := range []int{3, 1} {
			c.AdvanceTime(2 * time.Minute)
			c.Trees.RemoveUnused()
			if len(c.Disk.ListFiles()) != expectedCount {
				t.Fatalf("the files are %q, expected %d", c.Disk.ListFiles(), expectedCount)
			}
			if expectedCount == 3 {
				old.Release()
			}
		}
		c.CheckTrees()
	})
}

func TestOpenReportsAMissingOrDamagedIndex(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		flushSessions(c, 10, "")
		manifest := c.Partitions[0].GetManifest().CloneVT()
		data, err := c.Store.Get(context.Background(), format.GetFileID(manifest.Runs[0].File).GetIndexKey(0), 0,
			objstore.WholeObject)
		c.Check(err)
		manifest.Runs[0].File.Sequence += 100
		for _, expected := range []error{objstore.ErrNotFound, format.ErrCorrupt} {
			if _, err := c.Trees.Open(context.Background(), manifest); !errors.Is(err, expected) {
				t.Fatalf("Open returned %v, expected %v", err, expected)
			}
			c.Check(c.Store.Put(context.Background(), format.GetFileID(manifest.Runs[0].File).GetIndexKey(0), data))
		}
	})
}

func TestWriteRunRefusesInconsistentInput(t *testing.T) {
	commit := format.Commit{FirstIndex: 1, MessageCount: 1, Payload: payload.Append(nil, [][]byte{nil})}
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for name, changes := range map[string][]tree.SessionChange{
			"unsorted": {{ID: "b"}, {ID: "a"}},
			"repeated": {{ID: "a"}, {ID: "a"}},
			"gap":      {{ID: "a", Head: format.Head{NextIndex: 3}, Commits: []format.Commit{commit}}},
			"trimmed message": {
				{ID: "a", Head: format.Head{FirstIndex: 2, NextIndex: 2}, Commits: []format.Commit{commit}},
			},
		} {
			job := c.Partitions[0].GetKeyAllocator().BeginJob()
			_, err := c.Trees.WriteRun(context.Background(), job, tree.FlushInput{Sessions: slices.Values(changes)})
			if err == nil {
				t.Errorf("%s: the input was accepted", name)
			}
		}
	})
}

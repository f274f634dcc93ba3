package exporter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func runFeedTest(t *testing.T, test func(*treetest.Cluster, *consumer)) {
	treetest.Run(t, 1, func(c *treetest.Cluster) { test(c, newConsumer(t, c)) })
}

func appendAndFlush(c *treetest.Cluster, ids ...string) {
	for _, id := range ids {
		c.Append(id, c.NewMessages(1, 100)...)
	}
	c.Flush()
}

func (c *consumer) requireError(expectedText string) {
	c.cluster.Helper()
	if err := c.runFeed(context.Background()); err == nil || !strings.Contains(err.Error(), expectedText) {
		c.cluster.Fatalf("the error is %v, expected %q", err, expectedText)
	}
}

func TestFeedDeletesErasedSessionThatOnlyACrashedRunHasWritten(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "kept")
		consumer.requireConvergence()
		appendAndFlush(c, "erased")
		consumer.crashRecordCount = 1
		consumer.requireError(errConsumerCrash.Error())
		consumer.crashRecordCount = 0
		c.Delete("erased")
		c.Flush()
		compactiontest.RunMaintainers(c, 1)
		if key := c.FindBytes([][]byte{[]byte("erased")}); key != "" || consumer.sessions["erased"] == nil {
			t.Fatalf("expected the session in the consumer and in no object; found the object %q", key)
		}
		consumer.requireConvergence()
	})
}

func TestFeedRepeatsTheChangesOfAFailedBatch(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "a", "b", "c", "d", "e", "f")
		consumer.options.BatchSize, consumer.crashRecordCount = 300, 3
		consumer.requireError(errConsumerCrash.Error())
		consumer.crashRecordCount = 0
		consumer.requireConvergence()
		if first := consumer.records[0]; first.SessionID != "c" || first.Batch != 3 {
			t.Errorf("the run starts with session %q in batch %d, expected c in 3", first.SessionID, first.Batch)
		}
	})
}

func TestFeedFindsErasedSessionsAmongMany(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		const sessionCount = 34_000
		for index := range sessionCount {
			c.Append(fmt.Sprint(index))
		}
		c.Flush()
		consumer.requireConvergence()
		for index := 0; index < sessionCount; index += 2 {
			c.Delete(fmt.Sprint(index))
		}
		c.Flush()
		compactiontest.RunMaintainers(c, 1)
		consumer.requireConvergence()
		if len(consumer.records) != sessionCount/2 {
			t.Errorf("the run has %d records, expected %d deletes", len(consumer.records), sessionCount/2)
		}
	})
}

func TestFeedStopsAtDamageAndContinuesAfterTheRepair(t *testing.T) {
	for _, damage := range treetest.Damages {
		for _, object := range []string{"data", "index", "manifest"} {
			if object == "manifest" && damage == treetest.Deletion {
				continue // TestFeedReportsLostManifest has this case.
			}
			t.Run(fmt.Sprint(object, " ", damage), func(t *testing.T) {
				runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
					appendAndFlush(c, "a")
					consumer.requireConvergence()
					appendAndFlush(c, "a", "b")
					manifest := c.Partitions[0].GetManifest()
					key := map[string]string{
						"data": c.FindObjectOf("b"), "index": format.GetFileID(manifest.Runs[1].File).GetIndexKey(0),
						"manifest": format.GetManifestID(manifest).GetKey(),
					}[object]
					original := c.DamageObject(key, damage)
					for range 2 {
						if err := consumer.runFeed(t.Context()); !tree.IsDamage(err) {
							t.Fatalf("the error is %v, expected damage", err)
						}
					}
					c.Check(c.Store.Put(t.Context(), key, original))
					consumer.requireConvergence()
				})
			})
		}
	}
}

func deleteNewestManifest(c *treetest.Cluster) {
	key := format.GetManifestID(c.Partitions[0].GetManifest()).GetKey()
	c.Check(c.Store.Delete(context.Background(), []string{key}))
}

func TestFeedReportsLostManifest(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "a")
		deleteNewestManifestAndData(c, "a")
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		defer feed.Close()
		if err := feed.CheckPublication(t.Context()); !errors.Is(err, ErrOutdated) {
			t.Errorf("the error is %v, expected %v", err, ErrOutdated)
		}
	})
}

func TestFeedRefusesReplacedHistoryUntilResync(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
			appendAndFlush(c, "continued", "deleted")
			continued, deleted := *c.Sessions["continued"], *c.Sessions["deleted"]
			c.Delete("deleted")
			appendAndFlush(c, "continued", "lost")
			lostKey := c.FindObjectOf("lost")
			consumer.requireConvergence()
			deleteNewestManifest(c)
			c.Sessions = map[string]*treetest.Session{"continued": &continued, "deleted": &deleted}
			if isRestored {
				c.DamageObject(lostKey, treetest.Deletion) // The restore would otherwise adopt the flush.
				c.Restore()
				appendAndFlush(c, "new")
			}
			consumer.requireError(bucket.ErrHistoryReplaced.Error())
			consumer.requireError(bucket.ErrHistoryReplaced.Error())
			consumer.options.AllowsResync, consumer.options.LastBatch = true, nil
			consumer.requireError(ErrLastBatchRequired.Error())
			consumer.options.LastBatch = &consumer.lastBatch
			consumer.requireConvergence()
		})
	}
}

func TestFeedRefusesCursorOfAnotherSource(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "a")
		consumer.requireConvergence()
		options := consumer.options
		consumer.options.Prefix = "a"
		consumer.requireError("use the same --prefix and --shard")
		consumer.options.Prefix, consumer.options.Shard = "", bucket.Shard{Count: 2}
		consumer.requireError("use the same --prefix and --shard")
		consumer.options = options
		consumer.options.AllowsResync = true
		c.Check(bucket.WriteClusterMarker(t.Context(), c.Store, bucket.ClusterMarker{ClusterID: 9, Generation: 1}))
		consumer.requireError(bucket.ErrOtherCluster.Error())
	})
}

func TestFeedRefusesFilesThatCouldHideChanges(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		readFile := func(path string) []byte {
			data, err := os.ReadFile(path)
			c.Check(err)
			return data
		}
		cursorPath, setPath := consumer.options.CursorPath, consumer.options.CursorPath+sessionSetSuffix
		appendAndFlush(c, "a")
		consumer.requireConvergence()
		oldCursor, oldSet := readFile(cursorPath), readFile(setPath)
		c.Delete("a")
		appendAndFlush(c, "b")
		consumer.requireConvergence()
		editCursor := func(old, replacement string) []byte {
			return bytes.ReplaceAll(readFile(cursorPath), []byte(old), []byte(replacement))
		}
		for _, test := range []struct {
			path          string
			content       []byte
			expectedError string
		}{
			{cursorPath, oldCursor, "has the sessions of revisions"},
			{cursorPath, nil, "it is missing"},
			{cursorPath, []byte{}, "it is damaged"},
			{cursorPath, editCursor(`"version": 3`, `"version": 4`), "it is damaged"},
			{cursorPath, editCursor(`"format_version": 1`, `"format_version": 2`), "use a newer qcommit"},
			{setPath, oldSet, "has the sessions of revisions"},
			{setPath, nil, "was missing"},
			{setPath, oldSet[:2*os.Getpagesize()], restartAdvice},
		} {
			original := readFile(test.path)
			c.Check(os.Remove(test.path))
			if test.content != nil {
				c.Check(os.WriteFile(test.path, test.content, 0o600))
			}
			consumer.requireError(test.expectedError)
			consumer.requireError(test.expectedError)
			c.Check(os.WriteFile(test.path, original, 0o600))
		}
		c.Check(os.WriteFile(cursorPath, append([]byte("\ufeff"), editCursor("\n", "\r\n")...), 0o600))
		consumer.requireConvergence()

		consumer.options.OutputDirectory = t.TempDir()
		c.Check(os.WriteFile(filepath.Join(consumer.options.OutputDirectory, "000000000009.jsonl"), nil, 0o600))
		consumer.requireError("use another directory")
		consumer.options.OutputDirectory = ""
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		defer feed.Close()
		consumer.requireError("another export is using")
	})
}

type feedCost struct {
	callCount int
	readBytes int64
}

// measureFeedCosts returns the costs of the same changes after sessionCount sessions of 1 KB and one long session.
func measureFeedCosts(t *testing.T, sessionCount int) map[string]feedCost {
	costs := map[string]feedCost{}
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		measureRun := func(name string) {
			calls, readBytes := c.Store.GetCallCounts(), c.Store.GetBytes.Load()
			consumer.requireConvergence()
			costs[name] = feedCost{
				c.Store.GetCallCounts().Get + c.Store.GetCallCounts().List - calls.Get - calls.List,
				c.Store.GetBytes.Load() - readBytes,
			}
			t.Logf("%d sessions, %s: %+v", sessionCount, name, costs[name])
		}
		writeChanges := func(deletedID string) {
			if deletedID != "" {
				c.Delete(deletedID)
			}
			for range 3 {
				appendAndFlush(c, "long", "0", "1", "10")
			}
		}
		for index := range sessionCount {
			c.Append(fmt.Sprint(index), c.NewMessages(1, 1000)...)
			if index%100 == 0 {
				c.Append("long", c.NewMessages(1, 60_000)...)
			}
		}
		c.AdjustRun = func(run *formatpb.Run) { run.FlushCount = 1024 } // Old data is in a high tier.
		c.Flush()
		c.AdjustRun = nil
		measureRun("first run")
		measureRun("no change")
		writeChanges("2")
		measureRun("flushes")
		compactiontest.RunMaintainers(c, 1)
		writeChanges("")
		measureRun("flushes after an erasure")
		writeChanges("")
		compactiontest.RunMaintainers(c, 1)
		measureRun("merged flushes")
		c.Trim("4", 1)
		writeChanges("")
		compactiontest.RunMaintainers(c, 1)
		measureRun("flushes merged with all data")
		writeChanges("3")
		compactiontest.RunMaintainers(c, 1)
		measureRun("dropped tombstone")
		costs["index"] = feedCost{readBytes: format.GetFileStoredSize(c.Partitions[0].GetManifest().Runs[0].File)}
		t.Logf("%d sessions: the index has %d bytes", sessionCount, costs["index"].readBytes)
	})
	return costs
}

func TestFeedCostFollowsTheNewData(t *testing.T) {
	t.Parallel()
	const indexChunkSize, extentSize = 512 << 10, 64 << 10
	small, large := measureFeedCosts(t, 300), measureFeedCosts(t, 30_000)
	for _, name := range []string{"no change", "flushes", "flushes after an erasure", "merged flushes"} {
		if large[name].callCount != small[name].callCount || large[name].readBytes > small[name].readBytes*3/2 {
			t.Errorf("%s: the cost is %+v in a large bucket, expected about %+v", name, large[name], small[name])
		}
	}
	for _, name := range []string{"flushes merged with all data", "dropped tombstone"} {
		if limit := large["index"].readBytes + indexChunkSize + 4*extentSize; large[name].readBytes > limit {
			t.Errorf("%s: the cost is %+v, expected at most %d bytes", name, large[name], limit)
		}
	}
}

package exporter

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/compactiontest"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestResyncDeliversNoStateBeforeALostManifest(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "a")
		consumer.options.AllowsResync = true
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		defer feed.Close()
		c.Check(errors.Join(feed.CheckPublication(t.Context()), feed.ExportChanges(t.Context())))
		deleteNewestManifestAndData(c, "a")
		if err := feed.ExportChanges(t.Context()); !errors.Is(err, ErrOutdated) || consumer.sessions["a"] == nil {
			t.Errorf("the error is %v; expected %v and no delete", err, ErrOutdated)
		}
	})
}

func TestLastBatchMustMatchTheCursorAndThePendingFiles(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		options := &consumer.options
		options.OutputDirectory, options.Format = t.TempDir(), JSONLines
		c.Check(consumer.runFeed(t.Context()))
		rollBack := consumer.snapshotCursor()
		appendAndFlush(c, "a")
		c.Check(consumer.runFeed(t.Context()))
		c.Check(consumer.runFeed(t.Context()))
		c.Check(os.Remove(filepath.Join(options.OutputDirectory, "000000000001.jsonl")))
		consumer.requireError("batch 1 has already left the output")
		consumer.lastBatch = 1
		c.Check(consumer.runFeed(t.Context()))
		rollBack()
		consumer.requireError("older than the destination")
		options.CursorPath += ".new"
		consumer.requireError("older than the destination")
		consumer.lastBatch = 0
		c.Check(consumer.runFeed(t.Context()))
	})
}

func TestFeedReportsSessionSetThatLacksAnID(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "erased", "kept")
		consumer.requireConvergence()
		database, err := openDatabase(consumer.options.CursorPath + sessionSetSuffix)
		c.Check(err)
		c.Check(errors.Join(database.Update(func(transaction *bbolt.Tx) error {
			return transaction.Bucket(sessionBucket).Delete(encodeSessionKey("erased"))
		}), database.Close()))
		c.Delete("erased")
		c.Flush()
		compactiontest.RunMaintainers(c, 1)
		consumer.requireError("is damaged")
	})
}

func TestFeedReportsZeroedPageOfSessionSet(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		for index := range 300 {
			c.Append(fmt.Sprint("chat/", index))
		}
		c.Flush()
		consumer.requireConvergence()
		path, pageSize := consumer.options.CursorPath+sessionSetSuffix, os.Getpagesize()
		content, err := os.ReadFile(path)
		c.Check(err)
		clear(content[bytes.Index(content, []byte("chat/150"))/pageSize*pageSize:][:pageSize])
		c.Check(os.WriteFile(path, content, 0o600))
		appendAndFlush(c, "chat/150")
		consumer.requireError("is damaged")
	})
}

func TestRestoredCursorDeliversEachDeleteOrFails(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
			appendAndFlush(c, "earlier", "kept")
			consumer.requireConvergence()
			rollBack := consumer.snapshotCursor()
			appendAndFlush(c, "later")
			consumer.requireConvergence()
			c.Delete("later")
			c.Flush()
			rollBack()
			consumer.requireError("older than the destination")
			consumer.options.LastBatch = nil
			if isErased {
				compactiontest.RunMaintainers(c, 1)
				consumer.requireError(ErrLastBatchRequired.Error())
				consumer.requireError(ErrLastBatchRequired.Error())
				delete(consumer.sessions, "later")
				consumer.lastBatch, consumer.options.LastBatch = 1, &consumer.lastBatch
			}
			consumer.requireConvergence()
			consumer.options.LastBatch = &consumer.lastBatch
			c.Delete("earlier")
			c.Flush()
			compactiontest.RunMaintainers(c, 1)
			consumer.requireConvergence()
		})
	}
}

func TestResyncKeepsSessionOfAnAdoptedFlush(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "a")
		consumer.options.AllowsResync = true
		feed, err := OpenFeed(c.Runtime, c.Store, consumer.options)
		c.Check(err)
		defer feed.Close()
		c.Check(errors.Join(feed.CheckPublication(t.Context()), feed.ExportChanges(t.Context())))
		deleteNewestManifest(c)
		if err := feed.ExportChanges(t.Context()); err != nil || consumer.sessions["a"] == nil {
			t.Errorf("the error is %v; expected none, and no delete", err)
		}
	})
}

// Release 0.3.0 gave a merged run the last version of its newest input. If that had no versions, it can be outdated.
func TestFeedDeliversMergedRunWithOutdatedLastVersion(t *testing.T) {
	for _, hasLaterRun := range []bool{false, true} {
		runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
			appendAndFlush(c, "a")
			consumer.requireConvergence()
			c.AdjustRun = func(run *formatpb.Run) { run.LastVersion = run.CompleteAfterVersion }
			appendAndFlush(c, "a", "b")
			c.AdjustRun = nil
			if hasLaterRun {
				appendAndFlush(c, "a")
			}
			consumer.requireConvergence()
		})
	}
}

func TestInterruptedRunAfterRollbackHidesNoDelete(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "kept")
		consumer.requireConvergence()
		rollBack := consumer.snapshotCursor()
		appendAndFlush(c, "later")
		consumer.requireConvergence()
		c.Delete("later")
		appendAndFlush(c, "kept")
		rollBack()
		// This run uses the consumer's last batch number again, and ends before the delete.
		consumer.options.LastBatch, consumer.crashRecordCount = nil, 1
		consumer.requireError(errConsumerCrash.Error())
		compactiontest.RunMaintainers(c, 1)
		consumer.options.LastBatch, consumer.crashRecordCount = &consumer.lastBatch, 0
		consumer.requireConvergence()
	})
}

// snapshottingWriter takes a snapshot of the consumer's cursor files during the first write.
type snapshottingWriter struct {
	*consumer
	rollBack func()
}

func (w *snapshottingWriter) Write(data []byte) (int, error) {
	if w.rollBack == nil {
		w.rollBack = w.snapshotCursor()
	}
	return w.consumer.Write(data)
}

func TestCursorFromWithinTheLastBatchDeliversEachDeleteOrFails(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
			appendAndFlush(c, "earlier")
			consumer.requireConvergence()
			c.Append("first", make([]byte, 2<<20)) // exceeds the buffer of the output
			c.Flush()
			appendAndFlush(c, "later")
			writer := &snapshottingWriter{consumer: consumer}
			consumer.options.Stream = writer
			consumer.requireConvergence()
			c.Delete("later")
			c.Flush()
			writer.rollBack()
			if isErased {
				compactiontest.RunMaintainers(c, 1)
				consumer.requireError("batch 2 is unfinished")
			} else {
				consumer.requireConvergence()
			}
		})
	}
}

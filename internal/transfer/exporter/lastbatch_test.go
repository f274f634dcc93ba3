package exporter

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func (c *consumer) changeState(change func(*sessionSetState)) {
	set, err := openSessionSet(c.options.CursorPath + sessionSetSuffix)
	c.cluster.Check(err)
	change(&set.state)
	c.cluster.Check(errors.Join(set.writeUpdate(nil, nil), set.database.Close()))
}

func TestEachSavedBatchAfterTheConsumersLastMustBePending(t *testing.T) {
	for _, lostBatch := range []int64{1, 2, 4, 5} {
		runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
			consumer.options.OutputDirectory, consumer.options.Format = t.TempDir(), JSONLines
			for index := range 4 {
				appendAndFlush(c, "a")
				c.Check(consumer.runFeed(t.Context()))
				if index == 1 {
					// The feed has crashed after the cursor of batch 2, and then during batch 3.
					consumer.changeState(func(s *sessionSetState) {
						s.SavedBatch, s.SavedRanges, s.LastBatch = 1, [][2]int64{{1, 1}}, 3
					})
				}
			}
			c.Check(os.Remove(filepath.Join(consumer.options.OutputDirectory, fmt.Sprintf("%012d.jsonl", lostBatch))))
			consumer.lastBatch = lostBatch - 1
			consumer.requireError(fmt.Sprintf("batch %d has already left the output", lostBatch))
			consumer.lastBatch = lostBatch
			c.Check(consumer.runFeed(t.Context()))
		})
	}
}

func TestFeedRefusesAPipeAndAcceptsAFile(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "a")
		reader, writer, err := os.Pipe()
		c.Check(err)
		defer reader.Close()
		defer writer.Close()
		consumer.options.Stream = writer
		consumer.requireError("is a pipe")
		file, err := os.Create(filepath.Join(t.TempDir(), "changes.jsonl"))
		c.Check(err)
		consumer.options.Stream = file
		c.Check(errors.Join(consumer.runFeed(t.Context()), file.Close()))
	})
}

func TestCursorOfRelease04DeliversAnErasedDelete(t *testing.T) {
	runFeedTest(t, func(c *treetest.Cluster, consumer *consumer) {
		appendAndFlush(c, "erased", "kept")
		consumer.requireConvergence()
		consumer.changeState(func(s *sessionSetState) {
			s.SavedBatch, s.SavedRanges, s.SavingBatch, s.ClosedBatch, s.CursorIdentity = 0, nil, 0, 0, "1:2"
		})
		c.Delete("erased")
		c.Flush()
		runMaintainers(c)
		consumer.requireConvergence()
	})
}

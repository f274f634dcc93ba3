package tree_test

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestErasureIsPendingWhileARemovedFileIsOpen(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		const interval = 10 * time.Second
		c.Trees.SetEraseInterval(interval)
		requests := []format.Request{{Digest: 1, Messages: format.AllIndexes}}
		flushRequests(c, format.SessionRequests{SessionHash: 1, Requests: requests})
		replaced, err := c.Trees.Open(context.Background(), c.Partitions[0].GetManifest())
		c.Check(err)
		replaced.Retain()
		mergeRequests(c, 0, 1, day)
		replaced.Retire()
		dueTime := c.Runtime.Elapsed() + 2*interval
		for range 10 {
			c.AdvanceTime(c.Trees.GetUnopenedFileLifetime())
			c.Trees.RemoveUnused()
		}
		if erasedUntil := c.Trees.GetErasedUntil(); erasedUntil > dueTime {
			t.Errorf("GetErasedUntil is %v while a reader has the file, expected at most %v", erasedUntil, dueTime)
		}
		replaced.Release()
		c.Trees.RemoveUnused()
		if erasedUntil := c.Trees.GetErasedUntil(); erasedUntil < c.Runtime.Elapsed() {
			t.Errorf("GetErasedUntil is %v after the release, expected at least %v", erasedUntil, c.Runtime.Elapsed())
		}
	})
}

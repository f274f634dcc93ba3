package tree_test

import (
	"context"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestReadOfEmptyMessagesEndsAtItsSizeLimit(t *testing.T) {
	const commitCount, sizeLimit = 50_000, 10_000 * backend.MessageOverhead
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for range commitCount {
			c.Append("stream", nil)
		}
		c.Flush()
		current := acquireTree(c)
		defer current.Release()
		commits, err := current.ReadCommits(context.Background(), "stream", 0, commitCount, sizeLimit)
		if len(commits) < 10_000 || len(commits) > 20_000 || err != nil {
			t.Errorf("read %d commits with error %v, expected 10,000 and the rest of an extent", len(commits), err)
		}
	})
}

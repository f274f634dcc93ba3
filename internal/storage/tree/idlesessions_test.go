package tree_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestIdleScanSkipsRecentRunsButSeesTheirUpdates(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for _, id := range []string{"deleted", "idle", "updated"} {
			c.Append(id, c.NewMessages(1, 16)...)
		}
		c.Flush()
		c.AdvanceTime(time.Hour)
		cutoff := c.Runtime.Now().UnixMicro()
		c.Delete("deleted")
		c.Append("updated")
		c.Append("new")
		c.Flush()
		mergeRuns(c, 1, 2, func() bool { return false })
		current, _ := c.Partitions[0].AcquireTree(context.Background())
		defer current.Release()
		actual := map[string]bool{}
		c.Check(current.ScanIdleSessions(cutoff, "", func(id string, _ format.Head, isIdle bool) bool {
			actual[id] = isIdle
			return true
		}))
		expected := map[string]bool{"deleted": false, "idle": true, "updated": false}
		if !maps.Equal(actual, expected) {
			t.Fatalf("the scan found %v, expected %v", actual, expected)
		}
	})
}

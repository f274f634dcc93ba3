package tree_test

import (
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestOpenMakesAllFetchedFilesDurableWithOneDirectorySync(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		const flushCount = 10
		for number := range flushCount {
			c.Append(treetest.GetSessionID(number), c.NewMessages(1, 100)...)
			c.Flush()
		}
		expectedNames, err := c.Disk.List("index")
		c.Check(err)
		for _, name := range expectedNames {
			c.Check(c.Disk.Remove("index/" + name))
		}
		c.Check(c.Disk.SyncDirectory("index"))
		syncCount := 0
		c.Disk.SetFaultInjector(func(operation memdisk.Operation, name string) error {
			if operation == memdisk.OperationSyncDirectory && name == "index" {
				syncCount++
			}
			return nil
		})
		c.Restart()
		c.Disk.Crash()
		names, err := c.Disk.List("index")
		c.Check(err)
		if syncCount != 1 || len(names) < flushCount || !slices.Equal(names, expectedNames) {
			t.Fatalf("%d directory syncs left the files %q, expected 1 and %q", syncCount, names, expectedNames)
		}
	})
}

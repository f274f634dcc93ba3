package bucket_test

import (
	"fmt"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestExportReadsAnObjectTableOfSeveralBlocks(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Layout = tree.Layout{ObjectSize: 1}
		c.Restart()
		for index := range 9000 {
			c.Append(fmt.Sprint("session-", index), c.NewMessages(1, 16)...)
		}
		c.Flush()
		c.CheckBucket()
	})
}

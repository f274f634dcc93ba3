package partition

import (
	"testing"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestIndexIsFullAtFourFifthsOfTheUsableDisk(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Append("session", c.NewMessages(1, 20)...)
		c.Flush()
		settings, indexBytes := clustersettings.NewCurrent(clustersettings.GetDefaults()), c.Trees.GetIndexBytes()
		for writableBytes, isFull := range map[int64]bool{indexBytes/4 - 1: true, indexBytes/4 + 1: false} {
			manager := &Manager{writableBytes: writableBytes, options: Options{Trees: c.Trees, Settings: settings}}
			manager.updateIndexFill()
			if manager.IsIndexFull() != isFull {
				t.Errorf("IsIndexFull = %t for %d index bytes and %d writable bytes, expected %t",
					!isFull, indexBytes, writableBytes, isFull)
			}
		}
	})
}

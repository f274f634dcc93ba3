package tree_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func getLiveHeapSize() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestRefusedIndexFileStaysOutOfMemoryAndReturnsToDisk(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		c.Disk.SetCapacity(1)
		flushSessions(c, 9000, strings.Repeat("x", 1000))
		manifest := c.Partitions[0].GetManifest()
		fileSize := format.GetFileStoredSize(manifest.Runs[0].File)
		retained := acquireTree(c)
		previousSize := getLiveHeapSize()
		mergeRuns(c, 0, 1, func() bool { return false })
		// The simulated bucket holds one copy of the merged file.
		if growth := getLiveHeapSize() - previousSize; growth > fileSize*3/2 {
			t.Fatalf("the heap grew by %d bytes for a merged file of %d", growth, fileSize)
		}
		retained.Release()
		c.Disk.SetCapacity(0)
		c.AdvanceTime(10 * time.Second)
		if usedBytes := c.Disk.GetUsedBytes(); usedBytes < fileSize*9/10 {
			t.Fatalf("the disk holds %d bytes, expected a file of about %d", usedBytes, fileSize)
		}
		c.CheckTrees()
	})
}

package compaction

import (
	"testing"
	"time"
)

func TestMergesDuringLateFlushesRewriteOnlyIndexes(t *testing.T) {
	runClusterTest(t, 24*time.Hour, func(c *testCluster) {
		const flushCount = 40
		c.isFlushLate = true
		var flushedBytes int64
		for range flushCount {
			c.appendToSessions(4, 20_000)
			flushedBytes -= c.Store.PutBytes.Load()
			c.Flush()
			flushedBytes += c.Store.PutBytes.Load()
			c.AdvanceTime(10 * time.Second)
		}
		runCount, uploadedBytes := len(c.Partitions[0].GetManifest().Runs), c.Store.PutBytes.Load()
		if runCount > flushCount/3 || uploadedBytes > flushedBytes*6/5 {
			t.Fatalf("%d runs remain, and %d bytes were uploaded for flushes of %d",
				runCount, uploadedBytes, flushedBytes)
		}
	})
}

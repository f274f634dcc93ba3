package compaction

import (
	"bytes"
	"compress/flate"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// newText returns words of which no compressor makes less than a third: each has 2 bytes of entropy in 6.
func newText(random *rand.Rand, size int) (text []byte) {
	for len(text) < size {
		text = fmt.Appendf(text, "%04x, ", random.IntN(1<<16))
	}
	return text[:size]
}

func TestDeltasAreStoredCompactlyWithinTheUploadBudget(t *testing.T) {
	const streamCount, flushCount, deltasPerFlush = 8, dataFanIn*dataFanIn + recentRunCount, 40
	runClusterTest(t, defaultEraseDeadline, func(c *testCluster) {
		c.ForgetsSegments, c.WritesManifestCopies = true, false
		var uploadedSize int
		c.Store.ObservePut = func(key string, data []byte) {
			if _, _, isObject := format.ParseObjectKey(key); isObject {
				uploadedSize += len(data)
			}
		}
		random, content := rand.New(rand.NewPCG(1, 2)), []byte(nil)
		for range flushCount {
			for range deltasPerFlush * streamCount {
				delta := newText(random, min(200, 5+int(35*random.ExpFloat64())))
				c.Append(fmt.Sprint("stream-", random.IntN(streamCount)), delta)
				content = append(content, delta...)
			}
			c.Flush()
			c.AdvanceTime(flushInterval)
		}
		c.AdvanceTime(20 * idleTimeout)
		c.CheckBucket()
		var compressed bytes.Buffer
		writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
		_, _ = writer.Write(content)
		c.Check(writer.Close())
		storedSize := float64(format.GetStoredBytes(c.Partitions[0].GetManifest()))
		overhead := (storedSize - float64(compressed.Len())) / (flushCount * deltasPerFlush * streamCount)
		if ratio := float64(uploadedSize) / storedSize; overhead > 4 || ratio > 3 {
			t.Errorf("a delta takes %.1f bytes more than in one compressed text, and %.2f bytes were uploaded per "+
				"stored byte; expected at most 4 and 3", overhead, ratio)
		}
	})
}

func TestRemovedDeltasAreErased(t *testing.T) {
	for _, flushCount := range []int{1, dataFanIn + recentRunCount} {
		runClusterTest(t, shortEraseDeadline, func(c *testCluster) {
			for range flushCount {
				for _, delta := range c.NewDeltas(30) {
					c.Append("stream", delta)
				}
				c.Flush()
			}
			c.AdvanceTime(flushInterval)
			first := c.Sessions["stream"].Messages[0].Data
			if c.FindBytes([][]byte{first}) == "" {
				t.Fatalf("the search does not find the live message %q", first)
			}
			c.Trim("stream", 5)
			c.Truncate("stream", 20)
			c.finishErasure()
			c.CheckTrees()
		})
	}
}

func TestLostObjectWithPackedExtentsIsRebuilt(t *testing.T) {
	runClusterTest(t, replacementEraseDeadline, func(c *testCluster) {
		for _, delta := range c.NewDeltas(2000) {
			c.Append("stream", delta)
		}
		c.checkRetentionAndRebuild(c.loseMergeOutput(func(*testCluster) {}))
	})
}

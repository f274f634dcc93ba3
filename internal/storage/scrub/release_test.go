package scrub

import (
	"context"
	"strings"
	"testing"
	"time"
)

func TestScanReleasesItsTreeBeforeItsGets(t *testing.T) {
	runScrubTest(t, func(c *testCluster) {
		c.flushSessions(20, 1000)
		isHeld, dataGetCount := false, 0
		c.Store.SetGetHook(func(key string) {
			if isHeld {
				t.Errorf("the scan holds its tree during the GET of %s", key)
			}
			if strings.HasSuffix(key, ".data") {
				dataGetCount++
			}
		})
		for range 2 * readBackInterval / time.Minute {
			current, _ := c.Partitions[0].AcquireTree(context.Background())
			isHeld = true
			c.Check(c.scrubber.Scan(context.Background(), current, func() { isHeld = false }))
			isHeld = false
			current.Release()
			c.AdvanceTime(time.Minute)
			c.flushSessions(1, 1000)
		}
		if dataGetCount == 0 {
			t.Error("the scan has read no data object")
		}
	})
}

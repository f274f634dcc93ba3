package flush

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/session"
)

func TestBacklogDrainsAtFourTimesItsInflowUnlessUrgent(t *testing.T) {
	// The node leads two partitions, which seal every 10 s. Sizes are in MiB, and rates in MiB/s.
	for name, test := range map[string]struct {
		size, inflowRate, expectedRate int64
		bufferFill, quorumFill         float64
		requests                       []flushWaiter
	}{
		"light load":            {size: 15, expectedRate: 12},
		"nearly idle":           {size: 1, expectedRate: 8},
		"the load has risen":    {size: 15, inflowRate: 20, expectedRate: 80},
		"the load has ended":    {size: 32, expectedRate: 48},
		"a caller waits":        {size: 15, requests: []flushWaiter{{}}, expectedRate: 48},
		"the leader is filling": {size: 15, bufferFill: 0.3, expectedRate: 48},
		"the quorum is filling": {size: 15, quorumFill: 0.3, expectedRate: 48},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newTestFlusher(10*time.Second, test.bufferFill)
			f.requests = test.requests
			time.Sleep(time.Hour)
			f.node.Scheduler.RecordInflow(3600*test.inflowRate<<20, 0)
			table := &session.Memtable{Size: test.size << 20}
			target := &upload{inflowRate: f.service.estimateInflowRate(table)}
			f.updateUrgency(test.quorumFill)
			startTime := time.Now()
			for range test.expectedRate + 1 {
				f.uploader.waitForLateFlush(target, table.Size)
			}
			expected := time.Duration(test.size) * time.Second
			if elapsed := time.Since(startTime).Round(time.Millisecond); elapsed != expected {
				t.Errorf("%s: %d flushes take %v, expected %v", name, test.expectedRate, elapsed, expected)
			}
		})
	}
}

package router

import (
	"sync"
	"testing"

	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestResultsKeepTheirOrderAndReleaseCapacityBeforeTheirCallbacks(t *testing.T) {
	for _, callCount := range []int{maxInlineReportCount, maxInlineReportCount + 1} {
		runtime := sched.NewSystemRuntime()
		results := resultReporter{
			capacity: newCapacity(runtime, callCount, int64(callCount)),
			tasks:    sched.NewGroup(runtime, 0), mutex: &sync.Mutex{},
		}
		reportedCount := 0
		results.mutex.Lock()
		results.runAndReportLocked(func() {
			for index := range callCount {
				// A call without a deadline does not wait for capacity.
				completed := &call{callback: func(*pb.CommitResponse, error) {
					err := results.capacity.acquireWeight(t.Context(), &call{})
					if err != nil || reportedCount != index {
						t.Errorf("callback %d follows %d others, and its next call got %v", index, reportedCount, err)
					}
					reportedCount++
				}}
				if err := results.capacity.acquireWeight(t.Context(), completed); err != nil {
					t.Error(err)
				}
				results.addCallLocked(completed)
			}
		})
		results.mutex.Unlock()
		_ = results.tasks.Wait()
		err := results.capacity.acquireWeight(t.Context(), &call{})
		if reportedCount != callCount || err == nil {
			t.Errorf("%d of %d results were reported, and a call beyond the limit got %v",
				reportedCount, callCount, err)
		}
	}
}

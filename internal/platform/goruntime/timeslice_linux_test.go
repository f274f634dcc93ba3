package goruntime

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestExistingAndNewThreadsHaveShortTimeSlices(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL {
		t.Skipf("the thread has no adjustable time slice: attributes %+v, error %v", before, err)
	}
	if err := ShortenTimeSlices(); err != nil {
		t.Fatal(err)
	}
	// Each goroutine keeps its thread until all have one, so the runtime must create some.
	const threadCount = 128
	var started, finished sync.WaitGroup
	started.Add(threadCount)
	for range threadCount {
		finished.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started.Done()
			started.Wait()
			after, err := unix.SchedGetAttr(0, 0)
			if err != nil || after.Runtime != uint64(timeSlice) || after.Nice != before.Nice {
				t.Errorf("attributes are %+v with error %v; expected a slice of %v and a nice value of %d",
					after, err, timeSlice, before.Nice)
			}
		})
	}
	finished.Wait()
}

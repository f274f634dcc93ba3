package router

import (
	"sync"

	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxInlineReportCount bounds the results that a receiver reports itself. More get a goroutine, so that
// it can receive meanwhile.
const maxInlineReportCount = 8

// resultReporter runs the callbacks of completed calls, one at a time and in completion order.
type resultReporter struct {
	capacity *capacity
	tasks    *sched.Group

	// mutex is that of the client, and guards the fields below. A callback runs without it.
	mutex *sync.Mutex
	// completed holds the calls that await their callback, in completion order.
	completed []*call
	// isReporting is set while a goroutine is responsible for reporting the completed calls. It owns reported.
	isReporting bool
	reported    []*call
}

func (r *resultReporter) addCallLocked(call *call) {
	r.completed = append(r.completed, call)
	r.startReporterLocked()
}

func (r *resultReporter) startReporterLocked() {
	if r.isReporting || len(r.completed) == 0 {
		return
	}
	r.isReporting = true
	r.tasks.Go(func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for len(r.completed) > 0 {
			r.reportCompletedLocked()
		}
		r.isReporting = false
		return nil
	})
}

// runAndReportLocked calls completeCalls, and reports a few results without another goroutine.
func (r *resultReporter) runAndReportLocked(completeCalls func()) {
	hasOtherReporter := r.isReporting
	r.isReporting = true
	completeCalls()
	if hasOtherReporter {
		return
	}
	if len(r.completed) <= maxInlineReportCount {
		r.reportCompletedLocked()
	}
	r.isReporting = false
	r.startReporterLocked()
}

// reportCompletedLocked reports results in completion order, and releases the mutex meanwhile.
func (r *resultReporter) reportCompletedLocked() {
	r.reported, r.completed = r.completed, r.reported[:0]
	r.mutex.Unlock()
	defer r.mutex.Lock()
	// The release comes first so that a callback can start the next commit.
	var weight int64
	for _, call := range r.reported {
		weight += call.weight
	}
	r.capacity.releaseWeight(weight)
	for _, call := range r.reported {
		reportResult(call)
	}
	clear(r.reported)
}

func reportResult(completed *call) {
	if completed.callback == nil {
		completed.done.Notify()
		return
	}
	completed.callback(completed.response.GetCommit(), completed.err)
	// A response to the only attempt proves that no stream still references the call.
	if completed.err == nil && completed.attemptCount == 1 && cap(completed.commit.Payload) <= maxPooledPayloadSize {
		*completed = call{commit: pb.CommitRequest{Payload: completed.commit.Payload[:0]}}
		callPool.Put(completed)
	}
}

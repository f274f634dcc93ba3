package backend

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Sink is the address of a submission's results. It has no code, so an event loop runs none of its callers'.
type Sink struct {
	Queue *ResultQueue
	// Owner is returned in each Result.
	Owner any
}

// Result answers one write or read of a Submission.
type Result struct {
	Owner    any
	Response *pb.Response
	Snapshot Snapshot
	// Times is zero, except for a write that was replicated.
	Times WriteTimes
}

// WriteTimes has the times, by sched.Runtime.Elapsed, at which a write passed the stages of the backend.
type WriteTimes struct {
	Submitted, Proposed, Committed, Applied time.Duration
	// Synced is the end of the leader's own sync, or 0 if two followers were faster.
	Synced time.Duration
}

// ReadPage completes the read that r answers.
func (r Result) ReadPage(ctx context.Context) (*pb.ReadResponse, error) {
	if r.Snapshot == nil {
		return nil, r.Response.Error
	}
	return r.Snapshot.ReadPage(ctx)
}

// ResultQueue carries results from any number of event loops to one task. The requests that this task has in flight
// bound its length.
type ResultQueue struct {
	hasResults sched.Signal
	// taken is the last result of Take, whose array the next call reuses.
	taken []Result

	mutex   sync.Mutex // guards results
	results []Result
}

// NewResultQueue returns an empty queue.
func NewResultQueue(runtime sched.Runtime) *ResultQueue {
	return &ResultQueue{hasResults: runtime.NewSignal()}
}

// Take waits for results and returns all of them, in the order of their publication. They are valid until the next
// call. It returns none after timeout, or if ctx ends.
func (q *ResultQueue) Take(ctx context.Context, timeout time.Duration) []Result {
	q.taken = slices.Delete(q.taken, 0, len(q.taken))
	for len(q.taken) == 0 && q.hasResults.Wait(ctx, timeout) {
		q.mutex.Lock()
		q.taken, q.results = q.results, q.taken
		q.mutex.Unlock()
	}
	return q.taken
}

// ResultBatch collects the results of one iteration of an event loop. The zero value is empty. It is not safe for
// concurrent use.
type ResultBatch struct {
	// queues has the destination of each element of results.
	queues  []*ResultQueue
	results []Result
}

// Add takes ownership of response and snapshot, which may be nil.
func (b *ResultBatch) Add(sink Sink, response *pb.Response, snapshot Snapshot) {
	b.queues = append(b.queues, sink.Queue)
	b.results = append(b.results, Result{Owner: sink.Owner, Response: response, Snapshot: snapshot})
}

// AddReplicatedWrite takes ownership of response.
func (b *ResultBatch) AddReplicatedWrite(sink Sink, response *pb.Response, times WriteTimes) {
	b.queues = append(b.queues, sink.Queue)
	b.results = append(b.results, Result{Owner: sink.Owner, Response: response, Times: times})
}

// Publish moves the results to their queues, with one lock and one wake-up for consecutive results of one queue. It
// does not block.
func (b *ResultBatch) Publish() {
	start := 0
	for index, queue := range b.queues {
		if end := index + 1; end == len(b.queues) || b.queues[end] != queue {
			queue.mutex.Lock()
			queue.results = append(queue.results, b.results[start:end]...)
			queue.mutex.Unlock()
			queue.hasResults.Notify()
			start = end
		}
	}
	b.queues, b.results = slices.Delete(b.queues, 0, start), slices.Delete(b.results, 0, start)
}

package frontend

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/frontend/subscription"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// One ResponseBatch has at most this many write responses, and query results of about this size.
	maxBatchResponseCount = 4096
	maxBatchQuerySize     = 256 << 10

	maxQueuedPings = 1024
)

type queryResult struct {
	response *pb.Response
	memory   *reservation
}

// outbox holds what a stream has yet to send, and counts its unanswered requests. The sender takes
// everything that is waiting, so batches grow with load and no timer delays a response.
type outbox struct {
	// wakeSender does not block, and is called without the mutex.
	wakeSender   func()
	wakeReceiver sched.Signal
	// isReceiverWaiting is set before each wait for wakeReceiver. It saves each send the cache misses of a Notify.
	isReceiverWaiting atomic.Bool
	// requestCount is the number of admitted requests whose responses are unsent. It increases only
	// under mutex.
	requestCount atomic.Int64
	// longCallCount counts the long polls and flushes among them that are in progress, and blockingCount the
	// waiting requests that have no timeout.
	longCallCount, blockingCount atomic.Int64
	unsent                       unsentResponses
	outlet                       *subscription.Outlet

	// The sender owns batch, its pushes and the reservations of its query results from takeBatch to releaseBatch.
	batch        pb.ResponseBatch
	pushes       *subscription.Pushes
	reservations []*reservation

	// mutex guards the fields below.
	mutex        sync.Mutex
	responses    []*pb.Response
	queryResults []queryResult
	// A push must not precede the response that has started its subscription. subscribingCount is the number of
	// queryResults up to the last such response, and heldPushes wait for the first precedingCount.
	subscribingCount, precedingCount int
	heldPushes                       *subscription.Pushes
	pingCount                        int
	announcements                    []*pb.Route
	// After isFinishing no request is admitted. The stream ends with finalError once all are answered.
	isFinishing bool
	finalError  error
	// After isClosed nothing is queued.
	isClosed bool
}

func newOutbox(caller *Caller, wakeSender func(), outlet *subscription.Outlet) *outbox {
	o := &outbox{wakeSender: wakeSender, outlet: outlet, wakeReceiver: caller.pipeline.runtime.NewSignal()}
	o.unsent.caller, o.unsent.wakeReceiver = caller, o.wakeReceiver
	return o
}

// addResponse does not wake the sender, so that the responses to many writes share a batch.
func (o *outbox) addResponse(response *pb.Response) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isClosed {
		o.responses = append(o.responses, response)
		o.unsent.addSize(estimateQueuedSize(response))
	}
}

// queueQueryResult does not wake the sender.
func (o *outbox) queueQueryResult(result queryResult) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isClosed {
		result.memory.release()
	} else {
		o.queryResults = append(o.queryResults, result)
		o.unsent.addSize(estimateQueuedSize(result.response))
		if result.response.IsSubscribed {
			o.subscribingCount = len(o.queryResults)
		}
	}
}

func (o *outbox) addPing() {
	o.mutex.Lock()
	o.pingCount = min(o.pingCount+1, maxQueuedPings)
	o.mutex.Unlock()
	o.wakeSender()
}

// addAnnouncements drops routes for a client that keeps adding watches and does not read their answers.
func (o *outbox) addAnnouncements(routes []*pb.Route) {
	o.mutex.Lock()
	if len(o.announcements) < routing.MaxWatchCount {
		o.announcements = append(o.announcements, routes...)
	}
	o.mutex.Unlock()
	o.wakeSender()
}

// countBlockingRequests adds count to blockingCount if blocksInput is true.
func (o *outbox) countBlockingRequests(count int64, blocksInput bool) {
	if blocksInput {
		o.blockingCount.Add(count)
		o.wakeReceiver.Notify()
	}
}

// hasCapacity reports whether the stream may receive another batch.
func (o *outbox) hasCapacity() bool {
	return o.blockingCount.Load() == 0 && o.isBelowRequestLimit() && o.isMemoryReserved()
}

func (o *outbox) isMemoryReserved() bool { return !o.unsent.isWaiting.Load() }

func (o *outbox) isBelowRequestLimit() bool {
	return o.requestCount.Load()-o.longCallCount.Load() < MaxStreamRequestCount
}

// addRequests counts requests, each of which must then get exactly one response.
func (o *outbox) addRequests(count int) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isFinishing {
		return ErrDraining
	}
	o.requestCount.Add(int64(count))
	return nil
}

// finish ends the stream with err, which may be nil, after the admitted requests are answered.
func (o *outbox) finish(err error) {
	o.mutex.Lock()
	if !o.isFinishing {
		o.isFinishing, o.finalError = true, err
	}
	o.mutex.Unlock()
	o.wakeSender()
}

// takeBatch moves waiting items into o.batch. It returns false if there is nothing to send.
func (o *outbox) takeBatch() bool {
	batch := &o.batch
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.pingCount > 0 {
		o.pingCount--
		return true
	}
	count := min(len(o.responses), maxBatchResponseCount)
	batch.Responses = append(batch.Responses, o.responses[:count]...)
	o.responses = slices.Delete(o.responses, 0, count)
	batch.AnnouncedRoutes, o.announcements = o.announcements, nil
	if o.heldPushes == nil {
		o.heldPushes, o.precedingCount = o.outlet.TakePushes(), o.subscribingCount
	}
	size := 0
	for len(o.queryResults) > 0 && size < maxBatchQuerySize {
		result := o.queryResults[0]
		size += result.memory.size + 64
		o.queryResults[0], o.queryResults = queryResult{}, o.queryResults[1:]
		batch.Responses = append(batch.Responses, result.response)
		o.reservations = append(o.reservations, result.memory)
		o.subscribingCount, o.precedingCount = max(0, o.subscribingCount-1), max(0, o.precedingCount-1)
	}
	if o.precedingCount == 0 {
		o.pushes, o.heldPushes = o.heldPushes, nil
	}
	return len(batch.Responses)+len(batch.AnnouncedRoutes) > 0 || o.pushes != nil
}

// discardPushes keeps only the ended IDs of the pushes that the sender has taken from the outlet.
func (o *outbox) discardPushes() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if pushes := cmp.Or(o.pushes, o.heldPushes); pushes != nil {
		o.outlet.DiscardPushes(pushes)
	}
}

// getFinalError reports whether the stream has nothing left to send, and the error that ends it.
func (o *outbox) getFinalError() (isFinished bool, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isFinishing && o.requestCount.Load() == 0 && o.pingCount == 0, o.finalError
}

// releaseBatch follows the attempt to send o.batch.
func (o *outbox) releaseBatch() {
	for _, memory := range o.reservations {
		memory.release()
	}
	o.unsent.addSize(-estimateQueuedSize(o.batch.Responses...))
	o.requestCount.Add(-int64(len(o.batch.Responses)))
	if o.isReceiverWaiting.Swap(false) {
		o.wakeReceiver.Notify()
	}
	o.batch.Responses = slices.Delete(o.batch.Responses, 0, len(o.batch.Responses))
	o.batch = pb.ResponseBatch{Responses: o.batch.Responses}
	o.outlet.ReleasePushes(o.pushes)
	o.pushes = nil
	o.reservations = slices.Delete(o.reservations, 0, len(o.reservations))
}

func (o *outbox) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, result := range o.queryResults {
		result.memory.release()
		o.unsent.addSize(-estimateQueuedSize(result.response))
	}
	o.unsent.addSize(-estimateQueuedSize(o.responses...))
	o.isFinishing, o.isClosed = true, true
	o.outlet.ReleasePushes(o.heldPushes)
	o.responses, o.queryResults, o.heldPushes, o.subscribingCount = nil, nil, nil, 0
}

package client

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	minRetryDelay           = 2 * time.Millisecond
	maxRetryDelay           = 100 * time.Millisecond
	maxBufferFullRetryDelay = time.Second
	// A rejected write is not retried within minAttemptDuration of its deadline, because a timeout in
	// flight would turn a definite buffer_full into outcome_unknown.
	minAttemptDuration = 50 * time.Millisecond
)

// queue holds the incomplete writes to one session in submission order, or a single read.
// It completes writes in version order, by these invariants:
//
//  1. All attempts in flight are on one stream, in queue order. A node evaluates a stream in order,
//     so without retries the queue order is the version order.
//  2. From the first retry on, the queue is recovering. It completes no success, and sends only when
//     no attempt is in flight, and then only calls that were attempted before.
//  3. Recovery ends when no attempt is in flight and no outcome is unknown. The successes then
//     complete sorted by version. Every other call can only get a higher version.
type queue struct {
	calls []*call
	// initialCalls saves an allocation for a session with one write.
	initialCalls [1]*call
	// calls[:sendIndex] are not to be sent before the current attempts have ended.
	sendIndex     int
	inFlightCount int
	// stream carries the attempts in flight.
	stream       *stream
	isRecovering bool
	// retryTime is the earliest time of the next send, and lastError the reason.
	retryTime time.Time
	lastError *Error
	// isDelayed is set while a timer will resume the queue, isParked while a partition will.
	isDelayed, isParked bool
}

func (c *Client) enqueueLocked(call *call) {
	var q *queue
	if call.isWrite() {
		q = c.writeQueues[call.sessionID]
	}
	if q == nil {
		if last := len(c.freeQueues) - 1; last >= 0 {
			q, c.freeQueues = c.freeQueues[last], c.freeQueues[:last]
			*q = queue{}
		} else {
			q = new(queue)
		}
		q.calls = q.initialCalls[:0]
		if call.isWrite() {
			c.writeQueues[call.sessionID] = q
		}
	}
	call.queue, q.calls = q, append(q.calls, call)
	c.advanceLocked(q)
}

// advanceLocked completes and sends whatever the invariants allow.
func (c *Client) advanceLocked(q *queue) {
	if q.isRecovering {
		if q.inFlightCount > 0 {
			return
		}
		q.sendIndex = 0
		if !slices.ContainsFunc(q.calls, func(call *call) bool { return call.state == callWaiting && call.isOutcomeUnknown }) {
			q.isRecovering = false
			// Successes move to the front in version order. The others keep their order.
			slices.SortStableFunc(q.calls, func(a, b *call) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
		}
	}
	for !q.isRecovering && len(q.calls) > 0 && q.calls[0].state == callSucceeded {
		c.dequeueLocked(q, 0)
	}
	if q.sendIndex < len(q.calls) && !q.isDelayed && !q.isParked && !c.isClosed {
		c.sendLocked(q)
	}
}

func (call *call) getSortKey() uint64 {
	if call.state == callSucceeded {
		return call.response.Commit.GetVersion()
	}
	return math.MaxUint64
}

// dequeueLocked removes and completes q.calls[index].
func (c *Client) dequeueLocked(q *queue, index int) {
	call := q.calls[index]
	if index == 0 {
		q.calls[0], q.calls = nil, q.calls[1:]
	} else {
		q.calls = slices.Delete(q.calls, index, index+1)
	}
	if index < q.sendIndex {
		q.sendIndex--
	}
	if len(q.calls) == 0 && call.isWrite() {
		delete(c.writeQueues, call.sessionID)
	}
	if len(q.calls) == 0 && !q.isDelayed && !q.isParked {
		c.freeQueues = append(c.freeQueues, q)
	}
	c.completeLocked(call)
}

// sendLocked starts attempts from q.sendIndex on, or makes q wait for its retry time or a leader.
func (c *Client) sendLocked(q *queue) {
	now := time.Now()
	if now.Before(q.retryTime) {
		q.isDelayed = true
		c.runAfter(q.retryTime.Sub(now), func() {
			q.isDelayed = false
			c.advanceLocked(q)
		})
		return
	}
	target := c.findPartitionLocked(q.calls[0].hash)
	for ; q.sendIndex < len(q.calls); q.sendIndex++ {
		call := q.calls[q.sendIndex]
		if call.state != callWaiting {
			continue
		}
		if q.isRecovering && call.attemptCount == 0 {
			return
		}
		s := c.getStreamLocked(target.leader, call.class, now)
		if q.inFlightCount > 0 && s != q.stream {
			return
		}
		if s == nil {
			c.parkLocked(target, q)
			return
		}
		q.stream = s
		q.inFlightCount++
		c.startAttemptLocked(call, s, now)
		if call.class == smallWrites {
			c.subscribeLocked(target, now)
		}
		if c.options.TwoHop != "" && call.isWrite() {
			c.sendCopiesLocked(call, target, now)
		}
	}
}

// handleResponseLocked processes the response to the attempt in flight of call.
func (c *Client) handleResponseLocked(call *call, response *pb.Response) {
	if call.probedPartition != nil {
		c.handleProbeResponseLocked(call, response.Error)
		return
	}
	c.endAttemptLocked(call)
	details := response.Error
	if details == nil {
		call.state, call.response, call.queue.lastError = callSucceeded, response, nil
		c.recordEpochLocked(call)
		c.advanceLocked(call.queue)
		return
	}
	// A follower's copy can take effect although the leader refused the request.
	if details.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && call.isWrite() || call.attempt.epoch.version != 0 {
		call.markOutcomeUnknown(c.options.Timeout)
	}
	switch {
	case details.IsExpired:
		c.failLocked(call, newRequestError(details))
	case isLeaderError(details):
		c.applyRouteLocked(details.Route)
		c.suspectLeaderLocked(c.findPartitionLocked(call.hash), call.attempt.stream.address, details)
		c.retryLocked(call, details)
	case details.Code == pb.ErrorCode_ERROR_CODE_BUFFER_FULL && (!c.options.FailOnBufferFull || call.isOutcomeUnknown):
		c.retryLocked(call, details)
	case call.isOutcomeUnknown && !call.isConclusive(details):
		c.failLocked(call, newRequestError(call.newOutcomeUnknownError("a retry failed with "+details.Error())))
	default:
		c.failLocked(call, newRequestError(details))
	}
}

// markOutcomeUnknown records that an attempt may have taken effect. A node cannot tell when a
// caller's commit ID has left the deduplication window, so its retries end within timeout.
func (call *call) markOutcomeUnknown(timeout time.Duration) {
	if limit := time.Now().Add(timeout); call.hasCallerCommitID && limit.Before(call.deadline) {
		call.deadline = limit
	}
	call.isOutcomeUnknown = true
}

// retryLocked schedules another attempt of call, whose last attempt has ended with reason.
func (c *Client) retryLocked(call *call, reason *Error) {
	q := call.queue
	if retryTime := time.Now().Add(getRetryDelay(reason, call.attemptCount)); retryTime.After(q.retryTime) {
		q.retryTime = retryTime
	}
	call.lastError, q.lastError, q.isRecovering = reason, reason, true
	if reason.Code == pb.ErrorCode_ERROR_CODE_BUFFER_FULL && !call.isOutcomeUnknown && call.deadline.Sub(q.retryTime) < minAttemptDuration {
		c.failLocked(call, newRequestError(reason))
		return
	}
	c.advanceLocked(q)
}

// getRetryDelay backs off exponentially, with jitter. The first retry after a leader change has no delay.
func getRetryDelay(reason *Error, attemptCount int) time.Duration {
	limit := maxRetryDelay
	if reason.Code == pb.ErrorCode_ERROR_CODE_BUFFER_FULL {
		limit = maxBufferFullRetryDelay
	} else if attemptCount == 1 {
		return 0
	}
	delay := max(min(minRetryDelay<<min(attemptCount, 10), limit), time.Duration(reason.RetryAfterMs)*time.Millisecond)
	return delay + rand.N(delay/4)
}

// failLocked completes call, which has no attempt in flight. An error has no version to wait for.
func (c *Client) failLocked(call *call, err error) {
	q := call.queue
	call.response, call.err = nil, err
	c.dequeueLocked(q, slices.Index(q.calls, call))
	c.advanceLocked(q)
}

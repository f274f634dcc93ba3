package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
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

// queue holds the incomplete writes to one session in call order, or a single read. The writes take
// effect and succeed in that order, by these invariants:
//
//  1. An attempt names the incomplete writes before it, and a leader that has not accepted them
//     refuses it with OUT_OF_ORDER.
//  2. All attempts in flight are on one stream, in queue order, so that refusal is rare.
//  3. After a refusal the queue is recovering: it sends nothing until no attempt is in flight. It
//     then starts again from its first call.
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
	// window bounds inFlightCount, unless it is 0. It restarts at 1 after a refusal and grows with each
	// success, so that a long queue is not resent whole for every refusal.
	window int
	// retryTime is the earliest time of the next send, and lastError the reason.
	retryTime time.Time
	lastError *Error
	// isDelayed is set while a timer will resume the queue, isParked while a partition will, and
	// isThrottled while the retry budget will.
	isDelayed, isParked, isThrottled bool
}

func (q *queue) isSuspended() bool { return q.isDelayed || q.isParked || q.isThrottled }

func (c *Client) enqueueLocked(call *call) {
	var q *queue
	if c.isQueuedBySession(call) {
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
		if c.isQueuedBySession(call) {
			c.writeQueues[call.sessionID] = q
		}
	}
	call.queue, q.calls = q, append(q.calls, call)
	if c.options.WaitOnOverload && len(c.budget.waiting) > 0 {
		// The oldest waiting call gets this attempt, so that new calls cannot delay it beyond its deadline.
		call.needsRetryToken = true
		c.budget.tokens++
		c.resumeThrottledLocked()
	}
	c.advanceLocked(q)
	c.budget.addCall()
	c.resumeThrottledLocked()
}

// advanceLocked completes and sends whatever the invariants allow.
func (c *Client) advanceLocked(q *queue) {
	for len(q.calls) > 0 && q.calls[0].state == callSucceeded {
		c.dequeueLocked(q, 0)
	}
	if q.isRecovering {
		if q.inFlightCount > 0 {
			return
		}
		q.sendIndex, q.isRecovering = 0, false
	}
	if q.sendIndex < len(q.calls) && !q.isSuspended() && !c.isClosed {
		c.sendLocked(q)
	}
}

// getPrecedingCommitIDs returns the commit IDs whose acceptance proves that of q.calls[:index], or false
// if they exceed the limit. A caller's ID may be a replay, which proves nothing about earlier calls.
func (q *queue) getPrecedingCommitIDs(index int) (commitIDs []string, ok bool) {
	commitIDs = q.calls[index].request.PrecedingCommitIds // Only a forwarded call has any.
	for _, call := range slices.Backward(q.calls[:index]) {
		if len(commitIDs) == backend.MaxPrecedingCommitIDCount {
			return nil, false
		}
		commitIDs = append(commitIDs, call.getCommitID())
		if !call.hasCallerCommitID {
			break
		}
	}
	return commitIDs, true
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
	if len(q.calls) == 0 && c.isQueuedBySession(call) {
		delete(c.writeQueues, call.sessionID)
	}
	if len(q.calls) == 0 && !q.isSuspended() {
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
		if q.window > 0 && q.inFlightCount >= q.window {
			return
		}
		precedingCommitIDs, ok := q.getPrecedingCommitIDs(q.sendIndex)
		if !ok {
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
		if c.budget.isShedding() && !call.isOutcomeUnknown && !s.filter.shouldSend() {
			c.shedLocked(q, s.filter.lastRefusal)
			return
		}
		if call.needsRetryToken && !c.mayRetryLocked(q, call, now) {
			return
		}
		q.stream = s
		q.inFlightCount++
		c.startAttemptLocked(call, s, now)
		call.attempt.precedingCommitIDs = precedingCommitIDs
		if call.class == smallWrites {
			c.subscribeLocked(target, now)
		}
	}
}

// handleResponseLocked processes the response to the attempt in flight of call.
func (c *Client) handleResponseLocked(call *call, response *pb.Response) {
	call.attempt.stream.unansweredBytes -= call.getSize()
	if call.probedPartition != nil {
		c.handleProbeResponseLocked(call, response.Error)
		return
	}
	c.endAttemptLocked(call)
	details := response.Error
	if details == nil {
		call.state, call.response, call.queue.lastError = callSucceeded, response, nil
		if call.isWrite() {
			call.attempt.stream.latency.Add(time.Since(call.attempt.startTime))
		}
		if call.queue.window > 0 {
			call.queue.window++
		}
		c.budget.addSuccess(call)
		c.advanceLocked(call.queue)
		c.resumeThrottledLocked()
		return
	}
	if details.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && call.isWrite() {
		call.markOutcomeUnknown(c.options.Timeout)
	}
	if details.Code == pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER && isBackpressure(call.queue.lastError) {
		details = call.queue.lastError
	}
	switch {
	case c.isForwarder && details.Code != pb.ErrorCode_ERROR_CODE_NOT_LEADER:
		c.failForwardedCallLocked(call, details)
	case details.IsExpired:
		c.failLocked(call, newRequestError(details))
	case details.Code == pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER:
		call.queue.startRecovery()
		c.advanceLocked(call.queue)
	case isBackpressure(details):
		c.handleBackpressureLocked(call, details)
	case isLeaderError(details):
		c.applyRouteLocked(details.Route)
		c.suspectLeaderLocked(c.findPartitionLocked(call.hash), call.attempt.stream.address, details)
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

func (q *queue) startRecovery() { q.isRecovering, q.window = true, 1 }

// retryLocked schedules another attempt of call, whose last attempt has ended with reason.
func (c *Client) retryLocked(call *call, reason *Error) {
	if c.isForwarder && call.isOutcomeUnknown {
		c.failLocked(call, newRequestError(call.newOutcomeUnknownError(reason.Message)))
		return
	}
	q := call.queue
	if retryTime := time.Now().Add(getRetryDelay(reason, call.attemptCount)); retryTime.After(q.retryTime) {
		q.retryTime = retryTime
	}
	call.lastError, q.lastError = reason, reason
	q.startRecovery()
	if isBackpressure(reason) && !call.isOutcomeUnknown && call.deadline.Sub(q.retryTime) < minAttemptDuration {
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
	} else if attemptCount == 1 && reason.RetryAfterMs == 0 {
		return 0
	}
	delay := max(min(minRetryDelay<<min(attemptCount, 10), limit), time.Duration(reason.RetryAfterMs)*time.Millisecond)
	return delay + rand.N(delay/4)
}

// failLocked completes call, which has no attempt in flight. An error does not wait for earlier calls.
func (c *Client) failLocked(call *call, err error) {
	q := call.queue
	call.response, call.err = nil, err
	c.dequeueLocked(q, slices.Index(q.calls, call))
	c.advanceLocked(q)
}

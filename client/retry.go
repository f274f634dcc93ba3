package client

import (
	"context"
	"math/rand/v2"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	minBackoff, maxBackoff = 50 * time.Millisecond, time.Second
	// A refused write is not retried within minAttemptDuration of its deadline, because a timeout in
	// flight would turn a definite refusal into outcome_unknown.
	minAttemptDuration = 50 * time.Millisecond
)

// getBackoff returns the delay after failureCount consecutive failures, which is 0 for none.
func getBackoff(failureCount int) time.Duration {
	if failureCount <= 0 {
		return 0
	}
	return addJitter(min(minBackoff<<min(failureCount-1, 10), maxBackoff))
}

func addJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/4+1) }

// handleResponseLocked processes the response to the attempt in flight of call.
func (c *Client) handleResponseLocked(call *call, response *pb.Response) {
	s, q, details := call.attempt.stream, call.queue, response.Error
	s.unansweredBytes -= call.getSize()
	if call.attempt.isLeaderUnconfirmed && !isLeaderError(details) {
		if target := c.partitions.findPartition(call.hash); target.leader == s.address {
			target.failureCount, target.lastError = 0, nil
			c.confirmLeaderLocked(target, s.address)
		}
	}
	if details != nil {
		c.handleErrorLocked(call, details)
		return
	}
	call.endAttemptLocked()
	call.state, call.response, q.lastError = callSucceeded, response, nil
	if call.isWrite() {
		s.latency.Add(time.Since(call.attempt.startTime))
	}
	if q.window > 0 {
		q.window++
	}
	c.advanceLocked(q)
}

func (c *Client) handleErrorLocked(call *call, details *Error) {
	if isLeaderError(details) {
		c.failOverLocked(call, details)
	}
	call.endAttemptLocked()
	if details.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && !details.IsExpired && call.isWrite() {
		call.isOutcomeUnknown = true
	}
	// A commit would be refused like its predecessor. A node with a full buffer still admits a delete.
	if details.Code == pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER && call.request.Commit != nil &&
		isBackpressure(call.queue.lastError) {
		details = call.queue.lastError
	}
	switch {
	case details.Code == pb.ErrorCode_ERROR_CODE_NOT_LEADER:
		c.retryLocked(call, details, 0)
	case details.IsExpired:
		c.failLocked(call, call.newExpirationError(details))
	case c.isForwarder:
		c.failForwardedCallLocked(call, details)
	case details.Code == pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER:
		call.queue.startRecovery()
		c.advanceLocked(call.queue)
	case isBackpressure(details):
		c.handleBackpressureLocked(call, details)
	case isLeaderError(details):
		c.retryFailedAttemptLocked(call, details)
	case call.isOutcomeUnknown && !call.isConclusive(details):
		c.failLocked(call, call.newFailedRetryError(details))
	default:
		c.failLocked(call, newRequestError(details))
	}
}

// handleBackpressureLocked retries call at the node that has refused it with reason, if its deadline allows.
func (c *Client) handleBackpressureLocked(call *call, reason *Error) {
	call.failureCount++
	call.queue.lastError = reason
	delay := max(getBackoff(call.failureCount), addJitter(time.Duration(reason.RetryAfterMs)*time.Millisecond))
	isFinal := c.options.FailOnBufferFull && !isOverload(reason) || time.Until(call.deadline) < delay+minAttemptDuration
	if isFinal && !call.isOutcomeUnknown {
		c.failLocked(call, newRequestError(reason))
		return
	}
	c.retryLocked(call, reason, delay)
}

// retryFailedAttemptLocked retries at once after the first failure. The later delays are for a request that fails
// while its partition serves others.
func (c *Client) retryFailedAttemptLocked(call *call, reason *Error) {
	var delay time.Duration
	if call.attempt.isSent {
		delay = getBackoff(call.failureCount)
		call.failureCount++
	}
	c.retryLocked(call, reason, delay)
}

// retryLocked schedules another attempt of call, whose last attempt has ended with reason.
func (c *Client) retryLocked(call *call, reason *Error, delay time.Duration) {
	q, now := call.queue, time.Now()
	if retryTime := now.Add(delay); retryTime.After(q.retryTime) {
		q.retryTime = retryTime
	}
	call.lastError, q.lastError = reason, reason
	q.startRecovery()
	if c.isLeaderSearchExpired(call, now) && reason.Code != pb.ErrorCode_ERROR_CODE_NOT_LEADER {
		c.abortLocked(call, context.DeadlineExceeded)
		return
	}
	c.advanceLocked(q)
}

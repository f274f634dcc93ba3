package router

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// getBackoff returns the delay after failureCount consecutive failures, which is 0 for none.
func (d *dispatcher) getBackoff(failureCount int) time.Duration {
	if failureCount <= 0 {
		return 0
	}
	return d.addJitter(min(timeouts.MinRetryBackoff<<min(failureCount-1, 10), timeouts.MaxRetryBackoff))
}

func (d *dispatcher) addJitter(delay time.Duration) time.Duration {
	return delay + time.Duration(d.random.Int64N(int64(delay/4+1)))
}

// handleResponseLocked processes the response to the attempt in flight of call.
func (d *dispatcher) handleResponseLocked(call *call, response *pb.Response) {
	s, q, details := call.attempt.stream, call.queue, response.Error
	s.unansweredBytes -= call.getSize()
	if call.attempt.isLeaderUnconfirmed && !isLeaderError(details) {
		if target := d.partitions.findPartition(call.hash); target.leader == s.address {
			target.failureCount, target.lastError = 0, nil
			d.confirmLeaderLocked(target, s.address)
		}
	}
	if details != nil {
		d.handleErrorLocked(call, details)
		return
	}
	call.endAttemptLocked()
	call.state, call.response, q.lastError = callSucceeded, response, nil
	if call.isWrite() {
		s.latency.Add(d.runtime.Elapsed() - call.attempt.startTime)
	}
	if q.window > 0 {
		q.window++
	}
	d.advanceLocked(q)
}

func (d *dispatcher) handleErrorLocked(call *call, details *pb.Error) {
	if isLeaderError(details) {
		d.failOverLocked(call, details)
	}
	call.endAttemptLocked()
	if details.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN && !details.IsExpired && call.isWrite() {
		call.isOutcomeUnknown = true
	}
	if call.isPipelinedGap(details) {
		details = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER}
	}
	// A commit would be refused like its predecessor. A node with a full buffer still admits a delete.
	if details.Code == pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER && call.request.Commit != nil &&
		isBackpressure(call.queue.lastError) {
		details = call.queue.lastError
	}
	switch {
	case details.Code == pb.ErrorCode_ERROR_CODE_NOT_LEADER:
		d.retryLocked(call, details, 0)
	case details.IsExpired:
		d.failLocked(call, call.newExpirationError(details))
	case d.isForwarder:
		d.failForwardedCallLocked(call, details)
	case details.Code == pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER:
		call.queue.startRecovery()
		d.advanceLocked(call.queue)
	case isBackpressure(details):
		d.handleBackpressureLocked(call, details)
	case isLeaderError(details):
		d.retryFailedAttemptLocked(call, details)
	case call.isOutcomeUnknown && !call.isConclusive(details):
		d.failLocked(call, call.newFailedRetryError(details))
	default:
		d.failLocked(call, NewRequestError(call.explainUnknownOperation(details)))
	}
}

// handleBackpressureLocked retries call at the node that has refused it with reason, if its deadline allows.
func (d *dispatcher) handleBackpressureLocked(call *call, reason *pb.Error) {
	call.failureCount++
	call.queue.lastError = reason
	delay := max(d.getBackoff(call.failureCount), d.addJitter(time.Duration(reason.RetryAfterMs)*time.Millisecond))
	lastSendTime := call.deadline - timeouts.MinAttempt
	if isOverload(reason) {
		lastSendTime = call.getOverloadDeadline()
	}
	isFinal := d.options.FailOnBufferFull && !isOverload(reason) || d.runtime.Elapsed()+delay > lastSendTime
	if isFinal && !call.isOutcomeUnknown {
		d.failLocked(call, NewRequestError(reason))
		return
	}
	d.retryLocked(call, reason, delay)
}

// retryFailedAttemptLocked retries at once after the first failure. The later delays are for a request that fails
// while its partition serves others.
func (d *dispatcher) retryFailedAttemptLocked(call *call, reason *pb.Error) {
	var delay time.Duration
	if call.attempt.isSent {
		delay = d.getBackoff(call.failureCount)
		call.failureCount++
	}
	d.retryLocked(call, reason, delay)
}

// retryLocked schedules another attempt of call, whose last attempt has ended with reason.
func (d *dispatcher) retryLocked(call *call, reason *pb.Error, delay time.Duration) {
	q, now := call.queue, d.runtime.Elapsed()
	if retryTime := now + delay; retryTime > q.retryTime {
		q.retryTime = retryTime
	}
	call.lastError, q.lastError = reason, reason
	q.startRecovery()
	if d.isLeaderSearchExpired(call, now) && reason.Code != pb.ErrorCode_ERROR_CODE_NOT_LEADER {
		d.abortLocked(call, context.DeadlineExceeded)
		return
	}
	d.advanceLocked(q)
}

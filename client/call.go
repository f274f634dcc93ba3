package client

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxPooledPayloadSize bounds the payload buffer of a recycled call.
const maxPooledPayloadSize = 16 << 10

type callState uint8

const (
	// callWaiting has no attempt in flight.
	callWaiting callState = iota
	callInFlight
	// callSucceeded has its response, and waits for the earlier calls to its session.
	callSucceeded
	callCompleted
)

// call is one request with all its attempts.
type call struct {
	// The fields of this block are constant after submit.
	request             pb.Request
	commit              pb.CommitRequest
	sessionID           string
	hash                uint64
	class               streamClass
	hasCallerCommitID   bool
	weight              int64
	ctx                 context.Context
	startTime, deadline time.Time
	// Either callback is called or done is closed.
	callback func(*CommitResponse, error)
	done     chan struct{}

	state        callState
	queue        *queue
	slot         uint32
	sequence     uint64
	attemptCount int
	attempt      attempt
	// isOutcomeUnknown is set once an attempt of a write has ended without a definite result.
	isOutcomeUnknown bool
	// firstSendTime is when the first attempt that may have taken effect was sent. It needs hasCallerCommitID.
	firstSendTime time.Time
	lastError     *Error
	// failureCount determines the backoff. It omits redirects and unsent attempts.
	failureCount int

	response *pb.Response
	err      error
}

var callPool = sync.Pool{New: func() any { return new(call) }}

func (call *call) setSession(sessionID string, class streamClass) {
	call.sessionID, call.hash, call.class = sessionID, uint64(keyspace.HashSessionID(sessionID)), class
}

func (call *call) isWrite() bool { return call.request.Commit != nil || call.request.Delete != nil }

// getSize returns about the size of the encoded request.
func (call *call) getSize() int {
	return len(call.commit.Payload) + len(call.commit.Metadata) + len(call.sessionID) +
		len(call.request.DeletePrefix.GetCursor()) + 64
}

func (call *call) getCommitID() string {
	return cmp.Or(call.request.Commit.GetCommitId(), call.request.Delete.GetCommitId())
}

// getWaitDuration returns 0 unless call is a long poll.
func (call *call) getWaitDuration() time.Duration {
	return time.Duration(call.request.Read.GetWaitMs()) * time.Millisecond
}

// execute submits call and waits for its result.
func (c *Client) execute(ctx context.Context, call *call) (*pb.Response, error) {
	call.done = make(chan struct{})
	if !call.isWrite() {
		call.request.TokenName = backend.GetTokenName(ctx)
	}
	if err := c.submit(ctx, call); err != nil {
		return nil, err
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		c.mutex.Lock()
		c.drainInboxLocked()
		c.abortLocked(call, ctx.Err())
		c.mutex.Unlock()
		<-call.done
	}
	return call.response, call.err
}

// submit queues call. After an error, call had no effect and does not complete.
func (c *Client) submit(ctx context.Context, call *call) error {
	call.ctx, call.startTime = ctx, time.Now()
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		forwardedTimeout, wait := time.Duration(call.request.TimeoutMs)*time.Millisecond, call.getWaitDuration()
		deadline = call.startTime.Add(cmp.Or(forwardedTimeout, min(c.options.Timeout, math.MaxInt64-wait)+wait))
	}
	call.deadline = deadline
	if err := c.capacity.acquireWeight(ctx, call); err != nil {
		return err
	}
	if !c.post(call) {
		c.capacity.releaseWeight(call.weight)
		return call.newInterruptionError(ErrClosed, nil)
	}
	return nil
}

// abortLocked completes call with an error that wraps cause, unless it has completed.
func (c *Client) abortLocked(call *call, cause error) {
	if call.state == callCompleted {
		return
	}
	lastError := call.lastError
	switch call.state {
	case callInFlight:
		call.abandonAttemptLocked()
		if lastError == nil {
			lastError = newUnavailableError("no response from %s", call.attempt.stream.address)
		}
	case callSucceeded:
		// Reporting the success now would break the order of completions.
		call.isOutcomeUnknown = true
	case callWaiting:
		lastError = cmp.Or(c.partitions.findPartition(call.hash).lastError, lastError)
	}
	c.failLocked(call, call.newInterruptionError(cause, cmp.Or(lastError, call.queue.lastError)))
}

// completeLocked has the result of call, which has left its queue, reported.
func (c *Client) completeLocked(call *call) {
	call.state = callCompleted
	c.pending.remove(call)
	if c.pending.isEmpty() {
		c.sweepTimer.Stop()
	}
	c.results.addCallLocked(call)
}

package router

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxPooledPayloadSize bounds the payload buffer of a recycled call.
const maxPooledPayloadSize = 16 << 10

// maxTimeout keeps a deadline from overflowing.
const maxTimeout time.Duration = math.MaxInt64 / 2

type callState uint8

const (
	// callWaiting has no attempt in flight.
	callWaiting callState = iota
	callInFlight
	// callSucceeded has its response, and waits for the earlier calls to its session.
	callSucceeded
	callCompleted
)

// clockReading has both clocks, because the monotonic one omits a suspension of the machine.
type clockReading struct {
	monotonic time.Duration
	wall      time.Time
}

// call is one request with all its attempts.
type call struct {
	// The fields of this block are constant after submit.
	request             pb.Request
	commit              pb.CommitRequest
	sessionID           string
	hash                uint64
	class               streamClass
	hasCallerCommitID   bool
	hasWeight           bool
	weight              int64
	ctx                 context.Context
	startTime, deadline time.Duration
	// Either callback is called or done is notified.
	callback func(*pb.CommitResponse, error)
	done     sched.Signal
	// subscription is nil unless the request has push_credit.
	subscription *Subscription

	// subscribingWindow is nil unless the call holds one of its slots.
	subscribingWindow *sched.FairSemaphore

	state        callState
	queue        *queue
	slot         uint32
	sequence     uint64
	attemptCount int
	attempt      attempt
	// isOutcomeUnknown is set once an attempt of a write has ended without a definite result.
	isOutcomeUnknown bool
	// firstSendTime is when the first attempt that may have taken effect was sent. It needs hasCallerCommitID.
	firstSendTime clockReading
	// isFirstSendInherited is set if firstSendTime is that of the client whose request is forwarded.
	isFirstSendInherited bool
	lastError            *pb.Error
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
		len(call.request.DeletePrefix.GetCursor()) + len(call.request.WatchPrefix.GetCursor()) + 64
}

func (call *call) getCommitID() string {
	return cmp.Or(call.request.Commit.GetCommitId(), call.request.Delete.GetCommitId())
}

// getWaitDuration returns 0 unless call is a long poll.
func (call *call) getWaitDuration() time.Duration {
	return time.Duration(call.request.Read.GetWaitMs()) * time.Millisecond
}

// execute submits call and waits for its result.
func (d *dispatcher) execute(ctx context.Context, call *call) (*pb.Response, error) {
	call.done = d.signals.Get().(sched.Signal)
	defer d.signals.Put(call.done)
	call.request.TokenName = backend.GetTokenName(ctx)
	if err := d.submit(ctx, call); err != nil {
		return nil, err
	}
	if !call.done.Wait(ctx, sched.NoTimeout) {
		d.mutex.Lock()
		d.drainInboxLocked()
		d.abortLocked(call, ctx.Err())
		d.mutex.Unlock()
		call.done.Wait(context.Background(), sched.NoTimeout)
	}
	return call.response, call.err
}

// submit queues call. After an error, call had no effect and does not complete.
func (d *dispatcher) submit(ctx context.Context, call *call) error {
	call.ctx, call.startTime = ctx, d.runtime.Elapsed()
	timeout, hasTimeout := sched.GetRemainingTime(ctx, d.runtime)
	if !hasTimeout {
		forwardedTimeout := time.Duration(call.request.TimeoutMs) * time.Millisecond
		timeout = cmp.Or(forwardedTimeout, min(d.options.Timeout, maxTimeout)+call.getWaitDuration())
	}
	call.deadline = call.startTime + min(timeout, maxTimeout)
	if call.hasCallerCommitID {
		if sendTime := backend.GetFirstSendTime(ctx); !sendTime.IsZero() {
			call.firstSendTime = clockReading{call.startTime - d.runtime.Now().Sub(sendTime), sendTime.Round(0)}
			call.isFirstSendInherited = true
		}
	}
	if err := d.capacity.acquireWeight(ctx, call); err != nil {
		return err
	}
	if !d.post(call) {
		d.capacity.releaseWeight(call.weight)
		return call.newInterruptionError(ErrClosed, nil)
	}
	return nil
}

// abortLocked completes call with an error that wraps cause, unless it has completed.
func (d *dispatcher) abortLocked(call *call, cause error) {
	if call.state == callCompleted {
		return
	}
	lastError := call.lastError
	switch call.state {
	case callInFlight:
		call.abandonAttemptLocked()
		s, target := call.attempt.stream, d.partitions.findPartition(call.hash)
		if s.connection == nil && !slices.Contains(s.waitingPartitions, target) {
			s.waitingPartitions = append(s.waitingPartitions, target)
		}
		if lastError == nil {
			lastError = newUnavailableError("no response from %s", call.attempt.stream.address)
		}
	case callSucceeded:
		// Reporting the success now would break the order of completions.
		call.isOutcomeUnknown = true
	case callWaiting:
		if lastError == nil || !d.isShared() {
			lastError = cmp.Or(d.partitions.findPartition(call.hash).lastError, lastError)
		}
	}
	d.failLocked(call, call.newInterruptionError(cause, cmp.Or(lastError, call.queue.lastError)))
}

// completeLocked has the result of call, which has left its queue, reported.
func (d *dispatcher) completeLocked(call *call) {
	call.state = callCompleted
	d.pending.remove(call)
	d.results.addCallLocked(call)
}

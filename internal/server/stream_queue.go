package server

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A stream's input and responses are left to accumulate for the wait of its requests divided by pauseDivisor, and at
// most maxPause. An overloaded node then spends its system calls on larger batches. Beyond pausedBatchLength requests,
// a larger batch saves nothing.
const (
	pauseDivisor      = 5
	pausedBatchLength = 32
	maxPause          = 250 * time.Millisecond
)

// admitRequest adds a decoded request to run if it can execute now, and otherwise leaves it to the dispatcher.
func (s *stream) admitRequest(run *requestRun, batch *receivedBatch, data []byte, request *pb.Request) {
	pending := pendingRequest{id: request.Id, batch: batch, size: len(data)}
	sessionID, isQueued := s.getQueuedSessionID(request)
	if !isQueued {
		run.startRequest(request, pending)
		return
	}
	pending.sessionID = sessionID
	if s.inputLag >= (admission.Request{Timeout: getTimeout(request)}).GetMaxWaitTime() {
		run.refuseRequest(pending, getOperationLabel(getOperation(request)), s.resources.execution.earlyRefusal)
		return
	}
	// A write must not overtake one that waits. So while any does, the stream's requests pass through the queue,
	// and are grouped by the same partition map.
	hasWaitingRequests := s.waitingCount.Load() > 0
	if !hasWaitingRequests {
		s.routes = s.server.options.GetRoutes()
	}
	key := s.getRequestCaller(request).getPartitionKey(s.routes, sessionID)
	cost := admission.GetExecutionCost(len(data))
	if !hasWaitingRequests {
		s.lastWaitTime.Store(0)
		pending.execution, _ = s.resources.execution.tryAcquire(key, cost)
	}
	if pending.execution.IsHeld() {
		run.startRequest(request, pending)
		return
	}
	queued := admission.Request{Key: key, Cost: cost, Size: waitingRequestSize, Timeout: s.getRemainingTime(request)}
	refusal := s.resources.execution.checkBacklog(queued)
	// All tokens share the poller, so its lag refuses no request that has found capacity.
	if isInputTooLate(request, len(data), s.server.requestPoller.lag.getLastingDuration()) {
		refusal = s.resources.execution.earlyRefusal
	}
	if refusal != nil {
		run.refuseRequest(pending, getOperationLabel(getOperation(request)), refusal)
		return
	}
	run.submitWrites() // The dispatcher could otherwise submit this request before them.
	s.enqueueRequest(queued, data, request, pending)
}

// isInputTooLate reports whether lastingLag exceeds what getRemainingTime deducts for request, whose caller would
// then time out. Input arrives faster than the node handles it, and only refusals let the receiver catch up.
func isInputTooLate(request *pb.Request, size int, lastingLag time.Duration) bool {
	return lastingLag >= maxInputLag && lastingLag >= getTimeout(request)/2 && size <= admission.MaxChargedSize
}

// getQueuedSessionID returns false for a request that takes no execution capacity, because it may wait for a
// commit or for the object store. A list has its own limiter.
func (s *stream) getQueuedSessionID(request *pb.Request) (sessionID string, isQueued bool) {
	sessionID = cmp.Or(request.Commit.GetSessionId(), request.Delete.GetSessionId())
	if sessionID == "" && s.forwarder == nil && request.Read.GetWaitMs() == 0 {
		sessionID = cmp.Or(request.Read.GetSessionId(), request.Stat.GetSessionId())
	}
	return sessionID, sessionID != ""
}

// enqueueRequest leaves the request encoded and does not validate it, so one that expires costs little.
func (s *stream) enqueueRequest(queued admission.Request, data []byte, request *pb.Request, pending pendingRequest) {
	// Without timeout_ms the node cannot tell when a refusal is due, so the stream stops receiving instead.
	blocksInput := request.TimeoutMs == 0
	if !blocksInput && len(data) <= admission.MaxChargedSize {
		// One waiting request would retain its whole batch. Those would fill the request memory and stop the input,
		// and later requests would then age in their sockets, where the node cannot see it.
		queued.Size += len(data)
		data = bytes.Clone(data)
		pending.sessionID = strings.Clone(pending.sessionID)
		pending.hasOwnData = true
	}
	operation := getOperationLabel(getOperation(request))
	pending.retainData()
	s.countWaitingRequests(1, blocksInput)
	s.resources.execution.enqueue(queued, func(execution grant, waitTime time.Duration, err *pb.Error) {
		pending.execution, pending.waitTime = execution, waitTime
		s.resumeRequest(data, pending, operation, err)
		s.outbox.countBlockingRequests(-1, blocksInput)
		pending.releaseData()
	})
}

// getRemainingTime deducts the time of request in the socket and of its response in the outbox. That estimate may be
// the length of a stall that preceded the request, so it takes at most half of the timeout, unless inputLag is more.
func (s *stream) getRemainingTime(request *pb.Request) time.Duration {
	timeout := getTimeout(request)
	transitTime := 2*s.getPause() + s.server.requestPoller.lag.getDuration() + s.inputLag
	return timeout - max(min(transitTime, timeout/2), s.inputLag)
}

func (s *stream) countWaitingRequests(count int64, blocksInput bool) {
	s.waitingCount.Add(count)
	s.outbox.countBlockingRequests(count, blocksInput)
}

// resumeRequest runs on the dispatcher, and adds the request to its round.
func (s *stream) resumeRequest(data []byte, pending pendingRequest, operation string, err *pb.Error) {
	run := s.resources.round[s]
	if run == nil {
		run = &requestRun{stream: s, submit: s.server.requestPoller.addSubmission}
		s.resources.round[s] = run
	}
	run.resumedCount++
	if err.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_LEADER {
		s.lastWaitTime.Store(0) // The client needs its remaining time for the new leader.
	}
	if err != nil {
		run.refuseRequest(pending, operation, err)
		return
	}
	s.resources.hasAdmitted = true
	if s.queryContext.Err() != nil {
		// The client has left or the node is shutting down, and the client sends the request again.
		run.refuseRequest(pending, operation, errDraining)
		return
	}
	var request pb.Request
	_ = decodeRequest(data, &request) // The receiver has decoded the same data without an error.
	// Other clients expect an answer to a ping within timeouts.StreamHeartbeatInterval.
	if request.TimeoutMs > 0 {
		s.lastWaitTime.Store(int64(pending.waitTime))
	}
	run.startRequest(&request, pending)
}

// finishRound submits the requests that the dispatcher of r has resumed, and returns when it may admit more.
//
// Beside another token, that is once per iteration of the event loop. The backlog then stays in the fair queue, and
// the other token's requests do not wait behind it in the backend. Unlike a smaller capacity, this lowers no
// throughput when replication is slow, because the event loop does not wait for replication.
func (s *Server) finishRound(r *resources) {
	for _, run := range r.round {
		run.finish()
	}
	isPaced := r.hasAdmitted && r.execution.isShared()
	started := make(chan struct{})
	if isPaced {
		s.requestPoller.addSubmission(backend.Submission{Sink: s.requestPoller.newSink(started)})
	}
	s.requestPoller.submitCollected()
	for st, run := range r.round {
		st.waitingCount.Add(-run.resumedCount)
	}
	clear(r.round)
	if isPaced {
		pauseDispatcher(started)
	}
	if r.hasAdmitted && s.requestPoller.lag.getDuration() >= maxInputLag {
		pauseDispatcher(s.requestPoller.lag.passEnd)
	}
	r.hasAdmitted = false
}

// pauseDispatcher waits for event, but not beyond the next check for expired requests.
func pauseDispatcher(event <-chan struct{}) {
	select {
	case <-event:
	case <-time.After(waiterCheckInterval):
	}
}

// getPause returns how long the stream's input and responses may accumulate. It is 0 unless requests wait. It
// follows the request that was admitted last, so a stalled partition does not delay the requests to others.
func (s *stream) getPause() time.Duration {
	waitingCount := s.waitingCount.Load()
	if waitingCount == 0 {
		return 0
	}
	pause := time.Duration(s.lastWaitTime.Load() / max(pauseDivisor, waitingCount/pausedBatchLength))
	return min(pause, maxPause).Truncate(time.Millisecond)
}

// getTimeout returns the time for which the sender of request waits.
func getTimeout(request *pb.Request) time.Duration {
	return min(cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, maxRequestTimeout), maxRequestTimeout)
}

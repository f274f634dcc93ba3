package frontend

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// MaxStreamRequestCount is the number of unanswered requests, other than long polls and flushes, at which a stream
	// stops receiving.
	MaxStreamRequestCount = 32768
	// MaxSubmissionCount bounds the writes of one backend.Submission.
	MaxSubmissionCount = 4096
	// maxUnreservedBatchSize bounds a batch that takes no request memory. Only a write that holds execution capacity
	// retains it, or a request that stops its stream's input, so such batches are bounded without a reservation.
	maxUnreservedBatchSize = 4 << 10
	// maxWatchedRouteSize bounds the encoding of a watched route, and maxWatchedAddressCount its addresses.
	maxWatchedRouteSize    = 4 << 10
	maxWatchedAddressCount = 16
)

// receivedBatch is an encoded RequestBatch, which its unanswered writes alias. Its methods ignore a nil receiver.
type receivedBatch struct {
	buffer         Buffer
	referenceCount atomic.Int64
}

func (b *receivedBatch) retain() {
	if b != nil {
		b.referenceCount.Add(1)
	}
}

func (b *receivedBatch) release() {
	if b != nil && b.referenceCount.Add(-1) == 0 {
		b.buffer.Release()
	}
}

// batchScratch is the state of a receiver during one batch. Unlike fields of a Stream, a pooled one is in the
// processor's cache.
type batchScratch struct {
	envelope pb.Request
	request  request
	run      requestRun
}

var batchScratchPool = sync.Pool{New: func() any { return new(batchScratch) }}

// TryReceiveBatch copies and processes an encoded RequestBatch during a pass, unless the stream would have to wait.
// Pipeline.FinishPass submits its requests. data has at most MaxSubmissionCount of them.
func (s *Stream) TryReceiveBatch(data []byte) (isReceived bool, err error) {
	if !s.outbox.hasCapacity() {
		return false, nil
	}
	var memory capacity.Grant
	if len(data) > maxUnreservedBatchSize {
		memory, _ = s.hop.Requests.GetClass(len(data)).TryAcquire(s.GetConnectionKey(), len(data))
		if !memory.IsHeld() {
			return false, nil
		}
	}
	buffer := Buffer{grpcwire.BufferPool.Get(len(data)), memory}
	copy(*buffer.Data, data)
	s.inputLag = 0
	return true, s.processBatch(buffer, true)
}

// ReceiveBatch waits until the stream may receive a batch, and submits the encoded RequestBatch that receive returns.
// inputLag is a lower bound of the time for which that batch has been unread. After an error the receiver calls
// EndInput.
func (s *Stream) ReceiveBatch(inputLag time.Duration, receive func(context.Context) (Buffer, error)) error {
	defer s.startHeartbeats()()
	if err := s.waitUntil(s.outbox.hasCapacity); err != nil {
		return err
	}
	buffer, err := receive(s.ctx)
	if err != nil {
		return err
	}
	s.inputLag = inputLag
	err = s.processBatch(buffer, false)
	if s.waitingCount.Load() > 0 {
		// Receivers whose input never ends would leave the dispatcher and the event loop little time. This has no
		// effect on a simulation.
		runtime.Gosched()
	}
	return err
}

// startHeartbeats sends an empty batch every timeouts.StreamHeartbeatInterval until stop.
func (s *Stream) startHeartbeats() (stop func()) {
	var isStopped atomic.Bool
	stopTimer := sched.AfterFunc(s.pipeline.runtime, timeouts.StreamHeartbeatInterval, func() {
		for err := error(nil); err == nil && !isStopped.Load(); {
			s.outbox.addPing()
			err = sched.Sleep(s.ctx, s.pipeline.runtime, timeouts.StreamHeartbeatInterval)
		}
	})
	return func() {
		isStopped.Store(true)
		stopTimer()
	}
}

// waitUntil blocks the receiver until condition holds. Meanwhile it reserves the input that the transport buffers.
func (s *Stream) waitUntil(condition func() bool) error {
	if pool := s.pipeline.Limiter.UnreadInput; s.options.UnreadInputSize > 0 && !condition() {
		input, isAdmitted := pool.TryAcquire(s.GetConnectionKey(), s.options.UnreadInputSize)
		if !isAdmitted {
			return pool.Refusal
		}
		defer input.Release()
	}
	for !condition() {
		s.outbox.isReceiverWaiting.Store(true)
		if !condition() && !s.outbox.wakeReceiver.Wait(s.ctx, sched.NoTimeout) {
			return s.ctx.Err()
		}
	}
	return nil
}

// processBatch takes ownership of buffer. It does not block if the outbox has capacity and the batch has at most
// MaxSubmissionCount requests.
func (s *Stream) processBatch(buffer Buffer, isInPass bool) error {
	batch, data, startTime := &receivedBatch{buffer: buffer}, *buffer.Data, s.pipeline.runtime.Elapsed()
	batch.retain()
	defer batch.release()
	requestCount, watchedRoutes, err := inspectBatch(data)
	if err != nil {
		return err
	}
	principal, authenticationError := s.pipeline.Options.Security.Authenticate(s.credential)
	if authenticationError != nil {
		return authenticationError
	}
	if s.outbox.longCallCount.Load() > 0 || s.outbox.outlet.HasSubscriptions() {
		s.longCalls.cancelCalls(data, s.outbox.outlet)
	}
	if watchedRoutes != nil {
		if err := s.watchRoutes(watchedRoutes); err != nil {
			return err
		}
	} else if requestCount == 0 {
		s.outbox.addPing()
		return nil
	}
	scratch := batchScratchPool.Get().(*batchScratch)
	scratch.run = requestRun{caller: &s.Caller, isCollected: isInPass}
	err = s.processRequests(scratch, requestCount, request{
		caller: &s.Caller, token: s.origin.Token, principal: principal, batch: batch, startTime: startTime,
	})
	*scratch = batchScratch{}
	batchScratchPool.Put(scratch)
	return err
}

// processRequests admits the requests of a batch, which have the fields of common in common.
func (s *Stream) processRequests(scratch *batchScratch, requestCount int, common request) error {
	run := &scratch.run
	for field := range iterateFields(*common.batch.buffer.Data) {
		if field.number != batchRequestsField {
			continue
		}
		if run.expectedCount == 0 {
			run.expectedCount = min(requestCount, MaxSubmissionCount)
			requestCount -= run.expectedCount
			if err := s.waitUntil(s.outbox.isBelowRequestLimit); err != nil {
				return err
			}
			if err := s.outbox.addRequests(run.expectedCount); err != nil {
				return err
			}
		}
		scratch.request = common
		s.processRequest(scratch, field.value)
		run.expectedCount--
		if run.expectedCount == 0 {
			run.finish()
			if err := s.waitUntil(func() bool { return requestCount == 0 || s.outbox.isMemoryReserved() }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Stream) processRequest(scratch *batchScratch, encoded []byte) {
	r, envelope, run := &scratch.request, &scratch.envelope, &scratch.run
	err := decodeRequest(encoded, envelope)
	r.id, r.size = envelope.Id, len(encoded)
	if err != nil {
		run.refuseRequest(r, err)
		return
	}
	content := requestContent{operation: getOperation(envelope), envelope: envelope, encoded: encoded}
	r.label, r.sessionID = getOperationLabel(content.operation), getSessionID(content.operation)
	r.timeout = timeouts.MaxRequest
	if envelope.TimeoutMs > 0 {
		r.timeout = min(time.Duration(envelope.TimeoutMs)*time.Millisecond, r.timeout)
	}
	if envelope.TokenName != "" && s.credential.IsNode() {
		r.token = s.pipeline.Reporter.GetToken(strings.Clone(envelope.TokenName))
	}
	if envelope.Age != nil && s.hasHello {
		content.firstSendTime, err = s.getFirstSendTime(r, envelope.Age)
	}
	if err != nil {
		s.EndInput(err)
		run.refuseRequest(r, err)
		return
	}
	r.admit(run, content)
}

// watchRoutes adds the watches of an encoded Routes, and answers those that it already can. It decodes one route at a
// time, so its memory does not depend on the size of data.
func (s *Stream) watchRoutes(data []byte) error {
	hasGateways := getBooleanField(data, routesHasGatewaysField)
	for field := range iterateFields(data) {
		if field.number > routesRoutesField {
			continue
		}
		var route pb.Route
		if field.number == 0 || len(field.value) > maxWatchedRouteSize || route.UnmarshalVTUnsafe(field.value) != nil ||
			len(route.Addresses) > maxWatchedAddressCount || route.FirstHash > route.LastHash {
			return backend.NewInvalidArgumentError(
				"watched_routes has an invalid route; "+
					"expected first_hash <= last_hash, at most %d addresses and %d bytes",
				maxWatchedAddressCount, maxWatchedRouteSize)
		}
		s.watcher.AddWatch(&route, hasGateways)
	}
	s.watcher.AnswerWatches()
	return nil
}

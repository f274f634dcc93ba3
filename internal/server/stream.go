package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// A stream stops receiving while it has this many unanswered requests, or bytes of batches with
	// unanswered writes.
	maxStreamRequestCount = 32768
	maxStreamRequestBytes = 32 << 20
	// maxStreamLongPollCount is below maxStreamRequestCount, so that long polls cannot block other requests.
	maxStreamLongPollCount = 16384
	// maxNodeWriteCount bounds the writes that all streams together have submitted to the backend.
	maxNodeWriteCount = 262144
	// maxSubmissionCount bounds the writes of one backend.Submission.
	maxSubmissionCount = 4096
	// heartbeatInterval separates the empty batches that a stream sends while it is not receiving. A
	// client's pings queue behind its requests, and it would otherwise take the node for dead.
	heartbeatInterval = 100 * time.Millisecond
)

// stream processes the batches of one call of Sessions.Stream, or of one connection of the framed
// protocol. Its receiver decodes and submits requests, and its sender empties the outbox.
type stream struct {
	server     *Server
	tracked    *trackedConnection
	credential security.Credential
	outbox     *outbox
	// ctx ends with the connection, and queryContext also when the stream fails or the node shuts down.
	ctx, queryContext context.Context
	cancelQueries     context.CancelFunc
	longPollCount     atomic.Int32
	// responseBudgets has the stream's own budget first, so that one client cannot take the node's.
	responseBudgets []*budget
	// tenant is constant from the first request on.
	tenant string
	// forwarder is nil unless this node is the client's gateway.
	forwarder *client.Forwarder

	// The receiver owns the fields below.
	subscribedClientID uint64
	unsubscribe        func()
	request            pb.Request
	refusals           []*pb.Response
}

// newStream returns a stream that calls wakeSender when its outbox has changed. ctx must end after it.
func (s *Server) newStream(
	ctx context.Context, tracked *trackedConnection, credential security.Credential, wakeSender func(bool),
) *stream {
	st := &stream{
		server:          s,
		tracked:         tracked,
		credential:      credential,
		outbox:          newOutbox(wakeSender),
		ctx:             ctx,
		responseBudgets: []*budget{newBudget(4<<20, 8<<20, 24<<20), s.streamBudgets.responses},
		unsubscribe:     func() {},
	}
	st.queryContext, st.cancelQueries = context.WithCancel(ctx)
	return st
}

// finishAtShutdown makes the stream end when the node shuts down, unless stop is called first.
func (s *stream) finishAtShutdown() (stop func() bool) {
	return context.AfterFunc(s.server.draining, func() {
		s.outbox.finish(errDraining)
		s.cancelQueries()
	})
}

// endInput is the receiver's last call. After io.EOF, the queries in progress are still answered.
func (s *stream) endInput(err error) {
	s.unsubscribe()
	if errors.Is(err, io.EOF) {
		err = nil
	} else {
		s.cancelQueries()
	}
	s.outbox.finish(err)
}

// receiveBatch processes the batch that receive returns, and waits until the stream may receive another.
func (s *stream) receiveBatch(receive func() (requestBuffer, error)) error {
	s.outbox.startHeartbeats()
	defer s.outbox.stopHeartbeats()
	buffer, err := receive()
	if err != nil {
		return err
	}
	submit := func(submission backend.Submission) { s.server.options.Backend.Submit(submission) }
	if err := s.processBatch(buffer, submit); err != nil {
		return err
	}
	return s.outbox.waitUntil(s.ctx, s.outbox.hasCapacity)
}

// processBatch takes ownership of buffer. It does not block if the outbox has
// capacity and the batch has at most maxSubmissionCount requests.
func (s *stream) processBatch(buffer requestBuffer, submit func(backend.Submission)) error {
	sink := newBatchSink(s, buffer)
	defer sink.release(1)
	s.tracked.recordActivity()
	requestCount, clientID, err := inspectBatch(*buffer.data)
	if err != nil {
		return err
	}
	principal, authenticationError := s.server.options.Security.Authenticate(s.credential)
	if authenticationError != nil {
		return authenticationError
	}
	if clientID != 0 && clientID != s.subscribedClientID && principal.Role >= security.RoleReadWrite {
		s.unsubscribe()
		s.subscribedClientID, s.unsubscribe = clientID, s.server.options.Backend.Subscribe(clientID, s.outbox)
	}
	if requestCount == 0 {
		s.outbox.addPing()
		return nil
	}
	s.setTenant(principal)
	var writes []backend.Write
	admittedCount := 0
	for field := range iterateFields(*buffer.data) {
		if field.number != batchRequestsField {
			continue
		}
		if admittedCount == 0 {
			admittedCount = min(requestCount, maxSubmissionCount)
			requestCount -= admittedCount
			if err := s.outbox.admit(s.ctx, admittedCount); err != nil {
				return err
			}
		}
		if write, isWrite := s.processRequest(field.value, principal, sink.startTime, submit); isWrite {
			write.RequestID, write.ClientID = s.request.Id, clientID
			writes = append(slices.Grow(writes, admittedCount), write)
		}
		if admittedCount--; admittedCount > 0 {
			continue
		}
		s.deliverRefusals()
		if len(writes) > 0 {
			sink.referenceCount.Add(int64(len(writes)))
			submit(backend.Submission{Writes: writes, Sink: sink})
			writes = nil
		}
	}
	s.request = pb.Request{}
	return nil
}

// processRequest decodes data into s.request. It returns a valid write, and otherwise answers the
// request or starts its query.
func (s *stream) processRequest(
	data []byte, principal *security.Principal, startTime time.Time, submit func(backend.Submission),
) (write backend.Write, isWrite bool) {
	request := &s.request
	err := decodeRequest(data, request)
	switch {
	case err != nil:
	case s.forwarder != nil && (request.Commit != nil || request.Delete != nil):
		err = s.forwardWrite(request, len(data), principal)
	case request.Commit != nil || request.Delete != nil:
		write, err = prepareWrite(principal, request.Commit, request.Delete, startTime)
		if err == nil {
			err = write.SetPredecessors(request.PrecedingCommitIds)
		}
		if err == nil && !s.server.writes.TryAcquire(1) {
			err = newOverloadError("writes in progress", maxNodeWriteCount)
		}
		if err == nil {
			return write, true
		}
	default:
		err = s.startQuery(request.Id, copyQuery(request), principal, startTime, submit)
	}
	if err != nil {
		s.refusals = append(s.refusals, &pb.Response{Id: request.Id, Error: err})
	}
	return backend.Write{}, false
}

// batchSink receives the responses to the writes of one batch, whose payloads alias its buffer. One
// sink per batch gives each write its start time and releases memory without a map of request IDs.
type batchSink struct {
	stream    *stream
	buffer    requestBuffer
	startTime time.Time
	// referenceCount is the number of unanswered writes, plus 1 while the batch is being decoded.
	referenceCount atomic.Int64
}

func newBatchSink(s *stream, buffer requestBuffer) *batchSink {
	sink := &batchSink{stream: s, buffer: buffer, startTime: time.Now()}
	sink.referenceCount.Store(1)
	s.outbox.addRequestBytes(buffer.size)
	return sink
}

// Deliver implements backend.Sink.
func (b *batchSink) Deliver(batch *pb.ResponseBatch) {
	server, count := b.stream.server, len(batch.Responses)
	duration := time.Since(b.startTime).Seconds()
	for _, response := range batch.Responses {
		if isCompleted(response.Error) {
			server.metrics.streamWriteDurations.Observe(duration)
		}
		server.metrics.countError(response.Error)
	}
	b.stream.outbox.Deliver(batch)
	if count > 0 {
		server.writes.Release(int64(count))
		b.release(count)
	}
}

func (b *batchSink) release(count int) {
	if b.referenceCount.Add(-int64(count)) == 0 {
		b.buffer.release()
		b.stream.outbox.addRequestBytes(-b.buffer.size)
	}
}

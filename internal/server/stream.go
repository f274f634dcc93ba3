package server

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/backend"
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
	// maxSubmissionCount bounds the writes of one SubmitWrites call.
	maxSubmissionCount = 4096
	// heartbeatInterval separates the empty batches that a stream sends while it is not receiving. A
	// client's pings queue behind its requests, and it would otherwise take the node for dead.
	heartbeatInterval = 100 * time.Millisecond
)

// stream serves one call of Sessions.Stream with two goroutines: the receiver decodes and submits
// requests, and the call's handler sends what accumulates in the outbox.
type stream struct {
	server *Server
	call   *grpcCall
	outbox *outbox
	// queryContext ends with the call or at shutdown.
	queryContext  context.Context
	longPollCount atomic.Int32
	// responseBudgets has the stream's own budget first, so that one client cannot take the node's.
	responseBudgets []*budget

	// The receiver owns the fields below.
	subscribedClientID uint64
	unsubscribe        func()
	request            pb.Request
}

func (s *Server) serveStream(call *grpcCall, _ *security.Principal) error {
	queryContext, cancel := context.WithCancel(call.Context())
	defer cancel()
	st := &stream{
		server:          s,
		call:            call,
		outbox:          newOutbox(),
		queryContext:    queryContext,
		responseBudgets: []*budget{newBudget(4<<20, 8<<20, 24<<20), s.streamBudgets.responses},
		unsubscribe:     func() {},
	}
	defer context.AfterFunc(s.draining, func() {
		st.outbox.finish(errDraining)
		cancel()
	})()
	go func() {
		err := st.receiveBatches()
		st.unsubscribe()
		if errors.Is(err, io.EOF) {
			err = nil
		} else {
			cancel()
		}
		st.outbox.finish(err)
	}()
	return st.outbox.sendUntilFinished(call)
}

func (s *stream) receiveBatches() error {
	for {
		size, head, err := s.call.receiveHead()
		if err != nil {
			return err
		}
		s.outbox.startHeartbeats()
		buffer, err := s.call.receiveRest(s.server.streamBudgets.requests, size, head)
		if err == nil {
			err = s.processBatch(buffer)
		}
		if err == nil {
			err = s.outbox.waitForCapacity(s.call.Context())
		}
		s.outbox.stopHeartbeats()
		if err != nil {
			return err
		}
	}
}

// processBatch takes ownership of buffer.
func (s *stream) processBatch(buffer requestBuffer) error {
	sink := newBatchSink(s, buffer)
	defer sink.release(1)
	requestCount, clientID, err := inspectBatch(*buffer.data)
	if err != nil {
		return err
	}
	principal, authenticationError := s.server.options.Security.Authenticate(s.call.credential)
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
	var writes []backend.Write
	admittedCount := 0
	for field := range iterateFields(*buffer.data) {
		if field.number != batchRequestsField {
			continue
		}
		if admittedCount == 0 {
			admittedCount = min(requestCount, maxSubmissionCount)
			requestCount -= admittedCount
			if err := s.outbox.admit(s.call.Context(), admittedCount); err != nil {
				return err
			}
			writes = make([]backend.Write, 0, admittedCount)
		}
		if write, isWrite := s.processRequest(field.value, principal, sink.startTime); isWrite {
			write.RequestID, write.ClientID = s.request.Id, clientID
			writes = append(writes, write)
		}
		if admittedCount--; admittedCount == 0 && len(writes) > 0 {
			if err := s.server.writes.Acquire(s.call.Context(), int64(len(writes))); err != nil {
				return err
			}
			sink.referenceCount.Add(int64(len(writes)))
			s.server.options.Backend.SubmitWrites(writes, sink)
		}
	}
	s.request = pb.Request{}
	return nil
}

// processRequest decodes data into s.request. It returns a valid write, and otherwise answers the
// request or starts its query.
func (s *stream) processRequest(data []byte, principal *security.Principal, startTime time.Time) (write backend.Write, isWrite bool) {
	request := &s.request
	err := decodeRequest(data, request)
	switch {
	case err != nil:
	case request.Commit != nil || request.Delete != nil:
		write, err = prepareWrite(principal, request.Commit, request.Delete, startTime)
		if err == nil {
			err = write.SetPredecessors(request.PrecedingCommitIds)
		}
		if err == nil {
			return write, true
		}
	default:
		err = s.startQuery(request.Id, copyQuery(request), principal, startTime)
	}
	if err != nil {
		s.server.metrics.countError(err)
		s.outbox.Deliver(&pb.ResponseBatch{Responses: []*pb.Response{{Id: request.Id, Error: err}}})
	}
	return backend.Write{}, false
}

func (s *stream) startQuery(id uint64, query message, principal *security.Principal, startTime time.Time) *pb.Error {
	if err := admitQuery(principal, query); err != nil {
		return err
	}
	operation := getOperationLabel(query)
	isLongPoll := operation == operationLongPoll
	if isLongPoll && s.longPollCount.Load() >= maxStreamLongPollCount {
		return newOverloadError("long polls on one stream", maxStreamLongPollCount)
	}
	calls, err := s.server.acquireCall(operation)
	if err != nil {
		return err
	}
	if isLongPoll {
		s.longPollCount.Add(1)
	}
	go func() {
		memory := &reservation{budgets: s.responseBudgets}
		response, err := loadWithReservation(s.queryContext, query, memory, func(ctx context.Context) (*pb.Response, error) {
			return runQuery(ctx, s.server.options.Backend, query)
		})
		if err != nil {
			response = &pb.Response{Error: convertError(err)}
			if s.queryContext.Err() == nil {
				s.server.metrics.countError(response.Error)
			}
		}
		response.Id = id
		s.server.metrics.observeDuration(protocolStream, operation, startTime)
		if isLongPoll {
			s.longPollCount.Add(-1)
		}
		calls.Release(1)
		s.outbox.addQueryResult(queryResult{response: response, memory: memory})
	}()
	return nil
}

func runQuery(ctx context.Context, b backend.Backend, query message) (response *pb.Response, err error) {
	response = new(pb.Response)
	switch query := query.(type) {
	case *pb.ReadRequest:
		response.Read, err = deductWaitTime(b.Read)(ctx, query)
	case *pb.StatRequest:
		response.Stat, err = b.Stat(ctx, query)
	case *pb.ListPartitionRequest:
		response.ListPartition, err = b.ListPartition(ctx, query)
	case *pb.FlushPartitionRequest:
		response.FlushPartition, err = b.FlushPartition(ctx, query)
	}
	return response, err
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
		server.metrics.streamWriteDurations.Observe(duration)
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

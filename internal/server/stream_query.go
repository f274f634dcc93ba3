package server

import (
	"context"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// streamQuery is a request of a stream that is not a write. It has a goroutine while it runs, unless
// deferredReads answers it.
type streamQuery struct {
	pendingRequest
	stream    *stream
	request   message
	operation string
	timeout   time.Duration
	call      grant
	// ctx ends with the stream's queries, and for a long call also when the client cancels it.
	ctx            context.Context
	removeLongCall func()
	// read is the function for the next attempt of a read.
	read             readFunction
	snapshot         backend.Snapshot
	memory           reservation
	confirmationTime time.Duration
}

func (s *stream) startQuery(decoded *pb.Request, pending pendingRequest, submit func(backend.Submission)) *pb.Error {
	request := copyQuery(decoded)
	if err := admitQuery(pending.batch.principal, request); err != nil {
		return err
	}
	q := &streamQuery{
		pendingRequest: pending, stream: s, request: request, operation: getOperationLabel(request),
		timeout: getTimeout(decoded), memory: reservation{caller: s.getRequestCaller(decoded)}, ctx: s.queryContext,
	}
	q.sessionID = getSessionID(request) // A query outlives the buffer of its batch.
	if s.forwarder != nil && !isLongCall(q.operation) && q.operation != operationDeletePrefix {
		q.operation = operationForward
	}
	var err *pb.Error
	q.call, err = q.memory.caller.acquireCall(q.operation)
	if err != nil {
		return err
	}
	s.tracked.requestCount.Add(1)
	if isLongCall(q.operation) {
		s.outbox.longCallCount.Add(1)
		q.ctx, q.removeLongCall = s.longCalls.addCall(q.ctx, q.id)
	}
	if q.operation == operationRead {
		submit(backend.Submission{Read: request.(*pb.ReadRequest), Sink: s.server.requestPoller.newSink(q)})
	} else {
		q.read = s.server.options.Backend.Read
		go q.run()
	}
	return nil
}

// getRequestCaller returns the caller whose capacity request takes. A node forwards the requests of many tokens on one
// connection.
func (s *stream) getRequestCaller(request *pb.Request) *caller {
	if request.TokenName == "" || !s.credential.IsNode() {
		return s.caller
	}
	origin := *s.caller
	origin.token = s.server.metrics.getToken(strings.Clone(request.TokenName))
	return &origin
}

func (q *streamQuery) continueRead(result backend.Result) {
	q.snapshot = result.Snapshot
	q.read = func(ctx context.Context, _ *pb.ReadRequest) (*pb.ReadResponse, error) { return result.ReadPage(ctx) }
	q.confirmationTime = time.Since(q.batch.startTime) - q.waitTime
	// From here on the read may wait for the object store, whose outage must not delay other requests.
	q.execution.release()
	if !q.stream.server.requestPoller.reads.tryAdd(q) {
		go q.run()
	}
}

func (q *streamQuery) run() {
	s := q.stream
	ctx, cancel := context.WithDeadline(q.ctx, q.batch.startTime.Add(q.timeout))
	defer cancel()
	response, err := q.executeRequest(ctx)
	if err == nil && q.operation == operationLongPoll {
		if refusal := s.server.reauthorizeQuery(q.batch.principal, q.request); refusal != nil {
			err = refusal
		}
	}
	if err != nil {
		response = &pb.Response{Id: q.id, Error: backend.ConvertError(err)}
	}
	q.finish(response)
}

func (q *streamQuery) executeRequest(ctx context.Context) (*pb.Response, error) {
	deletion, isPrefixDelete := q.request.(*pb.DeletePrefixRequest)
	if !isPrefixDelete {
		return loadWithReservation(ctx, q.request, &q.memory, q.load)
	}
	// loadWithReservation may discard a result and repeat the request, which would lose the count of deleted sessions.
	page, err := q.stream.server.deletePrefix(ctx, q.stream.caller, deletion)
	return &pb.Response{Id: q.id, DeletePrefix: page}, err
}

func (q *streamQuery) finish(response *pb.Response) {
	s := q.stream
	if q.ctx.Err() == nil {
		report := q.newReport(q.operation, response.Error)
		report.confirmationTime, report.memoryTime = q.confirmationTime, q.memory.waitTime
		s.server.reportRequest(s.caller, report)
	}
	if isLongCall(q.operation) {
		q.removeLongCall()
		s.outbox.longCallCount.Add(-1)
	}
	q.call.release()
	s.tracked.requestCount.Add(-1)
	s.outbox.addQueryResult(queryResult{response: response, memory: &q.memory})
}

func (q *streamQuery) load(ctx context.Context) (_ *pb.Response, err error) {
	if q.stream.forwarder != nil {
		return q.forward(backend.WithTokenName(ctx, q.memory.caller.token.name))
	}
	b, response := q.stream.server.options.Backend, &pb.Response{Id: q.id}
	switch request := q.request.(type) {
	case *pb.ReadRequest:
		response.Read, err = deductWaitTime(q.read)(ctx, request)
		q.stream.server.setClusterID(response.Read)
		q.read = b.Read
	case *pb.StatRequest:
		response.Stat, err = b.Stat(ctx, request)
		q.execution.release()
	case *pb.ListPartitionRequest:
		response.ListPartition, err = q.listPartition(ctx, request)
	case *pb.FlushPartitionRequest:
		response.FlushPartition, err = b.FlushPartition(ctx, request)
	}
	return response, err
}

func (q *streamQuery) listPartition(
	ctx context.Context, request *pb.ListPartitionRequest,
) (*pb.ListPartitionResponse, error) {
	var list grant
	defer func() { list.release() }()
	acquireList := func() (err error) {
		startTime := time.Now()
		list, err = q.stream.acquireList(ctx)
		q.waitTime += time.Since(startTime)
		return err
	}
	return q.stream.server.options.Backend.ListPartition(backend.WithScanLimiter(ctx, acquireList), request)
}

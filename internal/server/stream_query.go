package server

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// streamQuery is a request of a stream that is not a write. It has a goroutine while it runs, unless
// deferredReads answers it.
type streamQuery struct {
	stream    *stream
	request   message
	operation string
	startTime time.Time
	calls     *semaphore.Weighted
	// read is the function for the next attempt of a read.
	read   backend.ReadFunction
	memory reservation
	id     uint64
}

func (s *stream) startQuery(
	id uint64, request message, principal *security.Principal, startTime time.Time, submit func(backend.Submission),
) *pb.Error {
	if err := admitQuery(principal, request); err != nil {
		return err
	}
	operation := getOperationLabel(request)
	if s.forwarder != nil && operation != operationLongPoll && operation != operationFlush {
		operation = operationForward
	}
	if operation == operationLongPoll && s.longPollCount.Load() >= maxStreamLongPollCount {
		return newOverloadError("long polls on one stream", maxStreamLongPollCount)
	}
	calls, err := s.server.acquireCall(operation)
	if err != nil {
		return err
	}
	q := &streamQuery{stream: s, id: id, request: request, operation: operation, startTime: startTime, calls: calls}
	q.memory.budgets = s.responseBudgets
	s.tracked.requestCount.Add(1)
	if operation == operationLongPoll {
		s.longPollCount.Add(1)
	}
	if operation == operationRead {
		submit(backend.Submission{Read: request.(*pb.ReadRequest), ContinueRead: q.start})
	} else {
		q.start(s.server.options.Backend.Read)
	}
	return nil
}

func (q *streamQuery) start(read backend.ReadFunction) {
	q.read = read
	if q.operation == operationRead {
		if q.stream.server.intake.reads.tryAdd(q) {
			return
		}
	}
	go q.run()
}

func (q *streamQuery) run() {
	s := q.stream
	response, err := loadWithReservation(s.queryContext, q.request, &q.memory, q.load)
	if err == nil && q.operation == operationLongPoll {
		// The token may have expired or been revoked before these messages were committed.
		if _, refusal := s.server.options.Security.Authenticate(s.credential); refusal != nil {
			err = refusal
		}
	}
	if err != nil {
		response = &pb.Response{Id: q.id, Error: convertError(err)}
		if s.queryContext.Err() == nil {
			s.server.metrics.countError(response.Error)
		}
	}
	q.finish(response)
}

func (q *streamQuery) finish(response *pb.Response) {
	s := q.stream
	s.server.metrics.observeDuration(protocolStream, q.operation, q.startTime, response.Error)
	if q.operation == operationLongPoll {
		s.longPollCount.Add(-1)
	}
	q.calls.Release(1)
	s.tracked.requestCount.Add(-1)
	s.outbox.addQueryResult(queryResult{response: response, memory: &q.memory})
}

func (q *streamQuery) load(ctx context.Context) (_ *pb.Response, err error) {
	if q.stream.forwarder != nil {
		return q.forward(ctx)
	}
	b, response := q.stream.server.options.Backend, &pb.Response{Id: q.id}
	switch request := q.request.(type) {
	case *pb.ReadRequest:
		response.Read, err = deductWaitTime(q.read)(ctx, request)
		q.read = b.Read
	case *pb.StatRequest:
		response.Stat, err = b.Stat(ctx, request)
	case *pb.ListPartitionRequest:
		gate := &q.stream.server.partitionLists
		if err := gate.enter(ctx, q.stream.tenant, q.stream.tracked, maxListDelay); err != nil {
			return nil, err
		}
		defer gate.leave()
		response.ListPartition, err = b.ListPartition(ctx, request)
	case *pb.FlushPartitionRequest:
		response.FlushPartition, err = b.FlushPartition(ctx, request)
	}
	return response, err
}

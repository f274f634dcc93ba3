package server

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/internal/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// streamQuery is a request of a stream that is not a write. It has a goroutine while it runs.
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
	if operation == operationLongPoll && s.longPollCount.Load() >= maxStreamLongPollCount {
		return newOverloadError("long polls on one stream", maxStreamLongPollCount)
	}
	calls, err := s.server.acquireCall(operation)
	if err != nil {
		return err
	}
	q := &streamQuery{stream: s, id: id, request: request, operation: operation, startTime: startTime, calls: calls}
	q.memory.budgets = s.responseBudgets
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
	go q.run()
}

func (q *streamQuery) run() {
	s := q.stream
	response, err := loadWithReservation(s.queryContext, q.request, &q.memory, q.load)
	if err != nil {
		response = &pb.Response{Id: q.id, Error: convertError(err)}
		if s.queryContext.Err() == nil {
			s.server.metrics.countError(response.Error)
		}
	}
	s.server.metrics.observeDuration(protocolStream, q.operation, q.startTime)
	if q.operation == operationLongPoll {
		s.longPollCount.Add(-1)
	}
	q.calls.Release(1)
	s.outbox.addQueryResult(queryResult{response: response, memory: &q.memory})
}

func (q *streamQuery) load(ctx context.Context) (_ *pb.Response, err error) {
	b, response := q.stream.server.options.Backend, &pb.Response{Id: q.id}
	switch request := q.request.(type) {
	case *pb.ReadRequest:
		response.Read, err = deductWaitTime(q.read)(ctx, request)
		q.read = b.Read
	case *pb.StatRequest:
		response.Stat, err = b.Stat(ctx, request)
	case *pb.ListPartitionRequest:
		response.ListPartition, err = b.ListPartition(ctx, request)
	case *pb.FlushPartitionRequest:
		response.FlushPartition, err = b.FlushPartition(ctx, request)
	}
	return response, err
}

package server

import (
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// These factors multiply the request timeout.
const (
	// A read outlasts the retries of a hanging store, about 14 s, to report STORE_UNAVAILABLE.
	readTimeoutFactor = 2
	// A flush may upload a full buffer.
	flushTimeoutFactor = 30
)

// message is a generated request or response type.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// execute runs one unary gRPC or HTTP request. The caller releases memory after it has sent the result.
func (s *Server) execute(
	ctx context.Context, protocol string, principal *security.Principal, request message, memory *reservation,
) (message, error) {
	operation, startTime := getOperationLabel(request), time.Now()
	response, err := s.executeOperation(ctx, operation, principal, request, memory)
	s.metrics.observeDuration(protocol, operation, startTime, convertError(err))
	if operation == operationLongPoll {
		if refusal := s.options.Security.Reauthenticate(principal); refusal != nil {
			return nil, refusal
		}
	}
	return response, err
}

func (s *Server) executeOperation(
	ctx context.Context, operation string, principal *security.Principal, request message, memory *reservation,
) (message, error) {
	calls, err := s.acquireCall(operation)
	if err != nil {
		return nil, err
	}
	defer calls.Release(1)
	ctx, cancel := s.newRequestContext(ctx, request)
	defer cancel()
	switch request := request.(type) {
	case *pb.CommitRequest:
		return s.executeCommit(ctx, principal, request)
	case *pb.DeleteRequest:
		return s.executeDelete(ctx, principal, request)
	}
	if err := admitQuery(principal, request); err != nil {
		return nil, err
	}
	return loadWithReservation(ctx, request, memory, func(ctx context.Context) (message, error) {
		return s.executeQuery(ctx, principal, request, memory)
	})
}

// newRequestContext applies the request's timeout. Shutdown does not wait for a long poll or a flush.
func (s *Server) newRequestContext(ctx context.Context, request message) (context.Context, context.CancelFunc) {
	timeout, endsAtShutdown := s.options.RequestTimeout, false
	switch request := request.(type) {
	case *pb.ReadRequest:
		timeout, endsAtShutdown = readTimeoutFactor*timeout+time.Duration(request.WaitMs)*time.Millisecond, request.WaitMs > 0
	case *pb.FlushRequest:
		timeout, endsAtShutdown = flushTimeoutFactor*timeout, true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	if !endsAtShutdown {
		return ctx, cancel
	}
	stop := context.AfterFunc(s.draining, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func (s *Server) executeQuery(
	ctx context.Context, principal *security.Principal, request message, memory *reservation,
) (message, error) {
	switch request := request.(type) {
	case *pb.ReadRequest:
		return queryLeader(ctx, s, request, deductWaitTime(s.options.Backend.Read), reserveBeforeTransfer(deductWaitTime(s.forwarder.Read), memory))
	case *pb.StatRequest:
		return queryLeader(ctx, s, request, s.options.Backend.Stat, s.forwarder.Stat)
	case *pb.ListRequest:
		err := s.clusterLists.enter(ctx, principal.Name, getConnection(ctx), s.options.RequestTimeout/2)
		if err != nil {
			return nil, err
		}
		defer s.clusterLists.leave()
		return forward(ctx, s, request, s.forwarder.List)
	default:
		return forward(ctx, s, request.(*pb.FlushRequest), s.forwarder.Flush)
	}
}

// deductWaitTime wraps read so that it subtracts its duration from the request's wait_ms. A long
// poll that is forwarded or repeated then waits only for the remainder.
func deductWaitTime(read backend.ReadFunction) backend.ReadFunction {
	return func(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
		if request.WaitMs == 0 {
			return read(ctx, request)
		}
		startTime := time.Now()
		response, err := read(ctx, request.CloneVT())
		request.WaitMs = uint32(max(0, int64(request.WaitMs)-time.Since(startTime).Milliseconds()))
		return response, err
	}
}

// reserveBeforeTransfer wraps a remote read so that the leader sends a large page only once memory is
// reserved for it here. Otherwise an overloaded node would spend its time on pages that it drops.
func reserveBeforeTransfer(read backend.ReadFunction, memory *reservation) backend.ReadFunction {
	return func(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
		for {
			request.SizeLimit = uint32(max(memory.size, mediumSizeLimit))
			response, err := read(ctx, request)
			requiredSize := convertError(err).GetRequiredSize()
			if requiredSize == 0 {
				return response, err
			}
			if err := memory.Reserve(int(requiredSize)); err != nil {
				return nil, err
			}
		}
	}
}

// queryLeader calls runLocally, and runRemotely if this node cannot answer.
func queryLeader[Q, R message](ctx context.Context, s *Server, request Q, runLocally, runRemotely func(context.Context, Q) (R, error)) (message, error) {
	response, err := runLocally(ctx, request)
	if err == nil || errors.Is(err, errResponseMemoryExhausted) || ctx.Err() != nil || !isForwardable(convertError(err)) {
		return response, err
	}
	return forward(ctx, s, request, runRemotely)
}

func forward[Q, R message](ctx context.Context, s *Server, request Q, runRemotely func(context.Context, Q) (R, error)) (message, error) {
	if len(s.options.GetRoutes().GetRoutes()) == 0 {
		return nil, errUninitialized
	}
	s.metrics.forwardedRequests.Inc()
	return runRemotely(ctx, request)
}

// isForwardable reports whether another attempt, on the current leader, may succeed.
func isForwardable(err *pb.Error) bool {
	switch err.GetCode() {
	case pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_UNAVAILABLE:
		return true
	case pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		return !err.IsExpired
	default:
		return false
	}
}

func (s *Server) executeCommit(ctx context.Context, principal *security.Principal, request *pb.CommitRequest) (message, error) {
	if request.CommitId == "" {
		request.CommitId = backend.NewCommitID(time.Now())
	}
	write, err := prepareWrite(principal, request, nil, time.Now())
	if err != nil {
		return nil, err
	}
	request.Messages, request.Payload = nil, write.Payload // The leader need not compress again.
	return s.executeWrite(write, request.CommitId, func() (message, error) {
		return forward(ctx, s, request, s.forwarder.Commit)
	})
}

func (s *Server) executeDelete(ctx context.Context, principal *security.Principal, request *pb.DeleteRequest) (message, error) {
	if request.CommitId == "" {
		request.CommitId = backend.NewCommitID(time.Now())
	}
	write, err := prepareWrite(principal, nil, request, time.Now())
	if err != nil {
		return nil, err
	}
	return s.executeWrite(write, request.CommitId, func() (message, error) {
		return forward(ctx, s, request, s.forwarder.Delete)
	})
}

// executeWrite submits write locally, and calls forwardWrite if this node cannot complete it.
func (s *Server) executeWrite(
	write backend.Write, commitID string, forwardWrite func() (message, error),
) (message, error) {
	response := s.submitWrite(write)
	switch {
	case response.Commit != nil:
		return response.Commit, nil
	case response.Delete != nil:
		return response.Delete, nil
	case !isForwardable(response.Error):
		return nil, response.Error
	}
	result, err := forwardWrite()
	if err == nil || response.Error.Code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		return result, err
	}
	// The retry's error says nothing about the local attempt.
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the change may have taken effect; retry with commit_id %q: %s; a retry failed with %v", commitID, response.Error.Message, err)
}

// responseSink receives the response to one write.
type responseSink struct {
	responses chan *pb.Response
}

// Deliver implements backend.Sink.
func (s *responseSink) Deliver(batch *pb.ResponseBatch) {
	for _, response := range batch.Responses {
		s.responses <- response
	}
}

// submitWrite waits for the response even if the client has left, so that the write stays within the
// bounds on calls and memory while the backend holds it.
func (s *Server) submitWrite(write backend.Write) *pb.Response {
	sink := &responseSink{responses: make(chan *pb.Response, 1)}
	s.options.Backend.Submit(backend.Submission{Writes: []backend.Write{write}, Sink: sink})
	select {
	case response := <-sink.responses:
		return response
	case <-time.After(s.options.RequestTimeout):
		return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the write was not acknowledged within %s", s.options.RequestTimeout)}
	}
}

package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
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

type message = backend.Message

// execute runs one unary gRPC or HTTP request. The caller releases memory after it has sent the result.
func (s *Server) execute(
	ctx context.Context, principal *security.Principal, request message, memory *reservation,
) (message, error) {
	startTime := time.Now()
	report := requestReport{
		operation: getOperationLabel(request), sessionID: getSessionID(request), size: request.SizeVT(),
	}
	commit, _ := request.(*pb.CommitRequest)
	deletion, _ := request.(*pb.DeleteRequest)
	report.removal = getRemoval(commit, deletion)
	response, err := s.executeOperation(ctx, &report, principal, request, memory)
	if report.operation == operationLongPoll {
		if refusal := s.reauthorizeQuery(principal, request); refusal != nil {
			response, err = nil, refusal
		}
	}
	report.err, report.duration, report.memoryTime = backend.ConvertError(err), time.Since(startTime), memory.waitTime
	if ctx.Err() == nil || report.operation == operationWrite {
		s.reportRequest(memory.caller, report)
	}
	if err != nil {
		return nil, reportedError{report.err}
	}
	return response, nil
}

func (s *Server) executeOperation(
	ctx context.Context, report *requestReport, principal *security.Principal, request message, memory *reservation,
) (message, error) {
	call, refusal := memory.caller.acquireCall(report.operation)
	if refusal != nil {
		return nil, refusal
	}
	defer call.release()
	ctx, cancel := s.newRequestContext(ctx, request)
	defer cancel()
	startTime := time.Now()
	execution, err := s.acquireExecution(ctx, memory.caller, report)
	report.queueTime = time.Since(startTime)
	if err != nil {
		return nil, err
	}
	defer execution.release()
	// principal dates from the headers, which a client can send minutes before the body.
	principal, refusal = s.options.Security.Reauthenticate(principal)
	if refusal != nil {
		return nil, refusal
	}
	switch request := request.(type) {
	case *pb.CommitRequest:
		return s.executeCommit(ctx, memory.caller, principal, request)
	case *pb.DeleteRequest:
		return s.executeDelete(ctx, memory.caller, principal, request)
	case *pb.WatchTicketRequest:
		return s.issueWatchTicket(principal, request)
	}
	if err := admitQuery(principal, request); err != nil {
		return nil, err
	}
	if deletion, isPrefixDelete := request.(*pb.DeletePrefixRequest); isPrefixDelete {
		return s.deletePrefix(ctx, memory.caller, deletion)
	}
	return loadWithReservation(ctx, request, memory, func(ctx context.Context) (message, error) {
		return s.executeQuery(backend.WithTokenName(ctx, principal.Name), request, memory)
	})
}

// reauthorizeQuery checks request against the current rights of principal. A long poll's token may have lost its
// access before the returned messages were committed.
func (s *Server) reauthorizeQuery(principal *security.Principal, request message) *pb.Error {
	current, err := s.options.Security.Reauthenticate(principal)
	if err != nil {
		return err
	}
	return admitQuery(current, request)
}

// acquireExecution waits until the request of report may run. A read or a flush takes no capacity, because it
// may wait for the object store, whose outage must not delay other requests.
func (s *Server) acquireExecution(ctx context.Context, c *caller, report *requestReport) (grant, error) {
	switch report.operation {
	case operationList:
		return c.acquireList(ctx)
	case operationWrite, operationStat:
		return c.resources.execution.acquire(ctx, admission.Request{
			Key:  c.getPartitionKey(s.options.GetRoutes(), report.sessionID),
			Cost: admission.GetExecutionCost(report.size),
			Size: waitingRequestSize,
		})
	default:
		return grant{}, nil
	}
}

// newRequestContext applies a default timeout unless the caller has a deadline. Shutdown does not wait for a
// long poll or a flush.
func (s *Server) newRequestContext(ctx context.Context, request message) (context.Context, context.CancelFunc) {
	timeout, endsAtShutdown := s.options.RequestTimeout, false
	switch request := request.(type) {
	case *pb.ReadRequest:
		timeout, endsAtShutdown = readTimeoutFactor*timeout+
			time.Duration(request.WaitMs)*time.Millisecond, request.WaitMs > 0
	case *pb.FlushRequest:
		timeout, endsAtShutdown = flushTimeoutFactor*timeout, true
	}
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = maxRequestTimeout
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

func (s *Server) executeQuery(ctx context.Context, request message, memory *reservation) (message, error) {
	switch request := request.(type) {
	case *pb.ReadRequest:
		return queryLeader(ctx, s, request, deductWaitTime(s.readLocalPage),
			reserveBeforeTransfer(deductWaitTime(s.forwarder.Read), memory))
	case *pb.StatRequest:
		return queryLeader(ctx, s, request, s.options.Backend.Stat, s.forwarder.Stat)
	case *pb.ListRequest:
		return forward(ctx, s, request, s.listSessions)
	default:
		return forward(ctx, s, request.(*pb.FlushRequest), s.forwarder.Flush)
	}
}

// deductWaitTime wraps read so that it subtracts its duration from the request's wait_ms. A long
// poll that is forwarded or repeated then waits only for the remainder.
func deductWaitTime(read readFunction) readFunction {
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
func reserveBeforeTransfer(read readFunction, memory *reservation) readFunction {
	return func(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
		for {
			request.SizeLimit = uint32(max(memory.size, mediumSizeLimit))
			if memory.limit > 0 {
				request.SizeLimit = min(request.SizeLimit, uint32(memory.limit))
			}
			response, err := read(ctx, request)
			requiredSize := int(backend.ConvertError(err).GetRequiredSize())
			if requiredSize == 0 {
				return response, err
			}
			// requiredSize can include unrequested commits. The page is known only to exceed the limit.
			if err := memory.Reserve(requiredSize, int(request.SizeLimit)+1); err != nil {
				return nil, err
			}
		}
	}
}

// queryLeader calls runLocally, and runRemotely if this node cannot answer.
func queryLeader[Q, R message](
	ctx context.Context, s *Server, request Q, runLocally, runRemotely func(context.Context, Q) (R, error),
) (message, error) {
	response, err := runLocally(ctx, request)
	if err == nil || errors.Is(err, errResponseMemoryExhausted) || !isForwardable(backend.ConvertError(err)) {
		return response, err
	}
	if ctx.Err() != nil {
		// err may be NOT_LEADER, which only the clients of a stream understand.
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", backend.ConvertError(err).Message)
	}
	return forward(ctx, s, request, runRemotely)
}

func forward[Q, R message](
	ctx context.Context, s *Server, request Q, runRemotely func(context.Context, Q) (R, error),
) (message, error) {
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

func (s *Server) executeCommit(
	ctx context.Context, c *caller, principal *security.Principal, request *pb.CommitRequest,
) (message, error) {
	if request.CommitId == "" {
		return s.executeWithGeneratedID(ctx, func(ctx context.Context, commitID string) (message, error) {
			request.CommitId = commitID
			return s.executeCommit(ctx, c, principal, request)
		})
	}
	write, err := prepareWrite(principal, request, nil)
	if err != nil {
		return nil, err
	}
	request.Messages, request.Payload = nil, write.Payload // The leader need not compress again.
	return s.executeWrite(ctx, c, write, request.CommitId, func(ctx context.Context) (message, error) {
		return forward(ctx, s, request, s.forwarder.Commit)
	})
}

// chargeBodyToPartition precedes the forwarding of a write, which holds its body during all retries. A partition
// without a leader gets only its part of the request memory, so that writes to other partitions are still received.
// cancel ends ctx, the context of the forwarding.
func (s *Server) chargeBodyToPartition(ctx context.Context, cancel func(), c *caller, sessionID string) *pb.Error {
	partition := c.getPartitionKey(s.options.GetRoutes(), sessionID).Group
	if c.requestMemory.tryMoveToGroup(partition) {
		return nil
	}
	if client.IsLeaderMissing(s.forwarder, sessionID) {
		return c.requestMemory.limiter.refusal
	}
	c.requestMemory.moveToGroup(partition)
	go s.cancelWithoutLeader(ctx, cancel, sessionID)
	return nil
}

// cancelWithoutLeader calls cancel if two consecutive checks find no leader for sessionID. It returns when ctx ends.
func (s *Server) cancelWithoutLeader(ctx context.Context, cancel func(), sessionID string) {
	const checkInterval = time.Second // An ordinary failover is shorter.
	for wasMissing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(checkInterval):
		}
		isMissing := client.IsLeaderMissing(s.forwarder, sessionID)
		if wasMissing && isMissing {
			cancel()
		}
		wasMissing = isMissing
	}
}

func (s *Server) executeDelete(
	ctx context.Context, c *caller, principal *security.Principal, request *pb.DeleteRequest,
) (message, error) {
	if request.CommitId == "" {
		return s.executeWithGeneratedID(ctx, func(ctx context.Context, commitID string) (message, error) {
			request.CommitId = commitID
			return s.executeDelete(ctx, c, principal, request)
		})
	}
	write, err := prepareWrite(principal, nil, request)
	if err != nil {
		return nil, err
	}
	return s.executeWrite(ctx, c, write, request.CommitId, func(ctx context.Context) (message, error) {
		return forward(ctx, s, request, s.forwarder.Delete)
	})
}

// executeWrite submits write locally, and calls forwardWrite if this node cannot complete it.
func (s *Server) executeWrite(
	ctx context.Context, c *caller, write backend.Write, commitID string,
	forwardWrite func(context.Context) (message, error),
) (message, error) {
	deadline, _ := ctx.Deadline()
	write.FirstSendTime = cmp.Or(backend.GetFirstSendTime(ctx), time.Now())
	response := s.submitWrite(write, time.Until(deadline))
	switch {
	case response.Commit != nil:
		return response.Commit, nil
	case response.Delete != nil:
		return response.Delete, nil
	case !isForwardable(response.Error):
		return nil, response.Error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	refusal := s.chargeBodyToPartition(ctx, cancel, c, write.SessionID)
	if response.Error.Code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		if refusal != nil {
			return nil, refusal
		}
		return forwardWrite(ctx)
	}
	result, err := forwardWrite(backend.WithFirstSendTime(ctx, write.FirstSendTime))
	if err == nil {
		return result, nil
	}
	// The retry's error says nothing about the local attempt.
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the change may have taken effect; retry with commit_id %q: %s; a retry failed with %v",
		commitID, response.Error.Message, err)
}

// submitWrite waits for the response even if the client has left, so that the write stays within the
// bounds on calls and memory while the backend holds it.
func (s *Server) submitWrite(write backend.Write, timeout time.Duration) *pb.Response {
	queue := backend.NewResultQueue(sched.NewSystemRuntime())
	s.options.Backend.Submit(backend.Submission{Writes: []backend.Write{write}, Sink: backend.Sink{Queue: queue}})
	if results := queue.Take(context.Background(), max(0, timeout)); len(results) > 0 {
		return results[0].Response
	}
	return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the write was not acknowledged within %s", timeout.Round(time.Millisecond))}
}

package frontend

import (
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// request is what the pipeline remembers of an unanswered request. The stages receive a pointer that is valid only
// during their call, and one that leaves the request unanswered copies it. So a write needs no allocation of its own.
type request struct {
	caller *Caller
	// token is charged the capacity. It differs from the caller's if a node forwards the requests of many tokens.
	token     *report.Token
	principal *security.Principal
	id        uint64
	// batch, unless nil, has the buffer that sessionID and the request's content alias.
	batch     *receivedBatch
	sessionID string
	size      int
	// label is the operation in the metrics, and removal the result of report.GetRemoval.
	label, removal string
	// startTime is on the monotonic clock of the runtime.
	startTime, timeout, queueTime time.Duration
	execution                     capacity.Grant
}

// requestContent is the part of a request that is needed only until its start.
type requestContent struct {
	operation message
	// envelope has operation, and encoded is its encoding. Both are nil for a Call.
	envelope *pb.Request
	encoded  []byte
	// firstSendTime is backend.Write.FirstSendTime.
	firstSendTime time.Time
}

// admit adds r to run if it can execute now. Otherwise it makes r wait, or refuses it.
func (r *request) admit(run *requestRun, content requestContent) {
	c, execution := r.caller, r.caller.hop.Execution
	if !r.needsExecutionCapacity() {
		r.start(run, content)
		return
	}
	if c.inputLag >= (admission.Request{Timeout: r.timeout}).GetMaxWaitTime() {
		run.refuseRequest(r, execution.EarlyRefusal)
		return
	}
	// A write must not overtake one that waits. So while any does, the caller's requests pass through the queue,
	// and are grouped by the same partition map.
	hasWaitingRequests := c.waitingCount.Load() > 0
	if !hasWaitingRequests {
		c.routes = c.pipeline.Options.GetRoutes()
	}
	key := admission.Key{Token: r.token.Name, Group: getPartitionGroup(c.routes, r.sessionID), Client: c.queueClient}
	queued := admission.Request{Key: key, Cost: admission.GetExecutionCost(r.size), Size: capacity.WaitingRequestSize}
	if commit, _ := content.operation.(*pb.CommitRequest); commit.GetSequence() != 0 {
		queued.Cost = admission.GetSequencedCost(r.size)
	}
	if !hasWaitingRequests {
		c.lastWaitTime.Store(0)
		r.execution, _ = execution.TryAcquire(key, queued.Cost)
	}
	if r.execution.IsHeld() {
		r.start(run, content)
		return
	}
	queued.Timeout = r.timeout - c.estimateTransitTime(r.timeout)
	refusal := execution.CheckQueue(queued)
	// All tokens share the passes over the sockets, so their lag refuses no request that has found capacity.
	if r.isInputTooLate() {
		refusal = execution.EarlyRefusal
	}
	if refusal != nil {
		run.refuseRequest(r, refusal)
		return
	}
	run.submitWrites() // The dispatcher could otherwise submit this request before them.
	c.source.queueRequest(run, r, content, queued)
}

// needsExecutionCapacity is false for a request that may wait for a commit or for the object store, as a gateway's
// read does. A list has its own pool.
func (r *request) needsExecutionCapacity() bool {
	isShortQuery := r.label == report.OperationRead || r.label == report.OperationStat
	return r.sessionID != "" && (r.label == report.OperationWrite || isShortQuery && !r.caller.isGateway())
}

// start authorizes and validates an admitted request, and executes or refuses it.
func (r *request) start(run *requestRun, content requestContent) {
	var err *pb.Error
	// A token may be revoked while its request waits. That of a Call dates from the headers, which a client can send
	// minutes before the body.
	if r.queueTime > 0 || r.caller.isCall() {
		r.principal, err = r.caller.pipeline.Options.Security.Reauthenticate(r.principal)
	}
	switch {
	case err != nil:
	case r.label == report.OperationWrite:
		err = r.startWrite(run, content)
	default:
		err = r.startQuery(run, content)
	}
	if err != nil {
		run.refuseRequest(r, err)
	}
}

// finish ends a write, or a request that is refused before its start, and queues response.
func (r *request) finish(response *pb.Response) { r.finishWithTimes(response, backend.WriteTimes{}) }

func (r *request) finishWithTimes(response *pb.Response, times backend.WriteTimes) {
	if r.execution.ReleaseWrite(r.caller.queueClient, r.timeout) {
		response.WithholdsCredit = true // A gateway also passes on that of the leader.
		r.token.CountWithheldCredit()
	}
	record := r.newReport(response.Error)
	record.StartTime, record.WriteTimes = r.startTime, times
	r.caller.pipeline.Reporter.RecordRequest(&r.caller.origin, record)
	response.Id = r.id
	r.caller.source.addResponse(response)
}

func (r *request) newReport(err *pb.Error) report.Request {
	return report.Request{
		Operation: r.label, SessionID: r.sessionID, Size: r.size, Removal: r.removal, Err: err,
		Duration: r.getAge(), QueueTime: r.queueTime,
	}
}

func (r *request) getAge() time.Duration { return r.caller.pipeline.runtime.Elapsed() - r.startTime }

func (r *request) getRemainingTime() time.Duration { return max(0, r.timeout-r.getAge()) }

// getOperationLabel returns the operation label of a request message.
func getOperationLabel(request any) string {
	switch request := request.(type) {
	case *pb.ReadRequest:
		if request.WaitMs > 0 || request.PushCredit > 0 {
			return report.OperationLongPoll
		}
		return report.OperationRead
	case *pb.WatchPrefixRequest, *pb.ListChangesRequest:
		return report.OperationLongPoll
	case *pb.StatRequest:
		return report.OperationStat
	case *pb.ListRequest, *pb.ListPartitionRequest:
		return report.OperationList
	case *pb.FlushRequest, *pb.FlushPartitionRequest:
		return report.OperationFlush
	case *pb.DeletePrefixRequest:
		return report.OperationDeletePrefix
	case *pb.WatchTicketRequest:
		return report.OperationWatchTicket
	default:
		return report.OperationWrite
	}
}

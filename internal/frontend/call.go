package frontend

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Call is one request of HTTP or unary gRPC, and the memory that it holds. Its client knows no leaders, so the node
// forwards and retries the request. One task uses a Call.
type Call struct {
	Caller
	// Body holds the encoded request, if there is one. The transport sets it, and Execute releases it.
	Body Buffer

	request request
	content requestContent
	// hasClockBasedID is set while the commit ID is one that this node has generated with its own clock.
	hasClockBasedID bool
	// watchers is set by Subscribe.
	watchers *watcherGroup
	// query is nil until the start of a request that is not a write.
	query      *query
	isAnswered bool
	result     message
	err        *pb.Error
}

// StartCall returns a Call that is charged to principal and connection. The caller must call Close.
func (p *Pipeline) StartCall(protocol string, connection Connection, principal *security.Principal) *Call {
	c, token := new(Call), p.Reporter.GetToken(principal.Name)
	c.Caller = Caller{
		pipeline: p, source: c, origin: report.Origin{Protocol: protocol, Token: token, Connection: connection},
		connection: connection, queueClient: connection, hop: p.Limiter.Entry, forwarder: p.routers.entry,
		results: backend.NewResultQueue(p.runtime),
	}
	c.request = request{caller: &c.Caller, token: token, principal: principal}
	return c
}

// Execute passes operation through the pipeline, and may modify it. The memory of the result stays reserved until
// Close. An error is a report.RecordedError. Execute is called at most once.
func (c *Call) Execute(ctx context.Context, operation backend.Message) (backend.Message, error) {
	defer c.Body.Release()
	p, r := c.pipeline, &c.request
	c.ctx, c.queryContext = ctx, ctx
	c.content = requestContent{operation: operation, firstSendTime: p.runtime.Now()}
	r.label, r.sessionID, r.size = getOperationLabel(operation), getSessionID(operation), operation.SizeVT()
	r.startTime, r.timeout = p.runtime.Elapsed(), c.getTimeout()
	if report.IsLongCall(r.label) {
		var cancel context.CancelFunc
		c.queryContext, cancel = context.WithCancel(ctx)
		defer cancel()
		defer p.drainHooks.addHook(cancel)()
	}
	if commitID := findCommitID(operation); commitID != nil && *commitID == "" {
		*commitID, c.hasClockBasedID = p.newCommitID(p.runtime.Now()), true
	}
	run := requestRun{caller: &c.Caller, expectedCount: 1}
	if task, refusal := r.acquireTask(); refusal != nil {
		run.refuseRequest(r, refusal)
	} else {
		defer task.Release()
		r.admit(&run, c.content)
	}
	for run.submitWrites(); !c.isAnswered; run.submitWrites() {
		if c.query != nil {
			c.query.setConfirmation(c.waitForSnapshot())
			c.query.continueRead()
		} else {
			c.continueWrite(&run, c.waitForWrite())
		}
	}
	if c.err != nil {
		return nil, report.RecordedError{Cause: c.err}
	}
	return c.result, nil
}

// Close releases the memory of the request and of the result.
func (c *Call) Close() {
	c.Body.Release()
	if c.query != nil {
		c.query.memory.release()
	}
	if c.watchers != nil {
		c.pipeline.watchers.leaveGroup(c.watchers, c.connection)
		c.watchers = nil
	}
}

// getTimeout returns a default unless the client has a timeout.
func (c *Call) getTimeout() time.Duration {
	if remainingTime, hasTimeout := sched.GetRemainingTime(c.ctx, c.pipeline.runtime); hasTimeout {
		return min(remainingTime, timeouts.MaxRequest)
	}
	timeout := c.pipeline.Options.RequestTimeout
	switch operation := c.content.operation.(type) {
	case *pb.ReadRequest:
		return timeouts.ServerReadFactor*timeout + time.Duration(operation.WaitMs)*time.Millisecond
	case *pb.FlushRequest:
		return timeouts.ServerFlushFactor * timeout
	}
	return timeout
}

// acquireTask admits a request that takes a task. It does not wait, because waiting would take one too.
func (r *request) acquireTask() (capacity.Grant, *pb.Error) {
	calls := r.caller.hop.Calls
	task, isAdmitted := calls.TryAcquire(admission.Key{Token: r.token.Name, Group: r.label}, 1)
	if !isAdmitted {
		return capacity.Grant{}, calls.Refusal
	}
	return task, nil
}

// waitForSnapshot waits even if the client has left, because only reading the snapshot releases it. The backend
// answers in bounded time.
func (c *Call) waitForSnapshot() backend.Result {
	if results := c.results.Take(c.pipeline.ctx, sched.NoTimeout); len(results) > 0 {
		return results[0]
	}
	return backend.Result{Owner: c.query, Response: &pb.Response{Error: ErrDraining}}
}

// waitForWrite waits even if the client has left, so that the write stays within the bounds on calls and memory while
// the backend holds it.
func (c *Call) waitForWrite() backend.Result {
	if results := c.results.Take(c.pipeline.ctx, c.request.getRemainingTime()); len(results) > 0 {
		return results[0]
	}
	return backend.Result{Response: &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		"the write was not acknowledged within %s", c.request.getAge().Round(time.Millisecond))}}
}

func (c *Call) queueRequest(run *requestRun, r *request, content requestContent, queued admission.Request) {
	execution, err := c.hop.Execution.WaitForGrant(c.ctx, queued)
	r.execution, r.queueTime = execution, r.getAge()
	if err != nil {
		run.refuseRequest(r, backend.ConvertError(err))
	} else {
		r.start(run, content)
	}
}

func (c *Call) addQuery(q *query) *pb.Error {
	c.query, q.memory.watchers = q, c.watchers
	return nil
}

func (c *Call) runQuery(q *query) { q.run() }

func (c *Call) finishQuery(_ *query, result message, err *pb.Error) {
	c.isAnswered, c.result, c.err = true, result, err
}

func (c *Call) addResponse(response *pb.Response) {
	c.isAnswered, c.result, c.err = true, getResult(response), response.Error
}

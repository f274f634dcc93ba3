package frontend

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/prefixdelete"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// query is a request other than a commit or the delete of one session. It has a task while it runs, unless it is a
// read that a task of Pipeline.senders answers from memory.
type query struct {
	request
	operation message
	// ctx ends with the caller's queries, and for a long call also when the client cancels it.
	ctx context.Context
	// Stream.addQuery sets task and, for a long call, removeLongCall.
	task           capacity.Grant
	removeLongCall func()
	memory         reservation
	// confirmation is the backend's answer to the submission of a read, until the first attempt uses it.
	confirmation     backend.Result
	confirmationTime time.Duration
	// subscribing is nil unless the query starts a subscription.
	subscribing *subscribingState
}

// isRelayed reports whether q goes to the leader through a router, even if this node leads.
func (q *query) isRelayed() bool {
	return q.caller.isGateway() || q.subscribing != nil && q.caller.isCall()
}

func (r *request) startQuery(run *requestRun, content requestContent) *pb.Error {
	c, operation := r.caller, content.operation
	if content.envelope != nil {
		operation = copyQuery(content.envelope) // A query outlives the buffer of its batch.
	}
	if err := checkQuery(r.principal, operation); err != nil {
		return err
	}
	q := &query{request: *r, operation: operation, ctx: c.queryContext}
	q.batch, q.sessionID = nil, getSessionID(operation)
	read, isRead := operation.(*pb.ReadRequest)
	q.memory = reservation{caller: c, tokenName: r.token.Name, limit: int(read.GetSizeLimit())}
	if c.isGateway() && !report.IsLongCall(q.label) && q.label != report.OperationDeletePrefix {
		q.label = report.OperationForward
	}
	if getPushCredit(operation) > 0 {
		if err := c.source.addSubscription(q); err != nil {
			return err
		}
	}
	if err := c.source.addQuery(q); err != nil {
		return err
	}
	if isRead && !q.isRelayed() {
		run.submit(backend.Submission{Read: read}, q)
	} else {
		c.source.runQuery(q)
	}
	return nil
}

// setConfirmation takes the backend's answer to the submission of a read. continueRead follows.
func (q *query) setConfirmation(confirmation backend.Result) {
	q.confirmation, q.confirmationTime = confirmation, q.getAge()-q.queueTime
}

// continueRead may read a small page on the calling task. A Call has its own task, which may also forward.
func (q *query) continueRead() {
	// From here on the read may wait for the object store, whose outage must not delay other requests.
	q.execution.Release()
	if q.caller.isCall() || !q.tryFinishRead() {
		q.caller.source.runQuery(q)
	}
}

// tryFinishRead does not block, and does not forward.
func (q *query) tryFinishRead() (isFinished bool) {
	if q.confirmation.Snapshot == nil {
		q.finish(nil, q.confirmation.Response.Error)
		return true
	}
	page := q.confirmation.Snapshot.TryReadPage(backend.WithReadReservation(q.ctx, &q.memory))
	if page == nil {
		return false
	}
	q.confirmation = backend.Result{}
	if size := page.SizeVT(); q.memory.Reserve(size, size) != nil {
		return false
	}
	q.finish(q.completePage(page), nil)
	return true
}

func (q *query) run() {
	ctx, cancel := sched.WithTimeout(q.ctx, q.caller.pipeline.runtime, q.getRemainingTime())
	defer cancel()
	result, err := q.execute(backend.WithTokenName(ctx, q.token.Name))
	q.finish(result, backend.ConvertError(err))
}

func (q *query) execute(ctx context.Context) (message, error) {
	switch operation := q.operation.(type) {
	case *pb.WatchTicketRequest:
		return q.issueWatchTicket(operation)
	case *pb.DeletePrefixRequest:
		// reservation.loadResult may discard a result and repeat the request, which would lose the counts.
		return q.deletePrefix(ctx, operation)
	default:
		return q.memory.loadResult(ctx, q.runAttempt)
	}
}

// finish replaces request.finish. It does not record a query whose client has left.
func (q *query) finish(result message, err *pb.Error) {
	if q.label == report.OperationLongPoll {
		err = cmp.Or(q.reauthorize(), err)
	}
	q.execution.Release()
	if q.ctx.Err() == nil {
		record := q.newReport(err)
		record.ConfirmationTime, record.MemoryTime = q.confirmationTime, q.memory.waitTime
		q.caller.pipeline.Reporter.RecordRequest(&q.caller.origin, record)
	}
	q.caller.source.finishQuery(q, result, err)
}

// runAttempt decides which node answers q.
func (q *query) runAttempt(ctx context.Context) (message, error) {
	c := q.caller
	switch operation := q.operation.(type) {
	case *pb.ListRequest, *pb.FlushRequest:
		return q.forward(ctx) // The router asks each partition.
	case *pb.WatchPrefixRequest:
		return q.watchPrefix(ctx, operation)
	}
	if q.isRelayed() {
		return q.forward(ctx)
	}
	result, err := q.queryBackend(ctx)
	q.execution.Release()
	if c.forwarder == nil || errors.Is(err, errResponseMemoryExhausted) || !isForwardable(backend.ConvertError(err)) {
		return result, err
	}
	if ctx.Err() != nil {
		// err may be NOT_LEADER, which only the clients of a stream understand.
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", backend.ConvertError(err).Message)
	}
	return q.forward(ctx)
}

func (q *query) queryBackend(ctx context.Context) (message, error) {
	local := q.caller.pipeline.Options.Backend
	switch operation := q.operation.(type) {
	case *pb.ReadRequest:
		page, err := q.readPage(ctx)
		return q.completePage(page), err
	case *pb.StatRequest:
		return local.Stat(ctx, operation)
	case *pb.ListPartitionRequest, *pb.ListChangesRequest:
		var list capacity.Grant
		defer list.Release()
		acquireScan := func() (err error) {
			list, err = q.acquireList(ctx)
			return err
		}
		scanContext := backend.WithScanLimiter(ctx, acquireScan)
		if changes, isChanges := operation.(*pb.ListChangesRequest); isChanges {
			return local.ListChanges(scanContext, changes)
		}
		return local.ListPartition(scanContext, operation.(*pb.ListPartitionRequest))
	default:
		return local.FlushPartition(ctx, operation.(*pb.FlushPartitionRequest))
	}
}

// readPage takes a new snapshot if an earlier attempt has released the first one to wait for memory.
func (q *query) readPage(ctx context.Context) (*pb.ReadResponse, error) {
	confirmation := q.confirmation
	if confirmation.Owner == nil {
		return q.caller.pipeline.Options.Backend.Read(ctx, q.newReadAttempt())
	}
	q.confirmation = backend.Result{}
	return confirmation.ReadPage(ctx)
}

// newReadAttempt returns a copy of the read, so that a long poll that is forwarded or repeated waits only for the
// remainder of its wait_ms.
func (q *query) newReadAttempt() *pb.ReadRequest {
	read := q.operation.(*pb.ReadRequest).CloneVT()
	read.WaitMs = uint32(max(0, int64(read.WaitMs)-q.getAge().Milliseconds()))
	return read
}

// completePage takes a page of the backend, which is nil after an error.
func (q *query) completePage(page *pb.ReadResponse) *pb.ReadResponse {
	switch {
	case page == nil:
	case page.Version == 0 && q.subscribing != nil:
		q.subscribing.missingVersion, page.KnownVersion = page.KnownVersion, 0
	default:
		page.ClusterId = q.caller.pipeline.Options.GetRoutes().GetClusterId()
	}
	return page
}

// getConnectionKey differs from Caller.GetConnectionKey if another node has forwarded q.
func (q *query) getConnectionKey() admission.Key {
	return admission.Key{Token: q.token.Name, Group: q.caller.connection}
}

func (q *query) acquireList(ctx context.Context) (capacity.Grant, error) {
	return q.waitForPool(ctx, q.caller.hop.Lists, capacity.WaitingRequestSize)
}

func (q *query) waitForPool(ctx context.Context, pool *capacity.Pool, size int) (capacity.Grant, error) {
	previousAge := q.getAge()
	defer func() { q.queueTime += q.getAge() - previousAge }()
	return pool.Acquire(ctx, admission.Request{Key: q.getConnectionKey(), Cost: 1, Size: size})
}

// deletePrefix does not require that the node leads a partition.
func (q *query) deletePrefix(ctx context.Context, request *pb.DeletePrefixRequest) (message, error) {
	p := q.caller.pipeline
	routes := p.Options.GetRoutes()
	if len(routes.GetRoutes()) == 0 {
		return nil, errUninitialized
	}
	page, err := q.waitForPool(ctx, p.Limiter.PrefixDeletes, capacity.WaitingRequestSize+q.size)
	if err != nil {
		return nil, err
	}
	defer page.Release()
	response, err := prefixdelete.DeletePage(ctx, p.runtime, p.routers.entry, routes.GetClusterId(), request)
	p.Reporter.RecordPrefixDelete(&q.caller.origin, request, response, err)
	return response, err
}

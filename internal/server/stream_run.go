package server

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// receivedBatch is an encoded RequestBatch. Its unanswered writes alias the buffer. A request with its own data
// holds no reference, and may use only the other fields.
type receivedBatch struct {
	buffer         requestBuffer
	size           int
	startTime      time.Time
	principal      *security.Principal
	referenceCount atomic.Int64
}

func (b *receivedBatch) retain() { b.referenceCount.Add(1) }

func (b *receivedBatch) release() {
	if b.referenceCount.Add(-1) == 0 {
		b.buffer.release()
		b.buffer = requestBuffer{}
	}
}

// pendingRequest is what a stream remembers of an unanswered request.
type pendingRequest struct {
	id        uint64
	batch     *receivedBatch
	sessionID string
	size      int
	execution grant
	waitTime  time.Duration
	removal   string
	// Unless hasOwnData is set, the request and sessionID alias the buffer of batch.
	hasOwnData bool
}

func (p *pendingRequest) retainData() {
	if !p.hasOwnData {
		p.batch.retain()
	}
}

func (p *pendingRequest) releaseData() {
	if !p.hasOwnData {
		p.batch.release()
	}
}

func (p *pendingRequest) newReport(operation string, err *pb.Error) requestReport {
	return requestReport{
		operation: operation, sessionID: p.sessionID, size: p.size, removal: p.removal, err: err,
		duration: time.Since(p.batch.startTime), queueTime: p.waitTime,
	}
}

// requestRun starts consecutive requests of one stream, so that their writes form one submission and their
// refusals one batch. It belongs to the stream's receiver or to a dispatcher.
type requestRun struct {
	stream *stream
	submit func(backend.Submission)
	// expectedCount is the capacity for writes, and resumedCount counts the requests that a dispatcher has added.
	expectedCount int
	resumedCount  int64

	writes   []backend.Write
	sink     *writeSink
	refusals []*pb.Response
}

// startRequest validates request, and starts or refuses it.
func (r *requestRun) startRequest(request *pb.Request, pending pendingRequest) {
	var err *pb.Error
	pending.removal = getRemoval(request.Commit, request.Delete)
	switch {
	case request.Commit == nil && request.Delete == nil:
		err = r.stream.startQuery(request, pending, r.submit)
	case r.stream.forwarder != nil:
		err = r.stream.forwardWrite(request, pending)
	default:
		err = r.addWrite(request, pending)
	}
	if err != nil {
		r.refuseRequest(pending, getOperationLabel(getOperation(request)), err)
	}
}

func (r *requestRun) addWrite(request *pb.Request, pending pendingRequest) *pb.Error {
	batch := pending.batch
	write, err := prepareWrite(batch.principal, request.Commit, request.Delete)
	if err == nil {
		err = write.SetPredecessors(request.PrecedingCommitIds)
	}
	if err == nil {
		write.FirstSendTime, err = r.stream.getFirstSendTime(request.Age, batch.startTime, batch.size)
	}
	if err != nil {
		return err
	}
	write.RequestID, write.ClientKey = request.Id, r.stream.clientKey
	if r.sink == nil {
		r.writes = make([]backend.Write, 0, r.expectedCount)
		r.sink = &writeSink{stream: r.stream}
		r.sink.writes = slices.Grow(r.sink.initialWrites[:0], r.expectedCount)
	}
	pending.retainData()
	r.writes = append(r.writes, write)
	r.sink.writes = append(r.sink.writes, pending)
	return nil
}

func (r *requestRun) refuseRequest(pending pendingRequest, operation string, err *pb.Error) {
	pending.execution.release()
	r.stream.server.reportRequest(r.stream.caller, pending.newReport(operation, err))
	r.refusals = append(r.refusals, &pb.Response{Id: pending.id, Error: err})
}

func (r *requestRun) submitWrites() {
	if r.sink == nil {
		return
	}
	slices.SortFunc(r.sink.writes, func(a, b pendingRequest) int { return cmp.Compare(a.id, b.id) })
	r.sink.unansweredCount = len(r.writes)
	r.submit(backend.Submission{Writes: r.writes, Sink: r.stream.server.requestPoller.newSink(r.sink)})
	r.writes, r.sink = nil, nil
}

// finish submits the writes and delivers the refusals. The run can then be used again.
func (r *requestRun) finish() {
	if len(r.refusals) > 0 {
		r.stream.outbox.Deliver(&pb.ResponseBatch{Responses: r.refusals})
		r.refusals = nil
	}
	r.submitWrites()
}

// writeSink receives the responses to the writes of one submission.
type writeSink struct {
	stream *stream
	// writes is sorted by ID.
	writes          []pendingRequest
	unansweredCount int
	// initialWrites saves an allocation for a submission of one write.
	initialWrites [1]pendingRequest
}

// Deliver implements backend.Sink.
func (w *writeSink) Deliver(batch *pb.ResponseBatch) {
	for _, response := range batch.Responses {
		write := w.findWrite(response.Id)
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_LEADER {
			// The partition's backlog would otherwise keep its part of the capacity, only to get the same answer.
			write.execution.refuseWaiters(response.Error)
		}
		write.execution.release()
		w.stream.server.reportRequest(w.stream.caller, write.newReport(operationWrite, response.Error))
	}
	w.unansweredCount -= len(batch.Responses)
	w.stream.outbox.Deliver(batch)
	if w.unansweredCount > 0 {
		return
	}
	// A client may repeat an ID, so a response does not tell whose buffer the backend has finished with.
	for _, write := range w.writes {
		write.releaseData()
	}
	w.writes = nil
}

// findWrite returns the first write with id that still holds its execution capacity.
func (w *writeSink) findWrite(id uint64) *pendingRequest {
	index, _ := slices.BinarySearchFunc(w.writes, id, func(write pendingRequest, id uint64) int {
		if write.id == id && !write.execution.IsHeld() {
			return -1
		}
		return cmp.Compare(write.id, id)
	})
	return &w.writes[index]
}

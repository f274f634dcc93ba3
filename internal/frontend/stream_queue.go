package frontend

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// admissionRound holds the requests of streams that the dispatcher has taken from one pool. The dispatcher owns it.
type admissionRound struct {
	streams []*Stream
	// hasAdmitted is false if the round has only expired requests.
	hasAdmitted bool
}

// resumedRun has one stream's requests of an admissionRound.
type resumedRun struct {
	requestRun
	requestCount int64
}

// waitingRequest stays encoded and is not validated, so one that expires costs little.
type waitingRequest struct {
	request
	stream        *Stream
	encoded       []byte
	firstSendTime time.Time
	// Without timeout_ms the node cannot tell when a refusal is due, so the stream stops receiving instead.
	blocksInput bool
}

func (s *Stream) queueRequest(_ *requestRun, r *request, content requestContent, queued admission.Request) {
	w := &waitingRequest{
		request: *r, stream: s, encoded: content.encoded, firstSendTime: content.firstSendTime,
		blocksInput: content.envelope.TimeoutMs == 0,
	}
	if !w.blocksInput && w.size <= admission.MaxChargedSize {
		// One waiting request would retain its whole batch. Those would fill the request memory and stop the input,
		// and later requests would then age in their sockets, where the node cannot see it.
		queued.Size += w.size
		w.batch, w.encoded, w.sessionID = nil, bytes.Clone(w.encoded), strings.Clone(w.sessionID)
	}
	w.batch.retain()
	s.waitingCount.Add(1)
	s.outbox.countBlockingRequests(1, w.blocksInput)
	s.hop.Execution.Enqueue(queued, w.resume)
}

// resume is a capacity.ResumeFunction that adds w to the dispatcher's round.
func (w *waitingRequest) resume(execution capacity.Grant, waitTime time.Duration, err *pb.Error) {
	s, round := w.stream, &w.stream.pipeline.round
	defer w.batch.release()
	defer s.outbox.countBlockingRequests(-1, w.blocksInput)
	w.execution, w.queueTime = execution, waitTime
	if s.resumed == nil {
		s.resumed = &resumedRun{requestRun: requestRun{caller: &s.Caller, isCollected: true}}
		round.streams = append(round.streams, s)
	}
	s.resumed.requestCount++
	round.hasAdmitted = round.hasAdmitted || err == nil
	switch {
	case err.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_LEADER:
		s.lastWaitTime.Store(0) // The client needs its remaining time for the new leader.
	case err != nil:
	case s.queryContext.Err() != nil:
		err = ErrDraining // The client has left or the node is shutting down, and the client sends the request again.
	case !w.blocksInput: // Other clients expect an answer to a ping within timeouts.StreamHeartbeatInterval.
		s.lastWaitTime.Store(int64(waitTime))
	}
	if err != nil {
		s.resumed.refuseRequest(&w.request, err)
		return
	}
	envelope := new(pb.Request)
	_ = decodeRequest(w.encoded, envelope) // The receiver has decoded the same data without an error.
	w.start(&s.resumed.requestRun, requestContent{getOperation(envelope), envelope, w.encoded, w.firstSendTime})
}

// finishRound submits the requests that the dispatcher has resumed, and decides when pool may admit more.
//
// Beside another token, that is once per iteration of the event loop. The waiting requests then stay in the fair queue,
// and the other token's requests do not wait behind them in the backend. Unlike a smaller capacity, this lowers no
// throughput when replication is slow, because the event loop does not wait for replication.
func (p *Pipeline) finishRound(pool *capacity.Pool) {
	round := &p.round
	if len(round.streams) == 0 {
		return
	}
	for _, s := range round.streams {
		s.resumed.finish()
	}
	var events capacity.Events
	if round.hasAdmitted && pool.IsShared() {
		events |= capacity.EventLoopIteration
	}
	if round.hasAdmitted && p.lag.getDuration() >= timeouts.MaxInputLag {
		events |= capacity.EventPassEnd
	}
	pool.PauseUntil(events)
	if events&capacity.EventLoopIteration != 0 {
		p.collector.addSubmission(backend.Submission{Sink: backend.Sink{Queue: p.results, Owner: pool}})
	}
	p.collector.submitAll()
	// Only now may a receiver start the next writes of these streams.
	for _, s := range round.streams {
		s.waitingCount.Add(-s.resumed.requestCount)
		s.resumed = nil
	}
	*round = admissionRound{streams: slices.Delete(round.streams, 0, len(round.streams))}
}

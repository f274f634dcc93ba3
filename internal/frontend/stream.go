package frontend

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Stream is one connection of the framed protocol, or one call of Sessions.Stream. Its receiver passes encoded batches
// to it, and its sender takes batches of responses. Each of them is one task at a time.
type Stream struct {
	Caller
	options    StreamOptions
	credential security.Credential
	// handshakeTime precedes the answer to the Hello, which only the framed protocol has.
	hasHello      bool
	handshakeTime time.Duration

	outbox                *outbox
	watcher               *routing.Watcher
	longCalls             longCallTable
	rights                subscriberRights
	validations           validationQueues
	cancel, cancelQueries context.CancelFunc
	removeDrainHook       func()
	// isSendScheduled is set while the stream is in Pipeline.senders, or a timer will add it.
	isSendScheduled atomic.Bool

	// The dispatcher owns resumed, which is nil unless the stream is part of its current round.
	resumed *resumedRun
}

// TakeBatch returns nil if there is nothing to send. Otherwise ReleaseBatch must follow the attempt to send the batch.
func (s *Stream) TakeBatch() *pb.ResponseBatch {
	o := s.outbox
	hasBatch := o.takeBatch()
	if !s.rights.checkRights(s) {
		s.pipeline.senders.startSenders()
		o.discardPushes()
	}
	if !hasBatch {
		return nil
	}
	if o.pushes != nil {
		o.pushes.AddToBatch(&o.batch)
	}
	return &o.batch
}

// ReleaseBatch invalidates the result of TakeBatch, and releases its memory.
func (s *Stream) ReleaseBatch() { s.outbox.releaseBatch() }

// GetFinalError reports whether the stream has nothing left to send, and the error that ends it, which may be nil.
func (s *Stream) GetFinalError() (isFinished bool, err error) { return s.outbox.getFinalError() }

// EndInput makes the stream finish with err once its admitted requests are answered. After io.EOF it finishes without
// an error, and its queries are not canceled.
func (s *Stream) EndInput(err error) {
	s.outbox.outlet.Close()
	if errors.Is(err, io.EOF) {
		s.outbox.finish(nil)
		return
	}
	s.outbox.finish(err)
	s.cancelQueries()
}

// Close discards the unsent and all later responses. Any task may call it, and more than once.
func (s *Stream) Close() {
	s.outbox.close()
	s.outbox.outlet.Close()
	s.cancel()
	s.watcher.Close()
	s.removeDrainHook()
}

func (s *Stream) addResponse(response *pb.Response) {
	s.outbox.addResponse(response)
	s.scheduleSend()
}

// scheduleSend must be followed by sendQueue.startSenders.
func (s *Stream) scheduleSend() {
	if s.isSendScheduled.Swap(true) {
		return
	}
	senders := &s.pipeline.senders
	if pause := s.GetPause(); pause > 0 {
		sched.AfterFunc(s.pipeline.runtime, pause, func() {
			senders.addStream(s)
			senders.startSenders()
		})
	} else {
		senders.addStream(s)
	}
}

// sendNow wakes the sender, unless a scheduled send will do that.
func (s *Stream) sendNow() {
	if !s.isSendScheduled.Load() {
		s.options.WakeSender()
	}
}

func (s *Stream) addQuery(q *query) (err *pb.Error) {
	if q.task, err = q.acquireTask(); err != nil {
		if q.subscribing != nil {
			q.subscribing.downstream.End()
		}
		return err
	}
	s.connection.CountRequests(1)
	if report.IsLongCall(q.label) {
		s.outbox.longCallCount.Add(1)
		q.ctx, q.removeLongCall = s.longCalls.addCall(q.ctx, q.id)
	}
	return nil
}

func (s *Stream) runQuery(q *query) { s.pipeline.tasks.Go(q.run) }

func (s *Stream) finishQuery(q *query, result message, err *pb.Error) {
	if report.IsLongCall(q.label) {
		q.removeLongCall()
		s.outbox.longCallCount.Add(-1)
	}
	q.task.Release()
	s.connection.CountRequests(-1)
	if queued := (queryResult{response: newResponse(q.id, result, err), memory: &q.memory}); q.subscribing != nil {
		s.finishSubscribing(q, queued)
	} else {
		s.outbox.queueQueryResult(queued)
	}
	s.sendNow()
}

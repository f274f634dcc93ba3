package frontend

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxInlineValidationSize bounds a commit, encoded or decoded, that a receiver or the dispatcher validates. Both serve
// all tokens, and a payload of 3 KiB can decode to 16 MiB.
const maxInlineValidationSize = 64 << 10

// isLargeCommit takes nil for a delete, and the size of the request.
func isLargeCommit(commit *pb.CommitRequest, size int) bool {
	if size <= maxInlineValidationSize && len(commit.GetPayload()) > 0 {
		size, _ = payload.GetDecodedSize(commit.Payload) // The validation reports an invalid header.
	}
	return commit != nil && size > maxInlineValidationSize
}

// validateLargeWrite waits for a processor, and then calls r.addValidWrite.
func (r *request) validateLargeWrite(ctx context.Context, run *requestRun, content requestContent) *pb.Error {
	p, previousAge := r.caller.pipeline, r.getAge()
	ctx, cancel := sched.WithTimeout(ctx, p.runtime, r.getRemainingTime())
	defer cancel()
	processor, err := p.Limiter.Validations.Acquire(ctx, admission.Request{
		Key:  admission.Key{Token: r.token.Name, Group: strings.Clone(r.sessionID)},
		Cost: 1, Size: capacity.WaitingRequestSize,
	})
	if r.queueTime += r.getAge() - previousAge; err != nil {
		return backend.ConvertError(err)
	}
	defer processor.Release()
	if _, denial := p.Options.Security.Reauthenticate(r.principal); denial != nil {
		return denial
	}
	return r.addValidWrite(run, content)
}

func (c *Call) validateWrite(run *requestRun, r *request, content requestContent, isLarge bool) *pb.Error {
	if isLarge {
		return r.validateLargeWrite(c.ctx, run, content)
	}
	return r.addValidWrite(run, content)
}

// deferredWrite is a large write of a stream, or a later one to the same session. It holds execution capacity.
type deferredWrite struct {
	request
	encoded       []byte
	firstSendTime time.Time
	isLarge       bool
}

// validationQueues has the deferred writes of one stream. Each of their sessions has a task that validates and submits
// them in order.
type validationQueues struct {
	// sessionCount is len(bySessionID). It saves other writes the mutex.
	sessionCount atomic.Int64

	mutex sync.Mutex // guards bySessionID
	// bySessionID has a session until its last write is submitted.
	bySessionID map[string][]*deferredWrite
}

func (s *Stream) validateWrite(run *requestRun, r *request, content requestContent, isLarge bool) *pb.Error {
	if (isLarge || s.validations.sessionCount.Load() > 0) && s.tryDeferWrite(run, r, content, isLarge) {
		return nil
	}
	return r.addValidWrite(run, content)
}

// tryDeferWrite returns false for a small write whose session has no deferred one.
func (s *Stream) tryDeferWrite(run *requestRun, r *request, content requestContent, isLarge bool) bool {
	q := &s.validations
	q.mutex.Lock()
	defer q.mutex.Unlock()
	writes, hasTask := q.bySessionID[r.sessionID]
	if !hasTask && !isLarge {
		return false
	}
	if q.bySessionID == nil {
		q.bySessionID = map[string][]*deferredWrite{}
	}
	sessionID := strings.Clone(r.sessionID)
	r.batch.retain()
	q.bySessionID[sessionID] = append(writes, &deferredWrite{*r, content.encoded, content.firstSendTime, isLarge})
	if !hasTask {
		run.submitWrites() // The task could otherwise submit this write before them.
		q.sessionCount.Add(1)
		s.pipeline.tasks.Go(func() {
			for w := q.takeWrite(sessionID); w != nil; w = q.takeWrite(sessionID) {
				s.submitDeferredWrite(w)
			}
		})
	}
	return true
}

// takeWrite returns nil, and removes the session, if it has no write left.
func (q *validationQueues) takeWrite(sessionID string) (w *deferredWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if writes := q.bySessionID[sessionID]; len(writes) > 0 {
		w, writes[0], q.bySessionID[sessionID] = writes[0], nil, writes[1:]
	} else {
		delete(q.bySessionID, sessionID)
		q.sessionCount.Add(-1)
	}
	return w
}

func (s *Stream) submitDeferredWrite(w *deferredWrite) {
	defer w.batch.release()
	envelope := new(pb.Request)
	_ = decodeRequest(w.encoded, envelope) // The receiver has decoded the same data without an error.
	content := requestContent{getOperation(envelope), envelope, w.encoded, w.firstSendTime}
	// The collector can still have earlier writes to the session.
	run := requestRun{caller: &s.Caller, isCollected: true, expectedCount: 1}
	var err *pb.Error
	switch {
	case s.ctx.Err() != nil:
		err = ErrDraining
	case w.getAge() >= admission.Request{Timeout: w.timeout}.GetMaxWaitTime():
		err = s.pipeline.Limiter.Validations.Refusal
	case w.isLarge:
		err = w.validateLargeWrite(s.ctx, &run, content)
	default:
		if _, err = s.pipeline.Options.Security.Reauthenticate(w.principal); err == nil {
			err = w.addValidWrite(&run, content)
		}
	}
	if err != nil {
		run.refuseRequest(&w.request, err)
	}
	run.finish()
	s.pipeline.collector.submitAll()
}

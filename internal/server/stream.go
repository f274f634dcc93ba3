package server

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxSubmissionCount bounds the writes of one backend.Submission.
	maxSubmissionCount = 4096
)

// stream processes the batches of one call of Sessions.Stream, or of one connection of the framed
// protocol. Its receiver decodes and submits requests, and its sender empties the outbox.
type stream struct {
	*caller
	server     *Server
	credential security.Credential
	outbox     *outbox
	// clientKey is the backend.Write.ClientKey of the stream's writes.
	clientKey uint64
	// ctx ends with the connection, and queryContext also when the stream fails or the node shuts down.
	ctx, queryContext context.Context
	cancelQueries     context.CancelFunc
	longCalls         longCallTable
	// waitingCount counts the requests that have entered the execution queue and are not yet submitted.
	waitingCount atomic.Int64
	// lastWaitTime is the time.Duration for which the request that was admitted last had waited.
	lastWaitTime atomic.Int64
	// forwarder is nil unless this node is the client's gateway.
	forwarder   *client.Forwarder
	gatewaySeed uint32
	// handshakeTime precedes the answer to the Hello of the framed protocol.
	handshakeTime time.Time

	// The receiver owns the fields below.
	watcher *routeWatcher
	request pb.Request
	routes  *pb.Routes
	// inputLag is a lower bound of the time that the current batch has waited for a goroutine of its connection.
	inputLag time.Duration
}

// newStream returns a stream that calls wakeSender when its outbox has changed. ctx must end after it.
func (s *Server) newStream(
	ctx context.Context, origin *caller, credential security.Credential, wakeSender func(bool),
) *stream {
	st := &stream{
		server:     s,
		caller:     origin,
		credential: credential,
		outbox:     newOutbox(origin, wakeSender),
		ctx:        ctx,
		clientKey:  rand.Uint64(),
	}
	st.queryContext, st.cancelQueries = context.WithCancel(ctx)
	return st
}

// finishAtShutdown makes the stream end when the node shuts down, unless stop is called first.
func (s *stream) finishAtShutdown() (stop func() bool) {
	return context.AfterFunc(s.server.draining, func() {
		s.outbox.finish(errDraining)
		s.cancelQueries()
	})
}

// endInput is the receiver's last call. After io.EOF, the queries in progress are still answered.
func (s *stream) endInput(err error) {
	if errors.Is(err, io.EOF) {
		err = nil
	} else {
		s.cancelQueries()
	}
	s.outbox.finish(err)
}

// receiveBatch waits until the stream may receive a batch, and processes the one that receive returns.
func (s *stream) receiveBatch(receive func() (requestBuffer, error)) error {
	s.outbox.startHeartbeats()
	defer s.outbox.stopHeartbeats()
	if err := s.outbox.waitUntil(s.ctx, s.outbox.hasCapacity); err != nil {
		return err
	}
	buffer, err := receive()
	if err != nil {
		return err
	}
	submit := func(submission backend.Submission) { s.server.options.Backend.Submit(submission) }
	err = s.processBatch(buffer, submit)
	if s.waitingCount.Load() > 0 {
		runtime.Gosched() // Receivers whose input never ends would leave the dispatcher and the event loop little time.
	}
	return err
}

// processBatch takes ownership of buffer. It does not block if the outbox has
// capacity and the batch has at most maxSubmissionCount requests.
func (s *stream) processBatch(buffer requestBuffer, submit func(backend.Submission)) error {
	batch := &receivedBatch{buffer: buffer, size: len(*buffer.data), startTime: time.Now()}
	batch.retain()
	defer batch.release()
	s.tracked.recordActivity()
	requestCount, watchedRoutes, err := inspectBatch(*buffer.data)
	if err != nil {
		return err
	}
	principal, authenticationError := s.server.options.Security.Authenticate(s.credential)
	if authenticationError != nil {
		return authenticationError
	}
	if s.outbox.longCallCount.Load() > 0 {
		s.longCalls.cancelCalls(*buffer.data)
	}
	if watchedRoutes != nil {
		if err := s.watchRoutes(watchedRoutes); err != nil {
			return err
		}
	} else if requestCount == 0 {
		s.outbox.addPing()
		return nil
	}
	batch.principal = principal
	return s.processRequests(batch, requestCount, submit)
}

func (s *stream) processRequests(batch *receivedBatch, requestCount int, submit func(backend.Submission)) error {
	run := requestRun{stream: s, submit: submit}
	for field := range iterateFields(*batch.buffer.data) {
		if field.number != batchRequestsField {
			continue
		}
		if run.expectedCount == 0 {
			run.expectedCount = min(requestCount, maxSubmissionCount)
			requestCount -= run.expectedCount
			if err := s.outbox.admit(s.ctx, run.expectedCount); err != nil {
				return err
			}
		}
		if err := decodeRequest(field.value, &s.request); err != nil {
			run.refuseRequest(pendingRequest{id: s.request.Id, batch: batch, size: len(field.value)}, "", err)
		} else {
			s.admitRequest(&run, batch, field.value, &s.request)
		}
		run.expectedCount--
		if run.expectedCount == 0 {
			run.finish()
			mayContinue := func() bool { return requestCount == 0 || s.outbox.isMemoryReserved() }
			if err := s.outbox.waitUntil(s.ctx, mayContinue); err != nil {
				return err
			}
		}
	}
	s.request = pb.Request{}
	return nil
}

package router

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/median"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// A RequestBatch ends at maxBatchCount requests, or with the request that reaches maxBatchSize.
	// Small commits then stay below the 256 KiB from which a node queues a batch with the large ones.
	maxBatchCount = 256
	maxBatchSize  = 144 << 10
	// The caller writes its request itself while the stream has at most this much in flight, which the
	// socket's buffer always takes. That costs less than waking the sender.
	maxInlineCount = 3
	maxInlineBytes = 12 << 10
)

// streamClass selects one of the connections to a node. Each class has its own TCP connection, so
// that no small commit waits behind a large message.
type streamClass uint8

const (
	smallWrites streamClass = iota
	largeWrites
	reads
)

type streamKey struct {
	address string
	class   streamClass
}

// stream is one connection and what waits to be sent on it. It is replaced after a failure.
type stream struct {
	streamKey
	dispatcher *dispatcher
	cancelDial context.CancelFunc
	hasWork    sched.Signal

	// sendMutex is acquired before the client's mutex. It guards batch and the sending side of connection.
	sendMutex sync.Mutex
	batch     pb.RequestBatch
	// connection is nil until handshakeTime.
	connection    Connection
	handshakeTime time.Duration

	// waitingPartitions had a call that ended during the handshake. They fail over if the handshake fails, or calls
	// with a shorter timeout than the handshake's would never leave a silent address.
	waitingPartitions []*partition
	// unsentIDs may name attempts that have ended.
	unsentIDs     []uint64
	inFlightCount int
	// canceledIDs is the unsent RequestBatch.CanceledIds.
	canceledIDs []uint64
	// unansweredBytes includes abandoned attempts, which may still be in the socket's buffer.
	unansweredBytes int
	// targetCount is the length of unsentIDs that ends the sender's wait for a larger batch.
	targetCount int
	latency     median.Estimator
	// watchedHashes holds the first hash of each route that is in unsentWatches, or sent and not yet announced.
	watchedHashes map[uint64]bool
	unsentWatches []*pb.Route
	subscriptions subscriptionTable
	// lastInputTime is when a sweep last found new input.
	lastInputTime time.Duration
	// silenceStart is zero, or when a sweep found the stream waiting for input or pinged it.
	silenceStart      time.Duration
	pingInterval      time.Duration
	hasReceived       bool
	isPingDue         bool
	isPingOutstanding bool
	// failure is nil while the stream is usable.
	failure    *pb.Error
	redialTime time.Duration
}

// runReceiver connects and receives until the stream fails.
func (s *stream) runReceiver(ctx context.Context, clusterID uint64) error {
	d := s.dispatcher
	connection, err := d.dialer.connect(ctx, s.streamKey, clusterID)
	if err != nil {
		return err
	}
	if !s.tryAdoptConnection(connection) {
		connection.Close()
		return nil
	}
	d.startTask(s.runSender)
	for batch := new(pb.ResponseBatch); ; {
		if err := connection.ReceiveBatch(batch); err != nil {
			return err
		} else if batch.Error != nil {
			return batch.Error
		}
		if len(batch.Responses)+len(batch.AnnouncedRoutes) > 0 || len(batch.Pushes) == 0 {
			d.mutex.Lock()
			s.hasReceived = true
			d.results.runAndReportLocked(func() { d.handleBatchLocked(s, batch) })
			d.mutex.Unlock()
		}
		s.handlePushes(batch)
		clear(batch.Responses)
		*batch = pb.ResponseBatch{Responses: batch.Responses[:0]}
	}
}

// tryAdoptConnection returns false if s has failed during the handshake.
func (s *stream) tryAdoptConnection(connection Connection) bool {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	if s.failure == nil {
		s.connection, s.handshakeTime = connection, s.dispatcher.runtime.Elapsed()
	}
	return s.failure == nil
}

// runSender sends everything that is waiting, until the stream fails. A batch is whatever accumulated during the
// previous send and, on a busy stream, during the coalescing delay.
func (s *stream) runSender() {
	d := s.dispatcher
	for hasFailed := false; !hasFailed; {
		lastSendTime := d.runtime.Elapsed()
		s.hasWork.Wait(context.Background(), sched.NoTimeout)
		d.mutex.Lock()
		delay := s.getCoalescingDelayLocked(lastSendTime)
		d.mutex.Unlock()
		if delay > 0 {
			s.hasWork.Wait(context.Background(), delay)
		}
		s.sendMutex.Lock()
		d.mutex.Lock()
		hasFailed = s.failure != nil
		s.sendAndUnlock()
	}
}

// sendAndUnlock releases the client's mutex, sends one batch, and releases s.sendMutex.
func (s *stream) sendAndUnlock() {
	d := s.dispatcher
	defer s.sendMutex.Unlock()
	isDue := s.failure == nil && s.fillBatchLocked(&s.batch)
	d.mutex.Unlock()
	if isDue {
		_ = s.connection.SendBatch(&s.batch) // A failed send also fails the receive, which has the reason.
	}
	for _, request := range s.batch.Requests {
		*request = pb.Request{}
	}
}

// tryStartInlineSendLocked acquires s.sendMutex if a send cannot block.
func (s *stream) tryStartInlineSendLocked() bool {
	return s.connection != nil && s.inFlightCount <= maxInlineCount && s.unansweredBytes <= maxInlineBytes &&
		s.sendMutex.TryLock()
}

// fillBatchLocked moves unsent attempts into batch, whose Requests it reuses, and reports whether to send it.
func (s *stream) fillBatchLocked(batch *pb.RequestBatch) bool {
	d := s.dispatcher
	requests := batch.Requests[:0]
	batch.Requests, batch.WatchedRoutes, batch.CanceledIds = requests, nil, nil
	if s.isPingDue {
		s.isPingDue = false
		s.hasWork.Notify()
		return true
	}
	if len(s.unsentWatches) > 0 {
		batch.WatchedRoutes = &pb.Routes{Routes: s.unsentWatches, HasGateways: d.refresher.hasGateways}
		s.unsentWatches = nil
	}
	batch.CanceledIds, s.canceledIDs = s.canceledIDs, nil
	takenCount, size, now := 0, 0, d.runtime.Elapsed()
	for ; takenCount < len(s.unsentIDs) && len(requests) < maxBatchCount && size < maxBatchSize; takenCount++ {
		call := d.pending.findAttempt(s.unsentIDs[takenCount])
		if call == nil {
			continue
		}
		call.attempt.isSent = true
		size += call.getSize()
		requests = slices.Grow(requests, 1)[:len(requests)+1]
		request := &requests[len(requests)-1]
		if *request == nil {
			*request = new(pb.Request)
		}
		call.fillRequest(*request, now)
	}
	s.unsentIDs = slices.Delete(s.unsentIDs, 0, takenCount)
	if len(s.unsentIDs) > 0 {
		s.hasWork.Notify()
	}
	batch.Requests = requests
	return len(requests) > 0 || batch.WatchedRoutes != nil || len(batch.CanceledIds) > 0
}

// failStreamLocked closes s and retries its attempts in submission order.
func (d *dispatcher) failStreamLocked(s *stream, failure *pb.Error) {
	if s.failure != nil {
		return
	}
	s.cancelDial()
	s.hasWork.Notify()
	if s.connection != nil {
		d.startTask(s.connection.Close)
	}
	s.failure, s.unsentIDs, s.redialTime = failure, nil, d.runtime.Elapsed()+timeouts.WatchRedialDelay
	for _, group := range s.subscriptions.groups {
		group.endLocked()
	}
	// A node checks the token before it reads a request, and a retry would not change the answer.
	isRefused := isAccessError(failure) && !s.hasReceived
	for _, call := range d.pending.filter(func(call *call) bool {
		return call.state == callInFlight && call.attempt.stream == s
	}) {
		switch {
		case call.state != callInFlight || call.attempt.stream != s:
			// The processing of an earlier call has ended this attempt.
		case isRefused:
			d.handleResponseLocked(call, &pb.Response{Error: failure})
		default:
			d.failOverLocked(call, failure)
			call.abandonAttemptLocked()
			d.retryFailedAttemptLocked(call, failure)
		}
	}
	if s.connection == nil && !isRefused && !d.isClosed {
		for _, target := range s.waitingPartitions {
			d.replaceLeaderLocked(target, s.address, failure)
		}
	}
}

// convertConnectionError returns an access error for a refused token, and UNAVAILABLE for any other failure
// of a connection to address.
func convertConnectionError(address string, err error) *pb.Error {
	if refusal, _ := errors.AsType[*pb.Error](err); isAccessError(refusal) {
		return pb.NewError(refusal.Code, "%s: %s", address, refusal.Message)
	}
	return newUnavailableError("%s: %v", address, err)
}

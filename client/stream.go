package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/platform/median"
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
	// redialDelay is the time between the failure of a stream and the next connection that no call needs.
	redialDelay = time.Second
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
	cancel  context.CancelFunc
	hasWork chan struct{}

	// sendMutex is acquired before the client's mutex. It guards batch and the sending side of connection.
	sendMutex sync.Mutex
	batch     pb.RequestBatch
	// connection is nil until it is established.
	connection *connection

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
	// lastInputTime is when a sweep last found new input.
	lastInputTime time.Time
	// silenceStart is zero, or when a sweep found the stream waiting for input or pinged it.
	silenceStart      time.Time
	pingInterval      time.Duration
	hasReceived       bool
	isPingDue         bool
	isPingOutstanding bool
	// failure is nil while the stream is usable.
	failure    *Error
	redialTime time.Time
}

// getOptionalStreamLocked returns a stream for watches, or nil if address has just failed.
func (c *Client) getOptionalStreamLocked(address string, now time.Time) *stream {
	key := streamKey{address, smallWrites}
	if s := c.streams[key]; s != nil && now.Before(s.redialTime) {
		return nil
	}
	return c.getStreamLocked(key)
}

// getStreamLocked returns a stream that has not failed, and may still be connecting.
func (c *Client) getStreamLocked(key streamKey) *stream {
	if s := c.streams[key]; s != nil && s.failure == nil {
		return s
	}
	ctx, cancel := context.WithCancel(c.lifetime)
	s := &stream{streamKey: key, cancel: cancel, hasWork: make(chan struct{}, 1), watchedHashes: map[uint64]bool{}}
	s.silenceStart, s.isPingOutstanding = time.Now(), true // The handshake counts as the first ping.
	c.streams[key] = s
	clusterID := c.cluster.id
	c.goroutines.Go(func() {
		err := c.runStream(ctx, s, clusterID)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.failStreamLocked(s, convertConnectionError(key.address, err))
	})
	return s
}

// runStream connects and receives until the stream fails.
func (c *Client) runStream(ctx context.Context, s *stream, clusterID uint64) error {
	connection, err := c.dialer.connect(ctx, s.streamKey, clusterID)
	if c.options.DialFallback != nil && errors.Is(err, framing.ErrHandshake) {
		if socket, fallbackError := c.options.DialFallback(ctx, s.address); fallbackError == nil {
			connection, err = newConnection(ctx, socket, s.class), nil
		}
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	s.connection = connection
	c.mutex.Unlock()
	c.goroutines.Go(func() { c.runSender(ctx, s) })
	for batch := new(pb.ResponseBatch); ; {
		if err := connection.receiveBatch(batch); err != nil {
			return err
		}
		c.mutex.Lock()
		s.hasReceived = true
		c.results.runAndReportLocked(func() { c.handleBatchLocked(s, batch) })
		c.mutex.Unlock()
		clear(batch.Responses)
		*batch = pb.ResponseBatch{Responses: batch.Responses[:0]}
	}
}

// runSender sends everything that is waiting. A batch is whatever accumulated during the previous send
// and, on a busy stream, during getCoalescingDelay.
func (c *Client) runSender(ctx context.Context, s *stream) {
	timer := time.NewTimer(coalescingDelay)
	for lastSendTime := time.Now(); ; lastSendTime = time.Now() {
		select {
		case <-s.hasWork:
		case <-ctx.Done():
			return
		}
		if delay := c.getCoalescingDelay(s, lastSendTime); delay > 0 {
			timer.Reset(delay)
			select {
			case <-s.hasWork:
			case <-timer.C:
			}
			timer.Stop()
		}
		s.sendMutex.Lock()
		c.mutex.Lock()
		c.sendAndUnlock(s)
	}
}

// sendAndUnlock releases the client's mutex, sends one batch, and releases s.sendMutex.
func (c *Client) sendAndUnlock(s *stream) {
	defer s.sendMutex.Unlock()
	isDue := c.fillBatchLocked(s, &s.batch)
	c.mutex.Unlock()
	if isDue {
		_ = s.connection.sendBatch(&s.batch) // A failed send also fails the receive, which has the reason.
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
func (c *Client) fillBatchLocked(s *stream, batch *pb.RequestBatch) bool {
	requests := batch.Requests[:0]
	batch.Requests, batch.WatchedRoutes, batch.CanceledIds = requests, nil, nil
	if s.isPingDue {
		s.isPingDue = false
		notify(s.hasWork)
		return true
	}
	if len(s.unsentWatches) > 0 {
		batch.WatchedRoutes, s.unsentWatches = &pb.Routes{Routes: s.unsentWatches, HasGateways: c.hasGateways}, nil
	}
	batch.CanceledIds, s.canceledIDs = s.canceledIDs, nil
	takenCount, size, now := 0, 0, time.Now()
	for ; takenCount < len(s.unsentIDs) && len(requests) < maxBatchCount && size < maxBatchSize; takenCount++ {
		call := c.pending.findAttempt(s.unsentIDs[takenCount])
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
		notify(s.hasWork)
	}
	batch.Requests = requests
	return len(requests) > 0 || batch.WatchedRoutes != nil || len(batch.CanceledIds) > 0
}

// failStreamLocked closes s and retries its attempts in submission order.
func (c *Client) failStreamLocked(s *stream, failure *Error) {
	if s.failure != nil {
		return
	}
	s.cancel()
	s.failure, s.unsentIDs, s.redialTime = failure, nil, time.Now().Add(redialDelay)
	// A node checks the token before it reads a request, and a retry would not change the answer.
	isRefused := isAccessError(failure) && !s.hasReceived
	for _, call := range c.pending.filter(func(call *call) bool {
		return call.state == callInFlight && call.attempt.stream == s
	}) {
		switch {
		case call.state != callInFlight || call.attempt.stream != s:
			// The processing of an earlier call has ended this attempt.
		case isRefused:
			c.handleResponseLocked(call, &pb.Response{Error: failure})
		default:
			c.failOverLocked(call, failure)
			call.abandonAttemptLocked()
			c.retryFailedAttemptLocked(call, failure)
		}
	}
}

// convertConnectionError returns an access error for a refused token, and UNAVAILABLE for any other failure
// of a connection to address.
func convertConnectionError(address string, err error) *Error {
	if refusal, _ := errors.AsType[*Error](err); isAccessError(refusal) {
		return pb.NewError(refusal.Code, "%s: %s", address, refusal.Message)
	}
	return newUnavailableError("%s: %v", address, err)
}

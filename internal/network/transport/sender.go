package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedMessages = 16384
	// maxQueuedBytes is exceeded by at most one message.
	maxQueuedBytes = 64 << 20
	// writeSize is the size at which a batch is written without adding more messages.
	writeSize = 256 << 10
	// maxInlineSize bounds a message that the caller of Send writes itself.
	maxInlineSize = 64 << 10
	// maxRetainedBufferSize bounds the buffer that each connection keeps.
	maxRetainedBufferSize = 2 * writeSize
	// progressTimeout closes a stalled connection, whose retransmission backoff would outlast a partition.
	progressTimeout = 2 * time.Second
	// probeInterval is the period of empty frames on a dialed connection that carries no messages of this node. It
	// is also the lifetime of a misdirected connection.
	probeInterval  = time.Second
	minDialBackoff = 5 * time.Millisecond
	maxDialBackoff = 80 * time.Millisecond
	// idleTickCount is the number of idle checks per IdleTimeout. They use a ticker, because a timer would need a reset
	// on each write.
	idleTickCount = 4
)

var (
	errIdle        = errors.New("connection is idle")
	errMisdirected = errors.New("the peer advertises another address")
	// largeBuffers holds *[]byte above maxRetainedBufferSize.
	largeBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

type queuedMessage struct {
	message Message
	size    int
}

// sender owns the queue and the connection of one channel and address. The caller of Send writes a
// small message to an idle connection itself, which costs less than waking the sender's goroutine.
type sender struct {
	dialer
	wakeup chan struct{}
	// hasSent is set by each message, and cleared by each idle check.
	hasSent atomic.Bool
	// Only the goroutine of run uses batch.
	batch []queuedMessage

	mutex       sync.Mutex // guards the fields below
	queue       []queuedMessage
	queuedBytes int
	// hasOverflowed is true from a message that the full queue refused until the queue is next found empty.
	hasOverflowed bool
	// While isIdle is false, the goroutine of run owns the three fields after it.
	isIdle bool
	buffer []byte
	// dialed is the outgoing link, and current the link of the last write.
	dialed, current *link
}

func (s *sender) prefersIncomingLink() bool {
	return !s.dialed.isMisdirected && s.dialed.key.instanceID < s.network.instanceID
}

// probeDialedLink makes the dialed link fail after progressTimeout if the peer's port is unreachable. That peer
// would otherwise keep its leaderships over the links that it has dialed, although no client reaches it.
//
// It ends a misdirected link, so that the next message resolves the address again. Until then such a link carries
// messages, because an alias is valid, and because a recipient drops those that name another node.
func (s *sender) probeDialedLink() error {
	if s.dialed.isMisdirected {
		return cmp.Or(s.writeQueue(), errMisdirected)
	}
	if err := s.writeQueue(); err != nil || s.current == s.dialed {
		return err
	}
	return s.dialed.write(probeFrame)
}

// selectLink sets s.current, which must have no unwritten data.
func (s *sender) selectLink() {
	if s.current != s.dialed && s.current.ctx.Err() == nil {
		return
	}
	s.current = s.dialed
	if !s.prefersIncomingLink() {
		return
	}
	if value, isFound := s.network.incomingLinks.Load(s.dialed.key); isFound {
		if incoming := value.(*link); incoming.ctx.Err() == nil && incoming.writer.CompareAndSwap(nil, s) {
			s.current = incoming
		}
	}
}

func (s *sender) writeInlineLocked(queued queuedMessage) (err error) {
	s.buffer, err = appendFrame(s.buffer[:0], queued.message, queued.size)
	if err != nil {
		return err
	}
	s.selectLink()
	s.isIdle = s.current.connection.TryWrite(s.buffer)
	if !s.isIdle {
		s.wake()
	}
	s.network.metrics.countWrite(1, len(s.buffer))
	return nil
}

func (s *sender) enqueue(queued queuedMessage) {
	s.hasSent.Store(true)
	s.mutex.Lock()
	if s.isIdle && queued.size <= maxInlineSize && s.writeInlineLocked(queued) == nil {
		s.mutex.Unlock()
		return
	}
	s.isIdle = false
	wasEmpty := len(s.queue) == 0
	isFull := len(s.queue) >= maxQueuedMessages || s.queuedBytes >= maxQueuedBytes
	if !isFull {
		s.queue = append(s.queue, queued)
		s.queuedBytes += queued.size
	}
	isFirstOverflow := isFull && !s.hasOverflowed
	s.hasOverflowed = s.hasOverflowed || isFull
	s.mutex.Unlock()
	if isFirstOverflow {
		s.network.options.Logger.Warn("dropping peer messages, because their queue is full",
			"address", s.address, "channel", s.channel)
	}
	if isFull {
		s.network.metrics.droppedMessages.Inc()
	} else if wasEmpty {
		s.wake()
	}
}

func (s *sender) wake() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// takeBatch moves the queue to s.batch. The caller clears s.batch afterwards.
func (s *sender) takeBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch, s.queue = s.queue, s.batch[:0]
	s.queuedBytes = 0
	s.isIdle = false
}

// setConnected allows inline writes if nothing is queued, or forbids them.
func (s *sender) setConnected(isConnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isIdle = isConnected && len(s.queue) == 0
	s.hasOverflowed = s.hasOverflowed && len(s.queue) > 0
}

func (s *sender) dropQueue() {
	select {
	case <-s.wakeup: // A pending notification would cause a dial without a message.
	default:
	}
	s.takeBatch()
	s.network.metrics.droppedMessages.Add(float64(len(s.batch)))
	clear(s.batch)
}

// run connects whenever messages are queued, until the sender is idle or the network is closed.
func (s *sender) run() {
	ctx := s.network.ctx
	backoff := minDialBackoff
	for s.waitForMessages() {
		wasEstablished, err := s.runConnection()
		if ctx.Err() != nil || errors.Is(err, errIdle) {
			return
		}
		if errors.Is(err, errMisdirected) {
			continue // No message was lost.
		}
		if wasEstablished {
			backoff = minDialBackoff
		} else {
			s.dropQueue()
		}
		if backoff == minDialBackoff { // One line per outage.
			s.network.options.Logger.Info("peer connection failed",
				"address", s.address, "channel", s.channel, "error", err)
		}
		s.network.metrics.disconnects.Inc()
		if handler := s.network.getHandler(s.channel); handler != nil {
			handler.HandleDisconnect(s.address)
		}
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
		}
		backoff = min(2*backoff, maxDialBackoff)
	}
}

// waitForMessages returns false if the sender was removed as idle or the network was closed.
func (s *sender) waitForMessages() bool {
	select {
	case <-s.wakeup:
	case <-time.After(s.network.options.IdleTimeout):
		if s.network.removeIdleSender(s) {
			return false
		}
	case <-s.network.ctx.Done():
		return false
	}
	s.wake() // The connection consumes the notification.
	return true
}

// runConnection dials and writes messages until it has an error to return.
func (s *sender) runConnection() (wasEstablished bool, err error) {
	s.dialed, err = s.dialLink()
	if err != nil {
		return false, err
	}
	s.current = s.dialed
	defer func() {
		s.setConnected(false)
		s.dialed.cancel(err)
		// A failure can leave a part of a frame in an incoming link.
		if errors.Is(err, errIdle) {
			s.current.writer.Store(nil)
		} else {
			s.current.cancel(err)
		}
	}()
	ctx := s.dialed.ctx
	idleTicker := time.NewTicker(s.network.options.IdleTimeout / idleTickCount)
	defer idleTicker.Stop()
	var probeTicks <-chan time.Time
	if s.dialed.isMisdirected || s.prefersIncomingLink() {
		probeTicks = time.Tick(probeInterval)
	}
	for idleTicks := 0; ; {
		select {
		case <-probeTicks:
			if err := s.probeDialedLink(); err != nil {
				return true, err
			}
			s.setConnected(true)
		case <-s.wakeup:
			if err := s.writeQueue(); err != nil {
				return true, err
			}
			s.setConnected(true)
		case <-idleTicker.C:
			if s.hasSent.Swap(false) {
				idleTicks = 0
			}
			idleTicks++
			if idleTicks > idleTickCount && s.network.removeIdleSender(s) {
				return true, errIdle
			}
		case <-ctx.Done():
			return true, context.Cause(ctx)
		}
	}
}

// writeQueue writes all queued messages, with one system call if they fit in writeSize.
func (s *sender) writeQueue() error {
	s.takeBatch()
	defer clear(s.batch)
	if err := s.current.write(nil); err != nil {
		return err
	}
	s.selectLink()
	for pending := s.batch; len(pending) > 0; {
		count, size := 0, 0
		for ; count < len(pending) && size < writeSize; count++ {
			size += frameHeaderSize + pending[count].size
		}
		if err := s.writeMessages(pending[:count], size); err != nil {
			return err
		}
		pending = pending[count:]
	}
	return nil
}

// writeMessages writes messages, whose frames have size bytes in total.
func (s *sender) writeMessages(messages []queuedMessage, size int) (err error) {
	buffer := &s.buffer
	if size > maxRetainedBufferSize {
		buffer = largeBuffers.Get().(*[]byte)
		defer largeBuffers.Put(buffer)
	}
	*buffer = slices.Grow((*buffer)[:0], size)
	for _, queued := range messages {
		*buffer, err = appendFrame(*buffer, queued.message, queued.size)
		if err != nil {
			return err
		}
	}
	s.network.metrics.countWrite(len(messages), size)
	return s.current.write(*buffer)
}

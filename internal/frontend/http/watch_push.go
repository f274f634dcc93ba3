package http

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/router"
)

// pushedEventsSize is the size of events at which a worker continues with the next stream.
const pushedEventsSize = 16 << 10

// pushWorkers write the pushes of all event streams. If each stream's goroutine did that, thousands would be runnable
// at once, and the tasks of a commit would wait behind them.
type pushWorkers struct {
	maxCount int

	mutex sync.Mutex // guards the fields below
	queue []*pushSender
	count int
}

func (w *pushWorkers) addSender(sender *pushSender) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queue = append(w.queue, sender); w.count < w.maxCount {
		w.count++
		go w.runWorker()
	}
}

func (w *pushWorkers) runWorker() {
	for sender := w.takeSender(); sender != nil; sender = w.takeSender() {
		sender.sendPushes()
	}
}

// takeSender returns nil, and ends the calling worker, if the queue is empty.
func (w *pushWorkers) takeSender() (sender *pushSender) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		w.count--
		return nil
	}
	sender, w.queue[0], w.queue = w.queue[0], nil, w.queue[1:]
	return sender
}

// pushSender lends an event stream and its watch to the workers. They return it for every step that can block.
type pushSender struct {
	stream    *eventStream
	watch     *router.Watch
	socket    *sockets.NonblockingWriter
	isQueued  atomic.Bool
	wakeOwner sched.Signal

	mutex sync.Mutex // guards the fields below, and while isLent also the stream and the watch
	// isEnded is set once the subscription has nothing left.
	isLent, isEnded bool
	err             error
}

// schedule follows each push, and the end of the subscription.
func (s *pushSender) schedule() {
	if !s.isQueued.Swap(true) {
		s.stream.server.pushWorkers.addSender(s)
	}
}

// serveSubscription runs on the stream's goroutine until the watch is finished, fails or needs a read.
func (s *pushSender) serveSubscription(ctx context.Context) (err error) {
	e := s.stream
	for s.isEnded = false; err == nil && !s.isEnded && !s.watch.NeedsRead(); {
		if err := s.socket.Start(); err != nil {
			return errClientDisconnected
		}
		heartbeatDelay := e.getHeartbeatDelay()
		s.setLent(true)
		s.schedule()
		s.wakeOwner.Wait(ctx, heartbeatDelay)
		s.setLent(false)
		switch {
		case s.socket.Stop(e.server.pipeline.Options.StallTimeout) != nil:
			err = errClientDisconnected
		case s.err != nil || ctx.Err() != nil:
			err = cmp.Or(s.err, ctx.Err())
		case e.getHeartbeatDelay() == 0:
			err = e.sendHeartbeat()
		}
	}
	return err
}

func (s *pushSender) setLent(isLent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLent = isLent
}

func (s *pushSender) sendPushes() {
	s.isQueued.Store(false)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isLent {
		return
	}
	buffer := grpcwire.BufferPool.Get(2 * pushedEventsSize)
	defer grpcwire.BufferPool.Put(buffer)
	events := s.takeEvents((*buffer)[:0])
	if len(events) > 0 {
		s.err = cmp.Or(s.stream.writeEvents(events), s.err)
	}
	if s.err != nil || s.isEnded || s.socket.IsBlocked() {
		s.isLent = false
		s.wakeOwner.Notify()
	} else if len(events) >= pushedEventsSize {
		s.schedule()
	}
}

// takeEvents returns the events before an error too.
func (s *pushSender) takeEvents(events []byte) []byte {
	for len(events) < pushedEventsSize && !s.isEnded {
		page, isNew, isEnded, err := s.watch.TakePushedPage()
		s.isEnded = isEnded || s.watch.Position.IsFinished
		extended := events
		if isNew {
			extended, err = s.stream.appendEvents(events, page)
		}
		if s.err = err; page == nil || err != nil {
			break
		}
		events = extended
	}
	return events
}

package shard

import "sync"

// Queue passes values of one type from any task to an event loop, without an allocation per value. The loop handles the
// values of all its queues in the order of their Push. A Queue has no bound of its own.
type Queue[T any] struct {
	loop    *Loop
	handle  func(value T)
	pending []T // guarded by inbox.mutex
	// batch holds the values of this iteration, of which handledCount are handled.
	batch        []T
	handledCount int
}

// NewQueue returns a queue whose values are passed to handle on loop. It lasts as long as loop.
func NewQueue[T any](loop *Loop, handle func(value T)) *Queue[T] {
	q := &Queue[T]{loop: loop, handle: handle}
	loop.inbox.mutex.Lock()
	defer loop.inbox.mutex.Unlock()
	loop.inbox.queues = append(loop.inbox.queues, q)
	return q
}

// Push adds value, which is never handled if the loop stops first. Any task may call it.
func (q *Queue[T]) Push(value T) {
	q.pushWithoutWakeup(value)
	q.loop.signal.Notify()
}

// pushWithoutWakeup leaves value to the next iteration that another event or a timer starts.
func (q *Queue[T]) pushWithoutWakeup(value T) {
	inbox := &q.loop.inbox
	inbox.mutex.Lock()
	q.pending = append(q.pending, value)
	inbox.pending = append(inbox.pending, q)
	inbox.mutex.Unlock()
}

func (q *Queue[T]) startBatchLocked() { q.batch, q.pending, q.handledCount = q.pending, q.batch[:0], 0 }

func (q *Queue[T]) handleNextValue() {
	var value T
	value, q.batch[q.handledCount] = q.batch[q.handledCount], value
	q.handledCount++
	q.handle(value)
}

// eventQueue is a Queue of any type.
type eventQueue interface {
	startBatchLocked()
	handleNextValue()
}

// inbox orders the values of a loop's queues.
type inbox struct {
	mutex  sync.Mutex // guards queues and pending
	queues []eventQueue
	// pending and batch have the queue of each value.
	pending, batch []eventQueue
}

// takeBatch returns the queue of each value that was pushed since the last call.
func (i *inbox) takeBatch() []eventQueue {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, queue := range i.queues {
		queue.startBatchLocked()
	}
	i.batch, i.pending = i.pending, i.batch[:0]
	return i.batch
}

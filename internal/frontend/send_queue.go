package frontend

import (
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// workPerSender is the waiting work for which one more task sends. Its unit is the send of one stream.
	workPerSender = 32
	// readWork is the work of a read from memory with its send.
	readWork = 3
	// sendsPerRead is the number of streams that may overtake the first waiting read.
	sendsPerRead = 8
)

// sendQueue holds the streams that have new responses and the reads that have a snapshot, and shares that work among a
// few tasks. The two take turns, so that a storm of reads does not delay the acknowledgment of a commit, and endless
// pushes starve no read.
type sendQueue struct {
	tasks          *sched.TaskPool
	maxSenderCount int

	mutex                       sync.Mutex // guards the fields below
	streams                     stagedList[*Stream]
	reads                       stagedList[*query]
	senderCount, sendsSinceRead int
}

// stagedList is a queue whose new values can be taken only after publishValues. Until then a stream collects more
// responses.
type stagedList[T any] struct {
	values                     []T
	takenCount, publishedCount int
}

// publishValues returns the number of values that can be taken.
func (l *stagedList[T]) publishValues() int {
	if 2*l.takenCount >= len(l.values) {
		l.values, l.takenCount = slices.Delete(l.values, 0, l.takenCount), 0
	}
	l.publishedCount = len(l.values)
	return l.publishedCount - l.takenCount
}

func (l *stagedList[T]) isEmpty() bool { return l.takenCount == l.publishedCount }

// takeValue returns the zero value if there is no published one.
func (l *stagedList[T]) takeValue() (value T) {
	if !l.isEmpty() {
		value, l.values[l.takenCount] = l.values[l.takenCount], value
		l.takenCount++
	}
	return value
}

// addStream must be followed by startSenders or runSenders.
func (q *sendQueue) addStream(s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.streams.values = append(q.streams.values, s)
}

// addRead must be followed by startSenders or runSenders.
func (q *sendQueue) addRead(read *query) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reads.values = append(q.reads.values, read)
}

// startSenders has other tasks do the added work.
func (q *sendQueue) startSenders() {
	newCount, _ := q.reserveSenders()
	for range newCount {
		q.tasks.Go(q.runSender)
	}
}

// runSenders is startSenders, except that the calling task does a little work itself, which saves a wake-up.
func (q *sendQueue) runSenders() {
	newCount, work := q.reserveSenders()
	if newCount == 1 && work <= workPerSender {
		for range workPerSender + 1 {
			if !q.sendNext() {
				return
			}
		}
	}
	for range newCount {
		q.tasks.Go(q.runSender)
	}
}

func (q *sendQueue) reserveSenders() (newCount, work int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	work = q.streams.publishValues() + readWork*q.reads.publishValues()
	newCount = max(0, min((work+workPerSender-1)/workPerSender, q.maxSenderCount)-q.senderCount)
	q.senderCount += newCount
	return newCount, work
}

func (q *sendQueue) runSender() {
	for q.sendNext() {
	}
}

// sendNext returns false, and ends the calling sender, if no work is published.
func (q *sendQueue) sendNext() bool {
	switch s, read := q.takeWork(); {
	case s != nil:
		s.isSendScheduled.Store(false)
		s.options.WakeSender()
	case read != nil:
		read.continueRead()
	default:
		return false
	}
	return true
}

func (q *sendQueue) takeWork() (s *Stream, read *query) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sendsSinceRead < sendsPerRead || q.reads.isEmpty() {
		s = q.streams.takeValue()
		q.sendsSinceRead++
	}
	if s == nil {
		read, q.sendsSinceRead = q.reads.takeValue(), 0
	}
	if s == nil && read == nil {
		q.senderCount--
	}
	return s, read
}

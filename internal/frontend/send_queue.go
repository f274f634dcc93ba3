package frontend

import (
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// streamsPerSender is the number of waiting streams for which one more task sends.
const streamsPerSender = 32

// sendQueue holds the streams that have new responses, and shares their system calls among a few tasks.
type sendQueue struct {
	runtime        sched.Runtime
	maxSenderCount int

	mutex sync.Mutex // guards the fields below
	// The senders have taken streams[:takenCount], and may take streams[:readyCount]. The others are still collecting
	// responses.
	streams                             []*Stream
	takenCount, readyCount, senderCount int
}

// addStream must be followed by startSenders or runSenders.
func (q *sendQueue) addStream(s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.streams = append(q.streams, s)
}

// startSenders has other tasks send for the added streams.
func (q *sendQueue) startSenders() {
	newCount, _ := q.reserveSenders()
	for range newCount {
		q.runtime.Go(q.runSender)
	}
}

// runSenders is startSenders, except that the calling task sends for a few streams itself, which saves a wake-up.
func (q *sendQueue) runSenders() {
	newCount, streamCount := q.reserveSenders()
	if newCount == 1 && streamCount <= streamsPerSender {
		for range streamsPerSender + 1 {
			if !q.sendNext() {
				return
			}
		}
	}
	for range newCount {
		q.runtime.Go(q.runSender)
	}
}

func (q *sendQueue) reserveSenders() (newCount, streamCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if 2*q.takenCount >= len(q.streams) {
		q.streams, q.takenCount = slices.Delete(q.streams, 0, q.takenCount), 0
	}
	q.readyCount = len(q.streams)
	streamCount = q.readyCount - q.takenCount
	newCount = max(0, min((streamCount+streamsPerSender-1)/streamsPerSender, q.maxSenderCount)-q.senderCount)
	q.senderCount += newCount
	return newCount, streamCount
}

func (q *sendQueue) runSender() {
	for q.sendNext() {
	}
}

// sendNext returns false, and ends the calling sender, if no stream is ready.
func (q *sendQueue) sendNext() bool {
	q.mutex.Lock()
	if q.takenCount == q.readyCount {
		q.senderCount--
		q.mutex.Unlock()
		return false
	}
	s := q.streams[q.takenCount]
	q.streams[q.takenCount] = nil
	q.takenCount++
	q.mutex.Unlock()
	s.isSendScheduled.Store(false)
	s.options.WakeSender()
	return true
}

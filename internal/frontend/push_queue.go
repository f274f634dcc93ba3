package frontend

import (
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// pushQueue holds the streams that have pushes and no response. A send costs far more than a push, so it limits the
// rate of their sends. Meanwhile their pushes accumulate, or leave with a response. Below that rate no push waits.
// See journal/cpu-per-commit.md.
type pushQueue struct {
	runtime sched.Runtime
	// timePerStream is the time until the next release that each released stream adds.
	timePerStream time.Duration
	startSenders  func()

	mutex    sync.Mutex // guards the fields below
	streams  []*Stream
	dueTime  time.Duration
	hasTimer bool
}

// addStream must be followed by releaseStreams.
func (q *pushQueue) addStream(s *Stream) {
	if s.isSendScheduled.Load() || s.isPushScheduled.Swap(true) {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.streams = append(q.streams, s)
}

// releaseStreams schedules the sends of all streams if that is due, and otherwise has it done later.
func (q *pushQueue) releaseStreams() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.streams) == 0 {
		return
	}
	now := q.runtime.Elapsed()
	if now >= q.dueTime {
		q.dueTime = now + min(time.Duration(len(q.streams))*q.timePerStream, timeouts.MaxPushDelay)
		for _, s := range q.streams {
			s.isPushScheduled.Store(false)
			s.scheduleSend()
		}
		q.streams = slices.Delete(q.streams, 0, len(q.streams))
	} else if !q.hasTimer {
		q.hasTimer = true
		sched.AfterFunc(q.runtime, q.dueTime-now, q.handleTimer)
	}
}

func (q *pushQueue) handleTimer() {
	q.mutex.Lock()
	q.hasTimer = false
	q.mutex.Unlock()
	q.startSenders()
}

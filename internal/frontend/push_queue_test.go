package frontend

import (
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func TestPushesWaitOnlyAboveTheirRate(t *testing.T) {
	err := simsched.New(1).Run(time.Second, func(runtime *simsched.Process) {
		const timePerStream = 20 * time.Microsecond
		p := &Pipeline{runtime: runtime}
		q, releaseTime := &p.senders.pushes, time.Duration(0)
		*q = pushQueue{runtime: runtime, timePerStream: timePerStream, startSenders: func() {
			q.releaseStreams()
			if len(q.streams) == 0 {
				releaseTime = runtime.Elapsed()
			}
		}}
		// measureDelay returns the time until count streams with pushes are scheduled.
		measureDelay := func(count int) time.Duration {
			startTime, expectedCount := runtime.Elapsed(), len(p.senders.streams.values)+count
			for range count {
				s := &Stream{Caller: Caller{pipeline: p}}
				q.addStream(s)
				q.addStream(s)
			}
			for q.startSenders(); len(p.senders.streams.values) < expectedCount; {
				_ = sched.Sleep(context.Background(), runtime, time.Microsecond)
			}
			return releaseTime - startTime
		}
		for _, step := range []struct {
			pause         time.Duration
			count         int
			expectedDelay time.Duration
		}{
			{0, 1, 0}, {timePerStream, 100, 0}, {0, 10_000, 100 * timePerStream}, {0, 1, timeouts.MaxPushDelay},
		} {
			_ = sched.Sleep(context.Background(), runtime, step.pause)
			if delay := measureDelay(step.count); (delay - step.expectedDelay).Abs() > timePerStream/2 {
				t.Errorf("%+v: the delay is %v", step, delay)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

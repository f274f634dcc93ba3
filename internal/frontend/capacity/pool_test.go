package capacity

import (
	"maps"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestLateDispatcherCausesRefusalsOnArrival(t *testing.T) {
	pool := NewLimiter(Options{Runtime: sched.NewSystemRuntime()}).Leader.Execution
	busy := admission.Request{Key: admission.Key{Client: "busy"}, Cost: 1, Size: 1, Timeout: time.Millisecond}
	pool.Enqueue(busy, nil) // No task is in RunDispatcher.
	time.Sleep(3 * timeouts.AdmissionCheckInterval)
	if refusal := pool.CheckQueue(busy); refusal != pool.EarlyRefusal {
		t.Errorf("a client with an overdue request got %v; expected an early refusal", refusal)
	}
	quiet := busy
	quiet.Client = "quiet"
	if refusal := pool.CheckQueue(quiet); refusal != nil {
		t.Errorf("a client without a backlog got %v; expected it to wait", refusal)
	}
}

func TestPausedPoolDelaysNoOtherPool(t *testing.T) {
	const eventDelay = 10 * time.Millisecond
	for reported, expectedWaitTime := range map[Events]time.Duration{
		EventPassEnd: timeouts.AdmissionCheckInterval, EventPassEnd | EventLoopIteration: eventDelay,
	} {
		err := simsched.New(1).Run(time.Hour, func(main *simsched.Process) {
			limiter := NewLimiter(Options{Runtime: main, FinishRound: func(*Pool) {}})
			main.Go(func() { limiter.RunDispatcher(t.Context()) })
			paused, other := limiter.Leader.Execution, limiter.Leader.Lists
			paused.PauseUntil(EventPassEnd | EventLoopIteration)
			sched.AfterFunc(main, eventDelay, func() { paused.ReportEvent(reported) })
			waitTimes := map[*Pool]time.Duration{}
			for _, pool := range []*Pool{paused, other} {
				pool.Enqueue(admission.Request{Cost: 1, Size: 1, Timeout: time.Minute},
					func(_ Grant, waitTime time.Duration, _ *pb.Error) { waitTimes[pool] = waitTime })
			}
			_ = sched.Sleep(t.Context(), main, time.Second)
			if expected := (map[*Pool]time.Duration{paused: expectedWaitTime, other: 0}); !maps.Equal(waitTimes,
				expected) {
				t.Errorf("waitTimes = %v; expected %v", waitTimes, expected)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

package pacing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const testRate = 16 << 20

// measureWork returns the duration of work that takes one second at testRate.
func measureWork(pacer *Pacer) time.Duration {
	startTime := time.Now()
	for range testRate / 1024 {
		pacer.CountBytes(1024)
	}
	return time.Since(startTime).Round(50 * time.Millisecond)
}

func TestPacerFollowsItsSchedule(t *testing.T) {
	const quarter = time.Second / 4
	for name, test := range map[string]struct {
		deadline, expected time.Duration
		prepare            func(*Schedule, context.CancelFunc)
	}{
		"rate":          {NoDeadline, time.Second, func(*Schedule, context.CancelFunc) {}},
		"deadline":      {quarter, quarter, func(*Schedule, context.CancelFunc) {}},
		"earlier delay": {NoDeadline, time.Second, func(*Schedule, context.CancelFunc) { time.Sleep(time.Hour) }},
		"removed limit": {NoDeadline, quarter, func(schedule *Schedule, _ context.CancelFunc) {
			time.AfterFunc(quarter, schedule.RemoveLimit)
		}},
		"cancellation": {NoDeadline, quarter, func(_ *Schedule, cancel context.CancelFunc) {
			time.AfterFunc(quarter, cancel)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			schedule := NewSchedule(sched.NewSystemRuntime(), testRate, test.deadline)
			ctx, cancel := context.WithCancel(WithSchedule(t.Context(), schedule))
			defer cancel()
			pacer := NewPacer(ctx)
			test.prepare(schedule, cancel)
			if actual := measureWork(pacer); actual != test.expected {
				t.Errorf("%s: the work took %v, expected %v", name, actual, test.expected)
			}
		})
	}
}

func TestWorkWithoutScheduleNeverPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if actual := measureWork(NewPacer(t.Context())); actual != 0 {
			t.Errorf("the work took %v, expected 0", actual)
		}
	})
}

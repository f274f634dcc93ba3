package pacing

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const mebibyte = 1 << 20

// runStep does 1 MiB of work the way that the users of class do, and reports whether it was admitted.
func runStep(ctx context.Context, scheduler *Scheduler, class Class) bool {
	switch class {
	case Flush:
		scheduler.ChargeWork(class, mebibyte)
		time.Sleep(time.Second / 20)
		return true
	case CatchUp:
		time.Sleep(maxPollInterval)
		return scheduler.TryAcquire(class, mebibyte)
	case LateFlush:
		return scheduler.Acquire(ctx, class, mebibyte, 0) == nil
	default:
		return scheduler.Acquire(ctx, class, mebibyte, time.Second/2) == nil
	}
}

// measureRates returns the MiB/s of each class while jobCount jobs of each run as fast as they may.
func measureRates(t *testing.T, scheduler *Scheduler, classes map[Class]float64, jobCount int) map[Class]float64 {
	const duration = 10 * time.Minute
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var jobs sync.WaitGroup
	var mutex sync.Mutex
	rates := map[Class]float64{}
	for class := range classes {
		for range jobCount {
			jobs.Go(func() {
				for ctx.Err() == nil {
					if runStep(ctx, scheduler, class) {
						mutex.Lock()
						rates[class] += 1 / duration.Seconds()
						mutex.Unlock()
					}
				}
			})
		}
	}
	jobs.Wait()
	return rates
}

func TestSchedulerDividesNodeRateByPriority(t *testing.T) {
	for name, test := range map[string]struct {
		inflowRate, jobCount int
		expected             map[Class]float64
	}{
		"catch-ups share one rate":           {0, 12, map[Class]float64{CatchUp: 4}},
		"scans share one rate":               {0, 12, map[Class]float64{Scan: 4}},
		"merges share the node's rate":       {0, 2, map[Class]float64{Merge: 48}},
		"a drain follows the inflow":         {50, 12, map[Class]float64{LateFlush: 200}},
		"a merge gets what flushes leave":    {0, 1, map[Class]float64{Flush: 20, Merge: 28}},
		"a drain leaves a merge its minimum": {0, 1, map[Class]float64{LateFlush: 48, Merge: 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := NewScheduler(sched.NewSystemRuntime())
			time.Sleep(time.Minute)
			scheduler.RecordInflow(int64(60*test.inflowRate*mebibyte), 0)
			actual := measureRates(t, scheduler, test.expected, test.jobCount)
			for class, expected := range test.expected {
				if math.Abs(actual[class]-expected) > expected/20 {
					t.Errorf("%s: class %d ran at %.1f MiB/s, expected %.0f", name, class, actual[class], expected)
				}
			}
		})
	}
}

func TestExcessWorkDelaysLaterWorkOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(sched.NewSystemRuntime())
		scheduler.ChargeWork(CatchUp, 100<<30)
		if scheduler.TryAcquire(Scan, 1) {
			t.Error("a scan was admitted while the node's rate was exceeded")
		}
		time.Sleep(maxDebt)
		if !scheduler.TryAcquire(CatchUp, 1) {
			t.Errorf("a catch-up was refused after %v", maxDebt)
		}
	})
}

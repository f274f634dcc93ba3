package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// sendRequests returns for how long the detector was in a burst.
func sendRequests(bursts *BurstDetector, countPerMillisecond int, duration time.Duration) (burstTime time.Duration) {
	for range duration / time.Millisecond {
		bursts.RecordRequests(countPerMillisecond)
		if bursts.IsInBurst() {
			burstTime += time.Millisecond
		}
		time.Sleep(time.Millisecond)
	}
	return burstTime
}

func TestBurstIsAShortIncreaseOfAHighRate(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		baseCount, count                     int
		duration, minBurstTime, maxBurstTime time.Duration
	}{
		"constant rate":    {20, 20, time.Minute, 0, 0},
		"small increase":   {20, 25, time.Minute, 0, 0},
		"low rate":         {1, 5, time.Minute, 0, 0},
		"short increase":   {20, 40, 250 * millisecond, 240 * millisecond, 250 * millisecond},
		"lasting increase": {20, 40, time.Minute, 250 * millisecond, 700 * millisecond},
		"start of a load":  {0, 1000, time.Minute, time.Second, 1500 * millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			bursts, startCount := NewScheduler(sched.NewSystemRuntime()).Bursts, 0
			sendRequests(bursts, test.baseCount, 10*time.Second)
			bursts.HandleStart = func(func() bool) { startCount++ }
			burstTime := sendRequests(bursts, test.count, test.duration)
			if burstTime < test.minBurstTime || burstTime > test.maxBurstTime || startCount != min(1, int(burstTime)) {
				t.Errorf("%s: %d bursts took %v; expected %+v", name, startCount, burstTime, test)
			}
			if time.Sleep(50 * millisecond); bursts.IsInBurst() {
				t.Errorf("%s: the burst continues without requests", name)
			}
		})
	}
}

func TestWorkYieldsToABurstUntilItsDeadline(t *testing.T) {
	const burstDuration = 300 * time.Millisecond
	for deadline, expected := range map[time.Duration]time.Duration{
		// The steps during the burst do 50 ms of the work.
		NoDeadline: time.Second + burstDuration - 50*time.Millisecond, burstDuration / 2: burstDuration / 2,
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := NewScheduler(sched.NewSystemRuntime())
			go sendRequests(scheduler.Bursts, 1000, burstDuration)
			actual := measureWork(NewPacer(WithSchedule(t.Context(), scheduler.NewSchedule(testRate, deadline))))
			if actual != expected {
				t.Errorf("the work took %v, expected %v", actual, expected)
			}
			time.Sleep(burstDuration)
		})
	}
}

package simsched_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
)

func runSimulation(t *testing.T, seed uint64, main func(*simsched.Process)) {
	t.Helper()
	if err := simsched.New(seed).Run(time.Hour, main); err != nil {
		t.Fatal(err)
	}
}

func sleep(runtime sched.Runtime, duration time.Duration) {
	_ = sched.Sleep(context.Background(), runtime, duration)
}

func TestSeedDeterminesTaskOrder(t *testing.T) {
	recordOrder := func(seed uint64) (order []int) {
		runSimulation(t, seed, func(main *simsched.Process) {
			for index := range 20 {
				main.Go(func() {
					sleep(main, time.Duration(main.Uint64()%3)*time.Second)
					order = append(order, index)
				})
			}
			sleep(main, time.Minute)
		})
		return order
	}
	first, replay, other := recordOrder(1), recordOrder(1), recordOrder(2)
	if len(first) != 20 || !slices.Equal(first, replay) || slices.Equal(first, other) {
		t.Fatalf("seed 1 gave %v and %v, seed 2 gave %v", first, replay, other)
	}
}

func TestCancellationWakesWaiterWithoutDelay(t *testing.T) {
	runSimulation(t, 1, func(main *simsched.Process) {
		parent, cancel := context.WithCancel(context.Background())
		child, cancelChild := context.WithCancel(parent)
		defer cancelChild()
		main.Scheduler().AfterFunc(time.Second, cancel)
		if main.NewSignal().Wait(child, time.Minute) || main.Elapsed() != time.Second {
			t.Errorf("Wait ended at %v, expected false at 1s", main.Elapsed())
		}
	})
}

func TestKilledTaskIsUnwoundOnlyAfterSimulation(t *testing.T) {
	var events []string
	runSimulation(t, 1, func(main *simsched.Process) {
		killedProcess := main.Scheduler().NewProcess("killedProcess")
		killedProcess.Go(func() {
			defer func() { events = append(events, "unwound") }()
			defer sleep(killedProcess, time.Second)
			sleep(killedProcess, 2*time.Second)
			events = append(events, "resumed")
		})
		killedProcess.Go(func() {
			sleep(killedProcess, time.Second)
			killedProcess.Kill()
			events = append(events, "survived")
		})
		sleep(main, time.Minute)
		killedProcess.Go(func() { events = append(events, "started") })
		sleep(main, time.Minute)
		events = append(events, "finished")
	})
	if expected := []string{"finished", "unwound"}; !slices.Equal(events, expected) {
		t.Fatalf("events = %v, expected %v", events, expected)
	}
}

func TestPauseDelaysTasksAndClockJumpAffectsOnlyWallClock(t *testing.T) {
	runSimulation(t, 1, func(main *simsched.Process) {
		process := main.Scheduler().NewProcess("paused")
		var wakeTime time.Duration
		process.Go(func() {
			sleep(process, 2*time.Second)
			wakeTime = process.Elapsed()
		})
		sleep(main, time.Second)
		process.Pause()
		process.JumpClock(-time.Hour)
		sleep(main, 9*time.Second)
		process.Resume()
		sleep(main, time.Second)
		if skew := main.Now().Sub(process.Now()); wakeTime != 10*time.Second || skew != time.Hour {
			t.Errorf("wakeTime = %v and skew = %v, expected 10s and 1h", wakeTime, skew)
		}
	})
}

func TestRunReportsFailureWithSeed(t *testing.T) {
	for expected, main := range map[string]func(*simsched.Process){
		"panic in process main: 7": func(*simsched.Process) { panic(7) },
		"panic in a timer callback": func(main *simsched.Process) {
			main.Scheduler().AfterFunc(0, func() { sleep(main, time.Second) })
			sleep(main, time.Second)
		},
		"deadlock":  func(main *simsched.Process) { main.NewSignal().Wait(context.Background(), sched.NoTimeout) },
		"timeLimit": func(main *simsched.Process) { sleep(main, 2*time.Hour) },
		"livelock": func(main *simsched.Process) {
			for signal := main.NewSignal(); ; {
				signal.Wait(context.Background(), 0)
			}
		},
	} {
		message := fmt.Sprint(simsched.New(42).Run(time.Hour, main))
		for _, part := range []string{expected, "seed 42", "scheduler_test.go"} {
			if !strings.Contains(message, part) {
				t.Errorf("error %q does not contain %q", message, part)
			}
		}
	}
}

func TestConsumedCPUTimeDelaysOnlyItsProcess(t *testing.T) {
	scheduler := simsched.New(1)
	var startTimes []time.Duration
	err := scheduler.Run(time.Minute, func(main *simsched.Process) {
		busy := scheduler.NewProcess("busy")
		for range 3 {
			busy.Go(func() {
				startTimes = append(startTimes, scheduler.Elapsed())
				busy.ConsumeCPU(time.Second)
			})
		}
		_ = sched.Sleep(t.Context(), main, 1500*time.Millisecond)
		if busy.GetCPUTime() != 1500*time.Millisecond || busy.GetPendingCPUTime() != 500*time.Millisecond {
			t.Errorf("CPU time = %v, pending %v; expected 1.5s and 500ms", busy.GetCPUTime(), busy.GetPendingCPUTime())
		}
		busy.Pause()
		_ = sched.Sleep(t.Context(), main, 1500*time.Millisecond)
		busy.Resume()
		_ = sched.Sleep(t.Context(), main, time.Second)
	})
	if expected := []time.Duration{0, time.Second, 3 * time.Second}; err != nil || !slices.Equal(startTimes, expected) {
		t.Fatalf("start times = %v, error = %v; expected %v", startTimes, err, expected)
	}
}

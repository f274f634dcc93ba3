package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "the first seed")
	seedCount       = flag.Uint64("seeds", getDefaultSeedCount(), "the number of seeds")
	printsLogs      = flag.Bool("logs", false, "print the logs of all nodes and faults")
	maxFailureCount = flag.Int("failures", 20, "the number of failed seeds that ends a run")
)

// getDefaultSeedCount allows for the race detector, which is slow and finds nothing on one thread.
func getDefaultSeedCount() uint64 {
	build, ok := debug.ReadBuildInfo()
	if ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 2
	}
	return 60
}

func getLogOutput() io.Writer {
	if *printsLogs {
		return os.Stdout
	}
	return nil
}

// summary adds up the reports of several seeds.
type summary struct {
	mutex                                   sync.Mutex // guards the fields below
	seedCount, failureCount, operationCount int
	virtualTime                             time.Duration
	eventCounts                             map[string]int
}

// addReport returns whether the run should continue.
func (s *summary) addReport(report Report, err error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seedCount++
	if err != nil {
		s.failureCount++
	}
	s.operationCount += len(report.Operations)
	s.virtualTime += report.VirtualTime
	for name, count := range report.EventCounts {
		s.eventCounts[name] += count
	}
	return s.failureCount < *maxFailureCount
}

func (s *summary) String() string {
	text := fmt.Sprintf("%d seeds, %d failures, %d operations, %v of virtual time",
		s.seedCount, s.failureCount, s.operationCount, s.virtualTime.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(s.eventCounts)) {
		text += fmt.Sprintf("\n%9d %s", s.eventCounts[name], name)
	}
	return text
}

func TestRandomFaults(t *testing.T) { runSeeds(t, *seedCount, RunSeed) }

func TestStepFaults(t *testing.T) { runSeeds(t, (*seedCount+2)/3, RunStepFaultSeed) }

func runSeeds(t *testing.T, count uint64, runSeed func(uint64, io.Writer) (Report, error)) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	total := summary{eventCounts: map[string]int{}}
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				report, err := runSeed(*firstSeed+offset, getLogOutput())
				if err != nil {
					t.Errorf("%v\nreplay: go test ./test/simulation -run %s -seed %d -seeds 1 -logs -v",
						err, t.Name(), *firstSeed+offset)
				}
				if !total.addReport(report, err) {
					return
				}
			}
		})
	}
	workers.Wait()
	t.Log(&total)
}

func TestSeedReplaysIdentically(t *testing.T) {
	for offset := range max(1, min(*seedCount/10, 200)) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, _ := RunSeed(seed, nil) // TestRandomFaults reports the errors.
			second, _ := RunSeed(seed, io.Discard)
			if len(first.Operations) == 0 || !reflect.DeepEqual(first, second) {
				t.Errorf("two runs differ: %d and %d steps, %d and %d operations, trace hashes %x and %x",
					first.StepCount, second.StepCount, len(first.Operations), len(second.Operations), first.TraceHash,
					second.TraceHash)
			}
		})
	}
}

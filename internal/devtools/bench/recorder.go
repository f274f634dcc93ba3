package bench

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/client"
)

// latencyKind selects one of a run's histograms.
type latencyKind int

const (
	smallCommit latencyKind = iota
	largeCommit
	firstCommit
	burstCommit
	tailRead
	fullRead
	coldRead
	listRequest
	deleteRequest
	openTurn
	closeTurn
	// delivery is the time from a delta's scheduled time until one watcher has it.
	delivery
	fanOutDelivery
	// schedulingLag is the time from a request's scheduled time until its generator reached it.
	schedulingLag
	latencyKindCount
)

var latencyKindNames = [latencyKindCount]string{
	"small_commit", "large_commit", "first_commit", "burst_commit", "tail_read", "full_read", "cold_read", "list",
	"delete", "open_turn", "close_turn", "delivery", "fan_out_delivery", "scheduling_lag",
}

// maxViolationMessages bounds the violations that a report describes. All are counted.
const maxViolationMessages = 20

// secondRecorder holds the commits that were scheduled in one second.
type secondRecorder struct {
	commits Histogram
	// longestWait is the longest time until a commit succeeded or failed.
	longestWait atomic.Int64
	// These count the acknowledgments that arrived and the violations that were found in this second.
	acknowledgedCount, violationCount atomic.Int64
	// errorCounts covers requests of every kind. recorder.mutex guards it.
	errorCounts map[string]int64
}

// recorder collects a run's results. Times are offsets from the end of the warmup. Its methods are
// safe for concurrent use.
type recorder struct {
	latencies [latencyKindCount]Histogram
	seconds   []atomic.Pointer[secondRecorder]
	// acknowledgedCount includes the warmup; committedBytes does not.
	acknowledgedCount, committedBytes atomic.Int64
	lastAcknowledgmentTime            atomic.Int64
	// batchCount is the number of commits that held the timed deltas of a stream workload.
	batchCount atomic.Int64

	mutex          sync.Mutex // guards the fields below
	errorCounts    map[string]int64
	errorExamples  map[string]string
	violationCount int64
	violations     []string
}

func newRecorder(duration time.Duration) *recorder {
	return &recorder{
		seconds:     make([]atomic.Pointer[secondRecorder], countSeconds(duration)),
		errorCounts: map[string]int64{}, errorExamples: map[string]string{},
	}
}

func countSeconds(duration time.Duration) int { return int((duration + time.Second - 1) / time.Second) }

func (r *recorder) getSecond(offset time.Duration) *secondRecorder {
	second := &r.seconds[offset/time.Second]
	if second.Load() == nil {
		second.CompareAndSwap(nil, &secondRecorder{errorCounts: map[string]int64{}})
	}
	return second.Load()
}

func storeMaximum(maximum *atomic.Int64, value int64) {
	for current := maximum.Load(); value > current && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}

// recordLatency records a request unless it belongs to the warmup.
func (r *recorder) recordLatency(kind latencyKind, scheduledTime, now time.Duration, err error) {
	if scheduledTime >= 0 {
		r.latencies[kind].recordLatency(now-scheduledTime, err != nil)
	}
}

// recordRequest also counts an error, even during the warmup.
func (r *recorder) recordRequest(kind latencyKind, scheduledTime, now time.Duration, err error) {
	r.recordLatency(kind, scheduledTime, now, err)
	if err == nil {
		return
	}
	code := getErrorCode(err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.errorCounts[code]++
	if r.errorCounts[code] == 1 {
		r.errorExamples[code] = err.Error()
	}
	if r.isMeasured(scheduledTime) {
		r.getSecond(scheduledTime).errorCounts[code]++
	}
}

func getErrorCode(err error) string {
	if details, isProtocolError := errors.AsType[*client.Error](err); isProtocolError {
		return details.Code.Name()
	}
	if details, isWorkerError := errors.AsType[*workerError](err); isWorkerError {
		return details.Code
	}
	if errors.Is(err, errNotDelivered) || errors.Is(err, errStreamRefused) {
		return "not_delivered"
	}
	return "client_overloaded"
}

func (r *recorder) recordCommit(size int, scheduledTime, now time.Duration, err error) {
	kind := smallCommit
	if size >= largeCommitSize {
		kind = largeCommit
	}
	r.recordRequest(kind, scheduledTime, now, err)
	if err == nil {
		r.acknowledgedCount.Add(1)
		if r.isMeasured(now) {
			r.getSecond(now).acknowledgedCount.Add(1)
		} else {
			storeMaximum(&r.lastAcknowledgmentTime, int64(now))
		}
	}
	if scheduledTime < 0 {
		return
	}
	second := r.getSecond(scheduledTime)
	second.commits.recordLatency(now-scheduledTime, err != nil)
	storeMaximum(&second.longestWait, int64(now-scheduledTime))
	if err == nil {
		r.committedBytes.Add(int64(size))
	}
}

func (r *recorder) recordViolation(now time.Duration, description string) {
	if r.isMeasured(now) {
		r.getSecond(now).violationCount.Add(1)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violationCount++
	if len(r.violations) < maxViolationMessages {
		r.violations = append(r.violations, description)
	}
}

func (r *recorder) isMeasured(offset time.Duration) bool {
	return offset >= 0 && int(offset/time.Second) < len(r.seconds)
}

// copyResults returns the results of the first duration.
func (r *recorder) copyResults(startTime time.Time, duration time.Duration) *Measurements {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	results := &Measurements{
		Version: measurementsVersion, StartTime: startTime,
		Duration: duration, LastAcknowledgmentTime: time.Duration(r.lastAcknowledgmentTime.Load()),
		CommittedBytes: r.committedBytes.Load(), BatchCount: r.batchCount.Load(), Latencies: map[string]*Histogram{},
	}
	for kind, name := range latencyKindNames {
		results.Latencies[name] = &r.latencies[kind]
	}
	for index := range countSeconds(duration) {
		second := r.getSecond(time.Duration(index) * time.Second)
		results.Seconds = append(results.Seconds, SecondMeasurements{
			Commits: &second.commits, LongestWait: time.Duration(second.longestWait.Load()),
			AcknowledgedCount: second.acknowledgedCount.Load(), ViolationCount: second.violationCount.Load(),
			ErrorCounts: maps.Clone(second.errorCounts),
		})
	}
	return results
}

func (r *recorder) copyFindings() Findings {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Findings{
		AcknowledgedCount: r.acknowledgedCount.Load(), ErrorCounts: maps.Clone(r.errorCounts),
		ErrorExamples:  maps.Clone(r.errorExamples),
		ViolationCount: r.violationCount, Violations: slices.Clone(r.violations),
	}
}

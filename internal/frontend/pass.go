package frontend

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// A stream's input and responses are left to accumulate for the wait of its requests divided by pauseDivisor. An
// overloaded node then spends its system calls on larger batches. Beyond pausedBatchLength requests, a larger batch
// saves nothing.
const (
	pauseDivisor      = 5
	pausedBatchLength = 32
)

// StartPass precedes a pass, in which a transport calls TryReceiveBatch for all streams that have input. Several tasks
// may share those calls, but passes do not overlap.
func (p *Pipeline) StartPass() { p.lag.startPass() }

// FinishPass submits the requests of the pass together, so that they share one replication round. It returns the least
// time from the start of this pass to the next. Until then later requests stay in their sockets, and wake no thread.
func (p *Pipeline) FinishPass() (interval time.Duration) {
	if p.collector.submitAll() {
		interval = p.Options.Backend.GetRoundInterval()
	}
	p.lag.finishPass()
	p.Limiter.Leader.Execution.ReportEvent(capacity.EventPassEnd)
	p.Limiter.Gateway.Execution.ReportEvent(capacity.EventPassEnd)
	return interval
}

// submissionCollector holds the submissions of the current pass and of the dispatcher's round, in their order.
type submissionCollector struct {
	backend backend.Backend

	mutex       sync.Mutex // guards submissions
	submissions []backend.Submission
}

func (c *submissionCollector) addSubmission(submission backend.Submission) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.submissions = append(c.submissions, submission)
}

func (c *submissionCollector) submitAll() (hasSubmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.submissions) == 0 {
		return false
	}
	c.backend.Submit(slices.Clone(c.submissions)...)
	c.submissions = slices.Delete(c.submissions, 0, len(c.submissions))
	return true
}

// inputLag measures how long input stays unread. On busy processors the task that makes the passes is one among many.
// If it fell behind, requests would use up their timeouts in the sockets, and be executed after their callers have
// left. So reading has priority over execution.
type inputLag struct {
	runtime  sched.Runtime
	isInPass atomic.Bool
	// All three hold a time.Duration.
	passStartTime, lastPassDuration, previousPassDuration atomic.Int64
}

func (l *inputLag) startPass() {
	l.passStartTime.Store(int64(l.runtime.Elapsed()))
	l.isInPass.Store(true)
}

func (l *inputLag) finishPass() {
	l.isInPass.Store(false)
	l.previousPassDuration.Store(l.lastPassDuration.Swap(int64(l.runtime.Elapsed()) - l.passStartTime.Load()))
}

// getDuration estimates the age of the oldest unread input, which arrived during the previous pass.
func (l *inputLag) getDuration() time.Duration {
	if !l.isInPass.Load() {
		return 0
	}
	return l.runtime.Elapsed() - time.Duration(l.passStartTime.Load()-l.lastPassDuration.Load())
}

// getLastingDuration is getDuration for passes as long as the shorter of the last two, so one stall does not raise it.
func (l *inputLag) getLastingDuration() time.Duration {
	return min(l.getDuration(), 2*time.Duration(min(l.lastPassDuration.Load(), l.previousPassDuration.Load())))
}

// GetPause returns how long the caller's input and responses may accumulate. It is 0 unless requests wait. It
// follows the request that was admitted last, so a stalled partition does not delay the requests to others.
func (c *Caller) GetPause() time.Duration {
	waitingCount := c.waitingCount.Load()
	if waitingCount == 0 {
		return 0
	}
	pause := time.Duration(c.lastWaitTime.Load() / max(pauseDivisor, waitingCount/pausedBatchLength))
	return min(pause, timeouts.MaxStreamPause).Truncate(time.Millisecond)
}

// estimateTransitTime returns the time of a stream's request in the socket and of its response in the outbox. That
// estimate may be the length of a stall that preceded the request, so it is at most half of timeout, unless
// c.inputLag is more. A Call takes no part in the passes.
func (c *Caller) estimateTransitTime(timeout time.Duration) time.Duration {
	if c.isCall() {
		return 0
	}
	transitTime := 2*c.GetPause() + c.pipeline.lag.getDuration() + c.inputLag
	return max(min(transitTime, timeout/2), c.inputLag)
}

// isInputTooLate reports whether the lasting lag exceeds what estimateTransitTime deducts for r, whose caller would
// then time out. Input arrives faster than the node handles it, and only refusals let the receiver catch up.
func (r *request) isInputTooLate() bool {
	return !r.caller.isCall() && r.size <= admission.MaxChargedSize &&
		r.caller.pipeline.lag.getLastingDuration() >= max(timeouts.MaxInputLag, r.timeout/2)
}

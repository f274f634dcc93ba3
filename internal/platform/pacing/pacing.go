// Package pacing spreads background work over time, so that it never occupies a processor, the disk or
// the network for long enough to delay a commit. It follows the rules of package sched.
//
// The Scheduler of a node decides how much each class of work may do. Within a job, a Schedule spreads that
// work evenly. The job puts it into its context, and each stage, such as encoding or one upload, then
// limits itself to the schedule's rate with its own Pacer. See journal/background-work.md.
package pacing

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// StepSize is the number of bytes that a stage processes without a pause.
	StepSize = 64 << 10
	// MinRate keeps a paced transfer well above the rate that package objstore regards as congestion.
	MinRate = 8 << 20
	// NoDeadline is the deadline of a Schedule that always applies.
	NoDeadline time.Duration = math.MaxInt64

	// minPause is the resolution of the runtime's timers.
	minPause = time.Millisecond
	// maxLag bounds the burst with which a stage that was delayed catches up.
	maxLag = 4 * time.Millisecond
)

// Schedule is a rate that applies until a deadline. It is safe for concurrent use.
type Schedule struct {
	runtime        sched.Runtime
	bytesPerSecond float64
	deadline       atomic.Int64 // a value of Runtime.Elapsed
	// bursts is nil for work that does not yield to requests.
	bursts *BurstDetector
}

// NewSchedule returns a Schedule with at least MinRate. From deadline on, work runs at full speed.
func NewSchedule(runtime sched.Runtime, bytesPerSecond float64, deadline time.Duration) *Schedule {
	schedule := &Schedule{runtime: runtime, bytesPerSecond: max(bytesPerSecond, MinRate)}
	schedule.deadline.Store(int64(deadline))
	return schedule
}

// RemoveLimit lets the remaining work run at full speed.
func (s *Schedule) RemoveLimit() { s.deadline.Store(0) }

type scheduleKey struct{}

// WithSchedule returns a context whose work follows schedule.
func WithSchedule(ctx context.Context, schedule *Schedule) context.Context {
	return context.WithValue(ctx, scheduleKey{}, schedule)
}

// Pacer limits one task to the rate of a Schedule. The nil Pacer never pauses.
type Pacer struct {
	ctx         context.Context
	schedule    *Schedule
	timer       sched.Signal
	pendingSize int64
	// dueTime is the time at which the completed steps would have ended at the schedule's rate.
	dueTime time.Duration
}

// NewPacer returns nil if ctx has no Schedule. The Pacer stops pausing when ctx is canceled.
func NewPacer(ctx context.Context) *Pacer {
	schedule, _ := ctx.Value(scheduleKey{}).(*Schedule)
	if schedule == nil {
		return nil
	}
	timer := schedule.runtime.NewSignal()
	return &Pacer{ctx: ctx, schedule: schedule, timer: timer, dueTime: schedule.runtime.Elapsed()}
}

// CountBytes records size processed bytes. It may block, and returns for how long it meant to.
func (p *Pacer) CountBytes(size int) time.Duration {
	if p == nil {
		return 0
	}
	p.pendingSize += int64(size)
	if p.pendingSize < StepSize {
		return 0
	}
	return p.finishStep()
}

func (p *Pacer) finishStep() time.Duration {
	now := p.schedule.runtime.Elapsed()
	stepDuration := GetDuration(p.pendingSize, p.schedule.bytesPerSecond)
	p.pendingSize = 0
	p.dueTime = max(p.dueTime+stepDuration, now-maxLag)
	if p.schedule.bursts.IsInBurst() {
		p.dueTime = max(p.dueTime, now+timeouts.BurstStepInterval)
	}
	pause := min(p.dueTime, time.Duration(p.schedule.deadline.Load())) - now
	if pause < minPause {
		runtime.Gosched()
		return 0
	}
	p.timer.Wait(p.ctx, pause)
	return pause
}

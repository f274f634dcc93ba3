package partition

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// A backlog is flushed at drainRateFactor times the inflow, and at least at minDrainRate bytes per second.
	// At full speed the flushes would take all processors from the commits.
	drainRateFactor = 4
	minDrainRate    = 48 << 20
	// inflowTimeConstant smooths the measured inflow.
	inflowTimeConstant = 5 * time.Second
)

// drainPacer spaces the late flushes of all partitions that a node leads. Its sizes are those that the buffer
// charges.
type drainPacer struct {
	// addedBytes and updateTime belong to the event loop.
	addedBytes int64
	updateTime time.Duration

	mutex         sync.Mutex // guards the fields below
	inflowRate    float64
	nextStartTime time.Duration
}

func (d *drainPacer) updateInflow(now time.Duration) {
	seconds := (now - d.updateTime).Seconds()
	if seconds == 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	weight := 1 - math.Exp(-seconds/inflowTimeConstant.Seconds())
	d.inflowRate += weight * (float64(d.addedBytes)/seconds - d.inflowRate)
	d.addedBytes, d.updateTime = 0, now
}

// waitForStart returns the schedule of a flush of size bytes once it may start, or once ctx has ended.
func (d *drainPacer) waitForStart(ctx context.Context, runtime sched.Runtime, size int64) *pacing.Schedule {
	now := runtime.Elapsed()
	d.mutex.Lock()
	rate, startTime := max(minDrainRate, drainRateFactor*d.inflowRate), max(now, d.nextStartTime)
	d.nextStartTime = startTime + time.Duration(float64(size)/rate*float64(time.Second))
	d.mutex.Unlock()
	if startTime > now {
		_ = sched.Sleep(ctx, runtime, startTime-now) // The flush fails with the same error.
	}
	return pacing.NewSchedule(runtime, rate, pacing.NoDeadline)
}

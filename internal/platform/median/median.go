// Package median tracks the recent median of a latency in constant memory.
package median

import "time"

// Estimator moves toward each sample by at most a fixed ratio, so that a stall hardly affects it.
type Estimator struct{ value time.Duration }

// Add takes a sample.
func (e *Estimator) Add(sample time.Duration) {
	step := e.value/64 + time.Microsecond
	e.value += min(max(sample-e.value, -step), step)
}

// Get returns the estimate, which starts at 0 and needs a few hundred samples.
func (e *Estimator) Get() time.Duration { return e.value }

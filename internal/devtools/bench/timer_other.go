//go:build !linux

package bench

import "time"

// preciseTimer uses the runtime's timers, which have nanosecond timeouts with kqueue.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

// Sleep blocks for a positive duration.
func (*preciseTimer) Sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

// Close releases the timer.
func (*preciseTimer) Close() error { return nil }

package replication

import "time"

// utilizationWindow is the period over which the event loop's utilization is measured.
const utilizationWindow = 50 * time.Millisecond

// utilization measures the fraction of the time that the event loop spends in iterations.
type utilization struct {
	windowStart, busyTime time.Duration
	fraction              float64
}

func (u *utilization) addInterval(start, end time.Duration) {
	u.busyTime += end - start
	if elapsed := end - u.windowStart; elapsed >= utilizationWindow {
		*u = utilization{windowStart: end, fraction: float64(u.busyTime) / float64(elapsed)}
	}
}

// GetUtilization returns the fraction of the last utilizationWindow in which the event loop was busy.
func (h *Host) GetUtilization() float64 { return h.utilization.fraction }

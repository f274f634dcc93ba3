package pacing

import "context"

// AcquireLateFlush returns the schedule of a late flush of size bytes once it may start, or once ctx has ended.
// backlogInflowRate is the bytes per second at which the node's leaders received that part of their backlog, or
// infinite if the flush is urgent.
//
// A backlog drains at nodeRateFactor times that rate, up to minNodeRate, or at that multiple of the current inflow.
// At minNodeRate, a lightly loaded node would flush 20 times its usual volume, and its commits would wait for the disk.
func (s *Scheduler) AcquireLateFlush(ctx context.Context, size int64, backlogInflowRate float64) *Schedule {
	s.mutex.Lock()
	nodeRate := s.getNodeRateLocked()
	rate := min(nodeRate, max(MinRate, nodeRateFactor*max(s.inflowRate, backlogInflowRate)))
	s.mutex.Unlock()
	// The flush occupies the node's whole rate for its duration, so that merges do not take what it leaves.
	chargedSize := int64(float64(size) * nodeRate / rate)
	_ = s.Acquire(ctx, LateFlush, chargedSize, 0) // The flush fails with the same error.
	return NewSchedule(s.runtime, rate, NoDeadline)
}

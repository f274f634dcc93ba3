package wal

import (
	"slices"
	"time"
)

// HasStaleBytes reports whether bytes that were released by the monotonic time cutoff are not overwritten yet.
func (l *Log) HasStaleBytes(cutoff time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.pool.segments, func(candidate *segment) bool {
		return candidate.hasStaleBytes() && candidate.staleTime <= cutoff
	})
}

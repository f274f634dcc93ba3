package simulation

import (
	"slices"
	"testing"
	"time"
)

// useLargeBuffer keeps the fill far below the start of throttling, and an upload short beside the erase deadline.
func useLargeBuffer(s *settings) {
	s.BufferLimit, s.MemtableSize, s.partitionCount, s.EraseDeadline = 16<<30, 256<<10, 3, time.Minute
}

// runFor returns the number of acknowledged commits in each second of duration.
func (l *steadyLoad) runFor(duration time.Duration) (counts []int) {
	for range duration / time.Second {
		counts = append(counts, l.runSecond())
	}
	return counts
}

func TestErasureMeetsDeadlineWithSlowStore(t *testing.T) {
	const drainRate = 0.4 * loadCommitRate
	runConfiguredLoad(t, useLargeBuffer, func(l *steadyLoad) {
		s, deadline := &scenario{client: l.newClient()}, l.settings.EraseDeadline
		s.timeout = time.Second
		deletion := s.createTransientSession()
		l.store.uploadBytesPerSecond = drainRate * loadMessageSize
		l.runFor(deadline)
		s.requireWrite(deletion)
		counts := l.runFor(deadline + time.Second)
		t.Logf("acknowledged commits per second: %v", counts)
		s.checkEraseDeadline(s.collectRemovals())
		if slices.Min(counts) < 0.6*drainRate || slices.Max(counts) > 1.2*drainRate {
			l.fail("the commits per second are %v, expected 0.6 to 1.2 times %v", counts, drainRate)
		}
	})
}

func TestOutageBeyondEraseDeadlineRefusesNoCommit(t *testing.T) {
	runConfiguredLoad(t, useLargeBuffer, func(l *steadyLoad) {
		l.store.uploadBytesPerSecond = 3 * loadCommitRate * loadMessageSize
		l.store.outageCount++
		l.runFor(l.settings.EraseDeadline)
		l.store.outageCount--
		l.runFor(l.settings.EraseDeadline)
		if l.bufferFullCount > 0 {
			l.fail("%d commits got buffer_full, expected 0", l.bufferFullCount)
		}
	})
}

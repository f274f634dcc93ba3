package replica

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// getOldestUnflushedAge returns the time since this replica applied the oldest write that is not
// published, or 0.
func (s *State) getOldestUnflushedAge() time.Duration {
	if oldest, exists := s.findOldestUnpublished(); exists {
		return s.Host.Now() - oldest.appliedAt
	}
	return 0
}

// GetReportedUnflushedAge also counts the time before this process started. That relies on the clocks,
// so no timer uses it.
func (s *State) GetReportedUnflushedAge() time.Duration {
	oldest, _ := s.findOldestUnpublished()
	if oldest.commitTime == 0 || oldest.commitTime >= s.Node.StartTime.UnixMicro() {
		return s.getOldestUnflushedAge()
	}
	return s.Node.StartTime.Sub(time.UnixMicro(oldest.commitTime)) + s.Node.Runtime.Elapsed() - s.Node.StartedAt
}

// writeTimes holds the monotonic time at which this replica applied a write, and its commit time or 0.
type writeTimes struct {
	appliedAt  time.Duration
	commitTime int64
}

func (s *State) findOldestUnpublished() (oldest writeTimes, exists bool) {
	if spilled := s.Spilled.getMemtablesAfter(s.Published.GetFlushedIndex()); len(spilled) > 0 {
		return writeTimes{spilled[0].FirstWriteAt, spilled[0].FirstCommitTime}, true
	}
	for _, table := range s.Memtables {
		if table.Size > 0 && !s.IsPublished(table) {
			return writeTimes{table.FirstWriteAt, table.FirstCommitTime}, true
		}
	}
	return writeTimes{}, false
}

func (s *State) HasLateWrite() bool {
	return s.getOldestUnflushedAge() > s.Node.GetFlushInterval()+timeouts.LateFlush
}

// HasUnpublishedWrite reports whether the replica has applied a write that is not published.
func (s *State) HasUnpublishedWrite() bool {
	_, exists := s.findOldestUnpublished()
	return exists
}

// GetOldestPendingErasure returns the time of the oldest removal whose bytes may remain, or 0.
func (s *State) GetOldestPendingErasure() int64 {
	oldest := format.GetOldestPendingErasure(s.Published)
	if s.Tree != nil {
		oldest = format.GetOlderTime(oldest, format.GetOldestPendingErasure(s.Tree.Manifest()))
	}
	for _, table := range s.Memtables {
		oldest = format.GetOlderTime(oldest, table.OldestRemovalTime)
	}
	for _, table := range s.Spilled.Index {
		oldest = format.GetOlderTime(oldest, table.GetOldestRemovalTime())
	}
	return oldest
}

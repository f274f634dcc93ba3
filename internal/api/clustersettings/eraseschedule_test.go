package clustersettings

import (
	"testing"
	"time"
)

func TestEraseStagesSumToTheDeadlineAndContainTheirWaits(t *testing.T) {
	for _, deadline := range []time.Duration{5 * time.Second, 40001 * time.Millisecond, 24 * time.Hour, maxDuration} {
		s := NewEraseSchedule(deadline)
		if sum := s.BatchStage + s.RewriteStage + s.CollectionStage + s.DiskStage; sum != deadline {
			t.Errorf("the stages of %+v sum to %v", s, sum)
		}
		// A round waits for a poll, for a merge that yields to flushes, and for its publication.
		if needed := s.JobDuration + 3*s.MaxPause; needed > s.RewriteStage {
			t.Errorf("the rewrites need %v in %+v", needed, s)
		}
		// An ancestor's objects wait for a poll, for the next search and for that search's publication.
		if needed := s.CheckInterval + s.JobDuration + 2*s.MaxPause; needed > s.CollectionStage {
			t.Errorf("the collection needs %v in %+v", needed, s)
		}
	}
}

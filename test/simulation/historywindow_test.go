package simulation

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// The deadline is the shortest that has a history window.
func TestErasureMeetsDeadlineWithHistoryDuringSplitsAndRestarts(t *testing.T) {
	runScenario(t, func(s *settings) {
		s.EraseDeadline, s.FlushInterval, s.sessionCount = time.Minute, 2*time.Second, 12
		s.DedupWindow, s.thinkTime = 5*time.Second, 300*time.Millisecond
	}, func(s *scenario) {
		s.startWorkload()
		s.startTransientSessions()
		s.main.Go(func() {
			for _, target := range s.machines {
				s.sleep(s.random.drawDuration(5*time.Second, 15*time.Second))
				_ = s.splitAtHash("0") // The controller may be splitting the partition already.
				s.sleep(s.random.drawDuration(5*time.Second, 15*time.Second))
				s.crashMachines(false, target)
			}
		})
		for end := s.scheduler.Elapsed() + 2*s.settings.EraseDeadline; s.scheduler.Elapsed() < end; {
			s.sleep(2 * time.Second)
			s.checkEraseDeadline(s.collectRemovals())
		}
		s.listKeys(format.HistoryPrefix) // It fails without a key.
	})
}

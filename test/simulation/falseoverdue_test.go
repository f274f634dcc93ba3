package simulation

import (
	"strings"
	"testing"
	"time"
)

func (s *scenario) requireStatusWithoutOverdueErasure() {
	for _, problem := range s.requireClusterStatus(s.a).Problems {
		if strings.HasSuffix(problem.Code, "erasure_overdue") {
			s.fail("the status has the problem %v, expected no overdue erasure", problem)
		}
	}
}

func TestSplitUnderFastClockMakesNoErasureOverdue(t *testing.T) {
	const deadline = 24 * time.Hour
	runScenario(t, func(s *settings) { s.EraseDeadline = deadline }, func(s *scenario) {
		s.sleep(20 * time.Second) // The initial splits end.
		for range 20 {
			s.requireWrite(s.createTransientSession())
		}
		s.requireFlush()
		for _, m := range s.machines {
			m.jumpClock(2 * deadline)
			s.sleep(3 * time.Second)
			for _, hash := range []string{"0", "ffffffffffffff00"} {
				_ = s.splitAtHash(hash) // A seemingly due erasure can delay the split beyond the timeout.
			}
			s.sleep(70 * time.Second)
			m.jumpClock(-2 * deadline)
			s.sleep(3 * time.Second)
			s.requireStatusWithoutOverdueErasure()
		}
	})
}

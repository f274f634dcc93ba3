package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
)

func TestNodesStayReadyWhileOnlyTheControllerHasNoLeader(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitUntil("the readiness of all nodes", s.checkReadiness)
		g := &groupScenario{scenario: s, groupID: clustermap.ControllerID, filter: loseAllMessages}
		s.network.filterFrame = g.filterFrame
		for end := s.scheduler.Elapsed() + 15*time.Second; s.scheduler.Elapsed() < end; s.sleep(pollInterval) {
			if err := s.checkReadiness(); err != nil {
				s.fail("without the controller's messages, %w", err)
			}
		}
		if slices.ContainsFunc(s.machines, func(m *machine) bool { return m.getReplica(g.groupID).IsElected() }) {
			s.fail("the controller has a leader without messages")
		}
		s.commitToAllSessions()
		g.filter = nil
	})
}

package simulation

import (
	"errors"
	"testing"
	"time"
)

func TestDecommissionedDirectoryJoinsAsNewNode(t *testing.T) {
	for name, stopDelay := range map[string]time.Duration{"outdated map file": 0, "current map file": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) { s.nodeCount, s.partitionCount = 4, 4 }, func(s *scenario) {
				s.commitToAllSessions()
				oldID := s.c.node.Host().NodeID()
				s.c.isLeaving = true
				s.waitForDecommission(s.c)
				s.sleep(stopDelay)
				if s.c.node.Host().NodeID() != oldID {
					s.fail("a decommissioned node joined again without a restart")
				}
				s.c.holdDown(false)()
				s.waitUntil("the readiness of the new node", s.c.checkReadiness)
				if s.c.node.Host().NodeID() == oldID {
					s.fail("the node is ready with the ID of a decommissioned one")
				}
				s.c.isLeaving = false
				s.waitUntil("the move of a replica", func() error {
					if len(s.c.node.Host().Groups()) == 0 {
						return errors.New("the new node has no replica")
					}
					return nil
				})
			})
		})
	}
}

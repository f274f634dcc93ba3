package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestEncryptionRequiresEveryNodeToBeUpgraded(t *testing.T) {
	runScenario(t, func(s *settings) {
		useShortErasure(s)
		s.oldBinaryProbability, s.upgradeProbability = 1, 0
	}, func(s *scenario) {
		eraseSession := func() {
			s.requireWrite(s.createTransientSession())
			s.waitForErasure()
		}
		for _, upgraded := range s.machines {
			eraseSession()
			if len(s.segments) > 0 {
				s.fail("a merge has encrypted although %s is not upgraded", upgraded.address)
			}
			s.restartWithBinary(upgraded, false)
			s.sleep(2 * time.Second)
			s.assignRoles()
		}
		eraseSession()
		if len(s.segments) == 0 {
			s.fail("no merge has encrypted although every node is upgraded")
		}
	})
}

func TestSearchFindsEncryptedMessageUntilItsKeyIsErased(t *testing.T) {
	runScenario(t, func(s *settings) {
		useShortErasure(s)
		s.oldBinaryProbability = 0
	}, func(s *scenario) {
		s.commitMarker() // Compression can hide the markers of any other commit.
		s.requireWrite(s.createTransientSession())
		s.waitForErasure()
		s.sleep(s.settings.EraseDeadline)
		s.deleteSession(0)
		err := s.findRemovedBytes(s.collectRemovals(), s.scheduler.Elapsed())
		if err == nil || !strings.Contains(err.Error(), "holds the key") {
			s.fail("the search returned %v before the erasure, expected a key", err)
		}
		s.sleep(s.settings.EraseDeadline)
		s.checkEraseDeadline(s.collectRemovals())
	})
}

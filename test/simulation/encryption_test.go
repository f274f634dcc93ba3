package simulation

import (
	"strings"
	"testing"
)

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

package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestUnpublishedSnapshotIsNotReportedAsLostManifest(t *testing.T) {
	configure := func(s *settings) {
		useSmallDisks(s)
		s.sessionCount = 1
	}
	runScenario(t, configure, func(s *scenario) {
		const warning = "the published manifest is missing"
		_, restart := s.blockLeader()
		s.installUnpublishedSnapshot()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: strings.HasPrefix(call.key, format.ManifestPrefix)}
		}
		defer s.a.holdDown(false)()
		s.c.disk.SetCapacity(0)
		restart()
		var log strings.Builder
		s.logOutput = &log // Each node uses it from its next start on.
		s.b.holdDown(false)()
		s.c.holdDown(false)()
		s.sleep(20 * time.Second) // The calls of the stopped leader end.
		s.store.intercept = nil
		s.requireFlush()
		if strings.Contains(log.String(), warning) {
			s.fail("a node has logged %q, although the bucket has lost nothing", warning)
		}
		s.sleep(time.Minute)
		s.removeObjects(format.ManifestPrefix)
		s.requireFlush()
		if !strings.Contains(log.String(), warning) {
			s.fail("no node has logged %q after the loss of all manifests", warning)
		}
	})
}

package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
)

// The changes span more than a minute, so one of them also waits for the controller's periodic read.
func TestSettingsChangesSucceedOnASlowStore(t *testing.T) {
	runScenario(t, func(s *settings) { s.oldBinaryProbability = 0 }, func(s *scenario) {
		s.commitToAllSessions()
		s.store.intercept = func(call storeCall) storeOutcome {
			switch {
			case !strings.Contains(call.key, "settings/"):
				return storeOutcome{}
			case call.method == "put":
				return storeOutcome{effectDelay: 1, responseDelay: 8 * time.Second}
			}
			return storeOutcome{effectDelay: 1, responseDelay: 1250 * time.Millisecond}
		}
		for range 7 {
			s.requireSuccess(s.changeSettings(s.b, func(v *clustersettings.Values) { v.DedupWindow += time.Second }))
		}
		s.store.intercept = nil
	})
}

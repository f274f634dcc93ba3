package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestTruncatedSessionStaysReadableWhenFollowersLackThePublishedTree(t *testing.T) {
	runScenario(t, func(s *settings) { useDiskCache(s); useThreePartitions(s) }, func(s *scenario) {
		replaceLastMessage := func() {
			last := s.requireWrite(s.newAppend(s.sessions[0].id))
			replacement := s.newAppend(s.sessions[0].id)
			replacement.commit.TruncateFrom = new(last.Commit.NextIndex - 1)
			s.requireWrite(replacement)
		}
		s.commitToAllSessions()
		s.flushToAllReplicas()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.method == "get" && strings.Contains(call.key, ".index")}
		}
		replaceLastMessage()
		s.flushToAllReplicas()
		s.store.outageCount++
		replaceLastMessage()
		_ = s.flushSessions(s.sessions[0].id, 1) // It only seals the memtable.
		s.sleep(2 * time.Second)
		defer s.a.holdDown(false)()
		s.requireWholeSessions()
		s.store.outageCount--
		s.store.intercept = nil
	})
}

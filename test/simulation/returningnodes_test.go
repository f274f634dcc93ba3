package simulation

import (
	"strings"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func TestNodesDeclaredLostKeepTheirUnflushedCommits(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
		releaseA := s.a.holdDown(false)
		value := s.commitUnrecordedMarker()
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		releaseA()
		s.sleep(4 * time.Second)
		s.requireSuccess(s.recoverWithoutFollowers())
		s.b.mayRetire, s.c.mayRetire = true, true
		releaseB()
		releaseC()
		s.requireAbandonedCopies(value, 2)
	})
}

// The lost nodes learn of the forced membership before they can read their revocation. A survivor of release 0.4.0
// does not name them in it, and nodes that were only isolated have read their records before the recovery.
func TestForcedMembershipDeletesNoReplicaOfLostNode(t *testing.T) {
	for name, edit := range map[string]func(forced *rpb.Membership){
		"restart beside release 0.4.0":   func(forced *rpb.Membership) { forced.Term, forced.LostNodeIds = 0, nil },
		"isolation beside release 0.5.0": func(forced *rpb.Membership) { forced.Term = 0 },
		"isolation of unnamed nodes":     func(forced *rpb.Membership) { forced.LostNodeIds = nil },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.waitForInitialSplits()
				s.selectGroup(0)
				s.requireFlush()
				s.sleep(2 * time.Minute) // The maintenance publishes its last manifest.
				releaseA, reconnectA := s.a.holdDown(false), s.isolateMachine(s.a)
				value := s.commitUnrecordedMarker()
				s.store.intercept = func(call storeCall) storeOutcome {
					return storeOutcome{isFailure: call.address != s.a.address}
				}
				releaseA()
				s.sleep(4 * time.Second)
				s.requireSuccess(s.recoverWithoutFollowers())
				forced := s.a.getReplica(0).Membership().CloneVT()
				if edit(forced); strings.HasPrefix(name, "restart") {
					s.crashMachines(false, s.b, s.c)
					s.sleep(10 * time.Second)
				}
				for _, m := range []*machine{s.b, s.c} {
					host := m.node.Host()
					m.mayRetire = true
					host.Post(func() { host.FindLoop(0).GroupSet().ObserveMembership(0, forced) })
				}
				s.sleep(10 * time.Second)
				s.store.intercept = nil
				reconnectA()
				s.requireAbandonedCopies(value, 2)
			})
		})
	}
}

package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestRevokedNodesDoNotServeWhileTheyCannotReadTheirRecords(t *testing.T) {
	for name, outcome := range map[string]storeOutcome{
		"slow store": {effectDelay: 4 * time.Second, responseDelay: 5 * time.Second},
		"outage":     {isFailure: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.waitForInitialSplits()
				s.commitToAllSessions()
				s.sleep(time.Second)
				s.b.process.Pause()
				s.c.process.Pause()
				s.requireSuccess(s.recoverWithoutFollowers())
				release := s.a.holdDown(true)
				s.b.mayRetire, s.c.mayRetire = true, true
				s.store.intercept = func(storeCall) storeOutcome { return outcome }
				s.b.process.Resume()
				s.c.process.Resume()
				s.requireNoService(10 * time.Second)
				s.store.intercept = nil
				release()
				s.removeAbandonedLogs()
			})
		})
	}
}

func TestPausedNodesResumeInStoreOutage(t *testing.T) {
	for _, test := range []struct{ pausedCount, deadCount int }{{1, 1}, {2, 0}, {3, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.waitForInitialSplits()
				s.commitToAllSessions()
				s.store.intercept = func(storeCall) storeOutcome { return storeOutcome{isFailure: true} }
				if test.deadCount > 0 {
					defer s.c.holdDown(false)()
				}
				paused := []*machine{s.a, s.b, s.c}[:test.pausedCount]
				for _, m := range paused {
					m.process.Pause()
				}
				s.sleep(6 * time.Second)
				for _, m := range paused {
					m.process.Resume()
				}
				s.commitToAllSessions()
				s.store.intercept = nil
			})
		})
	}
}

func TestPausedClusterDoesNotServeAfterRestore(t *testing.T) {
	for name, test := range map[string]struct {
		outcome     storeOutcome
		noticeDelay time.Duration
	}{
		"only the store": {noticeDelay: 11 * time.Second},
		"slow store":     {outcome: storeOutcome{effectDelay: 4 * time.Second, responseDelay: 5 * time.Second}},
		"outage":         {outcome: storeOutcome{isFailure: true}, noticeDelay: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				s.writeFlushedAndUnflushed()
				r := s.startRestoration()
				for _, m := range s.machines {
					m.process.Pause()
				}
				unblock := r.separateNetworks() // No notice waits in the input of a paused process.
				s.requireSuccess(r.attemptRestore(true))
				s.sleep(10 * time.Second)
				s.store.intercept = func(call storeCall) storeOutcome {
					if s.findMachine(call.address) == nil {
						return storeOutcome{}
					}
					return test.outcome
				}
				s.scheduler.AfterFunc(test.noticeDelay, unblock)
				for _, m := range s.machines {
					m.process.Resume()
				}
				s.requireNoService(10 * time.Second)
				s.store.intercept = nil
				r.finishRestore()
			})
		})
	}
}

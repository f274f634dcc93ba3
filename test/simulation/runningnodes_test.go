package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (s *scenario) findControllerLeader() *machine {
	for _, view := range s.inspectGroups() {
		if view.id == clustermap.ControllerID {
			return view.findLeader().machine
		}
	}
	return nil
}

// isolateControllerFollower returns a machine that is cut off from the others. others[0] leads the controller.
func (s *scenario) isolateControllerFollower() (survivor *machine, others []*machine, unblock func()) {
	s.waitForInitialSplits()
	leader := s.findControllerLeader()
	followers := slices.DeleteFunc(s.getMembers(), func(m *machine) bool { return m == leader })
	unblock = s.isolateMachine(followers[0])
	s.commitToAllSessions()
	return followers[0], []*machine{leader, followers[1]}, unblock
}

func TestRecoverRefusesNodeWhoseControllerLeaderLacksStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		survivor, others, unblock := s.isolateControllerFollower()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.address == others[0].address}
		}
		s.requireErrorText(s.recoverWithoutNodes(survivor, others...), "answers through the store")
		s.store.intercept = nil
		unblock()
	})
}

func TestRecoverRefusesNodesThatAnswerThroughSlowStore(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 2500 * time.Millisecond, 4 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				survivor, others, unblock := s.isolateControllerFollower()
				s.store.intercept = func(storeCall) storeOutcome {
					return storeOutcome{effectDelay: latency / 2, responseDelay: latency}
				}
				s.requireErrorText(s.recoverWithoutNodes(survivor, others...), "answers through the store")
				s.store.intercept = nil
				unblock()
			})
		})
	}
}

// B and C start with their disks during a slow store call of the comparison, or of the revocation.
func TestNodesThatStartDuringRecoverLoseNoCommit(t *testing.T) {
	for _, step := range []string{"list " + format.ManifestPrefix, "put revoked/"} {
		for _, isIsolated := range []bool{false, true} {
			t.Run(fmt.Sprint(step, " isolated=", isIsolated), func(t *testing.T) {
				runScenario(t, useCurrentBinaries, func(s *scenario) {
					stop := func(m *machine) func() { return m.holdDown(false) }
					s.startFollowersDuringRecover(step, isIsolated, stop)
				})
			})
		}
	}
}

func TestNodesThatResumeDuringRecoverLoseNoCommit(t *testing.T) {
	for _, step := range []string{"list " + format.ManifestPrefix, "put revoked/"} {
		t.Run(step, func(t *testing.T) {
			runScenario(t, useCurrentBinaries, func(s *scenario) {
				s.startFollowersDuringRecover(step, true, func(m *machine) func() {
					m.process.Pause()
					return m.process.Resume
				})
			})
		})
	}
}

// B and C start at the first revocation, and end their wait for the decision before the store applies it.
func TestRecoverRevokesNoSecondNodeAfterItsRequestIsGone(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitUntilBucketIsIdle()
		unblock := s.isolateMachine(s.a)
		s.sleep(2 * exclusionDelay)
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		s.sleep(5 * time.Second)
		key := fmt.Sprintf("revoked/%016x", s.b.lastNodeID)
		s.store.intercept = func(call storeCall) storeOutcome {
			if !call.isPut(key) {
				return storeOutcome{}
			}
			s.b.mayRetire = true
			s.scheduler.AfterFunc(0, releaseB)
			s.scheduler.AfterFunc(0, releaseC)
			delay := timeouts.RecoveryDecision + 20*time.Second
			return storeOutcome{effectDelay: delay, responseDelay: delay}
		}
		var err error
		isFinished := false
		s.main.Go(func() { err, isFinished = s.recoverWithoutNodes(s.a, s.b, s.c), true })
		for !isFinished {
			s.probeEveryNode() // The history check requires every acknowledged commit.
			s.sleep(50 * time.Millisecond)
		}
		s.requireErrorText(err, "init/takeover")
		s.store.intercept = nil
		unblock()
		s.waitUntil("the retirement of B", func() error {
			if s.b.mayRetire {
				return errors.New("B has not read its revocation")
			}
			return nil
		})
		s.removeAbandonedLogs()
	})
}

func (s *scenario) startFollowersDuringRecover(step string, isIsolated bool, stop func(*machine) (release func())) {
	s.waitUntilBucketIsIdle()
	unblock := func() {}
	if isIsolated {
		unblock = s.isolateMachine(s.a)
		s.sleep(2 * exclusionDelay) // B and C then start without A.
	}
	releaseB, releaseC := stop(s.b), stop(s.c)
	s.sleep(5 * time.Second)
	hasStarted, isRequestStored := false, false
	s.store.intercept = func(call storeCall) storeOutcome {
		isRequestStored = isRequestStored || call.isPut("init/takeover")
		isStep := call.address == s.a.address && strings.HasPrefix(call.method+" "+call.key, step)
		if hasStarted || !isRequestStored || !isStep || call.key == s.a.getPositionRecordKey() {
			return storeOutcome{}
		}
		hasStarted, s.b.mayRetire, s.c.mayRetire = true, true, true
		s.scheduler.AfterFunc(0, releaseB)
		s.scheduler.AfterFunc(0, releaseC)
		return storeOutcome{effectDelay: 15 * time.Second, responseDelay: 15 * time.Second}
	}
	var err error
	isFinished := false
	s.main.Go(func() { err, isFinished = s.recoverWithoutNodes(s.a, s.b, s.c), true })
	for !isFinished {
		s.probeEveryNode() // The history check requires every acknowledged commit.
		s.sleep(50 * time.Millisecond)
	}
	s.store.intercept = nil
	unblock()
	if !hasStarted {
		s.fail("recover returned %v without the call %q", err, step)
	} else if strings.HasPrefix(step, "list") {
		s.requireErrorText(err, "answers")
		s.b.mayRetire, s.c.mayRetire = false, false
	} else {
		s.requireSuccess(err)
	}
	s.removeAbandonedLogs()
}

// The survivors have no controller leader, and poll less often than the nodes of a small cluster.
func TestRestoreFindsLastNodeOfLargeCluster(t *testing.T) {
	const nodeCount = 150
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		claim := s.readClaim()
		for number := len(claim.Addresses); number < nodeCount; number++ {
			claim.Addresses = append(claim.Addresses, s.b.address)
		}
		releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
		s.sleep(5 * time.Second)
		s.writeClaim(claim)
		r := s.startRestoration()
		r.separateNetworks()
		// A misses the first polls after the request, like a node whose map has nodeCount nodes.
		pollTime := time.Duration(0)
		s.store.intercept = func(call storeCall) storeOutcome {
			if call.isPut("init/takeover") {
				pollTime = s.scheduler.Elapsed() + 6*time.Second
			}
			return storeOutcome{isFailure: call.address == s.a.address && s.scheduler.Elapsed() < pollTime}
		}
		s.requireErrorText(r.attemptRestoreWithout(s.machines), "answered through the store")
		s.store.intercept = nil
		releaseB()
		releaseC()
		for _, m := range r.spares {
			m.removePermanently()
		}
	})
}

func (r *restoration) attemptRestoreWithout(lost []*machine) error {
	return r.callInitialize(r.candidates, &pb.InitializeRequest{Restore: true, LostAddresses: listAddresses(lost)})
}

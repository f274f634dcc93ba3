package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
)

// recoverWithoutDamagedLog stops all machines, and damages the record of damaged on C, which it then declares lost.
// startB starts that machine.
func (s *scenario) recoverWithoutDamagedLog(damaged marker, startB func()) {
	releaseB, releaseC := s.b.holdDown(false), s.c.holdDown(false)
	s.c.damageLog(appendMarker(nil, damaged))
	s.c.mayRetire = true
	startB()
	releaseB()
	releaseC()
	s.sleep(20 * time.Second)
	s.requireSuccess(s.declareLost(s.a, s.c.formerNodeID))
}

// Only C and the replaced disk of B have the commit, and C has not recorded that it is committed.
func TestRecoverOfWaitingGroupsKeepsDamagedLogWithLostCommit(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.flushAndSettle()
		s.store.outageCount++
		releaseA := s.a.holdDown(false)
		damaged := s.commitMarker()
		s.sleep(3 * time.Second)
		saved, operationCount := snapshots{}.takeSnapshots(s.b), len(s.operations)
		value := s.commitMarker()
		s.operations = s.operations[:operationCount]
		s.recoverWithoutDamagedLog(damaged, func() {
			s.b.replaceDisk(saved[s.b])
			s.store.outageCount--
			releaseA()
		})
		s.waitForProblemCode("abandoned_log")
		if count := s.countAbandonedCopies(value); count != 1 {
			s.fail("%d abandoned logs hold the acknowledged commit, expected 1", count)
		}
		s.startOperator() // The final checks require that it deletes the log.
	})
}

func TestRecoverOfWaitingGroupsDeletesDamagedLogThatSurvivorContains(t *testing.T) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.flushAndSettle()
		s.store.outageCount++
		damaged := s.commitMarker()
		s.sleep(3 * time.Second)
		s.commitMarker()
		s.sleep(3 * time.Second)
		releaseA := s.a.holdDown(false)
		s.recoverWithoutDamagedLog(damaged, func() {
			s.store.outageCount--
			releaseA()
		})
		s.sleep(time.Minute)
		isQuarantined := func(name string) bool { return strings.Contains(name, "-wal-") }
		if files := s.c.disk.ListFiles(); slices.ContainsFunc(files, isQuarantined) {
			s.fail("C has the files %v, expected no quarantined log", files)
		}
	})
}

// B misses the move from the promotion on, and A returns to a disk from before it. Only C knows the membership, for
// which it has deleted its replica, and only the lost node had its entry.
func TestRecoverForcesGroupWhoseVotersLackItsMembership(t *testing.T) {
	runScenario(t, useExclusions, func(base *scenario) {
		s := &moveScenario{groupScenario: base.selectGroup(0), stepNumber: slices.Index(moveSteps, "promotion")}
		s.requireFlush()
		s.store.intercept = func(call storeCall) storeOutcome { return storeOutcome{isFailure: call.isPut("witness/")} }
		saved := snapshots{}.takeSnapshots(s.a)
		var unblock func()
		s.filterFromStep(func(_, to *machine, _ *rpb.RaftMessage) bool {
			if unblock == nil {
				s.store.intercept = failPutsExceptTombstones
				unblock = s.blockLinks(func(_, to *machine) bool { return to == s.b })
			}
			return to != s.b
		})
		added := s.startMove()
		s.waitForState("the deletion of the replica", func() bool { return s.c.getReplica(0) == nil })
		added.removePermanently()
		added.isDeclaredLost = true
		s.b.holdDown(true)()
		s.c.holdDown(true)()
		s.a.replaceDisk(saved[s.a])
		s.filter, s.store.intercept = nil, nil
		unblock()
		s.sleep(20 * time.Second)
		s.requireSuccess(s.recoverWithoutNodes(s.a, added))
		s.addMachine()
		s.commitToAllSessions()
	})
}

package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestReplacingEachDiskAfterReadinessLosesNothing(t *testing.T) {
	runScenario(t, func(s *settings) { s.partitionCount, s.clientsFlush = 4, false }, func(s *scenario) {
		s.startWorkload()
		for _, m := range slices.Concat(s.machines, s.machines) {
			s.commitToAllSessions()
			s.replaceDiskUntilReady(m)
		}
	})
}

func TestReplacementAtAnotherAddressWaitsForTheRebuild(t *testing.T) {
	configure := func(s *settings) { s.nodeCount, s.partitionCount, s.DeadNodeTimeout = 4, 4, 10*time.Second }
	runScenario(t, configure, func(s *scenario) {
		s.startWorkload()
		for _, m := range s.getMembers() {
			lostNodeID := m.node.Host().NodeID()
			m.removePermanently()
			s.waitForReplacement(s.addMachine(), lostNodeID)
			s.waitForDecommission(m)
		}
	})
}

func TestRestartedNodeIsReadyOnlyWithTheWholeLog(t *testing.T) {
	configure := func(s *settings) { s.MemtableSize, s.largeMessageProbability = 8<<20, 1 }
	runScenario(t, configure, func(s *scenario) {
		restart := s.b.holdDown(false)
		for range 30 {
			s.commitToAllSessions()
		}
		committedIndex := s.a.node.Host().GetGroup(0).AppliedIndex()
		// The replica learns of its leader at once, but each append takes one slow sync.
		s.b.disk.SetLatency(0, 150*time.Millisecond)
		restart()
		s.waitUntil("the readiness of "+s.b.address, s.b.checkReadiness)
		if appliedIndex := s.b.node.Host().GetGroup(0).AppliedIndex(); appliedIndex < committedIndex {
			s.fail("%s is ready at index %d, expected at least %d", s.b.address, appliedIndex, committedIndex)
		}
		s.b.disk.SetLatency(0, time.Millisecond)
	})
}

func TestOthersStayReadyWhileOneOfThreeNodesIsDead(t *testing.T) { checkReadinessOfSurvivors(t, 3) }
func TestOthersStayReadyWhileTheyRebuildDeadNode(t *testing.T)   { checkReadinessOfSurvivors(t, 5) }

func checkReadinessOfSurvivors(t *testing.T, nodeCount int) {
	configure := func(s *settings) { s.nodeCount, s.partitionCount, s.DeadNodeTimeout = nodeCount, 10, 5*time.Second }
	runScenario(t, configure, func(s *scenario) {
		s.commitToAllSessions()
		s.waitUntil("the readiness of all nodes", s.checkReadiness)
		defer s.a.holdDown(true)()
		for end := s.scheduler.Elapsed() + 25*time.Second; s.scheduler.Elapsed() < end; s.sleep(pollInterval) {
			for _, m := range s.machines {
				if err := m.checkReadiness(); err != nil && m != s.a {
					s.fail("after the failure of %s, %w", s.a.address, err)
				}
			}
		}
	})
}

func (s *scenario) waitUntilUnready(m *machine, beforeEachCheck func()) {
	s.waitUntil("the end of the readiness of "+m.address, func() error {
		beforeEachCheck()
		if m.checkReadiness() == nil {
			return errors.New("the node is ready")
		}
		return nil
	})
}

func TestNodeWithoutQuorumIsNotReady(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitUntil("the readiness of all nodes", s.checkReadiness)
		defer s.b.holdDown(true)()
		defer s.c.holdDown(true)()
		s.waitUntilUnready(s.a, func() {})
	})
}

func TestNodeWithFullBufferIsNotReady(t *testing.T) {
	runScenario(t, useSmallSegments, func(s *scenario) {
		s.waitUntil("the readiness of all nodes", s.checkReadiness)
		s.store.outageCount++
		defer s.keepDisksFull(s.a)()
		s.waitUntilUnready(s.a, func() { s.commitUntilRefused(1) })
		if err := s.a.checkReadiness(); !strings.Contains(err.Error(), "% full") {
			s.fail("expected a full buffer as the reason: %w", err)
		}
		s.store.outageCount--
	})
}

func TestNodesStayReadyWhileAllBuffersAreFull(t *testing.T) {
	configure := func(s *settings) { s.BufferLimit, s.largeMessageProbability, s.sessionCount = 256<<10, 1, 40 }
	runScenario(t, configure, func(s *scenario) {
		s.waitUntil("the readiness of all nodes", s.checkReadiness)
		s.store.outageCount++
		for range 300 {
			_, _ = s.writeSession(s.newAppend(drawElement(s.random, s.sessions...).id), 1) // Refusals are expected.
			s.sleep(20 * time.Millisecond)
		}
		s.sleep(5 * time.Second) // Any earlier readiness expires.
		s.waitUntil("buffer_full", func() error {
			_, err := s.writeSession(s.newAppend(s.sessions[0].id), 1)
			if err == nil {
				s.fail("a commit succeeded, expected buffer_full")
			} else if isErrorCode(err, pb.ErrorCode_ERROR_CODE_BUFFER_FULL) {
				return nil
			}
			return err
		})
		s.requireSuccess(s.checkReadiness())
		s.store.outageCount--
	})
}

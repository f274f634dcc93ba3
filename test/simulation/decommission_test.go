package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestDecommissionedDirectoryJoinsAsNewNode(t *testing.T) {
	for name, stopDelay := range map[string]time.Duration{"outdated map file": 0, "current map file": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *settings) { s.nodeCount, s.partitionCount = 4, 4 }, func(s *scenario) {
				s.commitToAllSessions()
				oldID := s.c.node.Host().NodeID()
				s.c.isLeaving, s.c.rejoinsAfterDecommission = true, true
				s.waitForDecommission(s.c)
				s.sleep(stopDelay)
				if s.c.node.Host().NodeID() != oldID {
					s.fail("a decommissioned node joined again without a restart")
				}
				s.c.holdDown(false)()
				s.waitUntil("the readiness of the new node", s.c.checkReadiness)
				if s.c.node.Host().NodeID() == oldID {
					s.fail("the node is ready with the ID of a decommissioned one")
				}
				s.c.isLeaving = false
				s.waitUntil("the move of a replica", func() error {
					if len(s.c.node.Host().Groups()) == 0 {
						return errors.New("the new node has no replica")
					}
					return nil
				})
			})
		})
	}
}

// A voter that the parent removes before it has applied a split never creates its replica of the right half.
func TestSplitDuringMoveGivesRightHalfThreeVoters(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		added := s.addMachine()
		moved := s.waitForGroup("a learner", func(view *groupView) bool {
			return view.id != controller.GroupID && len(view.membership.Members) > replicaCount
		})
		isOldGroup := map[uint64]bool{}
		for _, view := range s.inspectGroups() {
			isOldGroup[view.id] = true
		}
		s.scheduler.AfterFunc(1500*time.Millisecond, s.isolateMachine(added)) // The split request arrives meanwhile.
		s.a.process.Go(func() {
			// The wait below requires the split.
			_, _ = s.a.node.Agent().Split(context.Background(), &pb.SplitRequest{Hash: fmt.Sprintf("%016x", moved.id)})
		})
		right := s.waitForGroup("the split", func(view *groupView) bool { return !isOldGroup[view.id] })
		if count := len(right.membership.Members); count != replicaCount {
			s.fail("the right half starts with %d members, expected %d", count, replicaCount)
		}
	})
}

// waitForGroup polls often enough to observe each step of a membership change.
func (s *scenario) waitForGroup(description string, isSelected func(*groupView) bool) *groupView {
	for end := s.scheduler.Elapsed() + recoveryTimeout; s.scheduler.Elapsed() < end; s.sleep(5 * time.Millisecond) {
		for _, view := range s.inspectGroups() {
			if isSelected(view) {
				return view
			}
		}
	}
	s.fail("liveness: %s did not appear within %v", description, recoveryTimeout)
	return nil
}

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func useSmallDisksAndManyProposals(s *settings) {
	useSmallDisks(s)
	useCurrentBinaries(s)
	s.MaxProposalCount = 1000
}

// submitExcessWrites gives s.a more uncommitted writes than the reserve of a full disk can take.
func (s *scenario) submitExcessWrites() {
	for range 200 {
		request := s.newAppend(s.sessions[0].id)
		request.commit.Messages = s.drawMessages(50)
		s.submitToLeader(request)
		s.sleep(2 * time.Millisecond)
	}
}

// exceedQuorumCapacity requires a filter that drops all entries. It leaves s.a with writes for which fullVoters have no
// space, and stops s.b.
func (g *groupScenario) exceedQuorumCapacity(fullVoters ...*machine) (restartB, freeDisks func()) {
	g.submitExcessWrites()
	g.sleep(100 * time.Millisecond)
	restartB, freeDisks = g.b.holdDown(false), g.keepDisksFull(fullVoters...)
	g.filter = nil
	return restartB, freeDisks
}

func TestBacklogDrainsBehindUncommittedSplit(t *testing.T) {
	runScenario(t, useSmallDisksAndManyProposals, func(s *scenario) {
		g, splitIndex := s.selectGroup(0), uint64(0)
		s.commitToAllSessions()
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool {
			splitIndex = max(splitIndex, findSplitEntry(message))
			return splitIndex == 0 || len(message.Entries) == 0
		}
		s.a.process.Go(func() {
			_, _ = s.a.node.Agent().Split(context.Background(), &pb.SplitRequest{Hash: "0"}) // The call can time out.
		})
		g.waitForState("the split entry", func() bool { return splitIndex != 0 })
		restartB, freeDisks := g.exceedQuorumCapacity(s.c)
		defer freeDisks()
		s.requireDrainAfter(restartB)
	})
}

// The joint configuration needs the old and the new replica.
func TestBacklogDrainsBesideTwoFullVoters(t *testing.T) {
	runScenario(t, useSmallDisksAndManyProposals, func(base *scenario) {
		s := &moveScenario{groupScenario: base.selectGroup(0), stepNumber: slices.Index(moveSteps, "demotion")}
		s.commitToAllSessions()
		s.filterFromStep(func(_, _ *machine, message *rpb.RaftMessage) bool { return len(message.Entries) == 0 })
		added := s.startMove()
		s.waitForState("the step", func() bool { return s.getStepIndex() != 0 })
		restartB, freeDisks := s.exceedQuorumCapacity(s.c, added)
		s.requireDrainAfter(restartB)
		freeDisks()
		s.waitForMoveEnd()
	})
}

// requireDrainAfter requires that s.a is blocked, and that it flushes after applyRemedy.
func (s *scenario) requireDrainAfter(applyRemedy func()) {
	s.waitUntilBlocked(s.a)
	s.requireBlockage(s.a)
	s.sleep(30 * time.Second)
	applyRemedy()
	s.requireFlush()
	s.readAllSessions()
}

func TestUncommittedWritesDrainOnceTheFullVoterHasSpace(t *testing.T) {
	runScenario(t, useSmallDisksAndManyProposals, func(s *scenario) {
		g := s.selectGroup(0)
		s.commitToAllSessions()
		g.filter = func(_, _ *machine, message *rpb.RaftMessage) bool { return len(message.Entries) == 0 }
		restartB, freeDisks := g.exceedQuorumCapacity(s.c)
		defer restartB()
		s.requireDrainAfter(freeDisks)
	})
}

package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// answerAsOldRelease answers each request in the store as a node of release 0.3.0 does: without naming itself.
func (s *scenario) answerAsOldRelease() {
	answer := clustermap.EncodeRecord(&controllerpb.ClusterRecord{FormatVersion: 1})
	s.store.intercept = func(call storeCall) storeOutcome {
		if call.method == "get" && strings.HasPrefix(call.key, bucket.InitPrefix+"answer-") {
			s.requireSuccess(s.store.content.Put(context.Background(), call.key, answer))
		}
		return storeOutcome{}
	}
}

func useOldBinaries(s *settings) { s.oldBinaryProbability, s.upgradeProbability = 1, 0 }

func TestRecoverRefusesOldReleaseThatMayBeNamed(t *testing.T) {
	const refusal = "an older release answers through the store"
	runScenario(t, useOldBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		s.answerAsOldRelease()
		unblock := s.isolateMachine(s.a)
		s.requireErrorText(s.recoverWithoutFollowers(), refusal)
		unblock()

		for _, survivor := range []*machine{s.a, s.b} {
			survivor.hasOldBinary = false
			survivor.holdDown(false)()
			s.commitToAllSessions()
		}
		defer s.isolateMachine(s.c)()
		_, err := s.callRecover(s.a, &pb.RecoverRequest{LostNodes: []string{s.c.address}, Force: true})
		s.requireErrorText(err, refusal)
		s.store.intercept = nil
	})
}

// The caller's map shows no group with both nodes, but can be outdated.
func TestRecoverRefusesTwoNodesThatMayRun(t *testing.T) {
	runScenario(t, func(s *settings) {
		useOldBinaries(s)
		s.nodeCount, s.partitionCount = 5, 1
	}, func(s *scenario) {
		s.commitToAllSessions()
		s.sleep(time.Minute)
		first, second := s.findMachinesWithoutCommonGroup()
		callerIndex := slices.IndexFunc(s.machines, func(m *machine) bool { return m != first && m != second })
		s.answerAsOldRelease()
		defer s.isolateMachine(first)()
		defer s.isolateMachine(second)()
		request := &pb.RecoverRequest{LostNodes: []string{first.address, second.address}, Force: true}
		_, err := s.callRecover(s.machines[callerIndex], request)
		s.requireErrorText(err, "an older release answers through the store")
		s.store.intercept = nil
	})
}

func (s *scenario) findMachinesWithoutCommonGroup() (first, second *machine) {
	for index, first := range s.machines {
		for _, second := range s.machines[:index] {
			hasCommonGroup := false
			for _, view := range s.inspectGroups() {
				ids := clustermap.GetVoterNodeIDs(view.membership)
				hasCommonGroup = hasCommonGroup ||
					slices.Contains(ids, first.lastNodeID) && slices.Contains(ids, second.lastNodeID)
			}
			if !hasCommonGroup {
				return first, second
			}
		}
	}
	s.fail("every pair of the %d machines has a common group", len(s.machines))
	return nil, nil
}

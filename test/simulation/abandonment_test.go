package simulation

import (
	"strings"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestRecoverFromBucketDoesNotWaitForElectionThatNeedsLostNode(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		release := s.c.holdDown(true)
		s.b.holdDown(true)()
		s.requireWaitFor(s.c)
		s.isRecovering = true
		s.c.replaceDisk(s.newDisk())
		release()
		response, err := s.callRecover(s.a, &pb.RecoverRequest{FromBucket: true, Force: true})
		s.requireSuccess(err)
		if len(response.GetGroups()) == 0 || !strings.Contains(response.Groups[0].Cause, "needs the log of") {
			s.fail("the partitions that cannot flush are %v, expected one that needs the lost log", response)
		}
		s.recoverFromBucket()
		s.removeAbandonedLogs()
	})
}

func TestRecoverFromBucketRefusesUnknownLostNode(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		request := &pb.RecoverRequest{LostNodes: []string{"other:7400"}, FromBucket: true, Force: true}
		_, err := s.callRecover(s.a, request)
		s.requireErrorText(err, `no node of the cluster has the address or ID "other:7400"`)
		s.commitToAllSessions()
	})
}

package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// dropMessages removes the Raft messages to target for which isDropped returns true.
func (s *scenario) dropMessages(target *machine, isDropped func(*rpb.RaftMessage) bool) {
	s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
		if route.to == target.address {
			frame.Messages = slices.DeleteFunc(frame.Messages, isDropped)
		}
		return true
	}
}

// emptyFollowerDisks also ends the scripted faults.
func (s *scenario) emptyFollowerDisks() {
	s.b.replaceDisk(s.newDisk())
	s.c.replaceDisk(s.newDisk())
	s.store.intercept, s.network.filterFrame = nil, nil
}

func (s *scenario) commitRepeatedly(commitCount int) {
	for range commitCount {
		s.requireWrite(s.newAppend(s.sessions[0].id))
	}
}

// The snapshot's manifest has a log index far above the end of the survivor's log.
func TestRecoverAfterSnapshotKeepsNewCommits(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		release := s.a.holdDown(false)
		s.commitRepeatedly(1)
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut(format.ObjectPrefix)}
		}
		_ = s.flushSessions(s.sessions[0].id, 3) // It seals the memtable.
		operationCount := len(s.operations)
		s.commitRepeatedly(50)
		s.operations, s.store.intercept = s.operations[:operationCount], nil
		s.sleep(3 * time.Second)
		s.dropMessages(s.a, func(message *rpb.RaftMessage) bool { return len(message.Entries) > 0 })
		release()
		s.sleep(2 * time.Second)
		s.emptyFollowerDisks()
		s.requireSuccess(s.recoverWithoutFollowers())
		s.commitToAllSessions()
		_ = s.flushSessions(s.sessions[0].id, 3) // The history check verifies its effect.
		s.commitRepeatedly(100)
		s.requireFlush()
	})
}

func TestLateManifestOfLostLeaderIsIgnoredAndCollected(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		const putDelay = time.Minute
		s.waitForInitialSplits()
		release := s.a.holdDown(false)
		s.sleep(exclusionDelay)
		s.crashMachines(false, s.b) // The lost history has higher terms too.
		operationCount := len(s.operations)
		var lateKeys []string
		s.store.intercept = func(call storeCall) storeOutcome {
			if !call.isPut(format.ManifestPrefix) {
				return storeOutcome{}
			}
			lateKeys = append(lateKeys, call.key)
			return storeOutcome{effectDelay: putDelay, responseDelay: putDelay}
		}
		s.commitRepeatedly(50)
		_ = s.flushSessions(s.sessions[0].id, 1) // Its manifest is late.
		s.operations = s.operations[:operationCount]
		if len(lateKeys) == 0 {
			s.fail("the flush started no PUT of a manifest")
		}
		lateKeys = append(lateKeys, s.listKeys(format.ObjectPrefix)...)
		s.emptyFollowerDisks()
		release()
		s.sleep(time.Second)
		s.requireErrorText(s.recoverWithoutFollowers(), "of the uploaded flush")
		putBack := s.removeObjects(format.ObjectPrefix) // The store shows the flush as late as its manifest.
		s.requireSuccess(s.recoverWithoutFollowers())
		putBack()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(putDelay)
		s.recordExport()
		s.publishChanges()
		for _, key := range lateKeys {
			s.requireAbsence(key)
		}
	})
}

// B lags, and the replacement of C has every commit.
func TestRecoverContinuesFromNewestLog(t *testing.T) {
	for name, isLearner := range map[string]bool{"learner": true, "voter": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useUnfragmentedCommits, func(s *scenario) {
				g := s.selectGroup(0)
				added := s.addMachine()
				s.waitUntil("the join of "+added.address, s.checkMachines)
				hasRole := func() bool {
					replica := added.node.Host().GetGroup(g.groupID)
					isSelf := func(member *rpb.Member) bool {
						return member.ReplicaId == replica.ReplicaID() && member.IsLearner == isLearner
					}
					return replica != nil && slices.ContainsFunc(replica.Membership().Members, isSelf) &&
						replica.AppliedIndex() >= replica.Membership().Index
				}
				g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
					if leader := s.a.getReplica(g.groupID); leader.GetVoterCount() > replicaCount {
						truncateAppend(message, leader.Membership().Index)
					}
					isReplication := hasType(message, raftpb.MsgApp, raftpb.MsgSnap)
					return (!isReplication || to != s.b && !hasRole()) && !hasType(message, raftpb.MsgTimeoutNow)
				}
				s.commitToAllSessions()
				_, err := callMachine(s.simulatedCluster, s.a, 5*time.Second,
					func(ctx context.Context) (*pb.DecommissionResponse, error) {
						return s.a.node.Agent().Decommission(ctx, &pb.DecommissionRequest{Node: s.c.address})
					})
				s.requireSuccess(err)
				g.waitForState("the catch-up of "+added.address, hasRole)
				s.a.replaceDisk(s.newDisk())
				s.c.removePermanently()
				g.filter = nil
				request := &pb.RecoverRequest{LostNodes: []string{s.a.address, s.c.address}, Force: true}
				_, err = s.callRecover(s.b, request)
				s.requireSuccess(err)
			})
		})
	}
}

func TestRecoverRefusesNodesThatAnswerThroughStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		unblock := s.isolateMachine(s.a)
		s.commitToAllSessions()
		s.requireErrorText(s.recoverWithoutFollowers(), "answers through the store")
		s.commitToAllSessions()
		unblock()
	})
}

func TestPausedNodesDoNotFormQuorumAfterRecover(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.sleep(time.Second)
		s.b.process.Pause()
		s.c.process.Pause()
		s.requireSuccess(s.recoverWithoutFollowers())
		release := s.a.holdDown(true)
		s.b.mayRetire, s.c.mayRetire = true, true
		s.store.intercept = func(storeCall) storeOutcome {
			return storeOutcome{effectDelay: time.Second, responseDelay: 1500 * time.Millisecond}
		}
		s.b.process.Resume()
		s.c.process.Resume()
		for range 10 {
			for _, written := range s.sessions {
				for _, m := range []*machine{s.b, s.c} {
					s.submitWrites(m, time.Millisecond, s.newAppend(written.id))
				}
			}
			s.sleep(2 * pollInterval)
		}
		s.store.intercept = nil
		for _, submitted := range s.attempts[len(s.attempts)-20*len(s.sessions):] {
			if submitted.outcome.GetCommit() != nil {
				s.fail("a node that was declared lost has acknowledged a commit")
			}
		}
		release()
		s.removeAbandonedLogs() // B and C have kept their unflushed writes.
	})
}

func TestRecoverWaitsForRequestOfConcurrentCall(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.emptyFollowerDisks()
		s.main.Go(func() {
			s.sleep(time.Second)
			_ = s.recoverWithoutFollowers() // It is refused if the other call has finished.
		})
		s.requireSuccess(s.recoverWithoutFollowers())
	})
}

func TestRecoverForcesRightHalfOfUnappliedSplit(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		g := s.selectGroup(0)
		s.commitToAllSessions()
		var splitIndex uint64
		g.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			for offset, entry := range message.Entries {
				if kind, _ := logentry.DecodeKind(entry.Data); kind == logentry.Split && splitIndex == 0 {
					splitIndex = message.Index + 1 + uint64(offset)
					s.store.outageCount++
				}
			}
			if to == s.b && splitIndex != 0 {
				message.Commit = min(message.Commit, splitIndex-1)
			}
			return true
		}
		for deadline := s.scheduler.Elapsed() + time.Minute; splitIndex == 0 ||
			s.b.getReplica(0).GetStatus().LastIndex < splitIndex; s.sleep(time.Millisecond) {
			if s.scheduler.Elapsed() > deadline {
				s.fail("B has received no split within a minute")
			}
		}
		s.a, s.b = s.b, s.a
		s.emptyFollowerDisks()
		s.store.outageCount--
		s.requireSuccess(s.recoverWithoutFollowers())
	})
}

func TestRecoverFromBucketKeepsNewestSettings(t *testing.T) {
	runScenario(t, func(s *settings) { s.oldBinaryProbability = 0 }, func(s *scenario) {
		for _, retention := range []time.Duration{time.Hour, 0} {
			setRetention := func(values *clustersettings.Values) { values.Retention = retention }
			s.requireSuccess(s.changeSettings(s.a, setRetention))
		}
		s.removeObjects(fmt.Sprintf("settings/%016x", 3))
		s.recoverFromBucket()
		s.sleep(5 * time.Second)
		status, err := s.getStatus(s.a)
		if settings := status.GetSettings(); settings.GetRevision() != 3 || err != nil {
			s.fail("the new cluster has the settings %v and the error %v, expected revision 3", settings, err)
		}
	})
}

func TestDeletedSettingsAreStoredAgain(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.removeObjects("settings/")
		s.sleep(70 * time.Second)
		s.listKeys("settings/") // It fails if there is no key.
	})
}

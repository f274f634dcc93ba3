package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/controller"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// getExclusionRecord returns what the WAL of m has for the first partition.
func (m *machine) getExclusionRecord() *rpb.ExclusionRecord {
	var metadata rpb.ReplicaMetadata
	if err := metadata.UnmarshalVT(m.getReplica(0).Log().Metadata()); err != nil {
		m.sim.fail("decode the replica metadata of %s: %w", m.address, err)
	}
	return metadata.Exclusion
}

func (s *scenario) requireExclusionRecords(isExpected bool, machines ...*machine) {
	s.sleep(exclusionDelay)
	for _, m := range machines {
		if record := m.getExclusionRecord(); (record != nil) != isExpected {
			s.fail("%s has the exclusion record %v, expected one: %t", m.address, record, isExpected)
		}
	}
}

func (s *scenario) countTombstones() int {
	objects, _, _ := s.store.content.List(context.Background(), "revoked/", "") // A store in memory does not fail.
	return len(objects)
}

// runExclusionScenario freezes the position records, so that they reveal no old disk.
func runExclusionScenario(t *testing.T, script func(*groupScenario)) {
	runScenario(t, useExclusions, func(s *scenario) {
		s.waitForInitialSplits()
		g := s.selectGroup(0)
		s.requireFlush()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.isPut("") && !call.isPut("revoked/")}
		}
		s.sleep(time.Second)
		script(g)
		s.store.intercept, s.network.filterFrame = nil, nil
		s.readAllSessions()
	})
}

func useExclusions(s *settings) {
	useUnfragmentedCommits(s)
	useCurrentBinaries(s)
}

func TestRestartBesideDeadNodeNeedsNoOperator(t *testing.T) {
	for name, restart := range map[string]func(*scenario){
		"kill":                func(s *scenario) { s.b.holdDown(false)() },
		"kill of both":        func(s *scenario) { s.crashMachines(false, s.b, s.c) },
		"power loss":          func(s *scenario) { s.b.holdDown(true)() },
		"power loss of both":  func(s *scenario) { s.crashMachines(true, s.b, s.c) },
		"shutdown":            func(s *scenario) { s.shutDown(s.b)() },
		"shutdown and reboot": func(s *scenario) { s.rebootCleanly(s.b) },
		"restarts of every kind in an outage": func(s *scenario) {
			s.store.outageCount++
			s.rebootCleanly(s.b)
			s.shutDown(s.b)()
			s.sleep(5 * time.Second)
			s.crashMachines(false, s.b, s.c)
			s.rebootCleanly(s.b)
			s.store.outageCount--
		},
		"first start after a reboot has no store": func(s *scenario) {
			release := s.shutDown(s.b)
			s.b.stopProcess(true)
			s.store.outageCount++
			release()
			s.sleep(5 * time.Second)
			s.b.holdDown(false)()
			s.store.outageCount--
		},
		"shutdown without the store and reboot": func(s *scenario) {
			s.store.outageCount++
			release := s.shutDown(s.b)
			s.b.stopProcess(true)
			s.c.holdDown(false)()
			s.store.outageCount--
			release()
		},
		"kills during the start": func(s *scenario) {
			for count := range time.Duration(40) {
				s.b.holdDown(count%2 == 0)()
				s.sleep(count * s.settings.syncLatency / 2)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useCurrentBinaries, func(s *scenario) {
				s.loseAllPower()
				s.waitForInitialSplits()
				s.commitToAllSessions()
				s.assignRoles()
				defer s.a.holdDown(true)()
				s.sleep(2 * time.Second) // The cluster is not idle, so the exclusion starts after 1 s.
				for range 3 {
					s.commitToAllSessions()
					restart(s)
				}
				s.commitToAllSessions()
			})
		})
	}
}

func TestShutdownCompletesPendingExclusion(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		s.b.node.Drain() // Without leaderships, the shutdown has no other reason to wait.
		s.b.syncDelays = map[string]time.Duration{"wal": 300 * time.Millisecond}
		defer s.c.holdDown(false)()
		s.sleep(50 * time.Millisecond)
		s.rebootCleanly(s.b)
		s.b.syncDelays = nil
		s.commitToAllSessions()
	})
}

func TestVoterIsExcludedDirectlyAfterItsShutdown(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		releaseB := s.shutDown(s.b)
		s.sleep(700 * time.Millisecond)
		defer s.c.holdDown(true)()
		releaseB()
		s.commitToAllSessions()
	})
}

// A and C exclude B, and commit without it. A then fails before B returns.
func TestExcludedVoterReturnsBesideDeadNode(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		releaseB := s.b.holdDown(true)
		s.requireExclusionRecords(true, s.a, s.c)
		s.commitToAllSessions()
		defer s.a.holdDown(true)()
		s.sleep(exclusionDelay)
		s.store.outageCount++
		releaseB()
		s.sleep(exclusionDelay) // This boot cannot use the record, so C must keep it.
		s.b.holdDown(true)()
		s.store.outageCount--
		s.commitToAllSessions()
	})
}

func TestExclusionEndsWithoutStore(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		release := s.a.holdDown(true)
		s.requireExclusionRecords(true, s.b, s.c)
		release()
		s.requireExclusionRecords(false, s.machines...)
		s.store.outageCount++
		defer s.c.holdDown(true)()
		s.commitToAllSessions()
		if s.store.outageCount--; s.countTombstones() != 0 {
			s.fail("the bucket has %d tombstones, expected 0", s.countTombstones())
		}
	})
}

func TestDiskFromDuringExclusionRegainsCommitsFromPartner(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		defer s.a.holdDown(true)()
		s.requireExclusionRecords(true, s.b, s.c)
		backup := s.b.disk.Clone()
		s.commitMarker()
		s.c.holdDown(true)() // C forgets the positions of B.
		s.b.replaceDisk(backup)
		s.commitToAllSessions()
	})
}

// C keeps its record while it is down. B readmits A, commits with it, and returns to a disk with the matching record.
func TestRevokedExclusionIsNoEvidence(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		releaseA := s.a.holdDown(true)
		s.requireExclusionRecords(true, s.b, s.c)
		backup, releaseC := s.b.disk.Clone(), s.c.holdDown(false)
		releaseA()
		s.commitMarker()
		defer s.a.holdDown(true)()
		s.b.replaceDisk(backup)
		releaseC()
		s.requireNoService(20 * time.Second)
	})
}

// B can neither reach C, which has its record, nor write the tombstone, so it must not commit with A.
func TestExcludedVoterIsNotReadmittedWithoutPartnerOrStore(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		reconnectA := s.isolateMachine(s.a)
		s.requireExclusionRecords(true, s.b, s.c)
		defer s.c.holdDown(false)()
		s.store.outageCount++
		reconnectA()
		s.requireNoService(20 * time.Second)
		s.waitForProblemCode("replica_waiting")
		s.store.outageCount--
		s.commitToAllSessions()
	})
}

// C keeps its record because it does not reach A. B restarts from a disk that has the record or precedes it, and gets
// the reports of both. Before B commits with A, the record of C must have become invalid.
func TestRestartedPartnerDoesNotCommitBesideValidRecord(t *testing.T) {
	for _, hasRecord := range []bool{false, true} {
		t.Run(fmt.Sprint("hasRecord=", hasRecord), func(t *testing.T) {
			runExclusionScenario(t, func(s *groupScenario) {
				releaseA, backup := s.a.holdDown(true), s.b.disk.Clone()
				s.requireExclusionRecords(true, s.b, s.c)
				if hasRecord {
					backup = s.b.disk.Clone()
				}
				s.isLinkDown = func(from, to *machine) bool { return from != s.b && to != s.b }
				s.c.holdDown(true)()
				s.b.replaceDisk(backup)
				releaseA()
				s.waitForRejoinCheck(s.b)
				s.requireExclusionRecords(false, s.c)
			})
		})
	}
}

// Only A and B have the commit, and C receives no entries, so it must not store the record.
func TestLaggingPartnerStoresNoExclusion(t *testing.T) {
	runExclusionScenario(t, func(s *groupScenario) {
		s.filter = func(_, to *machine, message *rpb.RaftMessage) bool {
			return to != s.c || !hasType(message, raftpb.MsgApp, raftpb.MsgSnap)
		}
		s.commitMarker()
		defer s.a.holdDown(true)()
		s.requireExclusionRecords(true, s.b)
		s.requireExclusionRecords(false, s.c)
		s.filter = nil
		s.requireExclusionRecords(true, s.c)
	})
}

// The replica with the stalled disk could not confirm the end of an exclusion.
func TestRestartBesideStalledLogIsServed(t *testing.T) {
	for name, test := range map[string]struct{ isOutage, stallsDuringExclusion bool }{
		"store outage": {isOutage: true}, "stall during the exclusion": {stallsDuringExclusion: true},
	} {
		t.Run(name, func(t *testing.T) {
			runExclusionScenario(t, func(s *groupScenario) {
				if test.isOutage {
					s.store.outageCount++
					defer func() { s.store.outageCount-- }()
				}
				s.c.isLogSyncStalled = !test.stallsDuringExclusion
				release := s.b.holdDown(true)
				s.requireExclusionRecords(test.stallsDuringExclusion, s.a, s.c)
				s.c.isLogSyncStalled = true
				release()
				s.commitToAllSessions()
				s.c.isLogSyncStalled = false
			})
		})
	}
}

// requireWaitCommand requires that command is the only one that the status names for waiting replicas.
func (s *scenario) requireWaitCommand(command string) {
	s.waitForProblemCode("replica_waiting")
	status, err := s.getStatus(s.b)
	hasCommand := func(problem *pb.Problem) bool { return strings.HasSuffix(problem.Action, command) }
	hasOtherCommand := func(problem *pb.Problem) bool {
		return strings.Contains(problem.Message+problem.Action, "qcommit recover") && !hasCommand(problem)
	}
	problems := status.GetProblems()
	if !slices.ContainsFunc(problems, hasCommand) || slices.ContainsFunc(problems, hasOtherCommand) {
		s.fail("the status has the problems %v and the error %v, expected only the command %q", problems, err, command)
	}
}

// requireDryRunThenRecover requires that the dry run lists groupCount waiting groups, and changes nothing.
func (s *scenario) requireDryRunThenRecover(request *pb.RecoverRequest, groupCount int) {
	for _, request.Force = range []bool{false, true} {
		s.requireNoService(5 * time.Second)
		response, err := s.callRecover(s.b, request)
		if err != nil || len(response.Groups) != 0 || len(response.WaitingGroups) != groupCount {
			s.fail("recover returned %v and the error %v, expected %d waiting groups", response, err, groupCount)
		}
	}
}

func TestSimultaneousFailureOfTwoVotersWaitsUntilOneIsDeclaredLost(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.c.removePermanently()
		s.b.holdDown(true)()
		s.requireNoService(30 * time.Second)
		lostID := fmt.Sprintf("%016x", s.c.lastNodeID)
		s.requireWaitCommand("qcommit recover " + lostID)
		s.c.isDeclaredLost = true
		s.requireDryRunThenRecover(&pb.RecoverRequest{LostNodes: []string{lostID}}, len(s.inspectGroups()))
		s.commitToAllSessions()
		s.addMachine()
	})
}

func TestRestartOfAllVotersWaitsForStoreOrOperator(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.store.outageCount++
		s.commitToAllSessions()
		s.loseAllPower()
		s.requireNoService(30 * time.Second)
		s.requireWaitCommand("qcommit recover --without-store")
		s.requireDryRunThenRecover(&pb.RecoverRequest{WithoutStore: true}, len(s.inspectGroups())-1)
		s.readAllSessions()
		for _, m := range s.machines { // A rolling restart passes the verification on.
			m.holdDown(true)()
			s.sleep(10 * time.Second)
			s.commitToAllSessions()
		}
		s.store.outageCount--
	})
}

// resumeWithoutStore is the operator after a restart of all nodes in a store outage.
func (sim *simulatedCluster) resumeWithoutStore() {
	sim.sleep(10 * time.Second)
	caller := sim.machines[slices.IndexFunc(sim.machines, func(m *machine) bool { return m.node != nil })]
	if _, err := sim.callRecover(caller, &pb.RecoverRequest{WithoutStore: true, Force: true}); err != nil {
		sim.fail("recover --without-store: %w", err)
	}
}

// requireWaitFor requires that nothing is served, and that the status names the command that declares silent lost.
func (s *scenario) requireWaitFor(silent *machine) {
	s.requireNoService(30 * time.Second)
	s.requireWaitCommand(fmt.Sprintf("qcommit recover %016x", silent.lastNodeID))
}

func TestRestartedReplicaReportsUncommittedPromotion(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(base *scenario) {
		s := &moveScenario{groupScenario: base.selectGroup(0), stepNumber: slices.Index(moveSteps, "promotion")}
		s.filterFromStep(func(_, _ *machine, message *rpb.RaftMessage) bool { return hasType(message, raftpb.MsgApp) })
		added := s.startMove()
		s.waitForState("the promotion", func() bool { return s.getStepIndex() != 0 })
		s.waitForEntry(s.b, s.getStepIndex())
		releaseAdded := added.holdDown(true)
		s.crashMachines(true, s.a, s.b, s.c)
		s.sleep(20 * time.Second)
		if awaited := s.c.getReplica(0).GetStatus().AwaitedNodeIDs; !slices.Equal(awaited, []uint64{added.lastNodeID}) {
			s.fail("%s awaits the nodes %x, expected the pending voter %s", s.c.address, awaited, added.address)
		}
		s.filter = nil
		releaseAdded()
		s.waitForMoveEnd()
	})
}

// Under load, one node is down at a time, for long enough to be excluded. Whatever happens to the other two, they must
// resume without it and without an operator.
func TestRandomRestartsBesideDeadNode(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		for range 3 {
			s.assignRoles()
			s.random.Shuffle(len(s.machines), func(i, j int) {
				s.machines[i], s.machines[j] = s.machines[j], s.machines[i]
			})
			s.sleep(time.Second)
			s.startWorkload()
			release := s.machines[0].holdDown(s.random.drawChance(0.5))
			s.sleep(exclusionDelay)
			s.isWorkloadRunning = false
			for range 2 {
				s.crashMachines(s.random.drawChance(0.7), s.machines[1:2+s.random.IntN(2)]...)
				s.commitToAllSessions()
			}
			_ = s.workload.Wait() // The tasks return no errors.
			release()
		}
	})
}

// C runs throughout, but misses the flush that follows the snapshots of A and B.
func TestExcludedVoterDoesNotVerifyOldDisks(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		s.waitForInitialSplits()
		reconnect := s.isolateMachine(s.c)
		s.sleep(exclusionDelay)
		saved := s.takeUnrecordedSnapshots(s.a, s.b)
		s.publishChanges()
		s.store.outageCount++
		s.isRecovering = true
		for _, m := range []*machine{s.a, s.b} {
			m.mayRetire = true
			m.replaceDisk(saved[m])
		}
		reconnect()
		s.requireNoService(30 * time.Second)
		s.store.outageCount--
		s.store.intercept = nil
		s.sleep(10 * time.Second)
		s.recoverFromBucket()
		s.removeAbandonedLogs()
	})
}

func TestNodeWithRemovedReplicasIsReadyDuringStoreOutage(t *testing.T) {
	runScenario(t, func(s *settings) { s.nodeCount, s.DeadNodeTimeout = 4, 15*time.Second }, func(s *scenario) {
		s.commitToAllSessions()
		release := s.b.holdDown(true)
		s.sleep(time.Minute)
		s.store.outageCount++
		release()
		s.waitUntil("the readiness of all nodes", s.checkReadiness)
		s.store.outageCount--
	})
}

// C misses a split, so its replica of the right half starts empty. The controller cannot tell it the membership.
func TestExcludedVoterRejoinsSplitThatItHasMissed(t *testing.T) {
	runScenario(t, func(s *settings) { useCurrentBinaries(s); s.sessionCount = 12 }, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(time.Second)
		isLagging := true
		s.network.filterFrame = func(route link, frame *rpb.Frame) bool {
			frame.Messages = slices.DeleteFunc(frame.Messages, func(message *rpb.RaftMessage) bool {
				return message.GroupId == controller.GroupID || isLagging && route.to == s.c.address
			})
			return true
		}
		s.a.node.Host().Post(func() { s.a.node.Partitions().RequestSplit(0, 0) })
		s.sleep(time.Second)
		if s.b.getReplica(1<<63) == nil || s.c.getReplica(1<<63) != nil {
			s.fail("expected that only A and B have applied the split")
		}
		releaseC := s.c.holdDown(true)
		isLagging = false
		s.sleep(exclusionDelay)
		s.commitToAllSessions()
		s.sleep(2 * time.Minute) // Both halves flush.
		releaseA := s.a.holdDown(true)
		releaseC()
		s.commitToAllSessions()
		s.network.filterFrame = nil
		releaseA()
	})
}

func TestHealthyNodesStartNoExclusion(t *testing.T) {
	runScenario(t, useCurrentBinaries, func(s *scenario) {
		messageCount := 0
		s.network.filterFrame = func(_ link, frame *rpb.Frame) bool {
			messageCount += len(frame.ExclusionMessages)
			return true
		}
		s.store.outageCount++ // Without splits, two nodes lead no partition.
		s.runWorkloadFor(2 * time.Second)
		for range 30 { // The nodes become idle after 5 s.
			s.requireWrite(s.newAppend(drawElement(s.random, s.sessions...).id))
			s.sleep(s.random.drawDuration(4*time.Second, 12*time.Second))
		}
		// The gaps above depend on the phases of the ticks. These do not: a follower now sends only answers.
		s.network.filterFrame = func(_ link, frame *rpb.Frame) bool {
			messageCount += len(frame.ExclusionMessages)
			return len(frame.Messages)+len(frame.Queries)+len(frame.Reports) > 0
		}
		s.sleep(20 * time.Second)
		s.network.filterFrame = nil
		s.store.outageCount--
		if messageCount > 0 {
			s.fail("the nodes have sent %d exclusion messages, expected 0", messageCount)
		}
	})
}

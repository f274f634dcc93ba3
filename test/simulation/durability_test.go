package simulation

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/devtools/history"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestCommitSurvivesPowerLossOfOneHolderAndLossOfOther(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		unblock := s.isolateMachine(s.c)
		s.commitToAllSessions()
		s.b.holdDown(true)()
		s.a.removePermanently() // B must continue with only its own disk.
		unblock()
		s.startOperator()
		s.readAllSessions()
		s.addMachine()
	})
}

func TestCommitSurvivesPowerLossOfAllWithoutStore(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.store.outageCount++
		s.commitToAllSessions()
		s.loseAllPower()
		s.resumeWithoutStore()
		s.readAllSessions()
		s.commitToAllSessions()
		s.store.outageCount--
	})
}

func TestAllRestartAndOneNeverReturns(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		unblock := s.isolateMachine(s.c)
		s.commitToAllSessions()
		release := s.a.holdDown(true)
		s.loseAllPower()
		unblock()
		s.requireNoService(30 * time.Second)
		s.a.mayRetire = true
		s.waitUntil("the declaration of the loss", func() error { return s.declareLost(s.b, s.a.lastNodeID) })
		s.readAllSessions()
		s.commitToAllSessions()
		s.requireFlush()
		release()
		s.removeAbandonedLogs() // A node that was declared lost keeps its unflushed writes.
	})
}

// Each round assigns the roles again, and the lagging replica is either of the two followers.
func TestFailoverChoosesLongerLog(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		for range 6 {
			unblockLagging := s.isolateMachine(s.c)
			s.commitToAllSessions()
			unblockLeader := s.isolateMachine(s.a)
			unblockLagging()
			s.requireFlush()
			s.readAllSessions()
			unblockLeader()
			s.assignRoles()
		}
	})
}

func TestEmptyDiskDoesNotVote(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		unblock := s.isolateMachine(s.c)
		s.commitToAllSessions()
		release := s.a.holdDown(true)
		s.b.replaceDisk(s.newDisk())
		unblock()
		s.requireNoService(10 * time.Second)
		release()
		s.startOperator()
	})
}

// Only the bucket knows that B is old: C was isolated, and A, the only other holder, is down.
func TestOldDiskDoesNotVoteWhileOtherHolderIsDown(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		unblock := s.isolateMachine(s.c)
		s.sleep(2 * time.Second)
		backup := s.b.disk.Clone()
		s.commitToAllSessions()
		s.sleep(2 * time.Second)
		release := s.a.holdDown(true)
		s.c.holdDown(true)()
		s.b.mayRetire = true
		s.b.replaceDisk(backup)
		unblock()
		s.requireNoService(10 * time.Second)
		release()
	})
}

// Nothing has observed that B is old, so only the vote bound protects the commits.
func TestOldDiskDoesNotElectShorterLogAfterAllRestart(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.store.outageCount++
		for range 4 {
			unblock := s.isolateMachine(s.c)
			backup := s.b.disk.Clone()
			s.commitToAllSessions()
			s.loseAllPower()
			s.b.replaceDisk(backup)
			unblock()
			s.resumeWithoutStore()
			s.readAllSessions()
			s.assignRoles()
		}
		s.store.outageCount--
	})
}

// The backup predates the cluster, so B creates its initial replicas a second time.
func TestDiskFromBeforeInitializationDoesNotElectShorterLog(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		unblock := s.isolateMachine(s.c)
		s.commitToAllSessions()
		s.requireAllVoters(s.b)
		release := s.a.holdDown(true)
		s.c.holdDown(true)()
		s.b.mayRetire = true
		s.b.replaceDisk(s.b.firstBackup)
		unblock()
		s.requireNoService(5 * time.Second)
		release()
		s.readAllSessions()
		s.store.intercept = nil
	})
}

// C's disk never syncs the split, and C later receives a snapshot from after it.
func TestSplitSkippedByOneReplicaSurvivesLossOfAnother(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(time.Second)
		s.c.disk.SetStalled(true)
		s.a.node.Host().Post(func() { s.a.node.Partitions().RequestSplit(0, 0) })
		s.sleep(time.Second)
		release := s.c.holdDown(true)
		s.c.disk.SetStalled(false)
		if groupCount := len(s.inspectGroups()); groupCount != 3 {
			s.fail("the cluster has %d groups after the split, expected 3", groupCount)
		}
		for range 2 {
			s.commitToAllSessions()
			s.requireFlush()
		}
		s.b.replaceDisk(s.newDisk())
		release()
		s.startOperator()
	})
}

func TestBitFlipInEachFileTypeDoesNotSpread(t *testing.T) {
	for _, prefix := range []string{"wal/control", "wal/", "index/", "cache/", "cluster"} {
		t.Run(prefix, func(t *testing.T) {
			runScenario(t, useDiskCache, func(s *scenario) {
				s.commitToAllSessions()
				s.requireFlush()
				s.readAllSessions()
				s.commitToAllSessions()
				s.sleep(2 * time.Second)
				release := s.a.holdDown(false)
				s.a.mayRetire = strings.HasPrefix(prefix, "wal/")
				for range 10 {
					if !s.a.flipBit(func(name string) bool { return strings.HasPrefix(name, prefix) }) {
						s.fail("no file has the prefix %q: %v", prefix, s.a.disk.ListFiles())
					}
				}
				release()
				s.sleep(10 * time.Second) // The leadership returns to the damaged node.
				s.readAllSessions()
			})
		})
	}
}

// The crashed node is the leader, whose disk operations cover append, flush and checkpoint.
func TestCrashAtEveryDiskOperation(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		for operationNumber := 1; operationNumber <= 40; operationNumber++ {
			crashed, process := s.a, s.a.process
			crashed.runDiskFault(func(device *memdisk.Disk) {
				device.CrashAtOperation(operationNumber)
				s.commitToAllSessions()
				s.deleteSession(operationNumber % len(s.sessions))
				s.requireFlush()
				device.CrashAtOperation(0)
			})
			if crashed.process == process {
				crashed.holdDown(true)()
			}
			s.readAllSessions()
			s.assignRoles()
		}
	})
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		for round := range 6 {
			s.swapsReadPath = round >= 3
			s.commitToAllSessions()
			unblock := s.isolateMachine(s.a)
			s.a.process.Pause()
			s.commitToAllSessions()
			s.scheduler.AfterFunc(100*time.Millisecond, s.a.process.Resume)
			s.pinnedMachine = s.a
			_, _ = s.readSession(&pb.ReadRequest{SessionId: s.sessions[0].id}, 1)
			s.pinnedMachine = nil
			unblock()
			s.probeEveryNode()
			s.assignRoles()
		}
	})
}

func TestRetryIsDeduplicatedAcrossFlushSplitDeleteAndRestart(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		request := s.newAppend(s.sessions[0].id)
		for _, change := range []func(){
			s.commitToAllSessions, s.requireFlush, func() {
				s.splitPartition(s.a)
			}, func() { s.deleteSession(0) }, s.requireFlush, s.loseAllPower,
		} {
			s.requireWrite(request)
			change()
		}
		s.requireWrite(request)
	})
}

func TestReplacementIsAtomicAndConditional(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		newReplacement := func(expectedVersion uint64) writeRequest {
			request := s.newAppend(s.sessions[0].id)
			request.commit.ExpectedVersion, request.commit.TruncateFrom = &expectedVersion, new(uint64(0))
			return request
		}
		for range 5 {
			staleVersion := s.requireWrite(s.newAppend(s.sessions[0].id)).GetCommit().GetVersion()
			version := s.requireWrite(s.newAppend(s.sessions[0].id)).GetCommit().GetVersion()
			_, err := s.writeSession(newReplacement(staleVersion), 100)
			if !isErrorCode(err, pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT) {
				s.fail("a replacement with a stale expected_version returned the error %w", err)
			}
			s.submitWrites(s.a, 0, newReplacement(version))
			s.sleep(s.random.drawDuration(s.settings.syncLatency/10, 3*s.settings.syncLatency))
			s.loseAllPower()
			s.readAllSessions()
			s.assignRoles()
		}
	})
}

func TestWorkloadWithoutFaults(t *testing.T) {
	runScenario(t, func(s *settings) { s.FlushInterval = time.Second }, func(s *scenario) {
		s.startWorkload()
		s.sleep(10 * time.Second)
		for _, operation := range s.operations {
			if operation.Error == "unavailable" {
				s.fail("an operation failed in a healthy cluster: %+v", operation)
			}
		}
	})
}

// A restore yields the last published state, so the script flushes before it destroys the disks.
func TestDeletedSessionStaysDeletedAfterIndexLossAndRestore(t *testing.T) {
	runScenario(t, func(s *settings) { s.sessionCount = 16 }, func(s *scenario) {
		// The first round merges all sessions into one run. The second merges a tombstone above it.
		s.commitToAllSessions()
		for round := range 2 {
			s.deleteSession(round)
			for range 22 {
				for _, live := range s.sessions[2:] {
					s.requireWrite(s.newAppend(live.id))
				}
				s.requireFlush()
			}
			s.sleep(15 * time.Second)
			s.readAllSessions()
		}
		s.loseAllPower()
		for _, m := range s.machines {
			if err := m.disk.Remove("index"); err != nil {
				s.fail("remove the index files: %w", err)
			}
		}
		s.readAllSessions()
		s.requireFlush()
		s.restoreCluster()
		_ = s.listSessions("", "", len(s.sessions), 100)
	})
}

func (s *scenario) restoreCluster() {
	request := &pb.InitializeRequest{Restore: true}
	for _, m := range s.machines {
		s.scheduler.AfterFunc(time.Second, m.holdDown(true))
		m.replaceDisk(s.newDisk())
		request.Addresses = append(request.Addresses, m.address)
	}
	s.sleep(2 * time.Second)
	if _, err := callMachine(s.simulatedCluster, s.a,
		time.Minute, func(ctx context.Context) (*pb.InitializeResponse, error) {
			return s.a.node.Agent().Initialize(ctx, request)
		}); err != nil {
		s.fail("%s: restore: %w", history.PropertyBucketContent, err)
	}
}

func TestQueriesEndWhileQuorumDisksAreStalled(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.commitToAllSessions()
		s.b.disk.SetStalled(true)
		s.c.disk.SetStalled(true)
		// The followers still answer heartbeats, so the leader stays. Without a context they confirm no barrier.
		s.dropMessages(s.a, func(message *rpb.RaftMessage) bool {
			message.Context = nil
			return false
		})
		s.pinnedMachine = s.a
		_, _ = s.writeSession(s.newAppend(s.sessions[0].id), 1)
		runningCount := 0
		trackQuery := func(query func(context.Context, backend.Backend) error) {
			_, _ = callMachine(s.simulatedCluster, s.a, s.timeout, func(ctx context.Context) (struct{}, error) {
				runningCount++
				defer func() { runningCount-- }()
				return struct{}{}, query(ctx, s.a.node.Backend())
			})
		}
		hash := keyspace.HashSessionID(s.sessions[0].id)
		trackQuery(func(ctx context.Context, b backend.Backend) error {
			_, err := b.Read(ctx, &pb.ReadRequest{SessionId: s.sessions[0].id})
			return err
		})
		trackQuery(func(ctx context.Context, b backend.Backend) error {
			_, err := b.ListPartition(ctx, &pb.ListPartitionRequest{FirstHash: uint64(hash)})
			return err
		})
		s.sleep(3 * time.Second)
		if runningCount > 0 {
			s.fail("%d queries still run 3 s after their cancellation", runningCount)
		}
		s.pinnedMachine, s.network.filterFrame = nil, nil
		s.b.disk.SetStalled(false)
		s.c.disk.SetStalled(false)
	})
}

func TestQueuedWritesAreRefusedWhileQuorumDisksAreStalled(t *testing.T) {
	runScenario(t, func(s *settings) { s.MaxProposalCount = 1 }, func(s *scenario) {
		s.commitToAllSessions()
		s.b.disk.SetStalled(true)
		s.c.disk.SetStalled(true)
		s.pinnedMachine, s.timeout = s.a, 4*time.Second
		_, _ = s.writeSession(s.newAppend(s.sessions[0].id), 1)
		_, err := s.writeSession(s.newAppend(s.sessions[0].id), 1)
		var refusal *pb.Error
		if !errors.As(err, &refusal) || refusal.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			s.fail("a write behind a blocked proposal returned %v, expected a refusal", err)
		}
		s.pinnedMachine = nil
		s.b.disk.SetStalled(false)
		s.c.disk.SetStalled(false)
	})
}

// requireAllVoters hides the position record of target, so that it cannot proceed with a majority.
func (sim *simulatedCluster) requireAllVoters(target *machine) {
	hiddenKey := target.getPositionRecordKey()
	sim.store.intercept = func(call storeCall) storeOutcome {
		return storeOutcome{isFailure: call.key == hiddenKey && call.method == "get"}
	}
}

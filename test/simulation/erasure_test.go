package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// createTransientSession returns the delete of a new session that is in the bucket.
func (s *scenario) createTransientSession() writeRequest {
	sessionID := s.generateTransientID()
	s.requireWrite(s.newAppend(sessionID))
	s.commitToAllSessions()
	s.requireFlush()
	return writeRequest{delete: &pb.DeleteRequest{SessionId: sessionID, CommitId: s.generateCommitID()}}
}

func (s *scenario) waitForErasure() {
	removed := s.collectRemovals()
	s.waitUntil("a status without a pending erasure", func() error { return s.checkErasureStatus(removed) })
}

// requireOverdueErasure requires a pending erasure for two deadlines, and then the problem with code.
func (s *scenario) requireOverdueErasure(code string) {
	var status *pb.ClusterStatus
	for end := s.scheduler.Elapsed() + 2*s.settings.EraseDeadline; s.scheduler.Elapsed() < end; s.sleep(time.Second) {
		var err error
		status, err = s.getStatus(s.a)
		if err != nil || status.Total.OldestPendingErasureAgeMs == 0 {
			s.fail("expected a pending erasure in the status %v: %w", status, err)
		}
	}
	if !slices.ContainsFunc(status.GetProblems(), func(problem *pb.Problem) bool { return problem.Code == code }) {
		s.fail("the problems are %v, expected %s", status.GetProblems(), code)
	}
}

func TestErasureMeetsDeadlineUnderLoad(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) { s.checkErasureUnderLoad(4 * s.settings.EraseDeadline) })
}

func TestErasureMeetsDeadlineDuringShortLeaderships(t *testing.T) {
	runScenario(t, func(s *settings) { s.EraseDeadline = 20 * time.Second }, func(s *scenario) {
		s.main.Go(func() {
			for s.sleep(time.Second); s.isWorkloadRunning; s.sleep(2 * time.Second) {
				if leader := s.inspectGroups()[0].findLeader().machine; leader != nil {
					s.scheduler.AfterFunc(time.Second, s.isolateMachine(leader))
				}
			}
		})
		s.checkErasureUnderLoad(2 * s.settings.EraseDeadline)
	})
}

func TestIdlePartitionErasesSessionIDAndReportsItAtOnce(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		s.requireWrite(s.createTransientSession())
		removed, deadline := s.collectRemovals(), s.scheduler.Elapsed()+s.settings.EraseDeadline
		clear(removed.messages)
		if s.findRemovedBytes(removed, deadline) == nil {
			s.fail("the search does not find the session ID before its erasure")
		}
		s.main.Go(s.waitForErasure)
		s.sleep(deadline - s.scheduler.Elapsed())
		s.checkEraseDeadline(removed)
	})
}

func TestErasureIsPendingWhileNodeIsStopped(t *testing.T) {
	runScenario(t, func(s *settings) { useShortErasure(s); useCurrentBinaries(s) }, func(s *scenario) {
		deletion := s.createTransientSession()
		release := s.c.holdDown(false)
		s.requireWrite(deletion)
		s.requireOverdueErasure("disk_erasure_overdue")
		s.loseAllPower()
		s.readAllSessions()
		s.requireOverdueErasure("disk_erasure_overdue")
		release()
		s.waitForErasure()
	})
}

func TestErasureIsPendingWhileDecommissionedDiskIsUnerased(t *testing.T) {
	for name, resolve := range map[string]func(s *scenario, restart func()){
		"restart":     func(_ *scenario, restart func()) { restart() },
		"destruction": func(s *scenario, _ func()) { s.waitForDecommission(s.c) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useShortErasure, func(s *scenario) {
				deletion := s.createTransientSession()
				release := s.c.holdDown(false)
				s.addMachine()
				s.c.isLeaving = true
				s.waitUntil("the decommissioning", func() error {
					response, err := callMachine(s.simulatedCluster, s.a, time.Second,
						func(ctx context.Context) (*pb.DecommissionResponse, error) {
							return s.a.node.Agent().Decommission(ctx, &pb.DecommissionRequest{Node: s.c.address})
						})
					if !response.GetIsComplete() || !response.HasUnerasedDisk {
						return fmt.Errorf("the progress is %v: %w", response, err)
					}
					return nil
				})
				s.requireWrite(deletion)
				s.requireOverdueErasure("disk_erasure_overdue")
				resolve(s, release)
				s.waitForErasure()
				if s.c.node != nil {
					s.c.checkDiskErasure()
				}
				s.c.removePermanently()
			})
		})
	}
}

func TestErasureIsPendingWhileOtherHalfNeedsParentObjects(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		for range 16 {
			s.requireWrite(s.newAppend(s.generateTransientID()))
		}
		deletion := s.createTransientSession()
		hash := uint64(keyspace.HashSessionID(deletion.getSessionID()))
		// The partitions without the session cannot upload their copy of the parent's data.
		s.store.intercept = func(call storeCall) storeOutcome {
			var first, last uint64
			_, err := fmt.Sscanf(strings.TrimPrefix(call.key, "objects/"), "%016x-%016x", &first, &last)
			return storeOutcome{isFailure: call.method == "put" && err == nil && (hash < first || hash > last)}
		}
		s.splitPartition(s.a)
		s.requireWrite(deletion)
		s.requireOverdueErasure("erasure_overdue")
		if s.findRemovedBytes(s.collectRemovals(), s.scheduler.Elapsed()) == nil {
			s.fail("the parent's objects do not hold the deleted session")
		}
		s.store.intercept = nil
		s.waitForErasure()
	})
}

func TestDecommissionedNodeErasesItsDisk(t *testing.T) {
	runScenario(t, useDiskCache, func(s *scenario) {
		s.createTransientSession()
		s.commitToAllSessions()
		s.addMachine()
		s.waitUntil("the join", s.checkReplication)
		s.decommissionMachine(s.a)
		s.a.checkDiskErasure()
	})
}

func TestErasureIsPendingWhileDiskHasFormerLog(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		deletion := s.createTransientSession()
		backup := s.c.disk.Clone()
		s.requireWrite(deletion)
		s.waitForErasure()
		s.c.mayRetire = true
		s.c.replaceDisk(backup)
		for s.c.mayRetire || s.c.node == nil || s.c.node.Agent().HasFormerIdentity() {
			s.sleep(time.Millisecond)
		}
		s.waitForErasure()
	})
}

func TestRestartedNodeReportsErasureThatItMissed(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		deletion := s.createTransientSession()
		release := s.c.holdDown(false)
		s.requireWrite(deletion)
		s.requireOverdueErasure("disk_erasure_overdue")
		for release(); s.c.node == nil; {
			s.sleep(10 * time.Microsecond)
		}
		if status, err := s.getStatus(s.c); err != nil || status.Total.OldestPendingErasureAgeMs == 0 {
			s.fail("expected a pending erasure in the status %v: %w", status, err)
		}
	})
}

func TestErasureIsPendingWhileParentObjectsCannotBeListed(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		deletion := s.createTransientSession()
		s.store.intercept = func(call storeCall) storeOutcome {
			return storeOutcome{isFailure: call.method == "list" && strings.HasPrefix(call.key, "objects/")}
		}
		s.splitPartition(s.a)
		s.requireWrite(deletion)
		s.sleep(3 * s.settings.EraseDeadline)
		s.requireOverdueErasure("erasure_overdue")
		s.store.intercept = nil
		s.waitForErasure()
	})
}

// No partition reports a removal whose bytes remain only on the disks, so the nodes have to remember it.
func TestErasureStaysPendingAcrossRestartsInItsDiskStage(t *testing.T) {
	configure := func(s *settings) { s.EraseDeadline, s.DiskCacheSize = 10*time.Minute, 16<<20 }
	runScenario(t, configure, func(s *scenario) {
		s.requireWrite(s.createTransientSession())
		// The second removal joins the round of the first, and so leaves the bucket long before its cache file expires.
		s.sleep(s.settings.GetEraseSchedule().BatchStage - 5*time.Second)
		s.requireWrite(s.createTransientSession())
		s.requireFlush()
		removed := s.collectRemovals()
		s.waitUntil("the erasure from the bucket", func() error {
			status, err := s.getStatus(s.a)
			if err == nil && status.Partitions[0].Usage.OldestPendingErasureAgeMs > 0 {
				return fmt.Errorf("the status is %v", status)
			}
			return err
		})
		s.sleep(5 * time.Second) // A restart no longer replays the removal.
		s.loseAllPower()
		s.readAllSessions()
		s.sleep(3 * time.Second) // Every node reports.
		if s.checkErasureStatus(removed) == nil {
			s.fail("the status has no pending erasure after the restart")
		}
		s.sleep(s.settings.GetEraseSchedule().DiskStage)
		s.waitForErasure()
	})
}

// The node keeps running and applying entries, so only its log shows that the disk stage has not ended.
func TestErasureIsPendingWhileLogIsStalled(t *testing.T) {
	runStalledLogScenario(t, func(m *machine, isStalled bool) { m.isLogSyncStalled = isStalled })
}

// The node also keeps syncing entries, so it does not lag, and only its log's barrier keeps the erasure pending.
func TestErasureIsPendingWhileLogErasureIsStalled(t *testing.T) {
	runStalledLogScenario(t, func(m *machine, isStalled bool) { m.isLogErasureStalled = isStalled })
}

func runStalledLogScenario(t *testing.T, setStalled func(m *machine, isStalled bool)) {
	t.Helper()
	runScenario(t, useShortErasure, func(s *scenario) {
		deletion := s.createTransientSession()
		s.sleep(replicationDelay)
		setStalled(s.c, true)
		s.requireWrite(deletion)
		removed := s.collectRemovals()
		for range 2 * erasureCheckCount {
			s.sleep(s.settings.EraseDeadline / erasureCheckCount)
			if s.checkErasureStatus(removed) == nil {
				s.fail("the stalled log does not hold the deleted session")
			}
		}
		setStalled(s.c, false)
		s.waitForErasure()
	})
}

package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (s *scenario) requireClusterStatus(m *machine) (status *pb.ClusterStatus) {
	s.waitUntil("a status", func() (err error) {
		status, err = s.getStatus(m)
		return err
	})
	return status
}

// assignControllerRoles makes a the controller leader.
func (s *scenario) assignControllerRoles() {
	s.a = s.findMachine(s.requireClusterStatus(s.a).Controller.LeaderAddress)
	others := slices.DeleteFunc(s.getMembers(), func(m *machine) bool { return m == s.a })
	s.b, s.c = others[0], others[1]
}

func TestStatusReportsReplicasBehindFailedLink(t *testing.T) {
	runScenario(t, func(s *settings) { s.partitionCount, s.EraseDeadline = 3, 10*time.Second }, func(s *scenario) {
		var deletions []writeRequest
		for range 8 {
			deletions = append(deletions, s.createTransientSession())
		}
		s.assignControllerRoles()
		unblock := s.blockLinks(func(from, to *machine) bool { return from != s.a && to != s.a })
		// A transfer to s.a, which reaches both, would end the lag.
		s.dropMessages(s.a, func(message *rpb.RaftMessage) bool {
			return raftpb.MessageType(message.Type) == raftpb.MsgTimeoutNow
		})
		for _, deletion := range deletions {
			s.requireWrite(deletion)
		}
		s.requireOverdueErasure("disk_erasure_overdue")
		s.waitForProblemText("partition_underreplicated", " lags")
		unblock()
		s.network.filterFrame = nil
		s.waitForErasure()
	})
}

func TestStatusReportsVoterWithStalledLog(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.c.isLogSyncStalled = true
		s.commitToAllSessions()
		s.waitForProblemText("partition_underreplicated", s.c.address+" lags")
		s.c.isLogSyncStalled = false
	})
}

func TestErasureIsOverdueDespiteFastClock(t *testing.T) {
	runScenario(t, useShortErasure, func(s *scenario) {
		deletion := s.createTransientSession()
		s.assignControllerRoles()
		s.b.jumpClock(time.Hour)
		s.sleep(2 * time.Second) // The controller leader receives the new time.
		release := s.c.holdDown(false)
		s.requireWrite(deletion)
		s.waitForProblemText("disk_erasure_overdue", s.c.address)
		s.b.jumpClock(-time.Hour)
		release()
	})
}

func TestErasureKeepsItsAgeAcrossRestart(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		const age = 20 * time.Second
		s.requireWrite(s.createTransientSession())
		s.sleep(age + time.Second)
		s.loseAllPower()
		s.readAllSessions()
		s.sleep(3 * time.Second) // Every node reports.
		for _, node := range s.requireClusterStatus(s.a).Nodes {
			if node.OldestPendingErasureAgeMs < age.Milliseconds() {
				s.fail("the node's status is %v, expected an erasure older than %v", node, age)
			}
		}
	})
}

func TestShorterEraseDeadlineCountsFromItsChange(t *testing.T) {
	// With an old binary among the nodes, a deduplication section keeps its session IDs until it expires.
	runScenario(t, func(s *settings) { s.DedupWindow = 5 * time.Second }, func(s *scenario) {
		const deadline = 10 * time.Second
		deletion := s.createTransientSession()
		release := s.c.holdDown(false)
		s.requireWrite(deletion)
		s.sleep(2 * deadline)
		s.waitUntil("the change", func() error {
			return s.changeSettings(s.a, func(values *clustersettings.Values) { values.EraseDeadline = deadline })
		})
		s.sleep(deadline / 2)
		for _, problem := range s.requireClusterStatus(s.a).Problems {
			if strings.HasSuffix(problem.Code, "erasure_overdue") {
				s.fail("got the problem %v within the new deadline", problem)
			}
		}
		s.waitForProblemText("disk_erasure_overdue", s.c.address)
		release()
	})
}

func TestErasureStaysOverdueAfterNodeReturns(t *testing.T) {
	runScenario(t, func(s *settings) { s.EraseDeadline = 20 * time.Second }, func(s *scenario) {
		deletion := s.createTransientSession()
		release := s.c.holdDown(false)
		s.requireWrite(deletion)
		s.requireOverdueErasure("disk_erasure_overdue")
		release()
		s.sleep(s.settings.GetEraseSchedule().DiskStage / 2)
		isOverdue := func(problem *pb.Problem) bool { return problem.Code == "disk_erasure_overdue" }
		if problems := s.requireClusterStatus(s.a).Problems; !slices.ContainsFunc(problems, isOverdue) {
			s.fail("the problems are %v, expected disk_erasure_overdue during the disk stage", problems)
		}
		s.waitForErasure()
	})
}

func TestErasureCompletesDespiteFrequentRestarts(t *testing.T) {
	const deadline = 20 * time.Minute
	for name, restart := range map[string]func(*scenario){
		"one node":  func(s *scenario) { s.c.holdDown(false)() },
		"all nodes": func(s *scenario) { s.loseAllPower() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithin(t, 2*time.Hour, func(s *settings) { s.EraseDeadline = deadline }, func(s *scenario) {
				uptime := s.settings.GetEraseSchedule().DiskStage / 2
				for range deadline/uptime + 2 {
					s.requireWrite(s.createTransientSession())
					restart(s)
					s.sleep(uptime)
					for _, problem := range s.requireClusterStatus(s.a).Problems {
						if strings.HasSuffix(problem.Code, "erasure_overdue") {
							s.fail("got the problem %v with a restart every %v", problem, uptime)
						}
					}
				}
			})
		})
	}
}

// The followers' link has failed, so no voter lags until one of them leads, and the leader's failure stops the group.
func TestStatusReportsFailedLinkUnderEveryLeader(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.assignControllerRoles()
		unblock := s.blockLinks(func(from, to *machine) bool { return from != s.a && to != s.a })
		s.waitForProblemText("partition_underreplicated", s.b.address+" has no contact with "+s.c.address)
		s.a.holdDown(false)()
		for end := s.scheduler.Elapsed() + 15*time.Second; s.scheduler.Elapsed() < end; s.sleep(pollInterval) {
			for _, partition := range s.requireClusterStatus(s.a).Partitions {
				if len(partition.ProblemCodes) == 0 && partition.LeaderAddress != "" {
					s.fail("the partition %v has no problem", partition)
				}
			}
		}
		unblock()
	})
}

package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The leftmost partition deletes the objects of all its ancestors, and each split interrupts that work.
func TestErasureMeetsDeadlineDuringRepeatedSplits(t *testing.T) {
	runScenario(t, func(s *settings) {
		useShortErasure(s)
		s.DedupWindow, s.sessionCount = 3*time.Second, 12
	}, func(s *scenario) {
		s.store.latency = 60 * time.Millisecond
		s.main.Go(func() {
			for range 5 {
				s.sleep(s.random.drawDuration(time.Second, 3*time.Second))
				// The controller may be splitting the partition already.
				_, _ = callMachine(s.simulatedCluster, s.a,
					10*time.Second, func(ctx context.Context) (*pb.SplitResponse, error) {
						return s.a.node.Agent().Split(ctx, &pb.SplitRequest{Hash: "0"})
					})
			}
		})
		s.checkErasureUnderLoad(3 * s.settings.EraseDeadline)
		if count := len(s.inspectGroups()) - 1; count < 3 {
			s.fail("the cluster has %d partitions, expected at least 3", count)
		}
	})
}

// Each erasure job writes dozens of objects, and the controller's split cancels one job.
func TestErasureOfManyObjectsMeetsDeadlineDuringSplit(t *testing.T) {
	runScenario(t, func(s *settings) {
		useShortErasure(s)
		s.DedupWindow, s.sessionCount, s.clientCount = 3*time.Second, 12, 4
		s.Layout.ObjectSize, s.largeMessageProbability, s.thinkTime = 16<<10, 0.1, 120*time.Millisecond
	}, func(s *scenario) {
		s.store.latency = 60 * time.Millisecond
		s.checkErasureUnderLoad(3 * s.settings.EraseDeadline)
		if count := len(s.inspectGroups()) - 1; count < 2 {
			s.fail("the cluster has %d partitions, expected at least 2", count)
		}
	})
}

// Each split gives the partition a new ancestor before the status has forgotten the previous one.
func TestErasureOnTimeIsNotReportedOverdueDuringSplits(t *testing.T) {
	for _, hash := range []string{"0", "ffffffffffffff00"} {
		t.Run(hash, func(t *testing.T) {
			runScenario(t, func(s *settings) {
				s.EraseDeadline, s.FlushInterval, s.sessionCount = 40*time.Second, 2*time.Second, 12
			}, func(s *scenario) {
				s.startWorkload()
				s.startTransientSessions()
				s.main.Go(func() {
					for range 8 {
						s.sleep(7 * time.Second)
						_, _ = callMachine(s.simulatedCluster, s.a,
							time.Minute, func(ctx context.Context) (*pb.SplitResponse, error) {
								return s.a.node.Agent().Split(ctx, &pb.SplitRequest{Hash: hash})
							})
					}
				})
				s.requireTimelyErasure(2 * s.settings.EraseDeadline)
			})
		})
	}
}

// requireTimelyErasure requires, for duration, that erasure meets its deadline and that the status says so.
func (s *scenario) requireTimelyErasure(duration time.Duration) {
	for end := s.scheduler.Elapsed() + duration; s.scheduler.Elapsed() < end; s.sleep(time.Second) {
		s.checkEraseDeadline(s.collectRemovals())
		status, err := s.getStatus(s.a)
		if err != nil {
			s.fail("get the status: %w", err)
		}
		for _, problem := range status.GetProblems() {
			if strings.HasSuffix(problem.Code, "erasure_overdue") {
				s.fail("no removed byte has outlived the deadline, but the status has %v", problem)
			}
		}
	}
}

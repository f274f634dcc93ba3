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

// The leftmost partition deletes the objects of all its ancestors, and each split interrupts that work.
func TestErasureMeetsDeadlineDuringRepeatedSplits(t *testing.T) {
	runRepeatedSplits(t, func(s *scenario) time.Duration { return s.random.drawDuration(time.Second, 3*time.Second) })
}

func TestErasureMeetsDeadlineWithSplitEveryTwoSeconds(t *testing.T) {
	const period = 2 * time.Second
	runRepeatedSplits(t, func(s *scenario) time.Duration { return period - s.scheduler.Elapsed()%period })
}

func TestErasureMeetsDeadlineDuringSplitsWithHighStoreLatency(t *testing.T) {
	if !*checksKnownBugs {
		t.Skip("the known issue split-misses-short-erase-deadline needs -known-bugs")
	}
	for _, latency := range []time.Duration{30 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			runRepeatedSplits(t, func(s *scenario) time.Duration {
				s.store.latency = latency
				return s.random.drawDuration(time.Second, 3*time.Second)
			})
		})
	}
}

func runRepeatedSplits(t *testing.T, getPause func(*scenario) time.Duration) {
	runScenario(t, func(s *settings) {
		useShortErasure(s)
		s.DedupWindow, s.sessionCount = 3*time.Second, 12
	}, func(s *scenario) {
		s.store.latency = 60 * time.Millisecond
		s.main.Go(func() {
			for range 5 {
				s.sleep(getPause(s))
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

// Each split gives the partition a new ancestor before the status has forgotten the previous one. With the short
// deduplication window, it does so before the partition has stopped needing the previous one.
func TestErasureOnTimeIsNotReportedOverdueDuringSplits(t *testing.T) {
	for _, hash := range []string{"0", "ffffffffffffff00"} {
		for _, dedupWindow := range []time.Duration{5 * time.Second, time.Hour} {
			t.Run(fmt.Sprint(hash, "/", dedupWindow), func(t *testing.T) {
				runScenario(t, func(s *settings) {
					s.EraseDeadline, s.FlushInterval, s.sessionCount = 40*time.Second, 2*time.Second, 12
					s.DedupWindow = dedupWindow
				}, func(s *scenario) { s.requireTimelyErasureDuringSplits(hash) })
			})
		}
	}
}

func (s *scenario) requireTimelyErasureDuringSplits(hash string) {
	const requestCount, minSplitCount = 12, 6
	s.startWorkload()
	s.startTransientSessions()
	splitCount := 0
	s.main.Go(func() {
		for range requestCount {
			s.sleep(s.random.drawDuration(time.Second, 7*time.Second))
			if err := s.splitAtHash(hash); err == nil {
				splitCount++
			}
		}
	})
	s.requireTimelyErasure(2 * s.settings.EraseDeadline)
	if splitCount < minSplitCount {
		s.fail("%d splits have completed, expected at least %d", splitCount, minSplitCount)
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

// The splits give the partition newer ancestors, but the objects of the first one remain.
func TestUncollectedAncestorIsReportedOverdueDuringSplits(t *testing.T) {
	runScenario(t, func(s *settings) { s.EraseDeadline = 40 * time.Second }, func(s *scenario) {
		deletion := s.createTransientSession()
		for keyspace.HashSessionID(deletion.getSessionID()) < 1<<63 { // A pending erasure would delay the splits.
			deletion = s.createTransientSession()
		}
		s.store.intercept = func(call storeCall) storeOutcome {
			isLeftmostRange := strings.Contains(call.key, "/0000000000000000-")
			return storeOutcome{isFailure: call.method == "delete" && isLeftmostRange}
		}
		s.splitPartition(s.a)
		s.requireWrite(deletion)
		end := s.scheduler.Elapsed() + s.settings.EraseDeadline + 3*time.Second
		s.main.Go(func() {
			for ; s.scheduler.Elapsed() < end; s.sleep(3 * time.Second) {
				_ = s.splitAtHash("0") // The count of partitions is checked below.
			}
		})
		s.sleep(end - s.scheduler.Elapsed())
		if s.findRemovedBytes(s.collectRemovals(), end) == nil {
			s.fail("the first ancestor's objects do not hold the deleted session")
		}
		status, err := s.getStatus(s.a)
		isOverdue := slices.ContainsFunc(status.GetProblems(), func(problem *pb.Problem) bool {
			return problem.Code == "erasure_overdue"
		})
		if !isOverdue || len(status.Partitions) < 3 {
			s.fail("expected erasure_overdue and at least 3 partitions in the status %v: %v", status, err)
		}
		s.store.intercept = nil
		s.waitForErasure()
	})
}

func (s *scenario) splitAtHash(hash string) error {
	_, err := callMachine(s.simulatedCluster, s.a, time.Minute, func(ctx context.Context) (*pb.SplitResponse, error) {
		return s.a.node.Agent().Split(ctx, &pb.SplitRequest{Hash: hash})
	})
	return err
}

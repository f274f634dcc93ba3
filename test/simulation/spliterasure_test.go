package simulation

import (
	"context"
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
				_, _ = callMachine(s.world, s.a, 10*time.Second, func(ctx context.Context) (*pb.SplitResponse, error) {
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

package simulation

import (
	"context"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A split needs a moment without a flush, and here each memtable is due before the previous one is flushed.
func TestSplitCompletesWhileFlushesOverlap(t *testing.T) {
	runScenario(t, func(s *settings) { s.FlushInterval = 300 * time.Millisecond }, func(s *scenario) {
		s.store.latency = 500 * time.Millisecond
		s.startWorkload()
		s.sleep(2 * time.Second)
		_, err := callMachine(s.simulatedCluster, s.a,
			20*time.Second, func(ctx context.Context) (*pb.SplitResponse, error) {
				return s.a.node.Agent().Split(ctx, &pb.SplitRequest{Hash: "0"})
			})
		if err != nil {
			s.fail("split: %w", err)
		}
	})
}

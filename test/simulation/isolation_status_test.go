package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestMinorityWithControllerQuorumReportsItsIsolation(t *testing.T) {
	runScenario(t, func(s *settings) { s.nodeCount, s.partitionCount = 5, 10 }, func(s *scenario) {
		fetchStatus := func(m *machine) *pb.ClusterStatus {
			status, err := callMachine(s.simulatedCluster, m,
				5*time.Second, func(ctx context.Context) (*pb.ClusterStatus, error) {
					return m.node.Agent().GetSettledStatus(ctx)
				})
			if err != nil {
				s.fail("status of %s: %w", m.address, err)
			}
			return status
		}
		minority := fetchStatus(s.a).Controller.Addresses[:2]
		for _, from := range s.machines {
			for _, to := range s.machines {
				if slices.Contains(minority, from.address) != slices.Contains(minority, to.address) {
					s.network.blockCounts[link{from.address, to.address}]++
				}
			}
		}
		s.sleep(10 * time.Second)
		for _, m := range s.machines {
			status := fetchStatus(m)
			if status.IsHealthy || status.IsNodeIsolated != slices.Contains(minority, m.address) {
				s.fail("%s reports %v, and the minority is %v", m.address, status.Problems, minority)
			}
		}
		clear(s.network.blockCounts)
	})
}

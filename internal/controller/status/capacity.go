package status

import (
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// GetCapacity divides the measured work of the live nodes among those that a failure would leave. It returns nil
// unless at least two nodes are live and all of them report a utilization.
func GetCapacity(clusterMap *clustermap.Map, observations clustermap.Observations) *pb.Capacity {
	var work, nodeCount, largestZoneSize float64
	zoneSizes := map[string]float64{}
	for _, node := range clusterMap.Nodes {
		report := observations.GetNodeReport(node.Id)
		if report == nil || node.State != controllerpb.NodeState_ACTIVE {
			continue
		}
		if report.Utilization == 0 {
			return nil
		}
		work += report.Utilization
		nodeCount++
		zoneSizes[report.Node.Zone]++
		largestZoneSize = max(largestZoneSize, zoneSizes[report.Node.Zone])
	}
	if nodeCount < 2 {
		return nil
	}
	capacity := &pb.Capacity{Utilization: work / nodeCount, UtilizationAfterNodeLoss: work / (nodeCount - 1)}
	if len(zoneSizes) >= placement.ReplicaCount {
		capacity.UtilizationAfterZoneLoss = work / (nodeCount - largestZoneSize)
	}
	return capacity
}

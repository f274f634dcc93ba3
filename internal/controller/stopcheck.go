package controller

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/status"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// CheckStop probes the nodes itself, because the controller's reports show a paused node as live for seconds. It
// repeats a negative result for timeouts.ControllerCall, so that the transfer of a leadership does not cause one.
func (s *adminServer) CheckStop(ctx context.Context, request *pb.CheckStopRequest) (*pb.CheckStopResponse, error) {
	if s.agent.clusterID.Load() == 0 && slices.Equal(request.Nodes, []string{s.agent.options.Address}) {
		return &pb.CheckStopResponse{IsSafeToStop: true}, nil
	}
	if _, err := s.agent.requireMap(); err != nil {
		return nil, err
	}
	runtime := s.agent.options.Runtime
	for deadline := runtime.Elapsed() + timeouts.ControllerCall; ; {
		clusterMap, observed := s.agent.queryAllNodes(ctx, timeouts.ControllerCall)
		stoppingIDs, err := resolveNodeNames(clusterMap, request.Nodes)
		if err != nil {
			return nil, err
		}
		reasons := status.ListStopReasons(clusterMap, observed, stoppingIDs)
		if len(reasons) == 0 || runtime.Elapsed() >= deadline {
			return &pb.CheckStopResponse{
				IsSafeToStop: len(reasons) == 0, Reasons: reasons, Members: checkEachMember(clusterMap, observed),
				ClusterId: clustermap.FormatID(s.agent.clusterID.Load()),
			}, nil
		}
		if err := sched.Sleep(ctx, runtime, 2*timeouts.AgentPollInterval); err != nil {
			return nil, err
		}
	}
}

// resolveNodeNames returns the IDs of all records with one of names. A replaced node shares its successor's address.
func resolveNodeNames(clusterMap *clustermap.Map, names []string) (nodeIDs []uint64, _ error) {
	for _, name := range names {
		previousCount := len(nodeIDs)
		for _, node := range clusterMap.Nodes {
			if node.Address == name || clustermap.FormatID(node.Id) == name {
				nodeIDs = append(nodeIDs, node.Id)
			}
		}
		if len(nodeIDs) == previousCount {
			return nil, grpcstatus.Errorf(codes.NotFound,
				"no node has the address or ID %.200q; qcommit status lists the nodes", name)
		}
	}
	return nodeIDs, nil
}

func checkEachMember(clusterMap *clustermap.Map, observed *observations) (results []*pb.MemberStopResult) {
	for _, node := range clusterMap.Nodes {
		if clustermap.OccupiesAddress(node) {
			results = append(results, &pb.MemberStopResult{
				NodeId: clustermap.FormatID(node.Id), Address: node.Address,
				IsSafeToStop: len(status.ListStopReasons(clusterMap, observed, []uint64{node.Id})) == 0,
			})
		}
	}
	return results
}

package controller

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// NewAdminServer returns the gRPC service Admin of the agent's node.
func NewAdminServer(agent *Agent) pb.AdminServer { return &adminServer{agent: agent} }

type adminServer struct {
	pb.UnimplementedAdminServer
	agent *Agent
}

func (s *adminServer) Initialize(ctx context.Context, request *pb.InitializeRequest) (*pb.InitializeResponse, error) {
	return s.agent.Initialize(ctx, request)
}

func (s *adminServer) GetStatus(ctx context.Context, _ *pb.GetStatusRequest) (*pb.ClusterStatus, error) {
	return s.agent.GetSettledStatus(ctx)
}

func (s *adminServer) Decommission(
	ctx context.Context, request *pb.DecommissionRequest,
) (*pb.DecommissionResponse, error) {
	return s.agent.Decommission(ctx, request)
}

func (s *adminServer) ChangeSettings(
	ctx context.Context, request *pb.ChangeSettingsRequest,
) (*pb.ClusterSettings, error) {
	return s.agent.ChangeSettings(ctx, request)
}

func (s *adminServer) Split(ctx context.Context, request *pb.SplitRequest) (*pb.SplitResponse, error) {
	return s.agent.Split(ctx, request)
}

func (s *adminServer) Recover(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	return s.agent.Recover(ctx, request)
}

func (s *adminServer) FinalizeUpgrade(
	ctx context.Context, request *pb.FinalizeUpgradeRequest,
) (*pb.FinalizeUpgradeResponse, error) {
	return s.agent.upgrader.FinalizeUpgrade(ctx, request)
}

// requireMap returns the node's map, or an error if it has none.
func (a *Agent) requireMap() (*clustermap.Map, error) {
	if !a.HasMap() {
		return nil, grpcstatus.Errorf(codes.FailedPrecondition,
			"node %s has not joined a cluster or has no cluster map yet", a.options.Address)
	}
	return a.getMap(), nil
}

// callLeader repeats an idempotent request to the controller leader, whichever node that is.
func (a *Agent) callLeader(ctx context.Context, request *message, timeout time.Duration) (*message, error) {
	if _, err := a.requireMap(); err != nil {
		return nil, err
	}
	runtime := a.options.Runtime
	for deadline := runtime.Elapsed() + timeout; runtime.Elapsed() < deadline; {
		if address := a.view.Load().controllerAddress; address != "" {
			response, err := a.endpoint.Call(ctx, address, request, timeouts.ControllerCall)
			if !errors.Is(err, sched.ErrTimeout) && grpcstatus.Code(err) != codes.Unavailable {
				return response, err
			}
		}
		if err := sched.Sleep(ctx, runtime, timeouts.AgentPollInterval); err != nil {
			return nil, err
		}
	}
	return nil, grpcstatus.Errorf(codes.Unavailable, "the controller did not complete the request within %s; "+
		"qcommit status names the cause, and the request can be repeated", timeout)
}

// queryAllNodes probes every node of the local map, and returns that map corrected by their reports.
func (a *Agent) queryAllNodes(ctx context.Context, timeout time.Duration) (*clustermap.Map, *observations) {
	clusterMap := a.getMap()
	nodes := slices.DeleteFunc(slices.Clone(clusterMap.Nodes), clustermap.HasLeft)
	observed := newObservations()
	for index, report := range a.endpoint.ProbeNodes(ctx, nodes, timeout) {
		if report != nil {
			observed.reports[nodes[index].Id] = report
		}
	}
	return observed.correctMap(clusterMap), observed
}

// Decommission starts removing a node and returns the progress. Its errors are gRPC statuses.
func (a *Agent) Decommission(ctx context.Context, request *pb.DecommissionRequest) (*pb.DecommissionResponse, error) {
	response, err := a.callLeader(ctx, &message{
		Content: &controllerpb.ControlMessage_Decommission{Decommission: request},
	}, timeouts.OperatorRequest)
	return response.GetDecommissionProgress(), err
}

// Split halves the partition that holds a hash, and waits for the result. Its errors are gRPC statuses.
func (a *Agent) Split(ctx context.Context, request *pb.SplitRequest) (*pb.SplitResponse, error) {
	hash, err := strconv.ParseUint(request.Hash, 16, 64)
	if err != nil {
		return nil, grpcstatus.Errorf(codes.InvalidArgument, "hash is %q, expected up to 16 hexadecimal digits",
			request.Hash)
	}
	clusterMap, err := a.requireMap()
	if err != nil {
		return nil, err
	}
	parent := clusterMap.FindPartition(hash)
	content := &controllerpb.ControlMessage_Split{Split: parent}
	_, err = a.callLeader(ctx, &message{Content: content}, timeouts.SplitRequest)
	if err != nil {
		return nil, err
	}
	// A following call must find the halves in this node's map.
	for deadline := a.options.Runtime.Elapsed() + timeouts.OperatorRequest; a.getMap().FindPartition(
		hash).Depth == parent.Depth && a.options.Runtime.Elapsed() < deadline; {
		if err := sched.Sleep(ctx, a.options.Runtime, timeouts.SplitPollInterval); err != nil {
			return nil, err
		}
	}
	return &pb.SplitResponse{
		LeftFirstHash:  clustermap.FormatID(parent.FirstHash),
		RightFirstHash: clustermap.FormatID(clustermap.GetLeftLastHash(parent) + 1),
	}, nil
}

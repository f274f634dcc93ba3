package server

import (
	"context"
	"errors"
	"math"
	"net/http"
	"testing"

	"google.golang.org/grpc"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// grpcOnlyLeader acknowledges every request as a commit with version 77.
type grpcOnlyLeader struct {
	pb.UnimplementedSessionsServer
	clusterID uint64
}

func (l grpcOnlyLeader) GetRoutes(context.Context, *pb.GetRoutesRequest) (*pb.Routes, error) {
	return &pb.Routes{ClusterId: l.clusterID}, nil
}

func (grpcOnlyLeader) Stream(stream pb.Sessions_StreamServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		answer := new(pb.ResponseBatch)
		for _, request := range batch.Requests {
			response := &pb.Response{Id: request.Id, Commit: &pb.CommitResponse{Version: 77}}
			answer.Responses = append(answer.Responses, response)
		}
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}

func startGRPCOnlyLeader(t *testing.T, clusterID uint64) (address string) {
	listener, server := listenOnLoopback(t), grpc.NewServer()
	pb.RegisterSessionsServer(server, grpcOnlyLeader{clusterID: clusterID})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestCommitIsForwardedToLeaderOfFirstRelease(t *testing.T) {
	address := startGRPCOnlyLeader(t, 0)
	route := &pb.Route{LastHash: math.MaxUint64, Addresses: []string{address}, LeaderAddress: address}
	f := startFixture(t, Options{
		GetRoutes:               func() *pb.Routes { return &pb.Routes{Routes: []*pb.Route{route}} },
		MayHaveFirstReleaseNode: func() bool { return true },
	})
	f.backend.update(func() { f.backend.refusal = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "not the leader") })
	f.post("commit", `{"session_id":"a","messages":[1]}`).expect(t, http.StatusOK, `"version":77`)
}

func TestNoFallbackToNodeThatChecksClusterIDs(t *testing.T) {
	options := Options{MayHaveFirstReleaseNode: func() bool { return true }}
	if _, err := options.dialFirstRelease(t.Context(), startGRPCOnlyLeader(t, 5)); !errors.Is(err, errNotFirstRelease) {
		t.Errorf("error = %v; expected %v", err, errNotFirstRelease)
	}
}

package main

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// firstReleaseAdmin ignores RecoverRequest.from_bucket.
type firstReleaseAdmin struct{ pb.UnimplementedAdminServer }

func (firstReleaseAdmin) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.ClusterStatus, error) {
	return &pb.ClusterStatus{ClusterId: "1", Nodes: []*pb.NodeStatus{{Address: "node:1"}}}, nil
}

func (firstReleaseAdmin) Recover(_ context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	if request.Force {
		return nil, status.Error(codes.Internal, "the node has received a forced recovery")
	}
	return &pb.RecoverResponse{}, nil
}

// runWithAdminServer runs a command whose only endpoint is admin.
func runWithAdminServer(t *testing.T, admin pb.AdminServer, arguments ...string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	defer server.Stop()
	pb.RegisterAdminServer(server, admin)
	go func() { _ = server.Serve(listener) }()
	root := newRootCommand()
	root.SetArgs(append(arguments, "--endpoints", listener.Addr().String()))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.ExecuteContext(t.Context())
}

func TestRecoverFromBucketForcesNothingOnTheFirstRelease(t *testing.T) {
	const expected = "does not support --from-bucket"
	err := runWithAdminServer(t, firstReleaseAdmin{}, "recover", "--from-bucket", "--force")
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v; expected one with %q", err, expected)
	}
}

package e2e

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestSizeLimitIgnoresUnrequestedCommitsOfAnExtent(t *testing.T) {
	f := startFixture(t)
	for range 20 {
		f.commitMessages("chat", strings.Repeat("a", 100<<10))
	}
	f.flushAll()
	for _, node := range f.Nodes {
		connection, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		for index := range uint64(20) {
			request := &pb.ReadRequest{SessionId: "chat", FromIndex: &index, Limit: 1, SizeLimit: 200 << 10}
			_, err := pb.NewSessionsClient(connection).Read(f.ctx, request)
			requireNoError(t, err)
		}
	}
}

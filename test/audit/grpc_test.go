package audit

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// checkMalformedGRPCRequests bypasses the SDK's own validation. It sends each commit as a unary call,
// and on a stream to every node, so that the leader gets it too.
func checkMalformedGRPCRequests(t *testing.T, c *cluster) {
	const sessionID = "grpc"
	commits := []*pb.CommitRequest{
		{},
		{SessionId: "a\n"},
		{SessionId: sessionID, Messages: make([][]byte, 10001)},
		{SessionId: sessionID, Messages: [][]byte{make([]byte, 16<<20+1)}},
		{SessionId: sessionID, Messages: [][]byte{{1}}, Payload: []byte{1, 0}},
		{SessionId: sessionID, TrimBefore: new(uint64(1<<64 - 1))},
	}
	for codec := range byte(6) {
		commits = append(commits,
			&pb.CommitRequest{SessionId: sessionID, Payload: []byte{codec, 1, 100, 0xde, 0xad, 0xbe, 0xef}},
			&pb.CommitRequest{SessionId: sessionID, Payload: []byte{codec, 1, 0xff, 0xff, 0xff, 0xff, 0x7f}})
	}
	batch := &pb.RequestBatch{Requests: []*pb.Request{{Id: 1}}}
	for index, commit := range commits {
		batch.Requests = append(batch.Requests, &pb.Request{Id: uint64(index + 2), Commit: commit})
	}
	for _, address := range c.getEndpoints() {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithNoProxy())
		requireNoError(t, err)
		defer connection.Close()
		sessions := pb.NewSessionsClient(connection)
		for index, commit := range commits {
			if _, err := sessions.Commit(t.Context(), commit); err == nil {
				t.Errorf("%s accepted the malformed unary commit %d", address, index)
			}
		}
		stream, err := sessions.Stream(t.Context())
		requireNoError(t, err)
		requireNoError(t, stream.Send(batch))
		for responseCount := 0; responseCount < len(batch.Requests); {
			received, err := stream.Recv()
			requireNoError(t, err)
			for _, response := range received.Responses {
				responseCount++
				if response.Error == nil {
					t.Errorf("%s accepted the malformed stream request %d", address, response.Id)
				}
			}
		}
	}
	c.requireResponse(t, "stat", `{"session_id":"grpc"}`, 404, `*`)
}

package audit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/qcommit/qcommit/client"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// mutatePayload changes the headers most often, because the rest is mostly compressed literals.
func mutatePayload(payload []byte) []byte {
	mutated := slices.Clone(payload)
	offset := rand.IntN(min(len(payload), 1<<(2+rand.IntN(20))))
	switch rand.IntN(6) {
	case 0:
		return mutated[:offset+1]
	case 1:
		return append(mutated, payload[offset:]...)
	case 2:
		return slices.Delete(mutated, offset, offset+1)
	default:
		mutated[offset] ^= 1 << rand.IntN(8)
		return mutated
	}
}

// checkMutatedPayloads commits damaged copies of stored payloads. A node may accept one that is
// still valid, but then its own decoder, that of the Go SDK and that of export must agree on it.
func checkMutatedPayloads(t *testing.T, c *cluster) {
	var nodeClients []pb.SessionsClient
	for _, address := range c.getEndpoints() {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20)))
		requireNoError(t, err)
		defer connection.Close()
		nodeClients = append(nodeClients, pb.NewSessionsClient(connection))
	}
	sdk := c.newClient(client.Options{})
	var payloads [][]byte
	for _, size := range []int{20 << 10, 100 << 10, 400 << 10} {
		q := request{
			SessionID: fmt.Sprint("payload-source/", size), Messages: []string{
				fmt.Sprintf("*a*%d*", size), "", fmt.Sprintf("*b*%d*", size),
			},
		}
		_, err := sdk.Commit(t.Context(), newCommitRequest(q))
		requireNoError(t, err)
		// A node may ignore accepts_payloads, so ask each.
		for _, sessions := range nodeClients {
			page, err := sessions.Read(t.Context(), &pb.ReadRequest{SessionId: q.SessionID, AcceptsPayloads: true})
			requireNoError(t, err)
			payloads = append(payloads, page.Payloads...)
		}
	}
	if len(payloads) == 0 {
		t.Fatal("no read with accepts_payloads returned a payload")
	}
	mutationCount, accepted := 60, map[string][][]byte{}
	if *runsSlow {
		mutationCount = 3000
	}
	for index := range mutationCount {
		sessionID, sessions := fmt.Sprint("payload/", index), nodeClients[rand.IntN(len(nodeClients))]
		_, err := sessions.Commit(t.Context(), &pb.CommitRequest{
			SessionId: sessionID, Payload: mutatePayload(payloads[index%len(payloads)]),
		})
		if err != nil {
			c.requireResponse(t, "stat", encodeJSON(request{SessionID: sessionID}), 404, `*`)
			continue
		}
		nodePage, nodeError := sessions.Read(t.Context(), &pb.ReadRequest{SessionId: sessionID})
		sdkPage, sdkError := sdk.Read(t.Context(), &client.ReadRequest{SessionId: sessionID})
		if nodeError != nil || sdkError != nil || !slices.EqualFunc(nodePage.Messages, sdkPage.Messages, bytes.Equal) {
			t.Fatalf("the reads of the accepted payload %s fail or differ: gRPC: %v, SDK: %v",
				sessionID, nodeError, sdkError)
		}
		accepted[sessionID] = nodePage.Messages
	}
	t.Logf("%d of %d mutated payloads were accepted", len(accepted), mutationCount)
	c.requireResponse(t, "flush", `{}`, 200, `{}`)
	requireNoError(t, c.streamCommand(func(line []byte) {
		var commit struct {
			SessionID string `json:"session_id"`
			Messages  [][]byte
		}
		err := json.Unmarshal(line, &commit)
		if err != nil || !slices.EqualFunc(commit.Messages, accepted[commit.SessionID], bytes.Equal) {
			t.Errorf("the export of %s differs from its read (%v)", commit.SessionID, err)
		}
		delete(accepted, commit.SessionID)
	}, "export", "--store", c.Store.URL, "--prefix", "payload/", "--encoding", "base64"))
	if len(accepted) > 0 {
		t.Errorf("the export lacks %d accepted payloads", len(accepted))
	}
}

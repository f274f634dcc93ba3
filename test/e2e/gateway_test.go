package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Each node is both a gateway and a leader when its fault occurs.
func TestGatewaysKeepCallOrderThroughFaults(t *testing.T) {
	const sessionCount, commitsPerStep = 20, 1000
	t.Parallel()
	f := startCluster(t, devcluster.Options{NodeCount: 5, NodeArguments: []string{"--client-routing=gateway"}})
	load := f.startLoad(bench.Options{})
	var callbacks sync.WaitGroup
	commitCount := 0
	startCommits := func() {
		for range commitsPerStep {
			expected := uint64(commitCount / sessionCount)
			request := &client.CommitRequest{
				SessionId: fmt.Sprint("ordered/", commitCount%sessionCount), Messages: convertMessages("m"),
			}
			commitCount++
			callbacks.Add(1)
			f.client.CommitAsync(f.ctx, request, func(response *client.CommitResponse, err error) {
				defer callbacks.Done()
				if err != nil || response.FirstIndex != expected {
					t.Errorf("commit %d of session %s = %v, %v", expected, request.SessionId, response, err)
				}
			})
		}
	}
	commitDuring := func(injectFault func()) {
		startCommits()
		injectFault()
		startCommits()
		callbacks.Wait()
	}
	for _, node := range f.Nodes {
		commitDuring(node.Pause)
		node.Resume()
		requireNoError(t, f.WaitUntilReady(f.ctx))
		commitDuring(node.Kill)
		requireNoError(t, node.Start(), f.WaitUntilReady(f.ctx))
	}
	page, err := f.client.List(f.ctx, &client.ListRequest{Prefix: "ordered/"})
	if err != nil || len(page.Sessions) != sessionCount {
		t.Errorf("list = %v, %v; expected %d sessions", page, err, sessionCount)
	}
	load.finishAndVerify()
}

func TestGatewayForwardsPrecedingCommitIDs(t *testing.T) {
	f := startFixture(t, "--client-routing=gateway")
	acceptedID := client.NewCommitID()
	f.commitRequest(&client.CommitRequest{SessionId: "s", CommitId: acceptedID})
	for _, node := range f.Nodes {
		socket, _, err := framing.Dial(f.ctx, node.GRPCAddress, nil, &pb.Hello{GatewaySeed: 1})
		requireNoError(t, err)
		t.Cleanup(func() { socket.Close() })
		expectedCodes := map[string]pb.ErrorCode{
			acceptedID: 0, client.NewCommitID(): pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER,
		}
		for commitID, expected := range expectedCodes {
			request := &pb.Request{Commit: &pb.CommitRequest{SessionId: "s"}, PrecedingCommitIds: []string{commitID}}
			_, err := socket.Write(framing.AppendFrame(nil, &pb.RequestBatch{Requests: []*pb.Request{request}}))
			requireNoError(t, err)
			var batch pb.ResponseBatch
			for len(batch.Responses) == 0 {
				requireNoError(t, framing.ReadMessage(socket, 1<<20, &batch))
			}
			if actual := batch.Responses[0].Error; actual.GetCode() != expected {
				t.Errorf("error from %s = %v; expected %v", node.GRPCAddress, actual, expected)
			}
		}
	}
}

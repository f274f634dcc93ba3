package server

import (
	"testing"

	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestFinalizedClusterRefusesRequestsThroughAnOldNode(t *testing.T) {
	for _, isFinalized := range []bool{false, true} {
		f := startSecuredFixtureWith(t, fixtureOptions{IsFinalized: func() bool { return isFinalized }})
		nodeTLS := f.server.Pipeline.Options.Security.NewPeerClientTLS()
		for name, test := range map[string]struct {
			hello      *pb.Hello
			isAccepted bool
		}{
			"old node":     {&pb.Hello{}, !isFinalized},
			"current node": {&pb.Hello{Address: f.grpcAddress}, true},
			"old SDK":      {&pb.Hello{Token: f.tokens["writer"]}, true},
		} {
			socket, _, err := framing.Dial(t.Context(), f.grpcAddress, nodeTLS, test.hello)
			if err == nil {
				socket.Close()
			}
			if (err == nil) != test.isAccepted {
				t.Errorf("%s, finalized %v: error = %v", name, isFinalized, err)
			}
		}
	}
}

func TestVersionedMethodsCommitAndDelete(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	sessions := pb.NewSessionsClient(f.dial(""))
	_, err := sessions.CommitV3(t.Context(), &pb.CommitRequest{SessionId: "a", Close: true})
	requireNoError(t, err)
	if response, err := sessions.DeleteV2(t.Context(), &pb.DeleteRequest{SessionId: "a"}); !response.GetDeleted() {
		t.Errorf("DeleteV2 returned %v and %v, expected that it deletes the session", response, err)
	}
}

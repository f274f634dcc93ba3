package server

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// startProxy forwards all connections to address, except the first, which it leaves unanswered.
func startProxy(t *testing.T, address string) string {
	listener := listenOnLoopback(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for isFirst := true; ; isFirst = false {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			defer source.Close()
			if isFirst {
				continue
			}
			if target, err := net.Dial("tcp", address); err == nil {
				defer target.Close()
				go func() { _, _ = io.Copy(target, source) }()
				go func() { _, _ = io.Copy(source, target) }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestNodeForwardsThroughRelayIfLeaderIsUnreachable(t *testing.T) {
	secured := startSecuredFixture(t)
	for token, leader := range map[string]*fixture{
		"": startFixture(t, fixtureOptions{}), secured.tokens["writer"]: secured.fixture,
	} {
		leaderAddress := startProxy(t, leader.grpcAddress)
		startNode := func(addresses ...string) *fixture {
			route := &pb.Route{LastHash: math.MaxUint64, Addresses: addresses, LeaderAddress: leaderAddress}
			routes := &pb.Routes{Routes: []*pb.Route{route}}
			return startFixture(t, fixtureOptions{
				Security: leader.server.Pipeline.Options.Security, GetRoutes: func() *pb.Routes { return routes },
			})
		}
		relay := startNode(leaderAddress)
		refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_DATA_LOSS, "not relayed")
		relay.backend.update(func() { relay.backend.refusal = refusal })
		origin := startNode(leaderAddress, relay.grpcAddress)
		request := &pb.CommitRequest{SessionId: "s", Messages: [][]byte{make([]byte, 1<<20)}}
		origin.backend.update(func() { origin.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
		_, err := pb.NewSessionsClient(origin.dial(token)).Commit(t.Context(), request)
		requireNoError(t, err)
	}
}

func TestRelayServesOnlyNodesAndReachesOnlyReplicas(t *testing.T) {
	f := startSecuredFixture(t)
	for _, token := range []string{"", f.tokens["writer"]} {
		_, err := framing.DialRelay(t.Context(), f.grpcAddress, f.grpcAddress, f.tls, &pb.Hello{Token: token})
		if backend.ConvertError(err).GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("token %q: error %v, expected PERMISSION_DENIED", token, err)
		}
	}
	nodeTLS := f.server.Pipeline.Options.Security.NewPeerClientTLS()
	foreignAddress := startFixture(t, fixtureOptions{}).grpcAddress
	_, err := framing.DialRelay(t.Context(), f.grpcAddress, foreignAddress, nodeTLS, &pb.Hello{})
	if backend.ConvertError(err).GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
		t.Errorf("an address without a replica: error %v, expected NOT_FOUND", err)
	}
}

// Before an upgrade is finalized, CheckPeer needs the same link as the direct connection.
func TestRelayChecksTheLeaderThatTheOriginCannotProbe(t *testing.T) {
	t.Parallel()
	leader := startFixture(t, fixtureOptions{})
	for expectedStatus, relayError := range map[int]error{200: nil, 503: errors.New("the release is too old")} {
		relay := startFixture(t, fixtureOptions{
			GetRoutes: leader.getRoutes, CheckPeer: func(context.Context, string) error { return relayError },
		})
		routes := leader.getRoutes()
		routes.Routes[0].Addresses = []string{leader.grpcAddress, relay.grpcAddress}
		origin := startFixture(t, fixtureOptions{
			GetRoutes: func() *pb.Routes { return routes }, RequestTimeout: 4 * time.Second,
			CheckPeer: func(ctx context.Context, _ string) error {
				<-ctx.Done()
				return ctx.Err()
			},
		})
		for _, f := range []*fixture{origin, relay} {
			f.backend.update(func() { f.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
		}
		origin.post("commit", `{"session_id":"a"}`).expect(t, expectedStatus, "")
	}
}

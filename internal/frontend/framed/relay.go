package framed

import (
	"context"
	"io"
	"net"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// relayConnection copies bytes between another node and one that it cannot reach, until either closes its connection.
func (s *Server) relayConnection(origin net.Conn, hello *pb.Hello, credential security.Credential) {
	defer origin.Close()
	defer context.AfterFunc(s.pipeline.GetDrainContext(), func() { origin.Close() })()
	var route pb.Route
	if framing.ReadMessage(origin, framing.MaxHelloSize, &route) != nil {
		return
	}
	target, refusal := s.dialRelayTarget(route.LeaderAddress, hello, credential)
	_, err := origin.Write(framing.AppendFrame([]byte(framing.Magic), &pb.ResponseBatch{Error: refusal}))
	if refusal != nil {
		return
	}
	defer target.Close()
	if err != nil || origin.SetDeadline(time.Time{}) != nil {
		return
	}
	// The origin retries its requests after either copy has failed.
	go func() {
		_, _ = io.Copy(target, origin)
		target.Close()
	}()
	_, _ = io.Copy(origin, target)
}

// dialRelayTarget connects with this node's certificate, so it serves only nodes, and reaches only replicas.
func (s *Server) dialRelayTarget(
	address string, hello *pb.Hello, credential security.Credential,
) (net.Conn, *pb.Error) {
	if s.pipeline.Options.Security != nil && !credential.IsNode() {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "a relay requires a node's certificate")
	}
	hasReplica := func(route *pb.Route) bool { return slices.Contains(route.Addresses, address) }
	if !slices.ContainsFunc(s.pipeline.Options.GetRoutes().GetRoutes(), hasReplica) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no partition has a replica at %q", address)
	}
	ctx, cancel := context.WithTimeout(s.pipeline.GetDrainContext(), timeouts.RelayTargetDial)
	defer cancel()
	if checkPeer := s.pipeline.Options.CheckPeer; checkPeer != nil {
		if err := checkPeer(ctx, address); err != nil {
			return nil, backend.ConvertError(err)
		}
	}
	target, _, err := framing.Dial(ctx, address, s.pipeline.Options.Security.NewPeerClientTLS(), hello)
	if err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "connect to %s: %v", address, err)
	}
	return target, nil
}

package server

import (
	"context"
	"errors"
	"net"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errNotFirstRelease = errors.New("gRPC is used only for a node of the first release")

// dialFirstRelease lets the forwarding client reach a leader that serves only gRPC. That leader ignores
// preceding_commit_ids, which is safe because concurrent HTTP and unary requests have no order. A gateway needs them.
func (o Options) dialFirstRelease(ctx context.Context, address string) (net.Conn, error) {
	if o.MayHaveFirstReleaseNode == nil || !o.MayHaveFirstReleaseNode() {
		return nil, errNotFirstRelease
	}
	channel, err := grpcwire.Dial(address, o.Security.NewPeerClientTLS(), "")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { channel.Close() })
	sessions := pb.NewSessionsClient(channel)
	routes, err := sessions.GetRoutes(ctx, &pb.GetRoutesRequest{})
	if err != nil {
		return nil, err
	}
	if routes.ClusterId != 0 {
		return nil, errNotFirstRelease // A gRPC stream would bypass the check of Hello.cluster_id.
	}
	stream, err := sessions.Stream(ctx)
	if err != nil {
		return nil, err
	}
	socket, relay := net.Pipe()
	go relayRequests(relay, stream)
	go relayResponses(stream, relay)
	return socket, nil
}

// relayRequests leaves source open after a failed send, because stream may still have responses.
func relayRequests(source net.Conn, stream pb.Sessions_StreamClient) {
	for {
		batch := new(pb.RequestBatch)
		if framing.ReadMessage(source, backend.MaxResponseSize, batch) != nil {
			source.Close()
			return
		}
		_ = stream.Send(batch) // A failed send also fails the receive.
	}
}

func relayResponses(stream pb.Sessions_StreamClient, target net.Conn) {
	defer target.Close()
	for {
		batch, err := stream.Recv()
		if err == nil {
			_, err = target.Write(framing.AppendFrame(nil, batch))
		}
		if err != nil {
			return
		}
	}
}

package fakecluster

import (
	"context"
	"net"

	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// batchStream is the part of a gRPC stream that a connection of the framed protocol has too.
type batchStream interface {
	Send(*pb.ResponseBatch) error
	Recv() (*pb.RequestBatch, error)
}

type framedStream struct{ socket net.Conn }

func (s framedStream) Send(batch *pb.ResponseBatch) error {
	_, err := s.socket.Write(framing.AppendFrame(nil, batch))
	return err
}

func (s framedStream) Recv() (*pb.RequestBatch, error) {
	batch := new(pb.RequestBatch)
	return batch, framing.ReadMessage(s.socket, maxRequestSize, batch)
}

// ServeOnlyGRPC makes the nodes close new connections of the framed protocol.
func (c *Cluster) ServeOnlyGRPC() { c.servesOnlyGRPC.Store(true) }

func (n *node) serveFramedConnection(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var hello pb.Hello
	if n.cluster.servesOnlyGRPC.Load() || framing.ReadMagic(socket) != nil ||
		framing.ReadMessage(socket, framing.MaxHelloSize, &hello) != nil {
		return
	}
	welcome := &pb.ResponseBatch{Routes: n.cluster.GetRoutes()}
	if !n.cluster.acceptsToken(hello.Token) {
		welcome = &pb.ResponseBatch{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "unknown token")}
	}
	if _, err := socket.Write(framing.AppendFrame([]byte(framing.Magic), welcome)); err == nil && welcome.Error == nil {
		_ = n.serveStream(framedStream{socket}) // The client sees the closed connection.
	}
}

package client

import (
	"bufio"
	"context"
	"errors"
	"net"

	"google.golang.org/grpc"

	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/grpccodec"
	"github.com/qcommit/qcommit/internal/api/grpcdial"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxResponseSize leaves room for a batch that ends with a read page of the largest commit.
	maxResponseSize = 128 << 20
)

// readBufferSizes lets one system call receive a typical response of each class.
var readBufferSizes = [...]int{smallWrites: 2 << 10, largeWrites: 256, reads: 8 << 10}

// connection carries the batches of one stream. One goroutine may send while another receives.
type connection interface {
	sendBatch(batch *pb.RequestBatch) error
	// receiveBatch appends to the slices of batch.
	receiveBatch(batch *pb.ResponseBatch) error
}

// connect returns a connection that closes when ctx ends. It uses gRPC if the address does not serve the
// framed protocol, such as a proxy or a node that is not upgraded yet.
func (c *Client) connect(ctx context.Context, key streamKey) (connection, error) {
	socket, _, err := framing.Dial(ctx, key.address, c.options.TLS, c.hello)
	if err == nil {
		context.AfterFunc(ctx, func() { socket.Close() })
		return &framedConnection{socket, bufio.NewReaderSize(socket, readBufferSizes[key.class])}, nil
	}
	sessions, err := c.fallBackToGRPC(ctx, key.address, err)
	if err != nil {
		return nil, err
	}
	rpc, err := sessions.Stream(ctx)
	return grpcConnection{rpc}, err
}

// loadRoutes returns the partition map of the node at address. ctx must end after the call.
func (c *Client) loadRoutes(ctx context.Context, address string) (*pb.Routes, error) {
	hello := c.hello.CloneVT()
	hello.RequestsRoutes = true
	socket, welcome, err := framing.Dial(ctx, address, c.options.TLS, hello)
	if err == nil {
		socket.Close()
		return welcome.Routes, nil
	}
	sessions, err := c.fallBackToGRPC(ctx, address, err)
	if err != nil {
		return nil, err
	}
	return sessions.GetRoutes(ctx, &pb.GetRoutesRequest{})
}

// fallBackToGRPC returns dialError, unless that is a failed handshake.
func (c *Client) fallBackToGRPC(ctx context.Context, address string, dialError error) (pb.SessionsClient, error) {
	if !errors.Is(dialError, framing.ErrHandshake) {
		return nil, dialError
	}
	channel, err := grpcdial.Dial(address, c.options.TLS, c.options.Token)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { channel.Close() })
	return pb.NewSessionsClient(channel), nil
}

type framedConnection struct {
	socket net.Conn
	reader *bufio.Reader
}

func (c *framedConnection) sendBatch(batch *pb.RequestBatch) error {
	frame := grpccodec.BufferPool.Get(framing.HeaderSize + batch.SizeVT())
	defer grpccodec.BufferPool.Put(frame)
	_, err := c.socket.Write(framing.AppendFrame((*frame)[:0], batch))
	return err
}

func (c *framedConnection) receiveBatch(batch *pb.ResponseBatch) error {
	data, err := framing.ReadFrame(c.reader, maxResponseSize)
	if err == nil {
		err = batch.UnmarshalVTUnsafe(data)
	}
	if err == nil && batch.Error != nil {
		return batch.Error
	}
	return err
}

type grpcConnection struct{ grpc.ClientStream }

func (c grpcConnection) sendBatch(batch *pb.RequestBatch) error     { return c.SendMsg(batch) }
func (c grpcConnection) receiveBatch(batch *pb.ResponseBatch) error { return c.RecvMsg(batch) }

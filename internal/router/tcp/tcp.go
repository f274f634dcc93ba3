// Package tcp is the router's transport over sockets, with the framed protocol.
package tcp

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

type transport struct{ tlsConfig *tls.Config }

// NewTransport returns a Transport whose connections are plain if tlsConfig is nil.
func NewTransport(tlsConfig *tls.Config) router.Transport { return transport{tlsConfig} }

// Dial implements router.Transport.
func (t transport) Dial(
	ctx context.Context, request router.DialRequest,
) (_ router.Connection, _ *pb.Routes, err error) {
	c := new(connection)
	var helloResponse *pb.ResponseBatch
	if request.RelayAddress == "" {
		c.socket, helloResponse, err = framing.Dial(ctx, request.Address, t.tlsConfig, request.Hello)
	} else {
		c.socket, err = framing.DialRelay(ctx, request.RelayAddress, request.Address, t.tlsConfig, request.Hello)
	}
	if err != nil {
		return nil, nil, err
	}
	c.reader = bufio.NewReaderSize(c, request.ReadBufferSize)
	c.hasNewInput.Store(true)
	return c, helloResponse.GetRoutes(), nil
}

// connection implements router.Connection.
type connection struct {
	socket net.Conn
	reader *bufio.Reader
	// hasNewInput is set by every read, so that a large frame on a slow network does not count as silence.
	hasNewInput atomic.Bool
}

func (c *connection) TakeNewInput() bool { return c.hasNewInput.Swap(false) }

func (c *connection) Close() { c.socket.Close() }

// Read implements io.Reader.
func (c *connection) Read(buffer []byte) (int, error) {
	size, err := c.socket.Read(buffer)
	c.hasNewInput.Store(true)
	return size, err
}

func (c *connection) SendBatch(batch *pb.RequestBatch) error {
	frame := grpcwire.BufferPool.Get(framing.HeaderSize + batch.SizeVT())
	defer grpcwire.BufferPool.Put(frame)
	_, err := c.socket.Write(framing.AppendFrame((*frame)[:0], batch))
	return err
}

func (c *connection) ReceiveBatch(batch *pb.ResponseBatch) error {
	data, err := framing.ReadFrame(c.reader, backend.MaxResponseSize)
	if err == nil {
		err = batch.UnmarshalVTUnsafe(data)
	}
	for _, response := range batch.Responses {
		clipByteFields(response)
	}
	return err
}

// clipByteFields removes the spare capacity of every bytes field. All fields of a batch share the buffer of its frame,
// so an append to one would overwrite the others.
func clipByteFields(response *pb.Response) {
	for _, values := range [...][][]byte{response.Read.GetMessages(), response.Read.GetPayloads()} {
		for index, value := range values {
			values[index] = slices.Clip(value)
		}
	}
	if response.Read != nil {
		response.Read.Metadata = slices.Clip(response.Read.Metadata)
	}
	if response.Stat != nil {
		response.Stat.Metadata = slices.Clip(response.Stat.Metadata)
	}
	for _, session := range response.ListPartition.GetSessions() {
		session.Metadata = slices.Clip(session.Metadata)
	}
}

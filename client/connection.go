package client

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// readBufferSizes lets one system call receive a typical response of each class.
var readBufferSizes = [...]int{smallWrites: 2 << 10, largeWrites: 256, reads: 8 << 10}

// connection carries the batches of one stream. One goroutine may send while another receives.
type connection struct {
	socket net.Conn
	reader *bufio.Reader
	// startTime is the end of the handshake.
	startTime time.Time
	// hasNewInput is set by every read, so that a large frame on a slow network does not count as silence.
	hasNewInput atomic.Bool
}

// newConnection takes socket after its handshake, and closes it when ctx ends.
func newConnection(ctx context.Context, socket net.Conn, class streamClass) *connection {
	context.AfterFunc(ctx, func() { socket.Close() })
	established := &connection{socket: socket, startTime: time.Now()}
	established.reader = bufio.NewReaderSize(established, readBufferSizes[class])
	established.hasNewInput.Store(true)
	return established
}

// Read implements io.Reader.
func (c *connection) Read(buffer []byte) (int, error) {
	size, err := c.socket.Read(buffer)
	c.hasNewInput.Store(true)
	return size, err
}

func (c *connection) sendBatch(batch *pb.RequestBatch) error {
	frame := grpcwire.BufferPool.Get(framing.HeaderSize + batch.SizeVT())
	defer grpcwire.BufferPool.Put(frame)
	_, err := c.socket.Write(framing.AppendFrame((*frame)[:0], batch))
	return err
}

// receiveBatch appends to the slices of batch.
func (c *connection) receiveBatch(batch *pb.ResponseBatch) error {
	data, err := framing.ReadFrame(c.reader, backend.MaxResponseSize)
	if err == nil {
		err = batch.UnmarshalVTUnsafe(data)
	}
	if err == nil && batch.Error != nil {
		return batch.Error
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
	if response.Stat != nil {
		response.Stat.Metadata = slices.Clip(response.Stat.Metadata)
	}
	for _, session := range response.ListPartition.GetSessions() {
		session.Metadata = slices.Clip(session.Metadata)
	}
}

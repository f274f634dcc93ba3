package server

import (
	"encoding/binary"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/security"
)

// trackedSendSize is the size from which send waits until gRPC has written a message. gRPC blocks a
// sender only while more than this amount is already queued.
const trackedSendSize = 64 << 10

// messageReader is implemented by grpc-go's transport stream. RecvMsg buffers a whole message before
// its size is known; these methods expose the length prefix, so that memory is reserved first and
// HTTP/2 flow control holds back the rest. They are not a documented API: if an upgrade of grpc-go
// removes them, every gRPC test in this package fails.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

// grpcCall is the message I/O of one call to the Sessions service. One goroutine may receive while
// another sends.
type grpcCall struct {
	grpc.ServerStream
	reader       messageReader
	credential   security.Credential
	connection   *trackedConnection
	stallTimeout time.Duration
	sendTimer    *time.Timer
	header       [5]byte
}

func newGRPCCall(stream grpc.ServerStream, stallTimeout time.Duration) (*grpcCall, error) {
	ctx := stream.Context()
	reader, hasReader := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	caller, hasCaller := peer.FromContext(ctx)
	if !hasReader || !hasCaller {
		return nil, errors.New("the gRPC transport does not expose its message reader and peer")
	}
	return &grpcCall{
		ServerStream: stream,
		reader:       reader,
		credential:   getGRPCCredential(ctx),
		connection:   caller.Addr.(connectionAddress).connection,
		stallTimeout: stallTimeout,
	}, nil
}

// receiveHead returns the size of the next message and up to headSize bytes of it. It returns
// io.EOF if the client has closed its side.
func (c *grpcCall) receiveHead() (size int, head mem.BufferSlice, err error) {
	if err := c.reader.ReadMessageHeader(c.header[:]); err != nil {
		return 0, nil, err
	}
	size = int(binary.BigEndian.Uint32(c.header[1:]))
	if c.header[0] != 0 {
		return 0, nil, backend.NewInvalidArgumentError(
			"the gRPC message is compressed; expected grpc-encoding identity")
	}
	if size > backend.MaxRequestSize {
		return 0, nil, backend.NewTooLargeError("the gRPC message", size, backend.MaxRequestSize, "bytes")
	}
	head, err = c.readBytes(min(size, headSize))
	return size, head, err
}

func (c *grpcCall) readBytes(size int) (mem.BufferSlice, error) {
	data, err := c.reader.Read(size)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, backend.NewInvalidArgumentError("the gRPC message ends before its declared length")
	}
	return data, err
}

// receiveRest reserves size bytes for origin and receives the message that starts with head.
func (c *grpcCall) receiveRest(origin *caller, size int, head mem.BufferSlice) (requestBuffer, error) {
	defer head.Free()
	buffer, err := origin.acquireRequestBuffer(c.Context(), size, streamWindowSize)
	if err != nil {
		return requestBuffer{}, err
	}
	if size > headSize {
		c.connection.input.StartTransfer()
		defer c.connection.input.EndTransfer()
	}
	for offset := head.CopyTo(*buffer.data); offset < size; {
		timer := time.AfterFunc(c.stallTimeout, c.connection.closeStalled)
		chunk, err := c.readBytes(min(size-offset, transferChunkSize))
		timer.Stop()
		if err != nil {
			buffer.release()
			return requestBuffer{}, err
		}
		offset += chunk.CopyTo((*buffer.data)[offset:])
		chunk.Free()
	}
	return buffer, nil
}

// receiveOnly receives the request of a unary call.
func (c *grpcCall) receiveOnly(origin *caller) (requestBuffer, error) {
	timer := time.AfterFunc(c.stallTimeout, c.connection.closeStalled)
	size, head, err := c.receiveHead()
	timer.Stop()
	if errors.Is(err, io.EOF) {
		return requestBuffer{}, backend.NewInvalidArgumentError("the call has no request message")
	} else if err != nil {
		return requestBuffer{}, err
	}
	return c.receiveRest(origin, size, head)
}

// getSendTimeout returns the time in which a client must receive a message of size bytes.
func getSendTimeout(stallTimeout time.Duration, size int) time.Duration {
	return stallTimeout + stallTimeout*time.Duration(size/transferChunkSize)/16
}

// send returns once gRPC holds at most trackedSendSize bytes of the call's messages, so that the caller
// can release their reservations. It closes the connection of a client that does not read.
func (c *grpcCall) send(response message) error {
	c.connection.output.StartTransfer()
	defer c.connection.output.EndTransfer()
	size := response.SizeVT()
	timeout := getSendTimeout(c.stallTimeout, size)
	if c.sendTimer == nil {
		c.sendTimer = time.AfterFunc(timeout, c.connection.closeStalled)
	} else {
		c.sendTimer.Reset(timeout)
	}
	defer c.sendTimer.Stop()
	if size < trackedSendSize {
		return c.SendMsg(response)
	}
	tracked := &trackedMessage{data: grpcwire.BufferPool.Get(size), written: make(chan struct{})}
	if _, err := response.MarshalToSizedBufferVT(*tracked.data); err != nil {
		return err
	}
	if err := c.SendMsg(tracked); err != nil {
		return err
	}
	select {
	case <-tracked.written:
		return nil
	case <-c.Context().Done():
		return c.Context().Err()
	}
}

// trackedMessage is an encoded message that is also the mem.BufferPool of its buffer, and thereby
// learns when gRPC has written it.
type trackedMessage struct {
	data    *[]byte
	written chan struct{}
}

// Get implements mem.BufferPool.
func (m *trackedMessage) Get(length int) *[]byte { return grpcwire.BufferPool.Get(length) }

// Put implements mem.BufferPool.
func (m *trackedMessage) Put(buffer *[]byte) {
	grpcwire.BufferPool.Put(buffer)
	close(m.written)
}

// serverCodec adds trackedMessage to grpcwire.Codec.
type serverCodec struct {
	grpcwire.Codec
}

// Marshal implements encoding.CodecV2.
func (c serverCodec) Marshal(value any) (mem.BufferSlice, error) {
	if tracked, isTracked := value.(*trackedMessage); isTracked {
		return mem.BufferSlice{mem.NewBuffer(tracked.data, tracked)}, nil
	}
	return c.Codec.Marshal(value)
}

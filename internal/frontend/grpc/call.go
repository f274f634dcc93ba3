package grpc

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
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
)

// minTrackedCapacity exceeds the capacity up to which gRPC does not return a buffer to its pool.
const minTrackedCapacity = 2 << 10

// messageReader is implemented by grpc-go's transport stream. RecvMsg buffers a whole message before
// its size is known; these methods expose the length prefix, so that memory is reserved first and
// HTTP/2 flow control holds back the rest. They are not a documented API: if an upgrade of grpc-go
// removes them, every gRPC test in this package fails.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
}

// serverCall is the message I/O of one call. One goroutine may receive while another sends.
type serverCall struct {
	grpc.ServerStream
	reader       messageReader
	credential   security.Credential
	connection   *boundedConnection
	stallTimeout time.Duration
	sendTimer    *time.Timer
	header       [5]byte
	// maxRequestSize bounds each received message.
	maxRequestSize int
	hasInputEnded  bool
}

func newServerCall(stream grpc.ServerStream, stallTimeout time.Duration) (*serverCall, error) {
	ctx := stream.Context()
	reader, hasReader := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	caller, hasCaller := peer.FromContext(ctx)
	if !hasReader || !hasCaller {
		return nil, errors.New("the gRPC transport does not expose its message reader and peer")
	}
	return &serverCall{
		ServerStream:   stream,
		reader:         reader,
		credential:     getCredential(ctx),
		connection:     caller.Addr.(connectionAddress).connection,
		stallTimeout:   stallTimeout,
		maxRequestSize: backend.MaxRequestSize,
	}, nil
}

// receiveHead returns the size of the next message and up to sockets.HeadSize bytes of it. It returns
// io.EOF if the client has closed its side.
func (c *serverCall) receiveHead() (size int, head mem.BufferSlice, err error) {
	if err := c.reader.ReadMessageHeader(c.header[:]); err != nil {
		return 0, nil, err
	}
	size = int(binary.BigEndian.Uint32(c.header[1:]))
	if c.header[0] != 0 {
		return 0, nil, backend.NewInvalidArgumentError(
			"the gRPC message is compressed; expected grpc-encoding identity")
	}
	if size > c.maxRequestSize {
		return 0, nil, backend.NewTooLargeError("the gRPC message", size, c.maxRequestSize, "bytes")
	}
	head, err = c.readBytes(min(size, sockets.HeadSize))
	return size, head, err
}

func (c *serverCall) readBytes(size int) (mem.BufferSlice, error) {
	data, err := c.reader.Read(size)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, backend.NewInvalidArgumentError("the gRPC message ends before its declared length")
	}
	return data, err
}

// receiveRest reserves size bytes for origin and receives the message that starts with head.
func (c *serverCall) receiveRest(origin *frontend.Caller, size int, head mem.BufferSlice) (frontend.Buffer, error) {
	defer head.Free()
	// During the wait for memory, the client can fill the window with data that follows the message.
	bufferedSize := streamWindowSize
	if c.hasInputEnded {
		bufferedSize = size
	}
	flatHead := head.MaterializeToBuffer(grpcwire.BufferPool)
	defer flatHead.Free()
	rest := &bodyReader{call: c}
	return c.connection.ReceiveBody(c.Context(), origin, sockets.Body{
		Head: flatHead.ReadOnlyData(), Rest: rest, Size: size, BufferedSize: bufferedSize,
		SetReadDeadline: rest.setDeadline,
	})
}

// bodyReader reads within a message, and closes the connection if a read lasts beyond deadline.
type bodyReader struct {
	call     *serverCall
	deadline time.Time
}

func (r *bodyReader) setDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

// Read implements io.Reader. It fills buffer, or fails.
func (r *bodyReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(time.Until(r.deadline), r.call.connection.CloseStalled).Stop()
	data, err := r.call.readBytes(len(buffer))
	if err != nil {
		return 0, err
	}
	defer data.Free()
	return data.CopyTo(buffer), nil
}

// receiveOnly receives the request of a unary call.
func (c *serverCall) receiveOnly(origin *frontend.Caller) (frontend.Buffer, error) {
	size, head, err := c.receiveOnlyHead()
	if err != nil {
		return frontend.Buffer{}, err
	}
	buffer, err := c.receiveRest(origin, size, head)
	if err != nil {
		return frontend.Buffer{}, err
	}
	if err := c.receiveEnd(); err != nil {
		buffer.Release()
		return frontend.Buffer{}, err
	}
	return buffer, nil
}

// receiveOnlyHead is receiveHead for a unary call.
func (c *serverCall) receiveOnlyHead() (size int, head mem.BufferSlice, err error) {
	timer := time.AfterFunc(c.stallTimeout, c.connection.CloseStalled)
	size, head, err = c.receiveHead()
	timer.Stop()
	if errors.Is(err, io.EOF) {
		return 0, nil, backend.NewInvalidArgumentError("the call has no request message")
	}
	if err == nil && size <= sockets.HeadSize {
		err = c.receiveEnd()
	}
	if err != nil {
		head.Free()
		return 0, nil, err
	}
	return size, head, nil
}

// receiveEnd waits until the client closes its side after the request of a unary call. Until then gRPC would buffer
// up to streamWindowSize bytes of further input.
func (c *serverCall) receiveEnd() error {
	if c.hasInputEnded {
		return nil
	}
	c.connection.Input.StartTransfer()
	defer c.connection.Input.EndTransfer()
	defer time.AfterFunc(c.stallTimeout, c.connection.CloseStalled).Stop()
	switch err := c.reader.ReadMessageHeader(c.header[:1]); {
	case errors.Is(err, io.EOF):
		c.hasInputEnded = true
		return nil
	case err == nil:
		return backend.NewInvalidArgumentError("data follows the request message; expected the end of the stream")
	default:
		return err
	}
}

// send returns once gRPC has freed the message, so that the caller can release its reservation. It closes the
// connection of a client that does not read.
func (c *serverCall) send(response backend.Message) error {
	tracked := newTrackedMessage(response.SizeVT())
	if _, err := response.MarshalToSizedBufferVT(*tracked.data); err != nil {
		return err
	}
	return c.sendEncoded(tracked)
}

// sendEncoded succeeds once the message is queued, even if the call then ends. An error would tell the client that
// its request had no effect.
func (c *serverCall) sendEncoded(tracked *trackedMessage) error {
	c.connection.Output.StartTransfer()
	defer c.connection.Output.EndTransfer()
	timeout := sockets.GetSendTimeout(c.stallTimeout, len(*tracked.data))
	if c.sendTimer == nil {
		c.sendTimer = time.AfterFunc(timeout, c.connection.CloseStalled)
	} else {
		c.sendTimer.Reset(timeout)
	}
	defer c.sendTimer.Stop()
	if err := c.SendMsg(tracked); err != nil {
		return err
	}
	select {
	case <-tracked.written:
		return nil
	case <-c.Context().Done():
	}
	// The message of a canceled call stays queued while gRPC's writer is blocked. A running writer discards it, but
	// does not return its buffer if the cancellation was queued first.
	c.sendTimer.Stop()
	for c.connection.isWriting.Load() {
		select {
		case <-tracked.written:
			return nil
		case <-time.After(timeouts.AdmissionCheckInterval):
		}
	}
	return nil
}

// trackedMessage is an encoded message that is also the mem.BufferPool of its buffer, and thereby
// learns when gRPC has written it.
type trackedMessage struct {
	data    *[]byte
	written chan struct{}
}

func newTrackedMessage(size int) *trackedMessage {
	data := grpcwire.BufferPool.Get(max(size, minTrackedCapacity))
	*data = (*data)[:size]
	return &trackedMessage{data: data, written: make(chan struct{})}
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

package framed

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/network/poller"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxInlineWork bounds the frontend.EstimateWork that one connection takes from one pass of its request poller.
	maxInlineWork = 256 << 10
	// MaxInlineFrameSize and maxInlineFrameWork bound a frame that a pass handles. A larger one is worth a goroutine,
	// which validates it beside the passes.
	MaxInlineFrameSize = 32 << 10
	maxInlineFrameWork = 96 << 10
	// maxInlineResponseSize bounds a batch that is written without a goroutine of its own.
	maxInlineResponseSize = 64 << 10
)

// streamHandler serves a stream over the framed protocol. It implements poller.Handler, and has a
// goroutine only while it transfers a large message or waits for its client.
type streamHandler struct {
	server     *Server
	stream     *frontend.Stream
	connection *poller.Conn
	tracked    *sockets.Connection
	// wakeCount counts the unhandled calls of wakeSender. The call that raises it from 0 starts the sender.
	wakeCount atomic.Int64
	// inputError passes from HandleInput to ReceiveMessage.
	inputError error
}

func (c *streamHandler) openStream(handshake *frontend.Handshake) {
	c.wakeCount.Store(1) // This goroutine is the sender until c.stream is set.
	c.stream = handshake.OpenStream(frontend.StreamOptions{WakeSender: c.wakeSender})
	c.sendWithoutBlocking()
}

// HandleInput implements poller.Handler.
func (c *streamHandler) HandleInput(input []byte) int {
	c.tracked.RecordActivity()
	rest := input
	for work := 0; ; {
		batch, isComplete := framing.CutFrame(rest)
		if !isComplete || len(batch) > MaxInlineFrameSize {
			break
		}
		frameWork := frontend.EstimateWork(batch)
		if frameWork > maxInlineFrameWork {
			break
		}
		work += frameWork
		if work > maxInlineWork {
			break
		}
		var isReceived bool
		if isReceived, c.inputError = c.stream.TryReceiveBatch(batch); !isReceived || c.inputError != nil {
			break
		}
		rest = rest[framing.HeaderSize+len(batch):]
	}
	c.connection.PauseInput(c.stream.GetPause())
	return len(input) - len(rest)
}

// ReceiveMessage implements poller.Handler.
func (c *streamHandler) ReceiveMessage(source io.Reader) error {
	if c.inputError != nil {
		return c.inputError
	}
	return c.stream.ReceiveBatch(c.connection.GetInputLag(), func(ctx context.Context) (frontend.Buffer, error) {
		defer c.tracked.RecordActivity()
		return c.receiveFrame(ctx, source)
	})
}

// receiveFrame reserves memory only after sockets.HeadSize bytes of the frame have arrived.
func (c *streamHandler) receiveFrame(ctx context.Context, source io.Reader) (frontend.Buffer, error) {
	c.extendReadDeadline()
	size, err := framing.ReadSize(source, backend.MaxRequestSize)
	if err != nil {
		return frontend.Buffer{}, err
	}
	head := grpcwire.BufferPool.Get(min(size, sockets.HeadSize))
	defer grpcwire.BufferPool.Put(head)
	if _, err := io.ReadFull(source, *head); err != nil {
		return frontend.Buffer{}, err
	}
	return c.tracked.ReceiveBody(ctx, &c.stream.Caller, sockets.Body{
		Head: *head, Rest: frameReader{source, &c.tracked.Input}, Size: size, BufferedSize: len(*head),
		SetReadDeadline: c.connection.SetReadDeadline,
	})
}

// frameReader reads within a frame, and records its progress.
type frameReader struct {
	source io.Reader
	input  *sockets.Progress
}

// Read implements io.Reader.
func (r frameReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.input.AddBytes(size)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return size, err
}

func (c *streamHandler) extendReadDeadline() {
	_ = c.connection.SetReadDeadline(time.Now().Add(c.server.pipeline.Options.StallTimeout)) // It cannot fail.
}

// HandleClose implements poller.Handler. Only a client whose request was refused gets further responses.
func (c *streamHandler) HandleClose(err error) {
	if refusal, isRefusal := errors.AsType[*pb.Error](err); isRefusal {
		c.server.pipeline.Reporter.RecordFailure(describeConnection(c.connection), refusal)
	} else {
		c.close(err)
	}
	c.stream.EndInput(err)
}

func (c *streamHandler) close(err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.tracked.CloseStalled()
	}
	c.tracked.Close()
	c.stream.Close()
}

// wakeSender sends on the calling goroutine, unless another one is sending.
func (c *streamHandler) wakeSender() {
	if c.wakeCount.Add(1) == 1 {
		c.sendWithoutBlocking()
	}
}

// sendWithoutBlocking empties the outbox, or leaves the rest to a new goroutine.
func (c *streamHandler) sendWithoutBlocking() {
	for count := c.wakeCount.Load(); count > 0; count = c.wakeCount.Add(-count) {
		for batch := c.stream.TakeBatch(); batch != nil; batch = c.stream.TakeBatch() {
			size := batch.SizeVT()
			if size > maxInlineResponseSize {
				go func() { c.finishSending(encodeBatch(batch, size)) }()
				return
			}
			frame := encodeBatch(batch, size)
			if !c.connection.TryWrite(*frame) {
				*frame = (*frame)[:0]
				go c.finishSending(frame)
				return
			}
			grpcwire.BufferPool.Put(frame)
			c.stream.ReleaseBatch()
		}
		if isFinished, err := c.stream.GetFinalError(); isFinished {
			c.connection.TryWrite(framing.AppendFrame(nil, &pb.ResponseBatch{Error: backend.ConvertError(err)}))
			c.close(nil)
			return
		}
	}
}

func encodeBatch(batch *pb.ResponseBatch, size int) *[]byte {
	frame := grpcwire.BufferPool.Get(framing.HeaderSize + size)
	*frame = framing.AppendFrame((*frame)[:0], batch)
	return frame
}

// finishSending writes the unwritten data of the connection and frame, and then continues as the sender.
func (c *streamHandler) finishSending(frame *[]byte) {
	deadline := time.Now().Add(sockets.GetSendTimeout(c.server.pipeline.Options.StallTimeout, len(*frame)))
	c.tracked.Output.StartTransfer()
	err := cmp.Or(c.connection.SetWriteDeadline(deadline), c.connection.Flush())
	if err == nil {
		_, err = c.tracked.Write(*frame)
	}
	c.tracked.Output.EndTransfer()
	grpcwire.BufferPool.Put(frame)
	c.stream.ReleaseBatch()
	if err != nil {
		c.close(err)
		return
	}
	c.sendWithoutBlocking()
}

func describeConnection(connection *poller.Conn) report.Call {
	return report.Call{
		Address: connection.RemoteAddr().String(), Protocol: report.ProtocolStream, Operation: "connection",
	}
}

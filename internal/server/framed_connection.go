package server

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
	"github.com/qcommit/qcommit/internal/network/poller"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxInlineWork bounds the estimateWork that one connection takes from one pass of its request poller.
	maxInlineWork = 256 << 10
	// A frame with more bytes or more estimateWork is worth a goroutine, which validates it beside the passes.
	maxInlineFrameSize = 32 << 10
	maxInlineFrameWork = 96 << 10
	// maxInlineResponseSize bounds a batch that is written without a goroutine of its own.
	maxInlineResponseSize = 64 << 10
)

// framedConnection serves a stream over the framed protocol. It implements poller.Handler, and has a
// goroutine only while it transfers a large message or waits for its client.
type framedConnection struct {
	*stream
	connection *poller.Conn
	// release ends the stream's context and its wait for the shutdown.
	release func()
	// wakeCount counts the unhandled changes of the outbox. The call that raises it from 0 starts the sender.
	wakeCount atomic.Int64
	// inputError passes from HandleInput to ReceiveMessage.
	inputError error
}

func (c *framedConnection) openStream(s *Server, origin *caller, credential security.Credential) {
	ctx, cancel := context.WithCancel(context.Background())
	c.release = cancel
	c.stream = s.newStream(ctx, origin, credential, c.wakeSender)
	stop := c.finishAtShutdown()
	context.AfterFunc(ctx, func() { stop() })
}

// HandleInput implements poller.Handler.
func (c *framedConnection) HandleInput(input []byte) int {
	c.inputLag = 0
	rest := input
	for work := 0; ; {
		batch, isComplete := framing.CutFrame(rest)
		if !isComplete || len(batch) > maxInlineFrameSize {
			break
		}
		frameWork := estimateWork(batch)
		if frameWork > maxInlineFrameWork {
			break
		}
		work += frameWork
		if work > maxInlineWork || !c.outbox.hasCapacity() {
			break
		}
		buffer, isAcquired := c.tryAcquireRequestBuffer(len(batch))
		if !isAcquired {
			break
		}
		copy(*buffer.data, batch)
		c.inputError = c.processBatch(buffer, c.server.requestPoller.addSubmission)
		if c.inputError != nil {
			break
		}
		rest = rest[framing.HeaderSize+len(batch):]
	}
	c.connection.PauseInput(c.getPause())
	return len(input) - len(rest)
}

// ReceiveMessage implements poller.Handler.
func (c *framedConnection) ReceiveMessage(source io.Reader) error {
	if c.inputError != nil {
		return c.inputError
	}
	c.inputLag = c.connection.GetInputLag()
	return c.receiveBatch(func() (requestBuffer, error) { return c.receiveFrame(source) })
}

// receiveFrame reserves memory only after headSize bytes of the frame have arrived.
func (c *framedConnection) receiveFrame(source io.Reader) (requestBuffer, error) {
	c.extendReadDeadline()
	size, err := framing.ReadSize(source, backend.MaxRequestSize)
	if err != nil {
		return requestBuffer{}, err
	}
	head := grpcwire.BufferPool.Get(min(size, headSize))
	defer grpcwire.BufferPool.Put(head)
	if _, err := io.ReadFull(source, *head); err != nil {
		return requestBuffer{}, err
	}
	return c.receiveBody(c.ctx, bodySource{
		head: *head, rest: frameReader{source, &c.tracked.input}, size: size, bufferedSize: len(*head),
		setReadDeadline: c.connection.SetReadDeadline,
	})
}

// frameReader reads within a frame, and records its progress.
type frameReader struct {
	source io.Reader
	input  *progress
}

// Read implements io.Reader.
func (r frameReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	r.input.addBytes(size)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return size, err
}

func (c *framedConnection) extendReadDeadline() {
	_ = c.connection.SetReadDeadline(time.Now().Add(c.server.options.StallTimeout)) // It cannot fail.
}

// HandleClose implements poller.Handler. Only a client whose request was refused gets further responses.
func (c *framedConnection) HandleClose(err error) {
	if refusal, isRefusal := errors.AsType[*pb.Error](err); isRefusal {
		c.server.reportFailure(describeFramedConnection(c.connection), refusal)
	} else {
		c.close(err)
	}
	c.endInput(err)
}

func (c *framedConnection) close(err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.tracked.closeStalled()
	}
	c.tracked.Close()
	c.outbox.close()
	c.release()
}

// wakeSender sends on the calling goroutine, except that a busy event loop leaves that to the request poller.
func (c *framedConnection) wakeSender(isOnEventLoop bool) {
	switch {
	case c.wakeCount.Add(1) > 1:
	case isOnEventLoop && c.getPause() > 0:
		time.AfterFunc(c.getPause(), func() { c.server.requestPoller.queueSend(c) })
	case isOnEventLoop && c.server.requestPoller.isBusy.Load():
		c.server.requestPoller.queueSend(c)
	default:
		c.sendWithoutBlocking()
	}
}

// sendWithoutBlocking empties the outbox, or leaves the rest to a new goroutine.
func (c *framedConnection) sendWithoutBlocking() {
	for count := c.wakeCount.Load(); count > 0; count = c.wakeCount.Add(-count) {
		for c.outbox.takeBatch() {
			size := c.outbox.batch.SizeVT()
			if size > maxInlineResponseSize {
				go func() { c.finishSending(c.encodeBatch(size)) }()
				return
			}
			frame := c.encodeBatch(size)
			if !c.connection.TryWrite(*frame) {
				*frame = (*frame)[:0]
				go c.finishSending(frame)
				return
			}
			grpcwire.BufferPool.Put(frame)
			c.outbox.releaseBatch()
		}
		if isFinished, err := c.outbox.getFinalError(); isFinished {
			c.connection.TryWrite(framing.AppendFrame(nil, &pb.ResponseBatch{Error: backend.ConvertError(err)}))
			c.close(nil)
			return
		}
	}
}

func (c *framedConnection) encodeBatch(size int) *[]byte {
	frame := grpcwire.BufferPool.Get(framing.HeaderSize + size)
	*frame = framing.AppendFrame((*frame)[:0], &c.outbox.batch)
	return frame
}

// finishSending writes the unwritten data of the connection and frame, and then continues as the sender.
func (c *framedConnection) finishSending(frame *[]byte) {
	deadline := time.Now().Add(getSendTimeout(c.server.options.StallTimeout, len(*frame)))
	c.tracked.output.StartTransfer()
	err := cmp.Or(c.connection.SetWriteDeadline(deadline), c.connection.Flush())
	if err == nil {
		_, err = c.tracked.Write(*frame)
	}
	c.tracked.output.EndTransfer()
	grpcwire.BufferPool.Put(frame)
	c.outbox.releaseBatch()
	if err != nil {
		c.close(err)
		return
	}
	c.sendWithoutBlocking()
}

func describeFramedConnection(connection *poller.Conn) callReport {
	return callReport{address: connection.RemoteAddr().String(), protocol: protocolStream, operation: "connection"}
}

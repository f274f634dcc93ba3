package sockets

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/frontend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// HeadSize is the part of a request that is received before its memory is reserved, so that a client that only
// announces a large request reserves nothing.
const HeadSize = 16 << 10

// MaxHeaderSize bounds the headers of an HTTP request or a gRPC call.
const MaxHeaderSize = 16 << 10

// Body is a request body of any protocol.
type Body struct {
	// Head has been received, and Rest follows it. The body ends after Size bytes in total, or at io.EOF.
	Head []byte
	Rest io.Reader
	Size int
	// BufferedSize bounds what the body occupies while it waits for memory.
	BufferedSize    int
	SetReadDeadline func(time.Time) error
}

// upload holds an incomplete body: in the request memory or, after its client has paused while others waited for
// that memory, in a spool file.
type upload struct {
	connection *Connection
	caller     *frontend.Caller
	maxSize    int

	mutex sync.Mutex // guards the fields below
	// At most one of buffer.Data and file is set.
	buffer frontend.Buffer
	file   *spoolFile
	size   int
	// fileError is the first error of file.
	fileError error
}

// ReceiveBody returns the body of source in reserved memory. ctx bounds the waits for that memory.
func (c *Connection) ReceiveBody(ctx context.Context, caller *frontend.Caller, source Body) (frontend.Buffer, error) {
	buffer, err := caller.AcquireBuffer(ctx, source.Size, source.BufferedSize)
	if err != nil || copy(*buffer.Data, source.Head) == source.Size {
		return buffer, err
	}
	u := &upload{connection: c, caller: caller, maxSize: source.Size, buffer: buffer, size: len(source.Head)}
	c.addUpload(u)
	err = u.receiveRest(source)
	c.removeUpload(u)
	buffer, file := u.takeStorage()
	if file != nil {
		defer file.close()
		if err != nil {
			return frontend.Buffer{}, err
		}
		return u.loadFile(ctx, file, source.BufferedSize)
	}
	if err != nil {
		buffer.Release()
		return frontend.Buffer{}, err
	}
	*buffer.Data = (*buffer.Data)[:u.size]
	return buffer, nil
}

// receiveRest reads into a chunk of its own, so that u.buffer can be released while a read blocks.
func (u *upload) receiveRest(source Body) error {
	stallTimeout := u.connection.set.pool.pipeline.Options.StallTimeout
	chunk := grpcwire.BufferPool.Get(max(HeadSize, source.Size/128))
	defer grpcwire.BufferPool.Put(chunk)
	for offset, nextDeadlineOffset := len(source.Head), 0; offset < source.Size; {
		if offset >= nextDeadlineOffset {
			u.connection.RecordActivity()
			_ = source.SetReadDeadline(time.Now().Add(stallTimeout)) // The read reports a closed connection.
			nextDeadlineOffset = offset + frontend.TransferChunkSize
		}
		count, err := source.Rest.Read((*chunk)[:min(len(*chunk), source.Size-offset, nextDeadlineOffset-offset)])
		u.appendData((*chunk)[:count])
		offset += count
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (u *upload) appendData(data []byte) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.file == nil {
		copy((*u.buffer.Data)[u.size:], data)
	} else if u.fileError == nil {
		u.fileError = u.file.appendData(data)
	}
	u.size += len(data)
}

// moveToFile releases the memory of u, unless it returns an error.
func (u *upload) moveToFile() (err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.buffer.Data == nil {
		return nil // The transfer has ended.
	}
	u.file, err = u.connection.set.pool.spool.openFile(u.caller.GetConnectionKey(), u.maxSize)
	if err != nil {
		return err
	}
	u.fileError = u.file.appendData((*u.buffer.Data)[:u.size])
	u.buffer.Release()
	u.buffer = frontend.Buffer{}
	return nil
}

// takeStorage ends the transfer. Afterwards moveToFile changes nothing.
func (u *upload) takeStorage() (frontend.Buffer, *spoolFile) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	buffer := u.buffer
	u.buffer = frontend.Buffer{}
	return buffer, u.file
}

func (u *upload) loadFile(ctx context.Context, file *spoolFile, bufferedSize int) (frontend.Buffer, error) {
	if u.fileError == nil {
		buffer, err := u.caller.AcquireBuffer(ctx, u.size, bufferedSize)
		if err != nil {
			return frontend.Buffer{}, err
		}
		if u.fileError = file.readContent(*buffer.Data); u.fileError == nil {
			return buffer, nil
		}
		buffer.Release()
	}
	u.connection.set.logger.Warn("the spool file of a paused upload failed", "error", u.fileError)
	return frontend.Buffer{}, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node could not keep the request body while the client paused")
}

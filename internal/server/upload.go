package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/grpcwire"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// bodySource is a request body of any protocol.
type bodySource struct {
	// head has been received, and rest follows it. The body ends after size bytes in total, or at io.EOF.
	head []byte
	rest io.Reader
	size int
	// bufferedSize bounds what the body occupies while it waits for memory.
	bufferedSize    int
	setReadDeadline func(time.Time) error
}

// upload holds an incomplete body: in the request memory or, after its client has paused while others waited for
// that memory, in a spool file.
type upload struct {
	caller  *caller
	maxSize int

	mutex sync.Mutex // guards the fields below
	// At most one of buffer.data and file is set.
	buffer requestBuffer
	file   *spoolFile
	size   int
	// fileError is the first error of file.
	fileError error
}

// receiveBody returns the body of source in reserved memory. ctx bounds the waits for that memory.
func (c *caller) receiveBody(ctx context.Context, source bodySource) (requestBuffer, error) {
	buffer, err := c.acquireRequestBuffer(ctx, source.size, source.bufferedSize)
	if err != nil || copy(*buffer.data, source.head) == source.size {
		return buffer, err
	}
	u := &upload{caller: c, maxSize: source.size, buffer: buffer, size: len(source.head)}
	c.tracked.addUpload(u)
	err = u.receiveRest(source)
	c.tracked.removeUpload(u)
	buffer, file := u.takeStorage()
	if file != nil {
		defer file.close()
		if err != nil {
			return requestBuffer{}, err
		}
		return u.loadFile(ctx, file, source.bufferedSize)
	}
	if err != nil {
		buffer.release()
		return requestBuffer{}, err
	}
	*buffer.data = (*buffer.data)[:u.size]
	return buffer, nil
}

// receiveRest reads into a chunk of its own, so that u.buffer can be released while a read blocks.
func (u *upload) receiveRest(source bodySource) error {
	chunk := grpcwire.BufferPool.Get(max(headSize, source.size/128))
	defer grpcwire.BufferPool.Put(chunk)
	for offset, nextDeadlineOffset := len(source.head), 0; offset < source.size; {
		if offset >= nextDeadlineOffset {
			u.caller.tracked.recordActivity()
			_ = source.setReadDeadline(time.Now().Add(u.caller.stallTimeout)) // The read reports a closed connection.
			nextDeadlineOffset = offset + transferChunkSize
		}
		count, err := source.rest.Read((*chunk)[:min(len(*chunk), source.size-offset, nextDeadlineOffset-offset)])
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
		copy((*u.buffer.data)[u.size:], data)
	} else if u.fileError == nil {
		u.fileError = u.file.appendData(data)
	}
	u.size += len(data)
}

// moveToFile releases the memory of u, unless it returns an error.
func (u *upload) moveToFile() (err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.buffer.data == nil {
		return nil // The transfer has ended.
	}
	u.file, err = u.caller.spool.openFile(u.caller.getConnectionKey(), u.maxSize)
	if err != nil {
		return err
	}
	u.fileError = u.file.appendData((*u.buffer.data)[:u.size])
	u.buffer.release()
	u.buffer = requestBuffer{}
	return nil
}

// takeStorage ends the transfer. Afterwards moveToFile changes nothing.
func (u *upload) takeStorage() (requestBuffer, *spoolFile) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	buffer := u.buffer
	u.buffer = requestBuffer{}
	return buffer, u.file
}

func (u *upload) loadFile(ctx context.Context, file *spoolFile, bufferedSize int) (requestBuffer, error) {
	if u.fileError == nil {
		buffer, err := u.caller.acquireRequestBuffer(ctx, u.size, bufferedSize)
		if err != nil {
			return requestBuffer{}, err
		}
		if u.fileError = file.readContent(*buffer.data); u.fileError == nil {
			return buffer, nil
		}
		buffer.release()
	}
	u.caller.tracked.set.logger.Warn("the spool file of a paused upload failed", "error", u.fileError)
	return requestBuffer{}, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the node could not keep the request body while the client paused")
}

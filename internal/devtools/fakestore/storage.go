package fakestore

import (
	"cmp"
	"errors"
	"io"
	"sync"

	"github.com/johannesboyne/gofakes3"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

const chunkSize = 256 << 10

// chunkBuffers holds block-aligned buffers of chunkSize bytes.
var chunkBuffers = sync.Pool{New: func() any { return new(disk.NewAlignedBuffer(chunkSize)) }}

// storage holds the bytes of objects.
type storage interface {
	createBucket(name string) error
	deleteBucket(name string) error
	createContent(bucket string) (content, error)
	close()
}

// content is the bytes of one object.
type content interface {
	// appendChunk receives the start of a buffer from chunkBuffers. Only the last chunk is not full.
	appendChunk(chunk []byte) error
	// seal makes the content survive a restart as the object description.
	seal(description *object) error
	open() (openContent, error)
	// remove frees the content. An openContent stays readable.
	remove()
}

type openContent interface {
	io.Closer
	// getBytes returns a non-empty prefix of the range [offset, end), valid until the next call.
	getBytes(offset, end int64) ([]byte, error)
}

// copyContent copies body, which must have exactly size bytes, to destination.
func copyContent(destination content, body io.Reader, size int64) error {
	buffer := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(buffer)
	for ; size > 0; size -= chunkSize {
		chunk := (*buffer)[:min(size, chunkSize)]
		if _, err := io.ReadFull(body, chunk); err != nil {
			return gofakes3.ErrIncompleteBody
		}
		if err := destination.appendChunk(chunk); err != nil {
			return err
		}
	}
	// gofakes3 reports a Content-MD5 mismatch in place of the end of the body.
	_, err := io.ReadFull(body, (*buffer)[:1])
	if errors.Is(err, io.EOF) {
		return nil
	}
	return cmp.Or[error](err, gofakes3.ErrIncompleteBody)
}

// contentReader reads the range [offset, end) of source.
type contentReader struct {
	source      openContent
	offset, end int64
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	if r.offset == r.end {
		return 0, io.EOF
	} else if len(buffer) == 0 {
		return 0, nil
	}
	data, err := r.source.getBytes(r.offset, min(r.end, r.offset+int64(len(buffer))))
	r.offset += int64(len(data))
	return copy(buffer, data), err
}

// WriteTo lets io.Copy write the content without allocating and filling an intermediate buffer.
func (r *contentReader) WriteTo(writer io.Writer) (int64, error) {
	start := r.offset
	for r.offset < r.end {
		data, err := r.source.getBytes(r.offset, r.end)
		if err != nil {
			abortConnection() // gofakes3 would append an error document to the object's bytes.
		}
		size, err := writer.Write(data)
		r.offset += int64(size)
		if err != nil {
			abortConnection()
		}
	}
	return r.offset - start, nil
}

func (r *contentReader) Close() error { return r.source.Close() }

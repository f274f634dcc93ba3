package server

import (
	"context"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
)

// requestBuffer is a pooled buffer whose size is reserved in the request memory.
type requestBuffer struct {
	data   *[]byte
	memory grant
}

// acquireRequestBuffer waits for size bytes. Meanwhile the request occupies up to bufferedSize bytes.
func (c *caller) acquireRequestBuffer(ctx context.Context, size, bufferedSize int) (requestBuffer, error) {
	cost := max(size, 1)
	request := admission.Request{Key: c.getConnectionKey(), Cost: cost, Size: max(bufferedSize, 1)}
	memory, err := c.resources.requests.getClass(size).acquire(ctx, request)
	if err != nil {
		return requestBuffer{}, err
	}
	return requestBuffer{grpcwire.BufferPool.Get(size), memory}, nil
}

func (c *caller) tryAcquireRequestBuffer(size int) (_ requestBuffer, isAcquired bool) {
	memory, isAcquired := c.resources.requests.getClass(size).tryAcquire(c.getConnectionKey(), max(size, 1))
	if !isAcquired {
		return requestBuffer{}, false
	}
	return requestBuffer{grpcwire.BufferPool.Get(size), memory}, true
}

// release invalidates every slice and string that aliases the buffer.
func (r requestBuffer) release() {
	grpcwire.BufferPool.Put(r.data)
	r.memory.release()
}

package server

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/grpccodec"
)

// requestBuffer is a pooled buffer whose size is reserved in a budget.
type requestBuffer struct {
	data   *[]byte
	budget *budget
	size   int
}

func acquireRequestBuffer(ctx context.Context, b *budget, size int) (requestBuffer, error) {
	if !b.tryAcquire(size) {
		if err := b.acquire(ctx, size); err != nil {
			return requestBuffer{}, err
		}
	}
	return newRequestBuffer(b, size), nil
}

// newRequestBuffer requires that size is reserved in b.
func newRequestBuffer(b *budget, size int) requestBuffer {
	return requestBuffer{data: grpccodec.BufferPool.Get(size), budget: b, size: size}
}

// release invalidates every slice and string that aliases the buffer.
func (r requestBuffer) release() {
	grpccodec.BufferPool.Put(r.data)
	r.budget.release(r.size)
}

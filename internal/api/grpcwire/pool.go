package grpcwire

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// BufferPool has one size class per power of two and does not clear buffers. gRPC's default pool
// clears the whole capacity, which is 1 MiB for any batch above 32 KiB.
var BufferPool mem.BufferPool = new(bufferPool)

type bufferPool struct {
	classes [bits.UintSize]sync.Pool
}

// Get returns a buffer of the given length with unspecified content.
func (p *bufferPool) Get(length int) *[]byte {
	class := bits.Len(uint(max(length, 1) - 1))
	if buffer, isPooled := p.classes[class].Get().(*[]byte); isPooled {
		*buffer = (*buffer)[:length]
		return buffer
	}
	buffer := make([]byte, length, 1<<class)
	return &buffer
}

// Put returns a buffer to the largest class that its capacity satisfies.
func (p *bufferPool) Put(buffer *[]byte) {
	if capacity := cap(*buffer); capacity > 0 {
		p.classes[bits.Len(uint(capacity))-1].Put(buffer)
	}
}

package mempool

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// minMappedSize is the size from which a buffer is worth a memory mapping of its own.
const minMappedSize = 1 << 20

// Buffer is memory outside the collected heap. It does not raise the heap's growth target, and only its
// used pages are resident. It is unmapped once the Buffer is unreachable, so a slice of Data is valid
// only until the last use of the Buffer, which is normally its release.
type Buffer struct{ Data []byte }

// NewBufferPool returns a pool of buffers of size bytes. A new buffer is zeroed.
func NewBufferPool(size int) *Pool[Buffer] {
	return New(func() *Buffer { return NewBuffer(size) })
}

// NewBuffer returns size zeroed bytes.
func NewBuffer(size int) *Buffer {
	if size < minMappedSize {
		return &Buffer{make([]byte, size)}
	}
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return &Buffer{make([]byte, size)} // The heap may still have free memory.
	}
	buffer := &Buffer{data}
	runtime.AddCleanup(buffer, unmapMemory, data)
	return buffer
}

func unmapMemory(data []byte) {
	_ = unix.Munmap(data) // It fails only for a range that is not mapped.
}

package commitcache

import (
	"unsafe"

	"github.com/qcommit/qcommit/internal/platform/mempool"
)

// slabChunkLength makes a chunk large enough to be mapped by itself.
const slabChunkLength = 16 << 10

// slab allocates values that are addressed by index. T must have no pointer, because the values are outside the Go
// heap, where they neither take the room of garbage nor make the collector run more often.
// Index 0 is never allocated, so it can stand for none.
type slab[T any] struct {
	chunks []*[slabChunkLength]T
	// buffers keeps the memory of chunks mapped.
	buffers     []*mempool.Buffer
	lastIndex   uint32
	freeIndexes []uint32
}

func newSlab[T any]() (s slab[T]) {
	s.addChunk()
	return s
}

func (s *slab[T]) addChunk() {
	var chunk *[slabChunkLength]T
	buffer := mempool.NewBuffer(int(unsafe.Sizeof(*chunk)))
	chunk = (*[slabChunkLength]T)(unsafe.Pointer(&buffer.Data[0]))
	s.chunks, s.buffers = append(s.chunks, chunk), append(s.buffers, buffer)
}

func (s *slab[T]) getValue(index uint32) *T {
	return &s.chunks[index/slabChunkLength][index%slabChunkLength]
}

// allocateValue returns the index of a zero value.
func (s *slab[T]) allocateValue() uint32 {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index := s.freeIndexes[last]
		s.freeIndexes = s.freeIndexes[:last]
		return index
	}
	s.lastIndex++
	if s.lastIndex%slabChunkLength == 0 {
		s.addChunk()
	}
	return s.lastIndex
}

func (s *slab[T]) freeValue(index uint32) {
	var zero T
	*s.getValue(index) = zero
	s.freeIndexes = append(s.freeIndexes, index)
}

func (s *slab[T]) countValues() int64 { return int64(s.lastIndex) - int64(len(s.freeIndexes)) }

package commitcache

const slabChunkLength = 512

// slab allocates values that are addressed by index. If T has no pointer, the garbage collector does not scan them.
// Index 0 is never allocated, so it can stand for none.
type slab[T any] struct {
	chunks      []*[slabChunkLength]T
	lastIndex   uint32
	freeIndexes []uint32
}

func newSlab[T any]() slab[T] { return slab[T]{chunks: []*[slabChunkLength]T{{}}} }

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
		s.chunks = append(s.chunks, new([slabChunkLength]T))
	}
	return s.lastIndex
}

func (s *slab[T]) freeValue(index uint32) {
	var zero T
	*s.getValue(index) = zero
	s.freeIndexes = append(s.freeIndexes, index)
}

func (s *slab[T]) countValues() int64 { return int64(s.lastIndex) - int64(len(s.freeIndexes)) }

package session

// chunkLength keeps a chunk of records within the allocator's small size classes.
const chunkLength = 128

// chunkedList is an append-only list that never moves its elements, so growth causes no large allocation on
// the event loop. A copy of the list stays valid while the original grows.
type chunkedList[T any] struct {
	chunks []*[chunkLength]T
	count  int32
}

func (l *chunkedList[T]) getElement(index int32) *T {
	return &l.chunks[uint32(index)/chunkLength][uint32(index)%chunkLength]
}

func (l *chunkedList[T]) addElement(element T) {
	if l.count%chunkLength == 0 {
		l.chunks = append(l.chunks, new([chunkLength]T))
	}
	*l.getElement(l.count) = element
	l.count++
}

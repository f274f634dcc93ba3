package tree

import "slices"

// queue is a FIFO queue that reuses its memory.
type queue[T any] struct {
	elements   []T
	firstIndex int
}

func (q *queue[T]) pushElement(element T) {
	if len(q.elements) == cap(q.elements) && q.firstIndex > len(q.elements)/4 {
		q.elements = slices.Delete(q.elements, 0, q.firstIndex)
		q.firstIndex = 0
	}
	q.elements = appendDoubling(q.elements, element)
}

func (q *queue[T]) popElement() T {
	q.firstIndex++
	return q.elements[q.firstIndex-1]
}

// appendDoubling is append with less garbage: that grows a large slice by only a quarter.
func appendDoubling[T any](elements []T, element T) []T {
	if len(elements) == cap(elements) {
		elements = slices.Grow(elements, len(elements))
	}
	return append(elements, element)
}

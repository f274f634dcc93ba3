package admission

import "time"

// expiry has the time beside the pointer, so that a comparison causes no cache miss.
type expiry[T any] struct {
	time   time.Duration
	waiter *Waiter[T]
}

// expiryHeap implements heap.Interface, with the earliest expiry first.
type expiryHeap[T any] []expiry[T]

func (h expiryHeap[T]) Len() int           { return len(h) }
func (h expiryHeap[T]) Less(i, j int) bool { return h[i].time < h[j].time }

func (h expiryHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].waiter.heapIndex, h[j].waiter.heapIndex = i, j
}

func (h *expiryHeap[T]) Push(value any) {
	added := value.(expiry[T])
	added.waiter.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *expiryHeap[T]) Pop() any {
	last := len(*h) - 1
	waiter := (*h)[last].waiter
	(*h)[last] = expiry[T]{}
	*h = (*h)[:last]
	return waiter
}

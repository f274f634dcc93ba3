package admission

import "time"

// expiry has the time beside the pointers, so that a comparison causes no cache miss.
type expiry struct {
	time time.Duration
	// sequence orders equal times by arrival.
	sequence uint64
	// waiter is a *Waiter, and index its field for the position in this heap.
	waiter any
	index  *int
}

// expiryHeap implements heap.Interface, with the earliest expiry first.
type expiryHeap []expiry

func (h expiryHeap) Len() int { return len(h) }

func (h expiryHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h expiryHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	*h[i].index, *h[j].index = i, j
}

func (h *expiryHeap) Push(value any) {
	added := value.(expiry)
	*added.index = len(*h)
	*h = append(*h, added)
}

func (h *expiryHeap) Pop() any {
	last := len(*h) - 1
	waiter := (*h)[last].waiter
	(*h)[last] = expiry{}
	*h = (*h)[:last]
	return waiter
}

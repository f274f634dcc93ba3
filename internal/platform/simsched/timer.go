package simsched

import (
	"container/heap"
	"math"
	"time"
)

type timer struct {
	deadline  time.Duration
	id        uint64 // orders equal deadlines
	callback  func()
	isPending bool
	heapIndex int
}

func (s *Scheduler) startTimer(t *timer, delay time.Duration) {
	t.deadline = s.now + min(max(delay, 0), math.MaxInt64-s.now)
	t.id = s.allocateID()
	heap.Push(&s.timers, t)
}

func (s *Scheduler) stopTimer(t *timer) {
	if t.isPending {
		heap.Remove(&s.timers, t.heapIndex)
	}
}

// timerHeap implements heap.Interface.
type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	if h[i].deadline != h[j].deadline {
		return h[i].deadline < h[j].deadline
	}
	return h[i].id < h[j].id
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*timer)
	t.isPending, t.heapIndex = true, len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	t := (*h)[len(*h)-1]
	t.isPending = false
	*h = (*h)[:len(*h)-1]
	return t
}

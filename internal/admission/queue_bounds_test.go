package admission

import (
	"strconv"
	"testing"
)

func TestQueuesOfAllTokensAreBounded(t *testing.T) {
	const maxQueueSize, tokenCount = 1000, 96
	q := NewQueue[string](1, maxQueueSize)
	for index := range tokenCount {
		request := newRequest("a1x")
		request.Token = strconv.Itoa(index)
		if err := q.CheckQueueSize(request); err != nil {
			t.Fatalf("the first request of token %d got %v", index, err)
		}
		for client := 0; q.CheckQueueSize(request) == nil; client++ {
			q.Enqueue(0, request, "")
			request.Client = client
		}
	}
	if size, limit := q.CountWaiters(), totalQueueFactor*maxQueueSize+tokenCount; size > limit {
		t.Errorf("the queues have size %d, expected at most %d", size, limit)
	}
}

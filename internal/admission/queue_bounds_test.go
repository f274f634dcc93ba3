package admission

import (
	"strconv"
	"testing"
)

func TestBacklogsOfAllTokensAreBounded(t *testing.T) {
	const maxBacklogSize, tokenCount = 1000, 96
	q := NewQueue[string](1, maxBacklogSize)
	for index := range tokenCount {
		request := newRequest("a1x")
		request.Token = strconv.Itoa(index)
		if err := q.CheckBacklog(request); err != nil {
			t.Fatalf("the first request of token %d got %v", index, err)
		}
		for client := 0; q.CheckBacklog(request) == nil; client++ {
			q.Enqueue(0, request, "")
			request.Client = client
		}
	}
	if size, limit := q.CountWaiters(), totalBacklogFactor*maxBacklogSize+tokenCount; size > limit {
		t.Errorf("the backlogs have size %d, expected at most %d", size, limit)
	}
}

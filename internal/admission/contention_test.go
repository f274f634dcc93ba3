package admission

import (
	"strconv"
	"testing"
	"time"
)

func TestOverloadOfManyTokensIsRefusedOnArrivalAndEndsInTime(t *testing.T) {
	for _, tokenCount := range []int{3000, 10_000, 100_000} {
		m := newPartitionModel()
		m.tokenCount = tokenCount
		m.runLoad(6*time.Second, 30, 10)
		result := m.runLoad(time.Second, 30, 10)
		if result.completedCount != 10_000 || result.refusedOnArrivalCount < 18_000 ||
			result.longestLatency > modelMaxWait+50*time.Millisecond {
			t.Errorf("%d tokens: got %+v, expected 10,000 completed within %v and most others refused on arrival",
				tokenCount, result, modelMaxWait)
		}
		m.runLoad(4*time.Second, 5, 10)
		if result := m.runLoad(time.Second, 5, 10); result.completedCount != 5000 {
			t.Errorf("%d tokens: got %+v after the overload, expected 5,000 completed requests", tokenCount, result)
		}
	}
}

func TestOverloadOfManyTokensWithholdsCreditButABurstDoesNot(t *testing.T) {
	m := newPartitionModel()
	m.tokenCount = 100_000
	if m.runUntilWithheld(time.Second, 20, 10) || m.runUntilWithheld(6*time.Second, 8, 10) {
		t.Errorf("credit is withheld at %v for a queue that ends in time", m.now)
	}
	if !m.runUntilWithheld(600*time.Millisecond, 40, 10) {
		t.Error("credit is granted after 600 ms at four times the capacity")
	}
}

func TestFloodOfOneTokenIsNoOverloadForManyOthers(t *testing.T) {
	m := newPartitionModel()
	for millisecond := range 6000 {
		for index := range 100 * max(0, 1-millisecond%50) {
			request := newModelRequest(0, modelTimeout)
			request.Token = "quiet-" + strconv.Itoa(index)
			if err := m.queue.CheckQueueSize(request); err != nil {
				t.Fatalf("%s got %v at %v", request.Token, err, m.now)
			}
			m.queue.Enqueue(m.now, request, m.now)
		}
		m.runLoad(time.Millisecond, 40, 10)
		grant := m.running[0].Grant
		if grant.group.parent.name != "" && m.isCreditWithheld(0) {
			t.Fatalf("%s gets no credit at %v", grant.group.parent.name, m.now)
		}
	}
}

func TestNewTokenOvertakesFewWaitingTokensButNotMany(t *testing.T) {
	q := NewQueue[string](1000, 100)
	for index := range maxUncontendedTokenCount + 2 {
		if _, isAdmitted := q.TryAcquire(Key{Token: "new"}, 1); isAdmitted != (index <= maxUncontendedTokenCount) {
			t.Errorf("TryAcquire returned %v beside %d waiting tokens", isAdmitted, index)
		}
		q.Enqueue(0, Request{Key: Key{Token: strconv.Itoa(index)}, Cost: 1, Size: 1, Timeout: time.Second}, "")
	}
}

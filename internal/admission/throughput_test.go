package admission

import (
	"testing"
	"time"
)

const modelTimeout = 2 * time.Second

// partitionModel completes the requests of one group in the order of their admission. 1,000 execute at once.
type partitionModel struct {
	queue   *Queue[time.Duration]
	running []*Waiter[time.Duration]
	now     time.Duration
	// clientIndex cycles through 100 clients.
	clientIndex int
}

type modelResult struct {
	completedCount, expiredCount, refusedOnArrivalCount int
	longestLatency                                      time.Duration
}

func newPartitionModel() *partitionModel {
	return &partitionModel{queue: NewQueue[time.Duration](4000, 1<<30)}
}

func newModelRequest(client any, timeout time.Duration) Request {
	return Request{Key: Key{Client: client}, Cost: 1, Size: 1, Timeout: timeout}
}

// runLoad offers and completes the given numbers of requests in each millisecond.
func (m *partitionModel) runLoad(duration time.Duration, offeredCount, capacity int) (result modelResult) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for range offeredCount {
			m.clientIndex = (m.clientIndex + 1) % 100
			request := newModelRequest(m.clientIndex, modelTimeout)
			if m.queue.CheckQueueSize(request) != nil {
				result.refusedOnArrivalCount++
				continue
			}
			m.queue.Enqueue(m.now, request, m.now)
		}
		for waiter := m.queue.Dequeue(m.now); waiter != nil; waiter = m.queue.Dequeue(m.now) {
			if !waiter.Grant.IsHeld() {
				result.expiredCount++
				continue
			}
			m.running = append(m.running, waiter)
		}
		for range min(capacity, len(m.running)) {
			result.completedCount++
			result.longestLatency = max(result.longestLatency, m.now-m.running[0].Value)
			m.queue.Release(m.running[0].Grant)
			m.running = m.running[1:]
		}
	}
	return result
}

func TestLastingExcessIsRefusedOnArrival(t *testing.T) {
	m := newPartitionModel()
	m.runLoad(6*time.Second, 30, 10)
	result := m.runLoad(time.Second, 30, 10)
	if result.completedCount != 10_000 || result.expiredCount > 0 || result.refusedOnArrivalCount < 19_900 {
		t.Errorf("got %+v, expected 10,000 completed requests and the others refused on arrival", result)
	}
	for name, request := range map[string]Request{
		"a quiet client": newModelRequest("quiet", modelTimeout), "a long timeout": newModelRequest(0, time.Minute),
	} {
		for range 50 {
			if err := m.queue.CheckQueueSize(request); err != nil {
				t.Fatalf("a request with %s got %v, expected it to wait", name, err)
			}
			m.queue.Enqueue(m.now, request, m.now)
		}
	}
	m.runLoad(100*time.Millisecond, 5, 10)
	if result := m.runLoad(5*time.Second, 5, 10); result.refusedOnArrivalCount > 50 || result.expiredCount > 0 {
		t.Errorf("got %+v after the overload, expected refusals only for the 50 added requests of client 0", result)
	}
}

func TestNoStallCausesARefusalOnArrival(t *testing.T) {
	for stall := 250 * time.Millisecond; stall <= 5*time.Second; stall += 250 * time.Millisecond {
		m := newPartitionModel()
		m.runLoad(time.Second, 9, 10)
		during, after := m.runLoad(stall, 9, 0), m.runLoad(5*time.Second, 9, 10)
		if during.refusedOnArrivalCount+after.refusedOnArrivalCount > 0 ||
			stall <= 1500*time.Millisecond && during.expiredCount+after.expiredCount > 0 {
			t.Errorf("got %+v during a stall of %v, and %+v after it", during, stall, after)
		}
	}
}

func TestExpiryAllowsForTheExecutionTime(t *testing.T) {
	m := newPartitionModel()
	result := m.runLoad(20*time.Second, 4, 3)
	if result.expiredCount == 0 || result.refusedOnArrivalCount > 0 || result.longestLatency > 1510*time.Millisecond {
		t.Errorf("got %+v, expected expiries, and latencies within three quarters of %v", result, modelTimeout)
	}
}

func TestExpiryAllowsForAnExecutionOfHalfTheTimeout(t *testing.T) {
	m := newPartitionModel()
	m.runLoad(5*time.Second, 2, 1)
	result := m.runLoad(10*time.Second, 2, 1)
	if result.completedCount != 10_000 || result.longestLatency > 1510*time.Millisecond {
		t.Errorf("got %+v, expected 10,000 requests within three quarters of %v", result, modelTimeout)
	}
}

func TestShortTimeoutsDoNotDisplaceLongOnesInALastingExcess(t *testing.T) {
	m := newPartitionModel()
	m.runLoad(10*time.Second, 4, 3)
	var last *Waiter[time.Duration]
	for range 500 {
		last = m.queue.Enqueue(m.now, newModelRequest("long", time.Minute), m.now)
	}
	m.runLoad(modelTimeout, 4, 3)
	if !last.Grant.IsHeld() {
		t.Errorf("a request with a long timeout still waits after %v", modelTimeout)
	}
}

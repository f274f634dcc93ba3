package admission

import (
	"slices"
	"testing"
	"time"
)

const modelMaxWait, modelTargetWait = 1500 * time.Millisecond, 250 * time.Millisecond

func (m *partitionModel) isCreditWithheld(client any) bool {
	return m.queue.ShouldWithholdCredit(m.running[0].Grant, client, modelMaxWait, modelTargetWait)
}

// runUntilWithheld returns whether client 0 is refused credit within duration.
func (m *partitionModel) runUntilWithheld(duration time.Duration, offeredCount, capacity int) bool {
	for range duration / time.Millisecond {
		m.runLoad(time.Millisecond, offeredCount, capacity)
		if capacity > 0 && len(m.running) > 0 && m.isCreditWithheld(0) {
			return true
		}
	}
	return false
}

func TestCreditIsWithheldBeforeTheFirstRefusal(t *testing.T) {
	m := newPartitionModel()
	if !m.runUntilWithheld(600*time.Millisecond, 40, 10) {
		t.Fatal("credit is granted after 600 ms at four times the capacity")
	}
	if m.isCreditWithheld("quiet") {
		t.Error("a client without waiting requests gets no credit")
	}
}

func TestQueueThatEndsInTimeWithholdsNoCredit(t *testing.T) {
	for name, test := range map[string]struct{ offeredCount, capacity int }{"stall": {8, 0}, "burst": {20, 10}} {
		m := newPartitionModel()
		if m.runUntilWithheld(time.Second, test.offeredCount, test.capacity) ||
			m.runUntilWithheld(6*time.Second, 8, 10) {
			t.Errorf("%s: credit is withheld at %v", name, m.now)
		}
	}
}

func TestCreditReturnsBelowTheTargetWaitAndLimitEndsWithTheQueue(t *testing.T) {
	m := newPartitionModel()
	m.runUntilWithheld(time.Second, 40, 10)
	var results []bool
	for _, waiterCount := range []int{5000, 1000} {
		for m.queue.CountWaiters() > waiterCount {
			m.runLoad(time.Millisecond, 0, 10)
		}
		results = append(results, m.isCreditWithheld(0))
	}
	m.runLoad(time.Second, 0, 10)
	results = append(results, m.runUntilWithheld(time.Second, 20, 10))
	if expected := []bool{true, false, false}; !slices.Equal(results, expected) {
		t.Errorf("withheld at 500 ms, 100 ms and in a new queue: %v, expected %v", results, expected)
	}
}

package partition

import (
	"fmt"
	"testing"
	"time"
)

func TestSmallerLargeWritesOvertakeOnlyForALimitedTime(t *testing.T) {
	var writes largeWrites
	for index, arrival := range []struct {
		size int
		time time.Duration
	}{{16 << 20, 0}, {1 << 20, 900 * time.Millisecond}, {1 << 20, time.Second}} {
		write := newQueuedWrite(fmt.Sprint(index), uint64(index))
		write.Payload, write.arrivedAt = make([]byte, arrival.size), arrival.time
		writes.addWrite(write)
	}
	for _, expected := range []uint64{1, 0, 2} {
		if actual := writes.takeNext().RequestID; actual != expected {
			t.Fatalf("got write %d, expected %d", actual, expected)
		}
	}
}

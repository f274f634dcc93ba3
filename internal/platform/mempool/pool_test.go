package mempool

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestPoolKeepsValuesAcrossCollectionsUntilTheyAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(func() *int { return new(0) })
		pool.Release(new(1))
		pool.Release(new(2))
		for range 4 {
			runtime.GC()
			time.Sleep(maxIdleTime / 2)
			value := pool.Acquire()
			if *value != 2 {
				t.Fatalf("Acquire returned value %d, expected 2", *value)
			}
			pool.Release(value)
		}
		if first, second := *pool.Acquire(), *pool.Acquire(); first != 2 || second != 0 {
			t.Errorf("Acquire returned the values %d and %d, expected 2 and a new one", first, second)
		}
	})
}

func TestLargeBufferIsOutsideHeap(t *testing.T) {
	const size = 32 << 20
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	pool := NewBufferPool(size)
	buffer := pool.Acquire()
	runtime.GC()
	buffer.Data[size-1] = 1
	pool.Release(buffer)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > size/8 {
		t.Errorf("a buffer of %d bytes allocated %d bytes of the heap", size, allocated)
	}
}

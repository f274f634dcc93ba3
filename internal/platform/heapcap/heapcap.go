// Package heapcap limits the memory of an action in a test.
package heapcap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

// Run fails the test if action adds more than maxSize bytes to the live heap, which it samples periodically and at
// the end. The heap belongs to the whole process, so the test must not be parallel.
func Run(t testing.TB, maxSize int64, action func()) {
	t.Helper()
	// Garbage that is allocated during a collection counts as live. A low percentage bounds it.
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	runtime.GC() // A sync.Pool releases its content only in the second collection.
	initialSize := measureLiveHeap()
	done, peakSizes := make(chan struct{}), make(chan int64)
	go func() { peakSizes <- samplePeakSize(done) }()
	defer func() {
		t.Helper()
		close(done)
		addedSize := <-peakSizes - initialSize
		t.Logf("the live heap grew by %d KiB", addedSize>>10)
		if addedSize > maxSize {
			t.Errorf("the live heap exceeded its cap of %d KiB", maxSize>>10)
		}
	}()
	action()
}

func samplePeakSize(done <-chan struct{}) (peakSize int64) {
	ticker := time.NewTicker(20 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-done:
			return max(peakSize, measureLiveHeap())
		case <-ticker.C:
			peakSize = max(peakSize, measureLiveHeap())
		}
	}
}

func measureLiveHeap() int64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

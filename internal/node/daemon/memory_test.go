package daemon

import (
	"log/slog"
	"math"
	"testing"

	"github.com/qcommit/qcommit/internal/node"
)

func TestNodeFitsIntoItsCgroup(t *testing.T) {
	for _, cacheSize := range []int64{16 << 20, 448 << 20, 8 << 30} {
		for _, cgroupLimit := range []int64{512 << 20, 1 << 30, 4 << 30} {
			options := Options{Settings: node.GetDefaultSettings(), Logger: slog.New(slog.DiscardHandler)}
			options.MemoryCacheSize = cacheSize
			policy := options.planMemory(cgroupLimit, 64<<30)
			heapLimit := policy.GetHeapLimit(cgroupLimit)
			heapCacheSize := options.MemoryCacheSize - options.GetObjectCacheSize()
			if heapLimit+policy.OffHeapSize >= cgroupLimit ||
				heapLimit < heapCacheSize+min(heapCacheSize, workingMemory) {
				t.Errorf("a cgroup of %d bytes gives a heap of %d with caches of %d, and %d bytes outside it",
					cgroupLimit, heapLimit, heapCacheSize, policy.OffHeapSize)
			}
		}
	}
}

func TestLargeCgroupChangesNothing(t *testing.T) {
	for _, cgroupLimit := range []int64{2 << 30, math.MaxInt64} {
		options := Options{Settings: node.GetDefaultSettings()}
		expected := options.MemoryCacheSize - options.GetObjectCacheSize() + workingMemory
		if actual := options.planMemory(cgroupLimit, 64<<30).GetHeapLimit(cgroupLimit); actual != expected {
			t.Errorf("a cgroup of %d bytes gives a heap of %d, expected %d", cgroupLimit, actual, expected)
		}
	}
}

func TestDiskCacheIndexFollowsTheMemory(t *testing.T) {
	for _, test := range []struct{ cgroupLimit, systemSize, expectedMiB int64 }{
		{1536 << 20, 64 << 30, 64}, {math.MaxInt64, 0, 64}, {math.MaxInt64, 4 << 30, 819},
		{4 << 30, 64 << 30, 819}, {8 << 30, 64 << 30, 1024},
	} {
		options := Options{Settings: node.GetDefaultSettings()}
		options.planMemory(test.cgroupLimit, test.systemSize)
		if actual := options.GetDiskCacheIndexSize() >> 20; actual != test.expectedMiB {
			t.Errorf("%+v: the index may take %d MiB", test, actual)
		}
	}
}

package goruntime

import (
	"runtime/debug"
	"testing"
	"time"
)

func TestPolicyAppliesUnlessTheEnvironmentOverridesIt(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 40))
	requireSettings := func(expectedPercent, expectedLimit uint64) {
		t.Helper()
		percent, limit := readMetric("/gc/gogc:percent"), readMetric("/gc/gomemlimit:bytes")
		if percent != expectedPercent || limit != expectedLimit {
			t.Fatalf("got %d%% and %d bytes, expected %d%% and %d", percent, limit, expectedPercent, expectedLimit)
		}
	}
	policy := Policy{GCPercent: 200, CollectionInterval: 8 * time.Second, MaxHeapSize: 128 << 20}
	t.Setenv("GOGC", "50")
	t.Setenv("GOMEMLIMIT", "1TiB")
	ApplyPolicy(policy)
	updateGCPercent(1<<30, time.Minute)
	requireSettings(50, 1<<40)

	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	ApplyPolicy(policy)
	requireSettings(200, 128<<20)
	debug.FreeOSMemory() // The live heap is now below the minimum of 4 MiB.
	updateGCPercent(4<<20, time.Minute)
	requireSettings(800, 128<<20)
	updateGCPercent(1<<30, time.Minute)
	if goal := readMetric("/gc/heap/goal:bytes"); goal < 64<<20 || goal > 128<<20*(maxGoalPercent+2)/100 {
		t.Errorf("the goal is %d bytes, expected about %d%% of the limit", goal, maxGoalPercent)
	}
}

func TestHeapLimitStaysAboveTheLiveHeapWithinTheCgroup(t *testing.T) {
	for _, test := range []struct{ liveSize, cgroupLimit, expected int64 }{
		{400, 10000, 1000}, {1000, 10000, 1750}, {1000, 1500, 1350},
	} {
		limit := Policy{MaxHeapSize: 1000}.fitLiveHeap(test.liveSize).GetHeapLimit(test.cgroupLimit)
		if limit != test.expected {
			t.Errorf("%+v: the limit is %d", test, limit)
		}
	}
}

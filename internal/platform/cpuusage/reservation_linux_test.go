package cpuusage

import (
	"context"
	"errors"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func listThreads(t *testing.T) (threadIDs []int) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		threadIDs = append(threadIDs, threadID)
	}
	return threadIDs
}

func readAffinities(t *testing.T, threadIDs ...int) map[int]unix.CPUSet {
	affinities := map[int]unix.CPUSet{}
	for _, threadID := range threadIDs {
		var affinity unix.CPUSet
		if err := unix.SchedGetaffinity(threadID, &affinity); err != nil {
			t.Fatal(err)
		}
		affinities[threadID] = affinity
	}
	return affinities
}

func TestReservedCoreIsExclusiveUntilRunEnds(t *testing.T) {
	original := readAffinities(t, os.Getpid())[os.Getpid()]
	if original.Count() < 2 {
		t.Skip("the process has one processor")
	}
	before, err := readSample()
	if err != nil {
		t.Fatal(err)
	}
	var reservation CoreReservation
	if reservation.UpdateThread() {
		t.Fatal("the goroutine is locked without a request")
	}
	err = reservation.setRequested(true)
	if !reservation.UpdateThread() {
		t.Error("the goroutine is not locked after a request")
	}
	threadIDs := listThreads(t) // A thread whose creation overlaps a change may keep the previous affinity.
	if err := errors.Join(err, reservation.setRequested(true)); err != nil {
		t.Fatal(err)
	}
	affinities := readAffinities(t, threadIDs...)
	reserved := affinities[unix.Gettid()]
	delete(affinities, unix.Gettid())
	if reserved.Count() != 1 {
		t.Errorf("the locked thread has %d processors; expected 1", reserved.Count())
	}
	expected := original
	for index := range expected {
		expected[index] &^= reserved[index]
	}
	for threadID, affinity := range affinities {
		if affinity != expected {
			t.Errorf("thread %d has the processors %x; expected %x", threadID, affinity, expected)
		}
	}
	if during, err := readSample(); err != nil || len(during.idle) != len(before.idle) {
		t.Errorf("a sample has %d processors and the error %v; expected %d", len(during.idle), err, len(before.idle))
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := reservation.Run(ctx, original.Count()); err != nil {
		t.Fatal(err)
	}
	if reservation.UpdateThread() {
		t.Error("the goroutine is still locked after Run")
	}
	for threadID, affinity := range readAffinities(t, threadIDs...) {
		if affinity != original {
			t.Errorf("thread %d has the processors %x after Run; expected %x", threadID, affinity, original)
		}
	}
}

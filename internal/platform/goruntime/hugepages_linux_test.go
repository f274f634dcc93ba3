package goruntime

import (
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func isResident(t *testing.T, page *byte) bool {
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(page)), 1, uintptr(unsafe.Pointer(&residency)))
	if errno != 0 {
		t.Fatal(errno)
	}
	return residency&1 != 0
}

func TestAllocationAfterUsedPagesIsNotMapped(t *testing.T) {
	const usedSize, size = 16 << 20, 256 << 20
	for range 8 {
		garbage = make([]byte, usedSize)
		garbage = nil
		runtime.GC()
		memory := allocateUntouched(size)
		if isResident(t, &memory[size-usedSize]) {
			t.Fatalf("the page at offset %d is mapped, expected it to be untouched", size-usedSize)
		}
		defer runtime.KeepAlive(memory)
	}
}

func TestPrefaultMapsPagesAndKeepsTheirContent(t *testing.T) {
	const size, heapSize = 8 * pageSize, 4 * pageSize
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	memory[1] = 7
	target := region{address: uintptr(unsafe.Pointer(&memory[0])), size: size, requestedSize: heapSize}
	target.prefault()
	for offset, expected := range map[int]bool{heapSize - unix.Getpagesize(): true, size - unix.Getpagesize(): false} {
		if actual := isResident(t, &memory[offset]); actual != expected {
			t.Errorf("the page at offset %d has residency %t, expected %t", offset, actual, expected)
		}
	}
	if memory[1] != 7 {
		t.Errorf("the byte is %d after prefault, expected 7", memory[1])
	}
}

func TestRequestedPrefaultRunsInTheBackground(t *testing.T) {
	const size = 4 * pageSize
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	target := region{address: uintptr(unsafe.Pointer(&memory[0])), size: size}
	// The second heap exceeds the region, beyond which nothing can be prefaulted.
	for index, heapSize := range []uint64{size / 2, 2 * size} {
		if actual, expected := target.requestPrefault(heapSize), uint64(index*size/2); actual != expected {
			t.Errorf("%d bytes of a heap of %d are mapped at first, expected %d", actual, heapSize, expected)
		}
		waitWhile(func() bool {
			target.mutex.Lock()
			defer target.mutex.Unlock()
			return target.isPrefaulting
		})
		if actual := target.requestPrefault(heapSize); actual != heapSize {
			t.Errorf("%d bytes are mapped after the prefault, expected %d", actual, heapSize)
		}
	}
}

func TestHeapGrowsLittleBeyondThePrefaultedMemory(t *testing.T) {
	t.Setenv("GOGC", "")
	ApplyPolicy(Policy{GCPercent: 200})
	defer ApplyPolicy(Policy{})
	garbage = allocateUntouched(4 * unmappedGrowthSize)
	runtime.GC()
	defer runtime.GC()
	defer func() { garbage = nil }()
	liveSize := uintptr(readMetric("/gc/heap/live:bytes"))
	for mappedSize, expected := range map[uintptr]uint64{0: unmappedGCPercent, 2 * liveSize: 100, 4 * liveSize: 200} {
		// With isPrefaulting, no goroutine starts to map the region.
		replaceRegion(t, &region{size: 8 * liveSize, mappedSize: mappedSize, isPrefaulting: true})
		updateGCPercent(0, time.Second)
		if percent := readMetric("/gc/gogc:percent"); percent != expected {
			t.Errorf("%d bytes are live and %d mapped; the GC percentage is %d, expected %d",
				liveSize, mappedSize, percent, expected)
		}
	}
}

func TestPrefaultTakesAShareOfTheCores(t *testing.T) {
	for _, test := range []struct {
		coreCount               int
		pageTime, expectedPause time.Duration
	}{
		{1, time.Millisecond, 24 * time.Millisecond}, {2, time.Millisecond, 4 * time.Millisecond},
		{32, time.Millisecond, 0}, {1, time.Minute, 24 * maxPageTime},
	} {
		if actual := getPrefaultPause(test.pageTime, test.coreCount); actual != test.expectedPause {
			t.Errorf("%+v: the pause is %v", test, actual)
		}
	}
}

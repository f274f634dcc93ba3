package goruntime

import (
	"math"
	"runtime"
	"testing"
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
	target := region{address: uintptr(unsafe.Pointer(&memory[0])), size: size}
	target.prefault(heapSize, math.Inf(1))
	for offset, expected := range map[int]bool{heapSize - unix.Getpagesize(): true, size - unix.Getpagesize(): false} {
		if actual := isResident(t, &memory[offset]); actual != expected {
			t.Errorf("the page at offset %d has residency %t, expected %t", offset, actual, expected)
		}
	}
	if memory[1] != 7 {
		t.Errorf("the byte is %d after prefault, expected 7", memory[1])
	}
}

package heaptuning

import (
	"math"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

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
	for offset, expected := range map[int]byte{heapSize - unix.Getpagesize(): 1, size - unix.Getpagesize(): 0} {
		var residency byte
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, target.address+uintptr(offset), 1, uintptr(unsafe.Pointer(&residency))); errno != 0 {
			t.Fatal(errno)
		}
		if residency&1 != expected {
			t.Errorf("the page at offset %d has residency %d, expected %d", offset, residency&1, expected)
		}
	}
	if memory[1] != 7 {
		t.Errorf("the byte is %d after prefault, expected 7", memory[1])
	}
}

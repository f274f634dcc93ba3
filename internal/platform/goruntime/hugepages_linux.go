package goruntime

import (
	"runtime/debug"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRegionSize covers the largest heap of a node with the default settings.
	maxRegionSize = 2560 << 20
	pageSize      = 2 << 20
)

// region is an address range of the heap that has transparent huge pages, also on a system that grants
// them only on request. It holds no pointer, so that the runtime can reuse the range.
type region struct {
	address, size, mappedSize uintptr
	// precedingSize is the size of the heap before the region was mapped.
	precedingSize uintptr
}

// adviseRegion makes the runtime map a large region, without touching it. The advice stays with the
// mapping, which the runtime reuses for the heap once the region is garbage.
func adviseRegion() *region {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return &region{}
	}
	precedingSize := readMetric("/memory/classes/heap/objects:bytes")
	defer debug.FreeOSMemory()
	memory := allocateUntouched(int(min(maxRegionSize, system.Totalram/4)))
	// Without the advice, the process is only slower.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	return &region{
		address: uintptr(unsafe.Pointer(&memory[0])), size: uintptr(len(memory)), precedingSize: uintptr(precedingSize),
	}
}

// allocateUntouched returns heap memory that is not cleared. make clears all of an allocation whose first
// page was used before, and so maps it.
func allocateUntouched(size int) []byte {
	var builder strings.Builder
	builder.Grow(size)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), size)
}

// prefault maps the pages that a heap of heapSize bytes uses, given that the runtime allocates the lowest
// free address. In a VM, the first access to a huge page can stall a core for milliseconds, so new pages
// are mapped no faster than bytesPerSecond.
func (r *region) prefault(heapSize uint64, bytesPerSecond float64) {
	interval := time.Duration(pageSize / bytesPerSecond * float64(time.Second))
	// Each page is mapped once, so those that the runtime releases stay released. Short calls keep the
	// address space lock free for the runtime. They do not change the content.
	for ; r.mappedSize+pageSize <= r.size &&
		r.precedingSize+r.mappedSize < uintptr(heapSize); r.mappedSize += pageSize {
		startTime := time.Now()
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, r.address+r.mappedSize, pageSize, unix.MADV_POPULATE_WRITE)
		if errno != 0 {
			return
		}
		// A quick call found a page that the runtime had already reached.
		if elapsed := time.Since(startTime); elapsed > 20*time.Microsecond {
			time.Sleep(interval - elapsed)
		}
	}
}

// restartPrefault makes the next prefault also map the pages that the runtime releases until then.
func (r *region) restartPrefault() { r.mappedSize = 0 }

package goruntime

import (
	"runtime/debug"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRegionSize covers the largest heap of a node with the default settings.
	maxRegionSize = 2560 << 20
	pageSize      = 2 << 20
	// Prefaulting takes firstCorePercent of one core, which also serves the requests, and furtherCorePercent of each
	// further one. A page takes 0.2 ms, but 7 ms in a VM whose host has yet to map it, which is 3.5 s for each GiB.
	// See journal/cold-memory.md.
	firstCorePercent, furtherCorePercent = 4, 16
	// maxPageTime keeps a pause of the whole process from suspending the prefault for much longer.
	maxPageTime = 20 * time.Millisecond
)

// region is an address range of the heap that has transparent huge pages, also on a system that grants
// them only on request. It holds no pointer, so that the runtime can reuse the range.
type region struct {
	address, size uintptr
	// precedingSize is the size of the heap before the region was mapped.
	precedingSize uintptr

	mutex sync.Mutex // guards the fields below
	// mappedSize counts from address, and requestedSize is a size of the whole heap.
	mappedSize, requestedSize uintptr
	isPrefaulting             bool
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

// requestPrefault starts to map the pages that a heap of heapSize bytes uses, given that the runtime allocates the
// lowest free address. It returns the size up to which the heap need not wait for that.
func (r *region) requestPrefault(heapSize uint64) (mappedSize uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestedSize = uintptr(heapSize)
	if !r.needsPageLocked() {
		return heapSize
	}
	if !r.isPrefaulting {
		r.isPrefaulting = true
		go r.prefault()
	}
	return uint64(r.precedingSize + r.mappedSize)
}

func (r *region) needsPageLocked() bool {
	return r.mappedSize+pageSize <= r.size && r.precedingSize+r.mappedSize < r.requestedSize
}

// prefault maps each page once, so those that the runtime releases stay released. Short calls keep the address space
// lock free for the runtime. They do not change the content.
func (r *region) prefault() {
	for address := r.claimPage(); address != 0; address = r.claimPage() {
		startTime := time.Now()
		// After an error, the page is mapped at its first use.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, pageSize, unix.MADV_POPULATE_WRITE)
		time.Sleep(getPrefaultPause(time.Since(startTime), getCoreCount()))
	}
}

// claimPage returns the address of the next page to map, or 0 if prefault must end.
func (r *region) claimPage() uintptr {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isPrefaulting = r.needsPageLocked(); !r.isPrefaulting {
		return 0
	}
	r.mappedSize += pageSize
	return r.address + r.mappedSize - pageSize
}

// getPrefaultPause returns the sleep after a page that took pageTime.
func getPrefaultPause(pageTime time.Duration, coreCount int) time.Duration {
	busyPercent := time.Duration(min(100, firstCorePercent+furtherCorePercent*(coreCount-1)))
	return min(pageTime, maxPageTime) * (100 - busyPercent) / busyPercent
}

// restartPrefault makes the next prefault also map the pages that the runtime releases until then.
func (r *region) restartPrefault() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.mappedSize, r.requestedSize = 0, 0
}

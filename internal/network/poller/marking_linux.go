//go:build !portablepoller

package poller

import (
	"runtime"
	_ "unsafe" // for go:linkname
)

// writeBarrier is enabled exactly while the garbage collector marks. No package exports that state, and the runtime
// keeps this variable's name and type stable for such use: see go.dev/issue/67401.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	isEnabled bool
	_         [3]byte
	_         uint64
}

// yieldWhileMarking precedes a sleep in the kernel. A goroutine that the caller has woken waits in the run queue of the
// caller's processor, from which an idle processor usually steals it at once. While the garbage collector marks, no
// processor is idle, so that goroutine would wait for the runtime's monitor thread, which can take over 10 ms.
func yieldWhileMarking() {
	if writeBarrier.isEnabled {
		runtime.Gosched()
	}
}

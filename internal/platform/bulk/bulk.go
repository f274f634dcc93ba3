// Package bulk runs the processor-bound steps of large commits and reads, such as compression, in
// parallel on a part of the process's processors.
//
// Go polls the network only on an idle processor, or after 10 ms. Work that occupied all of them would
// therefore delay every small request by that much, however often it yielded. See journal/isolation.md.
package bulk

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// copyStepSize bounds one copy, which cannot be preempted and so delays the garbage collector's pauses.
const copyStepSize = 256 << 10

// minBoundedSize takes about a millisecond to convert from or to JSON.
const minBoundedSize = 1 << 20

// slots has one element per running step. Its waiters are served in order.
var slots atomic.Pointer[chan struct{}]

func init() { SetParallelism(runtime.GOMAXPROCS(0) * 3 / 4) }

// SetParallelism bounds the steps that run at once in the process, to at least 1. The default is three
// quarters of GOMAXPROCS.
func SetParallelism(count int) { slots.Store(new(make(chan struct{}, max(1, count)))) }

// RunSteps calls step with each index below count, and returns when all calls have returned. Concurrent
// callers alternate after each step. step must not block or call RunSteps.
func RunSteps(count int, step func(index int)) {
	running := *slots.Load()
	var nextIndex atomic.Int64
	runWorker := func() {
		for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
			runStep(running, step, index)
		}
	}
	var workers sync.WaitGroup
	for range min(count, cap(running)) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
}

// runStep frees its slot also after a panic, from which an HTTP server recovers.
func runStep(running chan struct{}, step func(index int), index int) {
	running <- struct{}{}
	defer func() { <-running }()
	step(index)
}

// RunIfLarge calls step, which processes size bytes: as by RunSteps if that takes long, and otherwise at once.
func RunIfLarge(size int, step func()) {
	if size <= minBoundedSize {
		step()
		return
	}
	RunSteps(1, func(int) { step() })
}

// Grow is slices.Grow without spare capacity. Unlike that, it can be preempted while it clears memory.
func Grow(data []byte, size int) []byte {
	if cap(data)-len(data) >= size {
		return data
	}
	return Append(make([]byte, 0, len(data)+size), data)
}

// Concat is slices.Concat, and can be preempted.
func Concat(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	joined := make([]byte, 0, size)
	for _, part := range parts {
		joined = append(joined, part...)
		runtime.Gosched()
	}
	return joined
}

// Append is the built-in append, in steps between which the goroutine can be preempted.
func Append(destination, source []byte) []byte {
	if len(source) <= copyStepSize {
		return append(destination, source...)
	}
	destination = Grow(destination, len(source))
	for step := range slices.Chunk(source, copyStepSize) {
		destination = append(destination, step...)
		runtime.Gosched()
	}
	return destination
}

package bulk

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestCallersShareParallelism(t *testing.T) {
	const parallelism, stepCount = 2, 200
	SetParallelism(parallelism)
	var runningCount atomic.Int32
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			callCounts := make([]int, stepCount)
			RunSteps(stepCount, func(index int) {
				if count := runningCount.Add(1); count > parallelism {
					t.Errorf("%d steps run at once, expected at most %d", count, parallelism)
				}
				runtime.Gosched()
				callCounts[index]++
				runningCount.Add(-1)
			})
			if slices.Min(callCounts) != 1 || slices.Max(callCounts) != 1 {
				t.Errorf("the call counts are %v, expected 1 for each step", callCounts)
			}
		})
	}
	callers.Wait()
}

func TestAppendMatchesBuiltIn(t *testing.T) {
	for _, size := range []int{0, 1, copyStepSize, 3*copyStepSize + 1} {
		source := bytes.Repeat([]byte("abcdefg"), size)[:size]
		expected := slices.Concat(source, source)
		if !bytes.Equal(Append(slices.Clone(source), source), expected) ||
			!bytes.Equal(Concat([][]byte{source, source}), expected) {
			t.Errorf("two copies of %d bytes differ from their concatenation", size)
		}
	}
}

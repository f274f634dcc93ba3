package cache

import (
	"fmt"
	"testing"
	"time"
)

func TestLowPriorityObjectsDoNotDisplaceOthersFromMemory(t *testing.T) {
	runWithCache(t, Options{DiskSize: 4 << 20}, func(f *fixture) {
		keys := f.insertObjects("flushed", 2)
		for index := range 3 * testMemorySize / objectSize {
			key := fmt.Sprint("merged", index)
			f.putObject(key, objectSize)
			f.Insert(t.Context(), key, f.content[key], LowPriority)
			keys = append(keys, key)
			if index >= 3 { // The first ones fill the memory, so that all older segments are written.
				time.Sleep(10 * time.Millisecond)
			}
		}
		if _, diskReads, isCached := f.readMemory(Range{keys[0], 0, objectSize}); !isCached || len(diskReads) > 0 {
			t.Errorf("object %s has left memory", keys[0])
		}
		// These must not be appended to a segment that already has its disk copy.
		for _, key := range append(keys, f.insertObjects("later", 2*testMemorySize/objectSize)...) {
			f.checkRead(Range{key, 0, objectSize})
		}
		f.checkGetCount(0)
	})
}

package wal

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestShrinkingDoesNotDelayErasure(t *testing.T) {
	const segmentCount = 200
	runSimulation(t, func(runtime sched.Runtime, device *memdisk.Disk) {
		log := openLog(t, Options{FS: device, Runtime: runtime})
		for log.pool.lastNumber < segmentCount {
			appendAndSync(t, log, newRecord(1, 4*disk.BlockSize))
		}
		for number := uint64(1); number < segmentCount; number++ {
			log.ReleaseSegment(number)
		}
		for len(log.pool.segments) >= segmentCount {
			advanceTime(runtime, time.Second)
		}
		fileCount := len(log.pool.segments)
		log.SetEraseDelay(10 * time.Second)
		advanceTime(runtime, 3*time.Second)
		if log.HasStaleBytes(runtime.Elapsed()) {
			t.Error("stale bytes remain 3 s after their erasure was due")
		}
		if removedCount := fileCount - len(log.pool.segments); removedCount < 1 || removedCount > 4 {
			t.Errorf("%d spares were removed in 3 s, expected one per second", removedCount)
		}
	})
}

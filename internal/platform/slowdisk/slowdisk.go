// Package slowdisk adds latency to the syncs of a filesystem, for tests and benchmarks.
package slowdisk

import (
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// pollInterval bounds the time for which a sync keeps waiting after its delay was removed.
const pollInterval = 10 * time.Millisecond

// FS delays each sync of a file by the current result of GetSyncDelay.
type FS struct {
	disk.FS
	Runtime      sched.Runtime
	GetSyncDelay func() time.Duration
}

// Open implements disk.FS.
func (s FS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	file, err := s.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return &slowFile{file, s}, nil
}

type slowFile struct {
	disk.File
	filesystem FS
}

func (f *slowFile) Sync() error {
	runtime := f.filesystem.Runtime
	startTime := runtime.Elapsed()
	for {
		remaining := startTime + f.filesystem.GetSyncDelay() - runtime.Elapsed()
		if remaining <= 0 {
			return f.File.Sync()
		}
		sched.SleepPrecisely(runtime, min(remaining, pollInterval))
	}
}

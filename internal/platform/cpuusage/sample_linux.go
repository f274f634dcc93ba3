package cpuusage

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/qcommit/qcommit/internal/platform/goruntime"
)

func readSample() (sample, error) {
	allowed, err := goruntime.GetAffinity()
	if err != nil {
		return sample{}, err
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample{}, err
	}
	statistics, err := filesystem.Stat()
	current := sample{time: time.Now(), used: readUsedSeconds(), idle: map[int64]float64{}}
	for processor, times := range statistics.CPU {
		if allowed.IsSet(int(processor)) {
			current.idle[processor] = times.Idle + times.Iowait
		}
	}
	return current, err
}

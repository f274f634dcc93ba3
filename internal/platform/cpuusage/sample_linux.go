package cpuusage

import (
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readSample() (sample, error) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample{}, err
	}
	statistics, err := filesystem.Stat()
	err = errors.Join(err, unix.SchedGetaffinity(os.Getpid(), &allowed))
	current := sample{time: time.Now(), used: readUsedSeconds(), idle: map[int64]float64{}}
	for processor, times := range statistics.CPU {
		if allowed.IsSet(int(processor)) {
			current.idle[processor] = times.Idle + times.Iowait
		}
	}
	return current, err
}

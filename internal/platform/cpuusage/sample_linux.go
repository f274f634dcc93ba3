package cpuusage

import (
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readSample() (sample, error) {
	var usage unix.Rusage
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample{}, err
	}
	statistics, err := filesystem.Stat()
	err = errors.Join(err, unix.Getrusage(unix.RUSAGE_SELF, &usage), unix.SchedGetaffinity(os.Getpid(), &allowed))
	current := sample{
		time: time.Now(), used: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		idle: map[int64]float64{},
	}
	for processor, times := range statistics.CPU {
		if allowed.IsSet(int(processor)) {
			current.idle[processor] = times.Idle + times.Iowait
		}
	}
	return current, err
}

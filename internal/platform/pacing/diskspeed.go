package pacing

import (
	"math"
	"time"
)

const (
	// initialDiskRate is assumed before the first write, and again long after the last one: a node without leaders
	// makes no write while its disk counts as busy.
	initialDiskRate = 300 << 20
	// A write counts as at least minDiskRate, so that one stall does not stop the copies.
	minDiskRate = 16 << 20
	// The estimate follows the last diskSampleSize bytes.
	diskSampleSize   = 256 << 20
	diskTimeConstant = time.Minute
)

// diskSpeed estimates the rate of one sequential writer of the disk cache, beside the other users of the disk.
type diskSpeed struct {
	secondsPerByte float64
	updateTime     time.Duration
}

func (d *diskSpeed) getSecondsPerByte(now time.Duration) float64 {
	const initialValue = 1.0 / initialDiskRate
	if d.updateTime == 0 {
		return initialValue
	}
	return initialValue + (d.secondsPerByte-initialValue)*math.Exp(-float64(now-d.updateTime)/float64(diskTimeConstant))
}

// RecordCacheWrite takes the duration of one large write to the disk cache.
func (s *Scheduler) RecordCacheWrite(size int, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.runtime.Elapsed()
	previous, sample := s.disk.getSecondsPerByte(now), min(duration.Seconds()/float64(size), 1.0/minDiskRate)
	s.disk = diskSpeed{previous + (sample-previous)*float64(size)/diskSampleSize, now}
}

// IsDiskBusy reports whether the disk is too slow for the CacheFill of all replicas. Beside the WAL, that would take
// more than the disk can write.
func (s *Scheduler) IsDiskBusy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cacheFillFactor*s.replicaInflowRate*s.disk.getSecondsPerByte(s.runtime.Elapsed()) > 1
}

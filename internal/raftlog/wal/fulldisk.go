package wal

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// A full disk never fails the log. A batch is divided among the existing files, and waits if they are
// full too. Its owner keeps that from happening with GetWritableBytes and HasSpace, because only further
// records release segments. See journal/full-disks.md.
const (
	spacePollInterval = 20 * time.Millisecond
	// burstInterval is about the time until the leaders of all groups react to GetWritableBytes.
	burstInterval = 200 * time.Millisecond
	burstHalfLife = 5 * time.Second
)

// burstMeter measures the most bytes that one burstInterval has recently had.
type burstMeter struct {
	startTime      time.Duration
	size, peakSize int64
}

func (b *burstMeter) addBatch(size int64, now time.Duration) {
	if now-b.startTime >= burstInterval {
		*b = burstMeter{startTime: now, peakSize: b.getPeakSize(now)}
	}
	b.size += size
}

func (b *burstMeter) getPeakSize(now time.Duration) int64 {
	return int64(float64(max(b.size, b.peakSize)) * math.Exp2(-float64(now-b.startTime)/float64(burstHalfLife)))
}

// GetWritableBytes returns the space for new commits. It excludes the reserve, the headroom that is
// left to other files, and a margin for the commits that are already admitted. It can be negative.
func (l *Log) GetWritableBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pool := &l.pool
	missingReserveBytes := max(0, pool.getReserveSize()-sumSizes(pool.spares))
	freeBytes := pool.freeDiskBytes + sumSizes(pool.getSurplusSpares()) + pool.getActiveFreeBytes()
	return freeBytes - missingReserveBytes - l.unsyncedBytes - l.bursts.getPeakSize(l.options.Runtime.Elapsed())
}

// HasSpace reports whether records of size bytes leave half of the reserve, and as much space again for
// smaller records.
func (l *Log) HasSpace(size int64) bool {
	allocatedBytes, diskBytes := l.GetEntrySpace()
	return 2*size <= allocatedBytes+diskBytes
}

// GetEntrySpace returns the space beyond half of the reserve. allocatedBytes is in the log's files, and can be
// negative. Another program can take diskBytes at any time.
func (l *Log) GetEntrySpace() (allocatedBytes, diskBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pool := &l.pool
	return pool.getAllocatedFreeBytes() - l.unsyncedBytes - pool.getReserveSize()/2, pool.freeDiskBytes
}

// RefreshFreeSpace measures the disk now. After a failure the last value remains, and the maintenance task reports it.
func (l *Log) RefreshFreeSpace() { _ = l.measureFreeDiskBytes() }

// CanGrow reports whether the disk has free space for a record of size bytes.
func (l *Log) CanGrow(size int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return disk.AlignUp(HeaderSize+size) <= l.pool.freeDiskBytes
}

func (p *segmentPool) getAllocatedFreeBytes() int64 {
	return sumSizes(p.spares) + p.getActiveFreeBytes()
}

// ExpectRelease announces that a segment can be released once the records up to sequence are synced. Their batches
// need to leave only a sixteenth of the reserve, because no space would become free while they wait.
func (l *Log) ExpectRelease(sequence uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.releasingSequence = sequence
}

// keepSpaceForRestarts waits until a batch of size bytes leaves a quarter of the reserve, which is for the first batch
// of a boot and for ExpectRelease. Even a failed write of the batch would use that space up.
func (l *Log) keepSpaceForRestarts(current *batch, active *segment, size int64) error {
	for {
		l.mutex.Lock()
		keptBytes := l.pool.getReserveSize() / 4
		if current.records[0].Sequence <= l.releasingSequence {
			keptBytes /= 4
		}
		missingBytes := disk.AlignUp(size + keptBytes - l.pool.getAllocatedFreeBytes())
		hasSpace := missingBytes <= l.pool.freeDiskBytes || l.isBootingLocked()
		start := max(active.size, active.offset)
		l.mutex.Unlock()
		if hasSpace {
			return nil
		}
		err := l.writeZeros(active.file, start, start+missingBytes)
		if errors.Is(err, syscall.ENOSPC) {
			err = l.waitForSpace(current, err)
		} else if err == nil {
			l.mutex.Lock()
			l.pool.growSegment(active, start+missingBytes)
			l.mutex.Unlock()
		}
		if err != nil {
			return err
		}
	}
}

// writeToFullDisk continues a batch after the extension of full has failed with cause. It writes the
// records that fit into full, and returns the others with the segment for their next attempt.
func (l *Log) writeToFullDisk(
	current *batch, records []Record, buffer *writeBuffer, full *segment, cause error,
) ([]Record, *segment, error) {
	fileSize, err := full.file.GetSize()
	if err != nil {
		return nil, nil, err
	}
	l.mutex.Lock()
	l.pool.growSegment(full, disk.AlignUp(fileSize))
	l.pool.freeDiskBytes = 0
	full.markStale(full.size, l.options.Runtime.Elapsed())
	offset, fitting := full.offset, getFittingRecords(records[:len(records)-1], l.pool.getActiveFreeBytes())
	l.mutex.Unlock()
	if len(fitting) > 0 {
		if err := l.writeRecords(current, fitting, buffer, full, offset); err != nil {
			return nil, nil, err
		}
		if err := full.file.Sync(); err != nil {
			return nil, nil, err
		}
	}
	records = records[len(fitting):]
	spare := l.activateReserve(full, getAlignedSize(fitting), getAlignedSize(records[:1]))
	if spare != nil {
		return records, spare, nil
	}
	return records, full, l.waitForSpace(current, cause)
}

func getFittingRecords(records []Record, freeBytes int64) []Record {
	for index := range records {
		freeBytes -= records[index].Location.GetSize()
		if freeBytes < 0 {
			return records[:index]
		}
	}
	return records
}

func getAlignedSize(records []Record) (size int64) {
	for index := range records {
		size += records[index].Location.GetSize()
	}
	return disk.AlignUp(size)
}

// activateReserve advances full by writtenSize, and activates a spare with room for neededSize bytes or
// returns nil.
func (l *Log) activateReserve(full *segment, writtenSize, neededSize int64) *segment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pool := &l.pool
	full.offset += writtenSize
	spare := findSpare(pool.spares, neededSize)
	pool.isReactivationRequested = spare == nil
	if spare == nil {
		l.maintenanceSignal.Notify()
		return nil
	}
	pool.activateSegment(spare)
	if full.offset == 0 {
		pool.releaseSegment(full, l.options.Runtime.Elapsed())
	}
	return spare
}

func (l *Log) isBootingLocked() bool { return l.pool.allocatedBytes == 0 }

// waitForSpace pauses a batch that fits nowhere, which looks like a stalled disk. It returns an error
// instead if that would block the start or the shutdown of the process.
func (l *Log) waitForSpace(current *batch, cause error) error {
	l.mutex.Lock()
	expectsSpare := false
	for _, spare := range l.pool.spares {
		expectsSpare = expectsSpare || spare.isErasing || spare.isInactive
	}
	stopError := l.getStopErrorLocked()
	mayWait := expectsSpare || !l.isBootingLocked() && !l.isClosing
	l.mutex.Unlock()
	if stopError != nil || !mayWait {
		return errors.Join(fmt.Errorf("the disk and the WAL's reserve are full: %w", cause), stopError)
	}
	if !expectsSpare && !current.hasWaited {
		current.hasWaited = true
		l.options.Logger.Error("the disk and the WAL's reserve are full; writes wait for free space", "error", cause)
	}
	return sched.Sleep(context.Background(), l.options.Runtime, spacePollInterval)
}

// PrepareClose makes a batch that waits for space fail.
func (l *Log) PrepareClose() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosing = true
}

package wal

import (
	"errors"
	"syscall"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

const segmentSuffix = ".segment"

// chooseSegment makes the segment for a batch of size bytes active. It never waits for a spare:
// without one, the batch extends the active file, or a new file once that has reached SegmentSize.
func (l *Log) chooseSegment(size int64) (*segment, error) {
	l.mutex.Lock()
	pool := &l.pool
	if pool.active == nil || pool.isRollRequested || pool.active.offset+size > pool.active.size {
		if spare := findSpare(pool.getSurplusSpares(), size); spare != nil {
			pool.activateSegment(spare)
		}
		l.maintenanceSignal.Notify()
	}
	active := pool.active
	needsFile := active == nil || pool.freeDiskBytes >= size &&
		(pool.isRollRequested || active.offset+size > active.size && active.offset >= l.options.SegmentSize)
	if spare := findSpare(pool.spares, size); pool.isRollRequested && !needsFile && spare != nil &&
		len(pool.spares) > 1 {
		pool.activateSegment(spare) // erasure continues on a full disk, and returns a segment to the reserve
		active = spare
	}
	pool.isRollRequested = false
	l.mutex.Unlock()
	if !needsFile {
		return active, nil
	}
	created, err := l.createSegment()
	if errors.Is(err, syscall.ENOSPC) && active != nil {
		return active, nil
	}
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pool.activateSegment(created)
	return created, nil
}

// createSegment durably creates an empty file that is neither active nor spare.
func (l *Log) createSegment() (*segment, error) {
	l.mutex.Lock()
	path := l.pool.allocatePathLocked(segmentSuffix)
	l.mutex.Unlock()
	file, err := l.options.FS.Open(path, disk.Create|disk.Direct)
	if err != nil {
		return nil, err
	}
	if err := l.options.FS.SyncDirectory(directoryName); err != nil {
		file.Close()
		return nil, err
	}
	created := &segment{path: path, file: file}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.segments = append(l.pool.segments, created)
	return created, nil
}

// allocateInActiveSegment returns the offset for a batch. If the batch is within the file, the next
// batch may start; otherwise the caller continues with finishExtension or writeToFullDisk.
func (l *Log) allocateInActiveSegment(size int64) (offset int64, isExtending bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset = l.pool.active.offset
	if offset+size > l.pool.active.size {
		return offset, true
	}
	l.finishPlacementLocked(size)
	return offset, false
}

func (l *Log) finishExtension(size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.metrics.extendedBytes.Add(float64(l.pool.growSegment(l.pool.active, l.pool.active.offset+size)))
	l.finishPlacementLocked(size)
}

func (l *Log) finishPlacementLocked(size int64) {
	l.pool.active.offset += size
	l.pool.allocatedBytes += size
	l.bursts.addBatch(size, l.lastStartTime)
	l.isPlacing = false
	if l.hasSubmittedRecordsLocked() {
		l.wakeWriterLocked(l.options.Runtime.Elapsed())
	}
}

// RequestRoll makes the next batch start a new segment, if there is space for one.
func (l *Log) RequestRoll() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.isRollRequested = true
}

// IsRollDue reports whether the active segment holds released bytes older than Options.EraseDelay.
// They are erased once it is no longer active.
func (l *Log) IsRollDue() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pool.active != nil && l.isErasureDueLocked(l.pool.active)
}

// ReleaseSegment recycles a segment. A record of a later segment must have been reported through
// Options.OnWritten. Until they are overwritten, Open can still recover the released records.
func (l *Log) ReleaseSegment(number uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if released := l.pool.numbered[number]; released != nil && released != l.pool.active {
		l.pool.releaseSegment(released, l.options.Runtime.Elapsed())
	}
}

// GetLargestFreeRange returns the size of the largest batch that needs no new disk space, with the
// reserve included.
func (l *Log) GetLargestFreeRange() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size := l.pool.getActiveFreeBytes()
	for _, spare := range l.pool.spares {
		size = max(size, spare.size)
	}
	return size
}

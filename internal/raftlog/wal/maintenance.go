package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	maintenanceInterval = time.Second
	// Zeros are written in small steps, so that a batch waits behind at most one.
	zeroStepSize     = 256 << 10
	zeroStepInterval = time.Millisecond
	// While the log has a spare, another is prepared at zeroRateFactor times the write rate.
	zeroRateFactor          = 2
	maximumZeroStepInterval = 8 * time.Millisecond
	// The surplus spares hold one second of writes, up to this many segments of the largest size.
	// They are replenished when half of that is used, so a load that varies a little creates no file.
	maximumSpareSegmentCount = 4
	// Spares that were not needed during a whole shrinkInterval are removed.
	shrinkInterval = time.Minute
	// The log leaves an eighth of the space that it could use to the node's other files, up to
	// maximumHeadroom. A flush needs those files before it can release any segment.
	maximumHeadroom = 1 << 30
)

var getZeroBuffer = sync.OnceValue(func() []byte { return disk.NewAlignedBuffer(zeroStepSize) })

// maintainer is the state of the task that updates the control file and creates, erases and removes
// segments, all off the commit path.
type maintainer struct {
	*Log
	confirmationTime time.Duration
	confirmedSegment uint64

	sampleTime     time.Duration
	sampledBytes   int64
	bytesPerSecond float64
	isReplenishing bool

	shrinkTime          time.Duration
	minimumSurplusBytes int64 // since shrinkTime
	removableBytes      int64
	// hasRemovedSpare limits the removals to one between two pauses, because discarding blocks delays syncs.
	hasRemovedSpare bool

	startTime, deactivationTime time.Duration
	minimumUsableBytes          int64 // since deactivationTime
	unneededBytes               int64 // the minimum of the previous deactivationInterval, less what was inactive since
}

func (l *Log) runMaintenance() error {
	now := l.options.Runtime.Elapsed()
	m := &maintainer{Log: l, sampleTime: now, shrinkTime: now, startTime: now, deactivationTime: now}
	for !l.isStopped() {
		madeProgress, err := m.runStep()
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("maintain WAL segments: %w", err)
		}
		if err != nil || !madeProgress {
			l.maintenanceSignal.Wait(context.Background(),
				min(maintenanceInterval, max(l.getEraseDelay()/2, zeroStepInterval)))
			m.hasRemovedSpare = false
		}
	}
	return nil
}

func (m *maintainer) runStep() (madeProgress bool, err error) {
	if err := m.confirmSyncedSequence(); err != nil {
		return false, err
	}
	if err := m.measureFreeDiskBytes(); err != nil {
		return false, err
	}
	// After ENOSPC, the removal of a spare below can make room.
	if isRenamed, err := m.renameSpare(); isRenamed || err != nil && !errors.Is(err, syscall.ENOSPC) {
		return isRenamed, err
	}
	erased, err := m.eraseStaleBytes()
	if err != nil {
		return false, err
	}
	newSegmentSize, removed := m.planPoolChange()
	switch {
	case newSegmentSize > 0:
		return true, m.prepareSegment(newSegmentSize)
	case removed != nil:
		m.hasRemovedSpare = true
		return erased, m.deleteSegment(removed)
	}
	return erased, nil
}

// confirmSyncedSequence updates the control file periodically and after each roll.
func (m *maintainer) confirmSyncedSequence() error {
	m.mutex.Lock()
	now, segmentNumber := m.options.Runtime.Elapsed(), m.pool.lastNumber
	m.mutex.Unlock()
	if segmentNumber == m.confirmedSegment && now-m.confirmationTime < maintenanceInterval/2 {
		return nil
	}
	m.confirmationTime, m.confirmedSegment = now, segmentNumber
	return m.updateControlFile(func() error { return m.control.storeSyncedSequence(m.SyncedSequence()) })
}

func (l *Log) measureFreeDiskBytes() error {
	freeBytes, err := l.options.FS.GetFreeBytes()
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	fileBytes := sumSizes(l.pool.segments)
	headroom := min((freeBytes+fileBytes)/8, maximumHeadroom)
	l.pool.freeDiskBytes, l.pool.isHeadroomLow = disk.AlignDown(max(0, freeBytes-headroom)), 2*freeBytes < headroom
	l.metrics.fileBytes.Set(float64(fileBytes))
	return nil
}

// planPoolChange returns the size of a segment to create, or a former spare to delete, or neither.
func (m *maintainer) planPoolChange() (newSegmentSize int64, removed *segment) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	pool, now := &m.pool, m.options.Runtime.Elapsed()
	if seconds := (now - m.sampleTime).Seconds(); seconds >= 0.05 {
		rate := float64(pool.allocatedBytes-m.sampledBytes) / seconds
		m.bytesPerSecond += (rate - m.bytesPerSecond) * (1 - math.Exp(-seconds))
		m.sampleTime, m.sampledBytes = now, pool.allocatedBytes
		m.writeRate.Store(int64(m.bytesPerSecond))
	}
	targetBytes := min(max(int64(m.bytesPerSecond), pool.smallestSize), maximumSpareSegmentCount*m.options.SegmentSize)
	surplusBytes := sumSizes(pool.getSurplusSpares())
	m.minimumSurplusBytes = min(m.minimumSurplusBytes, surplusBytes)
	if now-m.shrinkTime >= shrinkInterval {
		// The margin keeps a pool whose demand varies from alternately shrinking and growing.
		m.removableBytes = m.minimumSurplusBytes - 2*targetBytes - 2*int64(m.bytesPerSecond)
		m.shrinkTime, m.minimumSurplusBytes = now, surplusBytes
	}
	m.isReplenishing = 2*surplusBytes < targetBytes || m.isReplenishing && surplusBytes < targetBytes
	if !m.isReplenishing {
		return 0, m.takeRemovableSpareLocked()
	}
	m.removableBytes = 0
	size := max(disk.AlignUp(targetBytes/maximumSpareSegmentCount), pool.smallestSize)
	switch {
	case pool.freeDiskBytes >= 4*size: // spares do not take the last free space
		return size, nil
	case pool.freeDiskBytes >= pool.smallestSize && sumSizes(pool.spares) < pool.getReserveSize():
		return pool.smallestSize, nil
	}
	return 0, nil
}

// takeRemovableSpareLocked chooses the largest spare, so that an idle log returns to small segments.
func (m *maintainer) takeRemovableSpareLocked() *segment {
	if m.hasRemovedSpare {
		return nil
	}
	pool := &m.pool
	largest := slices.MaxFunc(pool.spares, func(a, b *segment) int { return cmp.Compare(a.size, b.size) })
	if m.removableBytes <= 0 && !pool.isHeadroomLow || sumSizes(pool.spares)-largest.size < pool.getReserveSize() {
		return nil
	}
	m.removableBytes -= largest.size
	m.minimumSurplusBytes -= largest.size
	pool.spares = removeSegment(pool.spares, largest)
	return largest
}

func (m *maintainer) prepareSegment(size int64) error {
	created, err := m.createSegment()
	if err != nil {
		return err
	}
	if err := m.writePacedZeros(created.file, 0, size, m.getPreparationInterval); err != nil {
		if errors.Is(err, syscall.ENOSPC) {
			return errors.Join(err, m.deleteSegment(created))
		}
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pool.growSegment(created, size)
	m.pool.spares = append([]*segment{created}, m.pool.spares...)
	return nil
}

func (m *maintainer) deleteSegment(removed *segment) error {
	m.mutex.Lock()
	m.pool.segments = removeSegment(m.pool.segments, removed)
	m.mutex.Unlock()
	if err := errors.Join(removed.file.Close(), m.options.FS.Remove(removed.path)); err != nil {
		return err
	}
	return m.options.FS.SyncDirectory(directoryName)
}

func (l *Log) isErasureDueLocked(candidate *segment) bool {
	return candidate.hasStaleBytes() && l.options.Runtime.Elapsed()-candidate.staleTime >= l.getEraseDelay()
}

// eraseStaleBytes overwrites the stale bytes of the inactive segment that has waited longest.
func (m *maintainer) eraseStaleBytes() (erased bool, err error) {
	m.mutex.Lock()
	var oldest *segment
	for _, candidate := range m.pool.segments {
		if candidate != m.pool.active && m.isErasureDueLocked(candidate) &&
			(oldest == nil || candidate.staleTime < oldest.staleTime) {
			oldest = candidate
		}
	}
	if oldest == nil {
		m.mutex.Unlock()
		return false, nil
	}
	start, end := oldest.offset, oldest.staleEnd
	oldest.isErasing = true
	m.mutex.Unlock()

	err = m.writeZeros(oldest.file, start, end)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldest.isErasing = false
	if err == nil {
		oldest.staleEnd = start // the bytes before start are stale if the segment was released meanwhile
	}
	return true, err
}

// getPreparationInterval returns the pause between the steps of a new spare.
func (m *maintainer) getPreparationInterval() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.pool.getSurplusSpares()) == 0 {
		return zeroStepInterval
	}
	interval := time.Duration(zeroStepSize / (zeroRateFactor * max(m.bytesPerSecond, 1)) * float64(time.Second))
	return min(max(interval, zeroStepInterval), maximumZeroStepInterval)
}

func (l *Log) writeZeros(file disk.File, start, end int64) error {
	return l.writePacedZeros(file, start, end, func() time.Duration { return zeroStepInterval })
}

func (l *Log) writePacedZeros(file disk.File, start, end int64, getInterval func() time.Duration) error {
	for offset := start; offset < end; offset += zeroStepSize {
		if offset > start {
			_ = sched.Sleep(context.Background(), l.options.Runtime, getInterval()) // the context is never canceled
		}
		if l.isStopped() {
			return ErrClosed
		}
		count, err := file.WriteAt(getZeroBuffer()[:min(zeroStepSize, end-offset)], offset)
		l.metrics.zeroedBytes.Add(float64(count))
		if err != nil {
			return err
		}
	}
	return file.Sync()
}

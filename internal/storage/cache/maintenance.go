package cache

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// The disk is shared with the WAL, so writes are small and paced: see journal/cache.md.
	diskWriteSize      = 256 << 10
	diskBytesPerSecond = 25_000_000
	// The rate rises to backlogBytesPerSecond with the number of segments that wait for a disk copy.
	// It covers a node's flushes and two compactions, whose output replaces cached objects.
	backlogBytesPerSecond = 150_000_000
	// minFreeSegments is the free space, in segments, that the disk tier leaves to other users.
	minFreeSegments   = 2048
	freeSpaceInterval = 5 * time.Second
	// diskSuspension is the time for which the disk tier stays empty after an error or low free space.
	diskSuspension = time.Minute
	// maxEraseDelay is the time for which a stale slot waits for reuse before it is zeroed.
	maxEraseDelay = 10 * time.Second
)

// maintainer is the state of the background task, which alone writes, creates and removes files.
type maintainer struct {
	*Cache
	buffer             []byte
	lastFileNumber     int
	resumeTime         time.Duration
	freeSpaceCheckTime time.Duration
	mustRemoveFiles    bool
}

// runMaintenance expires segments, copies segments to disk and erases stale slots, until Close.
func (c *Cache) runMaintenance() error {
	m := &maintainer{Cache: c}
	for c.ctx.Err() == nil {
		m.expireSegments()
		m.publishErasedUntil(c.options.Runtime.Elapsed())
		hasProgress, err := m.runDiskStep()
		if err != nil && c.ctx.Err() == nil {
			c.options.Logger.Warn("suspended the disk cache", "duration", diskSuspension, "error", err)
			c.metrics.diskErrors.Inc()
			m.resumeTime = c.options.Runtime.Elapsed() + diskSuspension
			m.mustRemoveFiles = m.removeFiles() != nil
		}
		if !hasProgress {
			m.publishErasedUntil(math.MaxInt64)
			c.maintenanceSignal.Wait(c.ctx, m.getIdleTimeout())
		}
	}
	if c.slots.capacity == 0 {
		return nil
	}
	return m.removeFiles()
}

// SetMaxAge replaces Options.MaxAge, also for the bytes that are already cached.
func (c *Cache) SetMaxAge(maxAge time.Duration) {
	c.maxAge.Store(int64(maxAge))
	c.maintenanceSignal.Notify()
}

func (c *Cache) getMaxAge() time.Duration { return time.Duration(c.maxAge.Load()) }

// getExpiryAge leaves a quarter of MaxAge for the erasure on disk.
func (m *maintainer) getExpiryAge() time.Duration { return m.getMaxAge() - m.getMaxAge()/4 }

func (m *maintainer) getEraseDelay() time.Duration {
	if m.getMaxAge() == 0 {
		return maxEraseDelay
	}
	return min(m.getMaxAge()/16, maxEraseDelay)
}

func (m *maintainer) getIdleTimeout() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.options.Runtime.Elapsed()
	var deadlines []time.Duration
	if len(m.segments) > 0 && m.getMaxAge() > 0 {
		deadlines = append(deadlines, m.segments[0].creationTime+m.getExpiryAge())
	}
	if len(m.slots.stale) > 0 {
		deadlines = append(deadlines, m.slots.stale[0].releaseTime+m.getEraseDelay())
	}
	if len(m.slots.files) > 0 || m.mustRemoveFiles {
		deadlines = append(deadlines, now+freeSpaceInterval)
	}
	if len(deadlines) == 0 {
		return sched.NoTimeout
	}
	return max(slices.Min(deadlines)-now, time.Millisecond)
}

func (m *maintainer) expireSegments() {
	for isExpired := m.getMaxAge() > 0; isExpired; {
		m.mutex.Lock()
		isExpired = len(m.segments) > 0 && m.options.Runtime.Elapsed()-m.segments[0].creationTime >= m.getExpiryAge()
		if isExpired {
			m.removeSegmentLocked(m.segments[0])
		}
		m.mutex.Unlock()
	}
}

// runDiskStep writes or erases one slot, and reports whether there was one.
func (m *maintainer) runDiskStep() (bool, error) {
	if m.mustRemoveFiles {
		m.mustRemoveFiles = m.removeFiles() != nil
	}
	now := m.options.Runtime.Elapsed()
	if m.slots.capacity == 0 || now < m.resumeTime || m.mustRemoveFiles {
		return false, nil
	}
	m.mutex.Lock()
	unwritten, bytesPerSecond := m.findUnwrittenSegmentLocked()
	isErasureDue := len(m.slots.stale) > 0 && now-m.slots.stale[0].releaseTime >= m.getEraseDelay()
	isDiskUsed := unwritten != nil || len(m.slots.files) > 0
	m.mutex.Unlock()
	if m.options.IsDiskBusy != nil && m.options.IsDiskBusy() {
		unwritten = nil
	}
	if isDiskUsed && now >= m.freeSpaceCheckTime {
		m.freeSpaceCheckTime = now + freeSpaceInterval
		if err := m.checkFreeSpace(); err != nil {
			return false, err
		}
	}
	switch {
	case unwritten != nil:
		return true, m.writeSegment(unwritten, bytesPerSecond)
	case isErasureDue:
		return true, m.eraseStaleSlot()
	}
	return false, nil
}

func (m *maintainer) checkFreeSpace() error {
	freeBytes, err := m.options.FS.GetFreeBytes()
	if minimum := int64(m.segmentSize) * minFreeSegments; err == nil && freeBytes < minimum {
		return fmt.Errorf("free space is %d bytes, below the minimum of %d", freeBytes, minimum)
	}
	return err
}

// findUnwrittenSegmentLocked returns a segment without a disk copy, or nil, and the rate at which to
// write it. It ignores the newest half of the memory tier, so that a cache that fits there never writes.
// Of the rest it takes the oldest, but the oldest eighth of memory comes last: under a high insertion
// rate those segments are recycled before their write completes. Full segments of
// LowPriority are candidates in the newest half too, unless the cache fits there.
func (c *Cache) findUnwrittenSegmentLocked() (unwritten *segment, bytesPerSecond int) {
	candidateCount := max(len(c.memorySegments)-max(c.maxMemorySegments/2, 1), 0)
	expiringCount := max(c.maxMemorySegments/8, 1) - (c.maxMemorySegments - len(c.memorySegments))
	unwrittenCount := 0
	for index, candidate := range slices.Backward(c.memorySegments) {
		isDemoted := candidate.priority == LowPriority && candidate != c.activeSegments[LowPriority]
		if candidate.slot == nil && (index < candidateCount || isDemoted && candidateCount > 0) {
			if unwrittenCount++; unwritten == nil || index >= expiringCount {
				unwritten = candidate
			}
		}
	}
	urgentCount := max(c.maxMemorySegments/8, 1)
	return unwritten, max(diskBytesPerSecond, backlogBytesPerSecond/urgentCount*min(unwrittenCount-1, urgentCount))
}

func (m *maintainer) writeSegment(source *segment, bytesPerSecond int) error {
	if m.buffer == nil {
		m.buffer = disk.NewAlignedBuffer(m.segmentSize)
	}
	m.mutex.Lock()
	if source.buffer == nil {
		m.mutex.Unlock()
		return nil
	}
	copy(m.buffer, source.buffer.Data)
	eraseCount := source.eraseCount
	m.deactivateSegmentLocked(source)
	m.mutex.Unlock()
	destination, err := m.allocateSlot()
	if err != nil {
		return err
	}
	destination.checksums = computeChecksums(m.buffer)
	if err := m.writeSlot(destination, bytesPerSecond); err != nil {
		return err
	}
	clear(m.buffer)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if source.eraseCount != eraseCount {
		m.slots.release(destination, m.options.Runtime.Elapsed())
		return nil
	}
	source.slot = destination
	if source.priority == LowPriority {
		m.releaseBufferLocked(source)
	}
	m.metrics.diskBytes.Add(float64(m.segmentSize))
	return nil
}

// allocateSlot returns a free slot, a new slot, or the slot of the oldest segment on disk.
func (m *maintainer) allocateSlot() (*slot, error) {
	m.mutex.Lock()
	free := m.slots.allocate()
	if free == nil && !m.slots.canGrow() {
		m.removeDiskCopyLocked(m.segments[slices.IndexFunc(m.segments, func(s *segment) bool { return s.slot != nil })])
		free = m.slots.allocate()
	}
	files := m.slots.files
	m.mutex.Unlock()
	if free != nil {
		return free, nil
	}
	if len(files) == 0 || files[len(files)-1].slotCount == slotsPerFile {
		created, err := m.createFile()
		if err != nil {
			return nil, err
		}
		files = append(files, created)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.slots.files = files
	last := files[len(files)-1]
	last.slotCount++
	last.usedCount++
	return &slot{file: last, index: last.slotCount - 1}, nil
}

func (m *maintainer) createFile() (*slotFile, error) {
	if err := m.options.FS.MakeDirectory(directoryName); err != nil {
		return nil, err
	}
	m.lastFileNumber++
	name := fmt.Sprintf("%s/%08d", directoryName, m.lastFileNumber)
	file, err := m.options.FS.Open(name, disk.Create|disk.Direct)
	return &slotFile{name: name, file: file}, err
}

// writeSlot writes m.buffer at no more than bytesPerSecond.
func (m *maintainer) writeSlot(destination *slot, bytesPerSecond int) error {
	offset := int64(destination.index * m.segmentSize)
	for chunk := range slices.Chunk(m.buffer, diskWriteSize) {
		startTime := m.options.Runtime.Elapsed()
		if _, err := destination.file.file.WriteAt(chunk, offset); err != nil {
			return fmt.Errorf("write %s at offset %d: %w", destination.file.name, offset, err)
		}
		offset += int64(len(chunk))
		m.metrics.diskWrittenBytes.Add(float64(len(chunk)))
		// A slow write shows a busy disk, which then stays free for at least as long.
		writeDuration := m.options.Runtime.Elapsed() - startTime
		interval := time.Duration(len(chunk)) * time.Second / time.Duration(bytesPerSecond)
		if err := sched.Sleep(m.ctx, m.options.Runtime, max(interval-writeDuration, writeDuration)); err != nil {
			return err
		}
	}
	return nil
}

// eraseStaleSlot zeroes the oldest stale slot, or removes its file if nothing else uses the file.
func (m *maintainer) eraseStaleSlot() error {
	m.mutex.Lock()
	if file := m.slots.stale[0].file; file.usedCount == 0 {
		m.slots.removeFile(file)
		m.mutex.Unlock()
		return errors.Join(file.file.Close(), m.options.FS.Remove(file.name))
	}
	destination := m.slots.allocate()
	m.mutex.Unlock()
	clear(m.buffer)
	if err := m.writeSlot(destination, diskBytesPerSecond); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.slots.releaseErased(destination)
	return nil
}

// removeFiles empties the disk tier.
func (m *maintainer) removeFiles() error {
	m.mutex.Lock()
	for _, candidate := range slices.Backward(slices.Clone(m.segments)) {
		m.removeDiskCopyLocked(candidate)
	}
	files := m.slots.files
	m.slots.files, m.slots.stale, m.slots.erased = nil, nil, nil
	m.mutex.Unlock()
	for _, file := range files {
		_ = file.file.Close() // The content is discarded.
	}
	return removeDirectory(m.options.FS)
}

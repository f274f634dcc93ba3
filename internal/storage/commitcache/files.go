package commitcache

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/pacing"
)

const (
	// ioSize bounds a write, so that a sync of the WAL never waits behind a large one. See journal/cache.md.
	ioSize = 128 << 10
	// The cache grows while the free space exceeds freeSpaceFactor times its size. It therefore takes a quarter
	// of the space that nothing else uses, and leaves the rest to the buffer.
	freeSpaceFactor = 3
	// The cache shrinks while the free space is less than its size or than minFreeFileCount files, so a growing
	// buffer eventually gets all of it.
	minFreeFileCount = 32
)

var (
	errNoSpace  = errors.New("the disk has no space for the cache")
	readBuffers = sync.Pool{New: func() any { return new(disk.NewAlignedBuffer(ioSize)) }}
)

// file is one use of a file on the disk. Cache.mutex guards oldestWriteAt, and Cache.fileLock the other changes.
type file struct {
	name     string
	sequence uint64
	// handle is nil for a file that only awaits its removal.
	handle   disk.File
	isClosed atomic.Bool
	// startedAt is the monotonic time at which this use began. oldestWriteAt is that of the oldest byte, which
	// belongs to the previous use until all its staleSize bytes are overwritten.
	startedAt, oldestWriteAt time.Duration
	writeOffset, staleSize   int64
}

func (f *file) getPosition(offset int64) uint64 { return f.sequence<<offsetBitCount + uint64(offset) }

func (f *file) close() {
	if !f.isClosed.Swap(true) && f.handle != nil {
		_ = f.handle.Close() // Checksums detect a lost write.
	}
}

// readRange returns a copy of bytes that need not be aligned.
func (f *file) readRange(offset, length int64) ([]byte, error) {
	skippedSize := offset % disk.BlockSize
	pooled := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(pooled)
	blocks, size := *pooled, int(roundUpToBlock(skippedSize+length))
	if size > len(blocks) {
		blocks = disk.NewAlignedBuffer(size)
	}
	if readSize, err := f.handle.ReadAt(blocks[:size], offset-skippedSize); readSize < size {
		return nil, fmt.Errorf("read %d bytes of %s at offset %d: %w", length, f.name, offset, err)
	}
	return slices.Clone(blocks[skippedSize:][:length]), nil
}

func (f *file) writeBlocks(blocks []byte, offset int64, pacer *pacing.Pacer) error {
	for chunk := range slices.Chunk(blocks, ioSize) {
		if _, err := f.handle.WriteAt(chunk, offset); err != nil {
			return fmt.Errorf("write %s at offset %d: %w", f.name, offset, err)
		}
		offset += int64(len(chunk))
		pacer.CountBytes(len(chunk))
	}
	return nil
}

// findFileLocked returns the file that contains position, or nil.
func (c *Cache) findFileLocked(position uint64) *file {
	compareSequence := func(f *file, sequence uint64) int { return cmp.Compare(f.sequence, sequence) }
	index, isFound := slices.BinarySearchFunc(c.files, position>>offsetBitCount, compareSequence)
	if !isFound {
		return nil
	}
	return c.files[index]
}

// updateFiles removes one file from the list and adds another. Either may be nil.
func (c *Cache) updateFiles(removed, added *file) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files = slices.DeleteFunc(c.files, func(f *file) bool { return f == removed })
	if added != nil {
		c.files, c.lastSequence = append(c.files, added), added.sequence
	}
	c.index.minPosition = (c.lastSequence + 1) << offsetBitCount
	if len(c.files) > 0 {
		c.index.minPosition = c.files[0].getPosition(0)
	}
	c.index.evictSessions()
	c.metrics.size.Set(float64(int64(len(c.files)) * c.fileSize))
}

// The caller of each method below holds fileLock.

// prepareActiveFile ensures that the active file has space for a batch of size bytes, and for a final header.
func (c *Cache) prepareActiveFile(size int64, pacer *pacing.Pacer) error {
	if full := c.active; full != nil {
		// A file expires as a whole, so it must not collect commits for long.
		isRecent := c.options.Runtime.Elapsed()-full.startedAt < c.GetMaxAge()/minFileCount
		if isRecent && full.writeOffset+size+disk.BlockSize <= c.fileSize {
			return nil
		}
		c.active = nil
		if err := c.finishFile(full, pacer); err != nil {
			return err
		}
	}
	freeSize, err := c.options.FS.GetFreeBytes()
	switch {
	case err != nil:
		return err
	case c.mayGrow(freeSize):
		return c.startFile(nil)
	case len(c.files) == 0:
		return errNoSpace
	}
	// Reuse needs no allocation and no discarding of blocks, which both delay syncs of the WAL. A file that is
	// close to its expiry is replaced instead, because the new commits would expire with it.
	oldest := c.files[0]
	if oldest.handle != nil && c.options.Runtime.Elapsed()-oldest.oldestWriteAt < c.GetMaxAge()/2 {
		return c.startFile(oldest)
	}
	if err := c.removeFile(oldest); err != nil {
		return err
	}
	return c.startFile(nil)
}

// mayGrow reports whether another file fits Options.MaxSize and the free space.
func (c *Cache) mayGrow(freeSize int64) bool {
	size := c.GetSize() + c.fileSize
	return size <= c.options.MaxSize && freeSize-c.fileSize >= max(freeSpaceFactor*size, minFreeFileCount*c.fileSize)
}

// startFile makes a new file the active one, or reused unless that is nil.
func (c *Cache) startFile(reused *file) (err error) {
	now, sequence := c.options.Runtime.Elapsed(), c.lastSequence+1
	name := fmt.Sprintf("%s/%0*d", directoryName, fileNameLength, sequence)
	started := &file{name: name, sequence: sequence, startedAt: now, oldestWriteAt: now}
	if reused == nil {
		if err := c.options.FS.MakeDirectory(directoryName); err != nil {
			return err
		}
		started.handle, err = c.options.FS.Open(name, disk.Create|disk.Direct)
	} else {
		started.handle, started.oldestWriteAt = reused.handle, reused.oldestWriteAt
		started.staleSize, err = reused.handle.GetSize()
		if err == nil {
			err = c.options.FS.Rename(reused.name, name)
		}
		if err != nil {
			return errors.Join(err, c.removeFile(reused))
		}
	}
	if err != nil {
		return err
	}
	c.active = started
	c.updateFiles(reused, started)
	c.maintenanceSignal.Notify()
	return c.syncDirectory()
}

// finishFile makes a file durable. It first overwrites what is left of a previous use, and then records that the
// file is younger.
func (c *Cache) finishFile(finished *file, pacer *pacing.Pacer) error {
	zeros := disk.NewAlignedBuffer(min(ioSize, c.batchSize))
	for offset := finished.writeOffset; offset < finished.staleSize; offset += int64(len(zeros)) {
		size := min(int64(len(zeros)), roundUpToBlock(finished.staleSize-offset))
		if err := finished.writeBlocks(zeros[:size], offset, pacer); err != nil {
			return err
		}
	}
	if err := finished.handle.Sync(); err != nil || finished.staleSize == 0 {
		return err
	}
	c.mutex.Lock()
	finished.oldestWriteAt = finished.startedAt
	c.mutex.Unlock()
	return c.writeHeader(finished, batchHeader{}, nil)
}

// removeFile keeps a file in the list until its removal is durable, so that GetErasedUntil counts it.
func (c *Cache) removeFile(removed *file) error {
	if c.active == removed {
		c.active = nil
	}
	removed.close() // The space of an open file is freed later, and the caller would remove more files for it.
	if err := c.options.FS.Remove(removed.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", removed.name, err)
	}
	if err := c.syncDirectory(); err != nil {
		return err
	}
	c.updateFiles(removed, nil)
	return nil
}

// syncDirectory accepts that an operator has deleted the directory.
func (c *Cache) syncDirectory() error {
	err := c.options.FS.SyncDirectory(directoryName)
	if errors.Is(err, fs.ErrNotExist) {
		return c.options.FS.SyncDirectory(".")
	}
	return err
}

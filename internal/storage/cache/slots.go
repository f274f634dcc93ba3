package cache

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

const (
	directoryName = "cache"
	slotsPerFile  = 64
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	readBuffers     = sync.Pool{New: func() any { return new(disk.NewAlignedBuffer(maxSegmentSize)) }}
)

// slotFile is a file of up to slotsPerFile segments.
type slotFile struct {
	name      string
	file      disk.File
	slotCount int // slots that were ever allocated
	usedCount int // slots that are allocated now
}

// slot is one use of a segment-sized region of a file. It is immutable once a segment refers to it.
type slot struct {
	file      *slotFile
	index     int
	checksums []uint32 // CRC-32C of each block
}

type staleSlot struct {
	*slot
	releaseTime time.Duration
}

// slotAllocator tracks the regions of the disk tier. It does no I/O.
type slotAllocator struct {
	capacity int
	files    []*slotFile
	stale    []staleSlot // free, and still holding old bytes; oldest first
	erased   []*slot     // free and zeroed
}

// allocate returns a free slot or nil. It prefers a stale one, because reuse erases it at no cost.
func (a *slotAllocator) allocate() *slot {
	var free *slot
	switch {
	case len(a.stale) > 0:
		free, a.stale = a.stale[0].slot, a.stale[1:]
	case len(a.erased) > 0:
		free, a.erased = a.erased[0], a.erased[1:]
	default:
		return nil
	}
	free.file.usedCount++
	return &slot{file: free.file, index: free.index}
}

func (a *slotAllocator) release(released *slot, now time.Duration) {
	released.file.usedCount--
	a.stale = append(a.stale, staleSlot{released, now})
}

func (a *slotAllocator) releaseErased(released *slot) {
	released.file.usedCount--
	a.erased = append(a.erased, released)
}

func (a *slotAllocator) canGrow() bool {
	slotCount := 0
	for _, file := range a.files {
		slotCount += file.slotCount
	}
	return slotCount < a.capacity
}

// removeFile forgets file, which has no allocated slot.
func (a *slotAllocator) removeFile(file *slotFile) {
	a.files = slices.DeleteFunc(a.files, func(other *slotFile) bool { return other == file })
	a.stale = slices.DeleteFunc(a.stale, func(free staleSlot) bool { return free.file == file })
	a.erased = slices.DeleteFunc(a.erased, func(free *slot) bool { return free.file == file })
}

func removeDirectory(filesystem disk.FS) error {
	if err := filesystem.Remove(directoryName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the cache directory: %w", err)
	}
	return nil
}

// diskRead fills destination from segmentOffset of a segment's disk copy.
type diskRead struct {
	segment       *segment
	slot          *slot
	segmentOffset int
	destination   []byte
}

// readDisk reports whether every read gave verified bytes. It removes a damaged segment.
func (c *Cache) readDisk(reads []diskRead) bool {
	for _, read := range reads {
		err := c.readSlot(read)
		c.mutex.Lock()
		isCurrent := read.segment.slot == read.slot // Otherwise the slot may have been rewritten during the read.
		if isCurrent && err != nil {
			c.metrics.diskErrors.Inc()
			c.removeDiskCopyLocked(read.segment)
		}
		c.mutex.Unlock()
		if isCurrent && err != nil {
			c.options.Logger.Warn("discarded a damaged cache segment", "file", read.slot.file.name, "error", err)
		}
		if !isCurrent || err != nil {
			return false
		}
	}
	if len(reads) > 0 {
		c.metrics.diskReads.Inc()
	}
	return true
}

func (c *Cache) readSlot(read diskRead) error {
	firstBlock := read.segmentOffset / disk.BlockSize
	endBlock := (read.segmentOffset + len(read.destination) + disk.BlockSize - 1) / disk.BlockSize
	pooled := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(pooled)
	blocks := (*pooled)[:(endBlock-firstBlock)*disk.BlockSize]
	fileOffset := int64(read.slot.index*c.segmentSize + firstBlock*disk.BlockSize)
	if size, err := read.slot.file.file.ReadAt(blocks, fileOffset); size < len(blocks) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(blocks), fileOffset, err)
	}
	if !slices.Equal(computeChecksums(blocks), read.slot.checksums[firstBlock:endBlock]) {
		return fmt.Errorf("checksum mismatch in %d bytes at offset %d", len(blocks), fileOffset)
	}
	copy(read.destination, blocks[read.segmentOffset%disk.BlockSize:])
	return nil
}

func computeChecksums(blocks []byte) []uint32 {
	checksums := make([]uint32, 0, len(blocks)/disk.BlockSize)
	for block := range slices.Chunk(blocks, disk.BlockSize) {
		checksums = append(checksums, crc32.Checksum(block, castagnoliTable))
	}
	return checksums
}

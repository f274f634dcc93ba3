package wal

import (
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

const (
	smallestSegmentSize = 512 << 10
	// The reserve is as large as this many segments of the smallest size.
	reserveSegmentCount = 4
)

// segment is one file. Its name is unrelated to its number, so reuse needs no directory update.
type segment struct {
	path   string
	file   disk.File
	size   int64  // a multiple of the block size
	number uint64 // 0 while the segment is spare
	offset int64  // the end of the batches

	// The bytes in [offset, staleEnd) are left from earlier uses, and are garbage since staleTime.
	staleEnd   int64
	staleTime  time.Duration
	isErasing  bool // the maintenance task is writing to it, so it cannot take records
	isInactive bool // recovery may skip its file, so it cannot take records
}

func (s *segment) hasStaleBytes() bool { return s.offset < s.staleEnd }

func (s *segment) markStale(end int64, now time.Duration) {
	if !s.hasStaleBytes() {
		s.staleTime = now
	}
	s.staleEnd = max(s.staleEnd, end)
}

// segmentPool is the bookkeeping of all segment files. It performs no I/O.
type segmentPool struct {
	smallestSize int64
	segments     []*segment
	numbered     map[uint64]*segment
	spares       []*segment // in order of release
	active       *segment
	lastNumber   uint64
	lastFileID   uint64

	freeDiskBytes   int64 // as last measured, minus the headroom for other files and later growth
	isHeadroomLow   bool
	allocatedBytes  int64 // cumulative size of the batches
	isRollRequested bool
	// isReactivationRequested is true while a batch on a full disk waits for an inactive spare.
	isReactivationRequested bool
}

func newSegmentPool(segmentSize int64) segmentPool {
	return segmentPool{smallestSize: min(smallestSegmentSize, segmentSize), numbered: map[uint64]*segment{}}
}

func (p *segmentPool) getReserveSize() int64 { return reserveSegmentCount * p.smallestSize }

func (p *segmentPool) getActiveFreeBytes() int64 {
	if p.active == nil {
		return 0
	}
	return max(0, p.active.size-p.active.offset)
}

func sumSizes(segments []*segment) (total int64) {
	for _, segment := range segments {
		total += segment.size
	}
	return total
}

// getSurplusSpares returns the spares without the most recently released ones, which form the reserve.
func (p *segmentPool) getSurplusSpares() []*segment {
	count := len(p.spares)
	for reserved := int64(0); count > 0 && reserved < p.getReserveSize(); reserved += p.spares[count].size {
		count--
	}
	return p.spares[:count]
}

// findSpare returns the first of candidates with at least size bytes, or nil.
func findSpare(candidates []*segment, size int64) *segment {
	for _, candidate := range candidates {
		if candidate.size >= size && !candidate.isErasing && !candidate.isInactive {
			return candidate
		}
	}
	return nil
}

func removeSegment(segments []*segment, removed *segment) []*segment {
	return slices.DeleteFunc(segments, func(other *segment) bool { return other == removed })
}

func (p *segmentPool) activateSegment(next *segment) {
	p.spares = removeSegment(p.spares, next)
	p.lastNumber++
	next.number = p.lastNumber
	p.numbered[next.number] = next
	p.active, p.isRollRequested = next, false
}

func (p *segmentPool) releaseSegment(released *segment, now time.Duration) {
	delete(p.numbered, released.number)
	released.markStale(min(released.offset, released.size), now) // a torn record can end beyond the file
	released.number, released.offset = 0, 0
	p.spares = append(p.spares, released)
}

func (p *segmentPool) growSegment(grown *segment, size int64) (addedBytes int64) {
	addedBytes = max(0, size-grown.size)
	grown.size += addedBytes
	p.freeDiskBytes = max(0, p.freeDiskBytes-addedBytes)
	return addedBytes
}

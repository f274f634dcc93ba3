package logstore

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

const (
	// A segment that is less than half live is emptied after sparseSegmentAge. A group that flushes
	// normally has discarded its entries by then.
	sparseSegmentAge = 30 * time.Second
	// Copies share batches with commits, so they are written in small, paced steps.
	copyStepSize     = 256 << 10
	copyStepInterval = 2 * time.Millisecond
)

func (s *Store) startCopyLocked(now time.Duration) {
	if s.isCopying || s.findCopySourceLocked(now) == nil {
		return
	}
	s.isCopying = true
	s.tasks.Go(func() error {
		for source := s.chooseCopySource(); source != nil; source = s.chooseCopySource() {
			if !s.copySegment(source) {
				s.mutex.Lock()
				s.isCopying = false
				s.mutex.Unlock()
				break
			}
		}
		return nil
	})
}

// chooseCopySource returns the next segment to empty, or clears isCopying.
func (s *Store) chooseCopySource() *segmentUsage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source := s.findCopySourceLocked(s.options.Runtime.Elapsed())
	s.isCopying = source != nil
	return source
}

// findCopySourceLocked prefers segments that must be erased. On a full disk it chooses only one whose
// entries fill at most half of an existing segment.
func (s *Store) findCopySourceLocked(now time.Duration) (source *segmentUsage) {
	writableBytes := max(s.log.GetWritableBytes(), s.log.GetLargestFreeRange()/2)
	for _, usage := range s.segments[:len(s.segments)-1] {
		switch {
		case usage.liveBytes == 0 || usage.liveBytes > writableBytes:
		case s.isErasureDue(usage.garbage, now):
			return usage
		case source == nil && 2*usage.liveBytes < usage.usedBytes && now-usage.lastWriteTime >= sparseSegmentAge:
			source = usage
		}
	}
	return source
}

// needsRollForSpaceLocked reports whether a full disk has no reclaimable space outside the active segment.
// Leaders send no entries to such a node, so no append would end that segment.
func (s *Store) needsRollForSpaceLocked(now time.Duration) bool {
	isSparse := len(s.segments) == 1 && 8*s.segments[0].liveBytes < s.segments[0].usedBytes
	return isSparse && now-s.lastRollTime >= sparseSegmentAge && s.log.GetWritableBytes() <= 0
}

// copySegment appends a copy of each entry in source. It returns false if the store has stopped.
func (s *Store) copySegment(source *segmentUsage) bool {
	for _, group := range s.Groups() {
		for nextIndex := uint64(0); ; {
			indexes, locations, isOpen := s.planCopyStep(source, group, nextIndex)
			if !isOpen {
				return false
			}
			if len(indexes) == 0 {
				break
			}
			data, err := s.log.Read(locations)
			if areAllLive := s.appendCopies(group, indexes, locations, data); err != nil && areAllLive {
				s.log.Fail(err)
			}
			if s.log.WaitUntilSynced() != nil {
				return false
			}
			nextIndex = indexes[len(indexes)-1] + 1
			_ = sched.Sleep(context.Background(), s.options.Runtime, copyStepInterval) // the context is never canceled
		}
	}
	return true
}

func (s *Store) planCopyStep(
	source *segmentUsage, group *Group, firstIndex uint64,
) (indexes []uint64, locations []wal.Location, isOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bounds := source.indexRanges[group]
	if bounds == nil {
		return nil, nil, s.isOpen
	}
	var size int64
	firstIndex = max(firstIndex, bounds.first, group.image.getBaseIndex()+1)
	for index := firstIndex; index <= bounds.last && size < copyStepSize; index++ {
		if entry := group.findEntryLocked(index); entry != nil && entry.segment == source {
			indexes, locations = append(indexes, index), append(locations, entry.getLocation())
			size += entry.getLocation().GetSize()
		}
	}
	return indexes, locations, s.isOpen
}

// appendCopies skips the entries that were discarded during the read, and reports whether none was.
// data is nil if the read failed.
func (s *Store) appendCopies(
	group *Group, indexes []uint64, locations []wal.Location, data [][]byte,
) (areAllLive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	areAllLive = true
	for offset, index := range indexes {
		entry := group.findEntryLocked(index)
		if entry == nil || entry.segment == nil || entry.getLocation() != locations[offset] {
			areAllLive = false
		} else if data != nil {
			record := label{
				kind: kindEntryCopy, entryType: entry.entryType, index: index, term: group.image.getTerm(index),
			}
			entry.sequence = s.stageRecordLocked(group.completeLabel(record), data[offset])
			s.copiedBytes.Add(float64(entry.dataLength))
		}
	}
	s.appendStagedLocked()
	return areAllLive
}

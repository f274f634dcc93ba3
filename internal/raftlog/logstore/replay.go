package logstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/logstorepb"
	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

// replay rebuilds the state from the newest intact image and the records after it, which must be
// complete. It then finds an intact record for every entry that is still in a log. Damage elsewhere
// affects nothing that is needed.
func (s *Store) replay(recovery *wal.Recovery) error {
	s.lastSequence = recovery.LastSequence
	headers := recovery.Headers
	imageIndex := findNewestImage(headers)
	if recovery.LastSequence > 0 {
		if imageIndex < 0 {
			return fmt.Errorf("%w: no intact store image up to sequence %d", ErrCorrupt, recovery.LastSequence)
		}
		s.imageSequence = headers[imageIndex].Sequence
		if err := s.replayRecords(headers[imageIndex:], recovery.LastSequence); err != nil {
			return err
		}
	}
	if err := s.locateEntries(recovery); err != nil || imageIndex < 0 {
		return err
	}
	s.releaseFormerSpares(headers[imageIndex].Location.SegmentNumber)
	return nil
}

// findNewestImage returns the index of the newest intact store image, or -1.
func findNewestImage(headers []wal.Header) int {
	imageIndex := len(headers) - 1
	for imageIndex >= 0 &&
		(decodeLabel(&headers[imageIndex].Label).kind != kindStoreImage || headers[imageIndex].IsDamaged) {
		imageIndex--
	}
	return imageIndex
}

// releaseFormerSpares restores the reserve before the first write: recovery cannot tell a spare with
// old records from a segment.
func (s *Store) releaseFormerSpares(imageSegmentNumber uint64) {
	s.segments = slices.DeleteFunc(s.segments, func(usage *segmentUsage) bool {
		isUnneeded := usage.number < imageSegmentNumber && usage.liveBytes == 0
		if isUnneeded {
			s.log.ReleaseSegment(usage.number)
		}
		return isUnneeded
	})
}

func (s *Store) replayRecords(headers []wal.Header, lastSequence uint64) error {
	if missingCount := lastSequence - headers[0].Sequence + 1 - uint64(len(headers)); missingCount > 0 {
		return fmt.Errorf("%w: %d synced records in sequences [%d, %d] are missing",
			ErrCorrupt, missingCount, headers[0].Sequence, lastSequence)
	}
	// The records are read in groups, because a node can have written thousands of small ones.
	for chunk := range slices.Chunk(headers, 1024) {
		var locations []wal.Location
		for index := range chunk {
			if isDataReplayed(&chunk[index]) {
				locations = append(locations, chunk[index].Location)
			}
		}
		stored, err := s.log.Read(locations)
		if err != nil {
			return err
		}
		for index := range chunk {
			header := &chunk[index]
			var data []byte
			if isDataReplayed(header) {
				data, stored = slices.Clone(stored[0]), stored[1:]
			}
			if err := s.replayRecord(decodeLabel(&header.Label), data); err != nil {
				return fmt.Errorf("%w: record %d in segment %d at offset %d: %w",
					ErrCorrupt, header.Sequence, header.Location.SegmentNumber, header.Location.Offset, err)
			}
		}
	}
	return nil
}

func isDataReplayed(header *wal.Header) bool {
	return header.Location.DataLength > 0 && !decodeLabel(&header.Label).holdsEntry()
}

func (s *Store) replayRecord(record label, data []byte) error {
	switch record.kind {
	case kindStoreImage:
		image := &logstorepb.StoreImage{}
		if err := image.UnmarshalVT(data); err != nil {
			return err
		}
		s.boots = image.Boots
		for _, pair := range image.Metadata {
			s.applyMetadata(pair)
		}
		for _, group := range image.Groups {
			s.addGroup(group)
		}
	case kindStoreMetadata:
		pair := &logstorepb.StoreMetadata{}
		if err := pair.UnmarshalVT(data); err != nil {
			return err
		}
		if string(pair.Key) == bootKey {
			return s.replayBoot(pair.Value)
		}
		s.applyMetadata(pair)
	case kindCreateGroup:
		image := &logstorepb.GroupImage{}
		if err := image.UnmarshalVT(data); err != nil {
			return err
		}
		s.addGroup(image)
	case kindEntryCopy:
	case kindDeleteGroup:
		delete(s.groups, record.groupID)
	default:
		group := s.findGroupLocked(record)
		if group == nil {
			return errors.New("its group does not exist")
		}
		return group.image.applyRecord(record, data)
	}
	return nil
}

func (s *Store) replayBoot(data []byte) error {
	boot := &logstorepb.StoreBoot{}
	if err := boot.UnmarshalVT(data); err != nil {
		return err
	}
	s.addBoot(boot)
	return nil
}

func (s *Store) findGroupLocked(record label) *Group {
	if group := s.groups[record.groupID]; group != nil && group.image.Incarnation == record.incarnation {
		return group
	}
	return nil
}

func (s *Store) locateEntries(recovery *wal.Recovery) error {
	if err := s.locateIntactEntries(recovery, uint64(len(recovery.Headers))); err != nil {
		return err
	}
	for _, group := range s.listGroupsLocked() {
		offset := slices.IndexFunc(group.entries, func(entry storedEntry) bool { return entry.segment == nil })
		if offset >= 0 {
			return fmt.Errorf("%w: entry %d of group %d is damaged or missing",
				ErrCorrupt, group.image.getBaseIndex()+1+uint64(offset), group.ID())
		}
	}
	return nil
}

// locateIntactEntries leaves the other entries without a segment. remainingCount bounds the number of all entries.
func (s *Store) locateIntactEntries(recovery *wal.Recovery, remainingCount uint64) error {
	for _, group := range s.listGroupsLocked() {
		baseIndex := group.image.getBaseIndex()
		entryCount := group.image.LastIndex - baseIndex
		if group.image.LastIndex < baseIndex || entryCount > remainingCount {
			return fmt.Errorf("%w: too few records for entries (%d, %d] of group %d",
				ErrCorrupt, baseIndex, group.image.LastIndex, group.ID())
		}
		group.entries, remainingCount = make([]storedEntry, entryCount), remainingCount-entryCount
	}
	now, usages := s.options.Runtime.Elapsed(), map[uint64]*segmentUsage{}
	for _, info := range recovery.Segments {
		usage := s.addSegmentLocked(info.Number, now)
		usage.usedBytes, usage.lastSequence = info.UsedBytes, recovery.LastSequence
		usage.markGarbage(now) // a torn tail or an earlier use may have left bytes between the records
		usages[info.Number] = usage
	}
	for index := len(recovery.Headers) - 1; index >= 0; index-- {
		header := &recovery.Headers[index]
		record := decodeLabel(&header.Label)
		group := s.findGroupLocked(record)
		if !record.holdsEntry() || header.IsDamaged || group == nil {
			continue
		}
		entry := group.findEntryLocked(record.index)
		if entry != nil && entry.segment == nil && group.image.getTerm(record.index) == record.term {
			*entry = storedEntry{
				sequence: header.Sequence, dataLength: header.Location.DataLength, entryType: record.entryType,
			}
			usages[header.Location.SegmentNumber].addEntry(group, record.index, entry, header.Location.Offset)
		}
	}
	return nil
}

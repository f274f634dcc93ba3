package partition

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/qcommit/qcommit/internal/platform/bulk"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A large payload is stored in fragmentEntries, and the record of its commit has a fragment list as
// its payload: the uvarints of the payload's size and of each fragment's log index, as the difference
// from the previous one. The fragments and the record are in one memtable, so they are flushed, copied
// and released together. Fragments without a record have no effect.
type fragmentList struct {
	payloadSize int
	indexes     []uint64
}

func (l fragmentList) encode() []byte {
	data, previous := binary.AppendUvarint(nil, uint64(l.payloadSize)), uint64(0)
	for _, index := range l.indexes {
		data, previous = binary.AppendUvarint(data, index-previous), index
	}
	return data
}

// getPayloadSize returns the size of the commit's payload, also if that is in fragments.
func (r *record) getPayloadSize() uint32 {
	if r.flags&(isFragmented|isReference) == 0 {
		return uint32(len(r.payload))
	}
	size, _ := binary.Uvarint(r.payload)
	return uint32(size)
}

// joinFragments returns the payload that encodedList describes. Its fragments must lie between the
// log indexes low and high, exclusive.
func joinFragments(encodedList []byte, low, high uint64, readEntry func(index uint64) ([]byte, error)) ([]byte, error) {
	reader := recordReader{data: encodedList}
	size := reader.readUvarint()
	var fragments [][]byte
	var index, joinedSize uint64
	for reader.err == nil && reader.offset < len(encodedList) {
		if index += reader.readUvarint(); index <= low || index >= high {
			return nil, fmt.Errorf("fragment has log index %d, expected one between %d and %d", index, low, high)
		}
		data, err := readEntry(index)
		if err != nil {
			return nil, err
		}
		if kind, err := decodeEntryKind(data); err != nil || kind != fragmentEntry {
			return nil, fmt.Errorf("log index %d has entry kind %d, expected a fragment", index, kind)
		}
		fragments, joinedSize = append(fragments, data[entryHeaderSize:]), joinedSize+uint64(len(data)-entryHeaderSize)
	}
	if reader.err != nil || joinedSize != size {
		return nil, fmt.Errorf("the fragments before log index %d have %d bytes, expected %d", high, joinedSize, size)
	}
	return bulk.Concat(fragments), nil
}

func (p *partition) applyFragment(index uint64, data []byte) {
	active, size := p.getActiveMemtable(), entryOverhead+int64(len(data))
	if active.size == 0 {
		active.firstWriteAt = p.manager.host.Now()
	}
	active.size += size
	p.writtenBytes += uint64(len(data))
	p.addBufferedBytes(size)
	if p.writer != nil {
		p.writer.largeWrites.window.completeFragment(index, p.manager.host.Now())
	}
}

// GetEntryVersion implements replication.VersionedStateMachine.
func (*partition) GetEntryVersion(data []byte) uint32 { return uint32(data[0]) }

// GetCheckpointVersion implements replication.VersionedStateMachine.
func (p *partition) GetCheckpointVersion() uint32 {
	if format.HasSegments(p.published) || p.tree != nil && format.HasSegments(p.tree.Manifest()) {
		return newestEntryVersion
	}
	return 1
}

// readPayloadSize returns the size of the result of readPayload, without reading a fragment.
func (v *sessionView) readPayloadSize(r *indexedRecord) (int, error) {
	if r.flags&isFragmented == 0 {
		return int(r.payloadSize), nil
	}
	encodedList, err := v.log.ReadEntryData(r.entryIndex, int(r.payloadOffset), int(r.payloadSize))
	size, _ := binary.Uvarint(encodedList)
	return int(size), err
}

// readPayload returns the payload of an unflushed commit.
func (v *sessionView) readPayload(r *indexedRecord) ([]byte, error) {
	if v.isMemoryOnly {
		return v.readPayloadFromMemory(r)
	}
	log, entryIndex := v.locatePayload(r)
	data, err := log.ReadEntryData(entryIndex, int(r.payloadOffset), int(r.payloadSize))
	if err != nil || r.flags&isFragmented == 0 {
		// A slice would retain the whole log entry, which can be a thousand times the reserved size.
		return bytes.Clone(data), err
	}
	return joinFragments(data, 0, r.entryIndex, func(index uint64) ([]byte, error) {
		entries, err := v.log.ReadEntries(index, index+1)
		if err != nil {
			return nil, err
		}
		return entries[0], nil
	})
}

// getPayload returns the payload of a commit in the memtable. It sets s.err if that fails.
func (s *runSource) getPayload(r *indexedRecord) []byte {
	if r.flags&isReference != 0 {
		number, index := splitAddress(r.entryIndex)
		return s.copies[number][index-s.table.copyRanges[number].low][r.payloadOffset:][:r.payloadSize]
	}
	getEntry := func(index uint64) ([]byte, error) { return s.entries[index-s.table.startIndex-1], nil }
	data := s.entries[r.entryIndex-s.table.startIndex-1][r.payloadOffset:][:r.payloadSize]
	if s.err == nil && r.flags&isFragmented != 0 {
		data, s.err = joinFragments(data, s.table.startIndex, r.entryIndex, getEntry)
	}
	return data
}

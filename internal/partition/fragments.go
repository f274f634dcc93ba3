package partition

import (
	"encoding/binary"

	"github.com/qcommit/qcommit/internal/partition/logentry"
)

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

// readPayloadSize returns the size of the result of readPayload, without reading a fragment.
func (v *sessionView) readPayloadSize(r *indexedRecord) (int, error) {
	if r.Flags&logentry.IsFragmented == 0 {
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
	return logentry.ReadPayload(v.log, r.entryIndex, r.payloadOffset, r.payloadSize, r.Flags&logentry.IsFragmented != 0)
}

// getPayload returns the payload of a commit in the memtable. It sets s.err if that fails.
func (s *runSource) getPayload(r *indexedRecord) []byte {
	getEntry := func(index uint64) ([]byte, error) { return s.entries[index-s.table.startIndex-1], nil }
	data := s.entries[r.entryIndex-s.table.startIndex-1][r.payloadOffset:][:r.payloadSize]
	if s.err == nil && r.Flags&logentry.IsFragmented != 0 {
		data, s.err = logentry.JoinFragments(data, s.table.startIndex, r.entryIndex, getEntry)
	}
	return data
}

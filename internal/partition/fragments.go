package partition

import (
	"encoding/binary"

	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/session"
)

func (p *partition) applyFragment(index uint64, data []byte) {
	active, size := p.getActiveMemtable(), session.EntryOverhead+int64(len(data))
	if active.Size == 0 {
		active.FirstWriteAt = p.manager.host.Now()
	}
	active.Size += size
	p.writtenBytes += uint64(len(data))
	p.addBufferedBytes(size, 0)
	if p.writer != nil {
		p.writer.largeWrites.window.completeFragment(index, p.manager.host.Now())
	}
}

// readPayloadSize returns the size of the result of readPayload, without reading a fragment.
func (v *sessionView) readPayloadSize(r *session.IndexedRecord) (int, error) {
	if r.Flags&session.IsFragmented == 0 {
		return int(r.PayloadSize), nil
	}
	encodedList, err := v.log.ReadEntryData(r.EntryIndex, int(r.PayloadOffset), int(r.PayloadSize))
	size, _ := binary.Uvarint(encodedList)
	return int(size), err
}

// readPayload returns the payload of an unflushed commit.
func (v *sessionView) readPayload(r *session.IndexedRecord) ([]byte, error) {
	if v.isMemoryOnly {
		return v.readPayloadFromMemory(r)
	}
	return logentry.ReadPayload(v.log, r.EntryIndex, r.PayloadOffset, r.PayloadSize, r.Flags&session.IsFragmented != 0)
}

// getPayload returns the payload of a commit in the memtable. It sets s.err if that fails.
func (s *runSource) getPayload(r *session.IndexedRecord) []byte {
	getEntry := func(index uint64) ([]byte, error) { return s.entries[index-s.table.StartIndex-1], nil }
	data := s.entries[r.EntryIndex-s.table.StartIndex-1][r.PayloadOffset:][:r.PayloadSize]
	if s.err == nil && r.Flags&session.IsFragmented != 0 {
		data, s.err = logentry.JoinFragments(data, s.table.StartIndex, r.EntryIndex, getEntry)
	}
	return data
}

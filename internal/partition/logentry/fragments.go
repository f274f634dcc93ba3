package logentry

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/qcommit/qcommit/internal/platform/bulk"
)

// A large payload is stored in Fragment entries, and the record of its commit has a fragment list as
// its payload: the uvarints of the payload's size and of each fragment's log index, as the difference
// from the previous one. The fragments and the record are in one memtable, so they are flushed, copied
// and released together. Fragments without a record have no effect.
type FragmentList struct {
	PayloadSize int
	Indexes     []uint64
}

func (l FragmentList) Encode() []byte {
	data, previous := binary.AppendUvarint(nil, uint64(l.PayloadSize)), uint64(0)
	for _, index := range l.Indexes {
		data, previous = binary.AppendUvarint(data, index-previous), index
	}
	return data
}

// JoinFragments returns the payload that encodedList describes. Its fragments must lie between the
// log indexes low and high, exclusive.
func JoinFragments(encodedList []byte, low, high uint64, readEntry func(index uint64) ([]byte, error)) ([]byte, error) {
	reader := bytes.NewReader(encodedList)
	size, err := binary.ReadUvarint(reader)
	var fragments [][]byte
	var index, joinedSize uint64
	for err == nil && reader.Len() > 0 {
		difference, err := binary.ReadUvarint(reader)
		if err != nil {
			return nil, errTruncatedEntry
		}
		index += difference
		if index <= low || index >= high {
			return nil, fmt.Errorf("fragment has log index %d, expected one between %d and %d", index, low, high)
		}
		data, err := readEntry(index)
		if err != nil {
			return nil, err
		}
		if kind, err := DecodeKind(data); err != nil || kind != Fragment {
			return nil, fmt.Errorf("log index %d has entry kind %d, expected a fragment", index, kind)
		}
		fragments, joinedSize = append(fragments, data[HeaderSize:]), joinedSize+uint64(len(data)-HeaderSize)
	}
	if err != nil || joinedSize != size {
		return nil, fmt.Errorf("the fragments before log index %d have %d bytes, expected %d", high, joinedSize, size)
	}
	return bulk.Concat(fragments), nil
}

// EntryReader is the log of a partition.
type EntryReader interface {
	ReadEntry(index uint64) ([]byte, error)
	ReadEntries(low, high uint64) ([][]byte, error)
}

// PayloadReader keeps the last entry that it has read, because consecutive commits often share one, and the log caches
// no archived entry.
type PayloadReader struct {
	Log        EntryReader
	entryIndex uint64
	entry      []byte
}

// ReadPayload returns a copy of the payload of the record at offset in the entry with entryIndex.
func (r *PayloadReader) ReadPayload(entryIndex uint64, offset, size uint32, hasFragments bool) ([]byte, error) {
	if r.entryIndex != entryIndex {
		entry, err := r.Log.ReadEntry(entryIndex)
		if err != nil {
			return nil, err
		}
		r.entryIndex, r.entry = entryIndex, entry
	}
	if int(offset)+int(size) > len(r.entry) {
		return nil, fmt.Errorf("offset %d and size %d exceed the %d bytes of log entry %d",
			offset, size, len(r.entry), entryIndex)
	}
	data := r.entry[offset:][:size]
	if !hasFragments {
		// A slice would retain the whole log entry, which can be a thousand times the reserved size.
		return bytes.Clone(data), nil
	}
	return JoinFragments(data, 0, entryIndex, func(index uint64) ([]byte, error) {
		entries, err := r.Log.ReadEntries(index, index+1)
		if err != nil {
			return nil, err
		}
		return entries[0], nil
	})
}

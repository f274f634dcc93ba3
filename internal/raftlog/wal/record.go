// Package wal is a write-ahead log with group commit on recycled segment files.
//
// A record is a header followed by its data. Integers are little-endian.
//
//	offset size
//	     0    8  header checksum  xxHash64 of the header with salt + file offset in this field
//	     8    4  data checksum    CRC-32C; separate, so that a damaged record is still identified
//	    12    4  data length
//	    16    4  epoch            counts Open calls; supersedes the torn tail of an earlier epoch
//	    20    4  flags            bit 0: the last record of an atomic Append
//	    24    8  segment number   rejects the previous content of a recycled file
//	    32    8  sequence         consecutive, so that missing records and segments are detected
//	    40    8  synced sequence  damage at or below it is corruption, and above it a torn tail
//	    48   48  label            opaque to this package
//
// The salt is random per log, so data cannot contain a valid header. Each batch of records starts on
// a block boundary and is padded with zeros, so a write never touches a block with synced bytes.
// docs/wal-format.md describes recovery.
package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cespare/xxhash/v2"
)

const (
	// HeaderSize is the number of bytes that each record adds to its data.
	HeaderSize = 48 + LabelSize
	// LabelSize is the size of a Label.
	LabelSize = 48

	flagEndsAppend = 1
)

// ErrCorrupt is returned by Open and Log.Read when synced bytes are damaged or missing.
var ErrCorrupt = errors.New("the write-ahead log is corrupt")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Label describes a record. It stays readable when the record's data is damaged.
type Label [LabelSize]byte

// Location identifies a stored record. Segment numbers start at 1 and are never reused.
type Location struct {
	SegmentNumber uint64
	Offset        int64
	DataLength    uint32
}

// GetSize returns the stored size of the record, with its header.
func (l Location) GetSize() int64 { return HeaderSize + int64(l.DataLength) }

// GetEndOffset returns the offset after the record.
func (l Location) GetEndOffset() int64 { return l.Offset + l.GetSize() }

// Record is one item of the log. The caller sets Label and Data; the log sets the rest.
type Record struct {
	Label    Label
	Data     []byte
	Sequence uint64
	Location Location

	endsAppend bool
}

// Header is the decoded header of a stored record.
type Header struct {
	Label    Label
	Sequence uint64
	Location Location
	// IsDamaged reports that the data does not match its checksum.
	IsDamaged bool

	endsAppend     bool
	dataChecksum   uint32
	epoch          uint32
	syncedSequence uint64
}

func (h *Header) encode(salt uint64) (encoded [HeaderSize]byte) {
	binary.LittleEndian.PutUint32(encoded[8:], h.dataChecksum)
	binary.LittleEndian.PutUint32(encoded[12:], h.Location.DataLength)
	binary.LittleEndian.PutUint32(encoded[16:], h.epoch)
	if h.endsAppend {
		encoded[20] = flagEndsAppend
	}
	binary.LittleEndian.PutUint64(encoded[24:], h.Location.SegmentNumber)
	binary.LittleEndian.PutUint64(encoded[32:], h.Sequence)
	binary.LittleEndian.PutUint64(encoded[40:], h.syncedSequence)
	copy(encoded[48:], h.Label[:])
	binary.LittleEndian.PutUint64(encoded[:], computeHeaderChecksum(encoded, salt, h.Location.Offset))
	return encoded
}

// decodeHeader decodes the start of data, which was read at offset, and reports whether it is valid.
func decodeHeader(data []byte, salt uint64, offset int64) (Header, bool) {
	if len(data) < HeaderSize ||
		binary.LittleEndian.Uint64(data) != computeHeaderChecksum([HeaderSize]byte(data), salt, offset) {
		return Header{}, false
	}
	return Header{
		dataChecksum: binary.LittleEndian.Uint32(data[8:]),
		epoch:        binary.LittleEndian.Uint32(data[16:]),
		endsAppend:   data[20]&flagEndsAppend != 0,
		Location: Location{
			SegmentNumber: binary.LittleEndian.Uint64(data[24:]),
			Offset:        offset,
			DataLength:    binary.LittleEndian.Uint32(data[12:]),
		},
		Sequence:       binary.LittleEndian.Uint64(data[32:]),
		syncedSequence: binary.LittleEndian.Uint64(data[40:]),
		Label:          Label(data[48:]),
	}, true
}

func computeHeaderChecksum(encoded [HeaderSize]byte, salt uint64, offset int64) uint64 {
	binary.LittleEndian.PutUint64(encoded[:], salt+uint64(offset))
	return xxhash.Sum64(encoded[:])
}

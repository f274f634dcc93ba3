package format

import (
	"encoding/binary"
	"math"
)

// Extent locates consecutive commits of one session in a data object.
type Extent struct {
	// ObjectIndex is a position in the object table of the extent's run.
	ObjectIndex    int64
	Offset, Length int64
	// FirstIndex is that of the first stored message. NextIndex is exclusive, and is lower than that
	// of the last stored commit if later messages were replaced.
	FirstIndex, NextIndex uint64
	// DecodedSize is the size of the stored messages.
	DecodedSize int64
	// HasRemovedMessages is true if some stored messages are no longer part of the session.
	HasRemovedMessages bool
	// HasExposedKey is true if Key also decrypts removed messages, so that an erasure must copy the extent.
	HasExposedKey bool
	Key           SegmentKey
}

const (
	// maxObjectSize bounds the offsets and lengths in a data object.
	maxObjectSize   = 1 << 28
	maxMessageIndex = 1 << 62
	maxDecodedSize  = 1 << 40
)

// The flags at the start of a session entry.
const (
	deletedFlag = 1 << iota
	segmentedEntryFlag
	metadataFlag
	extensionsFlag
)

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func appendHead(destination []byte, head Head, flags uint64) []byte {
	flags |= encodeBool(head.IsDeleted)*deletedFlag | encodeBool(head.Metadata != "")*metadataFlag |
		encodeBool(head.Extensions != "")*extensionsFlag
	destination = appendUvarints(destination, flags,
		head.Version, head.Version-head.RewriteVersion, head.FirstIndex, head.NextIndex, uint64(head.UpdateTime))
	if head.Metadata != "" {
		destination = appendBytes(destination, []byte(head.Metadata))
	}
	if head.Extensions != "" {
		destination = appendBytes(destination, []byte(head.Extensions))
	}
	return destination
}

// AppendSessionEntry appends the value of a session in the table of a run of version 1.
func AppendSessionEntry(destination []byte, head Head, extents []Extent) []byte {
	destination = appendHead(destination, head, 0)
	for _, e := range extents {
		destination = appendUvarints(destination, uint64(e.ObjectIndex)<<1|encodeBool(e.HasRemovedMessages),
			uint64(e.Offset), uint64(e.Length), e.FirstIndex, e.NextIndex-e.FirstIndex, uint64(e.DecodedSize))
	}
	return destination
}

func (d *decoder) readHead() (head Head, isSegmented bool) {
	flags := d.readBounded(deletedFlag | segmentedEntryFlag | metadataFlag | extensionsFlag)
	head.IsDeleted = flags&deletedFlag != 0
	head.Version = d.readUvarint()
	head.RewriteVersion = head.Version - d.readUvarint()
	head.FirstIndex, head.NextIndex, head.UpdateTime = d.readUvarint(), d.readUvarint(), int64(d.readUvarint())
	if flags&metadataFlag != 0 {
		head.Metadata = string(d.readBytes())
	}
	if flags&extensionsFlag != 0 {
		head.Extensions = Extensions(d.readBytes())
	}
	if head.FirstIndex > head.NextIndex || !head.Extensions.IsValid() {
		d.fail()
	}
	return head, flags&segmentedEntryFlag != 0
}

// DecodeHead decodes only the head of a session entry.
func DecodeHead(value []byte) (Head, error) {
	d := decoder{data: value}
	head, _ := d.readHead()
	return head, d.err
}

// DecodeSessionEntry appends the entry's extents, ascending, to extents.
func DecodeSessionEntry(value []byte, objectCount int64, extents []Extent) (Head, []Extent, error) {
	head, err := VisitExtents(value, objectCount, func(extent Extent) bool {
		extents = append(extents, extent)
		return true
	})
	return head, extents, err
}

// VisitExtents passes the extents of a session entry to visit, ascending, until it returns false.
func VisitExtents(value []byte, objectCount int64, visit func(Extent) bool) (Head, error) {
	d := decoder{data: value}
	head, isSegmented := d.readHead()
	for isSegmented && len(d.data) > 0 {
		if !d.visitSegment(objectCount, visit) {
			return head, d.err
		}
	}
	for len(d.data) > 0 {
		object := d.readBounded(math.MaxInt64)
		e := Extent{ObjectIndex: object >> 1, HasRemovedMessages: object&1 == 1}
		e.Offset, e.Length = d.readBounded(maxObjectSize), d.readBounded(maxObjectSize)
		e.FirstIndex = uint64(d.readBounded(maxMessageIndex))
		e.NextIndex = e.FirstIndex + uint64(d.readBounded(maxMessageIndex))
		e.DecodedSize = d.readBounded(maxDecodedSize)
		if e.ObjectIndex >= objectCount {
			d.fail()
		}
		if !visit(e) {
			break
		}
	}
	return head, d.err
}

// AppendDedupValue appends the value of a record in a deduplication table, whose key is record.Key.
func AppendDedupValue(destination []byte, record DedupRecord) []byte {
	return appendUvarints(destination, record.Fingerprint, record.Version, record.FirstIndex,
		record.NextIndex-record.FirstIndex, uint64(record.CommitTime))
}

// DecodeDedupValue is the inverse of AppendDedupValue.
func DecodeDedupValue(key [16]byte, value []byte) (DedupRecord, error) {
	d := decoder{data: value}
	record := DedupRecord{Key: key, Fingerprint: d.readUvarint(), Version: d.readUvarint(), FirstIndex: d.readUvarint()}
	record.NextIndex = record.FirstIndex + d.readUvarint()
	record.CommitTime = int64(d.readUvarint())
	return record, d.err
}

// GetDedupHash returns the filter hash of a deduplication key. It has the order of the keys.
func GetDedupHash(key *[16]byte) uint64 { return binary.BigEndian.Uint64(key[:]) }

package session

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// A list of records starts with an 8-byte base time, a flag byte and, if the flag is 1, three 8-byte voter IDs. Only
// stored lists of earlier releases have the IDs, and RecordReader skips them.
const voterIDsSize = 3 * 8

var (
	errTruncatedRecord   = errors.New("log entry is truncated")
	errInvalidExtensions = errors.New("log entry has a record with invalid extensions")
)

// AppendListHeader starts a list of records, which hold their times as differences from baseTime.
func AppendListHeader(buffer []byte, baseTime int64) []byte {
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(baseTime)), 0)
}

// Flags describe a record and name its optional fields.
type Flags byte

const (
	IsDelete Flags = 1 << iota
	// HasRemoval marks a record that removed messages, metadata or a session.
	HasRemoval
	HasCommitID
	HasCommitIDTime
	// hasExtraField exists only in the encoding. In a list that allows extensions, it marks those. In any other, it
	// marks the client ID and request ID of an earlier release, which RecordReader skips.
	hasExtraField
	// IsFragmented marks a record whose payload is a FragmentList.
	IsFragmented
	// HasMetadata marks a record with the session's metadata. Any other commit keeps that of the session's previous
	// record in its memtable, and has none if it is the first. A memtable therefore needs no older state.
	HasMetadata
	// RemovesMetadata marks a HasRemoval record that replaced or cleared metadata, or deleted a session with some.
	RemovesMetadata
)

// Result is the outcome of one write, as decided by the leader. Its head has version 0 for the delete
// of a missing session, which changes nothing but must be remembered for retries.
type Result struct {
	Head         Head
	DedupKey     [16]byte
	Fingerprint  uint64
	MessageCount uint32
	Flags        Flags
}

func (r *Result) GetDedupRecord() format.DedupRecord {
	return format.DedupRecord{
		Key: r.DedupKey, Fingerprint: r.Fingerprint, Version: r.Head.Version,
		FirstIndex: r.Head.NextIndex - uint64(r.MessageCount), NextIndex: r.Head.NextIndex,
		CommitTime: r.Head.UpdateTime,
	}
}

// Record is one write in a list: the flags, six varints of the result, the optional fields in
// the order of their flags, and the length-prefixed session ID and payload.
type Record struct {
	Result
	CommitIDTime int64
	// Metadata is encoded only with HasMetadata.
	Metadata string
	// Extensions has all those of the session, also the unchanged ones. RecordReader points it into the entry.
	Extensions format.Extensions
	// SessionID and Payload are set by RecordReader, and point into the entry.
	SessionID, Payload []byte
	PayloadOffset      int
}

// AppendRecord adds a record to a list. It ignores r.SessionID and r.Payload.
func AppendRecord(buffer []byte, baseTime int64, r *Record, sessionID string, payload []byte) []byte {
	flags := r.Flags
	if r.Extensions != "" {
		flags |= hasExtraField
	}
	buffer = append(buffer, byte(flags))
	for _, value := range [...]uint64{
		r.Head.Version, r.Head.Version - r.Head.RewriteVersion, r.Head.FirstIndex, r.Head.NextIndex,
		uint64(r.MessageCount),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = binary.AppendUvarint(buffer, uint64(r.Head.UpdateTime-baseTime))
	if r.Flags&HasCommitID != 0 {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, r.DedupKey[:]...), r.Fingerprint)
	}
	if r.Flags&HasCommitIDTime != 0 {
		buffer = binary.AppendUvarint(buffer, encodeZigzag(r.CommitIDTime-baseTime))
	}
	if r.Extensions != "" {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(r.Extensions))), r.Extensions...)
	}
	if r.Flags&HasMetadata != 0 {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(r.Metadata))), r.Metadata...)
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(len(sessionID))), sessionID...)
	return append(binary.AppendUvarint(buffer, uint64(len(payload))), payload...)
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }
func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// RecordReader decodes a list, and allocates only for metadata.
type RecordReader struct {
	baseTime         int64
	data             []byte
	offset           int
	allowsExtensions bool
	Err              error
}

// NewRecordReader reads the list that starts at offset and ends with data.
func NewRecordReader(data []byte, offset int, allowsExtensions bool) RecordReader {
	reader := RecordReader{data: data, offset: offset, allowsExtensions: allowsExtensions}
	reader.baseTime = int64(reader.readFixed64())
	if reader.readUvarint() != 0 {
		reader.readBytes(voterIDsSize)
	}
	return reader
}

func (r *RecordReader) readBytes(size uint64) []byte {
	if size > uint64(len(r.data)-r.offset) {
		r.Err = errTruncatedRecord
		return nil
	}
	r.offset += int(size)
	return r.data[r.offset-int(size) : r.offset]
}

func (r *RecordReader) readFixed64() uint64 {
	if data := r.readBytes(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

func (r *RecordReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.Err = errTruncatedRecord
		return 0
	}
	r.offset += size
	return value
}

// ReadRecord returns false at the end of the entry or after an error, which is then in r.Err.
func (r *RecordReader) ReadRecord(next *Record) bool {
	if r.Err != nil || r.offset == len(r.data) {
		return false
	}
	*next = Record{}
	next.Flags = Flags(r.readBytes(1)[0])
	next.Head.IsDeleted = next.Flags&IsDelete != 0
	next.Head.Version = r.readUvarint()
	next.Head.RewriteVersion = next.Head.Version - r.readUvarint()
	next.Head.FirstIndex = r.readUvarint()
	next.Head.NextIndex = r.readUvarint()
	next.MessageCount = uint32(r.readUvarint())
	next.Head.UpdateTime = r.baseTime + int64(r.readUvarint())
	if next.Flags&HasCommitID != 0 {
		copy(next.DedupKey[:], r.readBytes(uint64(len(next.DedupKey))))
		next.Fingerprint = r.readFixed64()
	}
	if next.Flags&HasCommitIDTime != 0 {
		next.CommitIDTime = r.baseTime + decodeZigzag(r.readUvarint())
	}
	if next.Flags&hasExtraField != 0 {
		r.readExtraField(next)
	}
	if next.Flags&HasMetadata != 0 {
		next.Metadata = string(r.readBytes(r.readUvarint()))
	}
	next.SessionID = r.readBytes(r.readUvarint())
	next.Payload = r.readBytes(r.readUvarint())
	next.PayloadOffset = r.offset - len(next.Payload)
	return r.Err == nil
}

func (r *RecordReader) readExtraField(next *Record) {
	next.Flags &^= hasExtraField
	if !r.allowsExtensions {
		r.readFixed64()
		r.readUvarint()
		return
	}
	encoded := r.readBytes(r.readUvarint())
	next.Extensions = format.Extensions(unsafe.String(unsafe.SliceData(encoded), len(encoded)))
	if !next.Extensions.IsValid() {
		r.Err = errInvalidExtensions
	}
}

// GetCommitTime returns the time that callers see.
func (r *Record) GetCommitTime() int64 { return r.Extensions.GetCommitTime(r.Head.UpdateTime) }

func (r *Result) HasOpaqueCommitID() bool {
	return r.Flags&(HasCommitID|HasCommitIDTime) == HasCommitID
}

func (r *Result) GetRequest() format.Request {
	request := format.Request{Digest: format.GetRequestDigest(&r.DedupKey, r.Fingerprint)}
	switch {
	case r.Flags&IsDelete != 0:
		request.RemovalTime = r.Head.UpdateTime
	case r.MessageCount == 0:
		request.Messages = format.AllIndexes // Its replay could still recreate the session.
	default:
		request.Messages = format.IndexRange{First: r.Head.NextIndex - uint64(r.MessageCount), Next: r.Head.NextIndex}
	}
	return request
}

// GetPayloadSize returns the size of the commit's payload, also if that is in fragments.
func (r *Record) GetPayloadSize() uint32 {
	if r.Flags&IsFragmented == 0 {
		return uint32(len(r.Payload))
	}
	size, _ := binary.Uvarint(r.Payload)
	return uint32(size)
}

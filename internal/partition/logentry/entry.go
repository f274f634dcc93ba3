// Package logentry encodes and decodes the entries of a partition's Raft log. docs/architecture.md has the format.
package logentry

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// A log entry is a format version byte, a kind byte and a body.
const (
	entryVersion = 1
	HeaderSize   = 2
	// FragmentVersion is the version of a Fragment, and of a Writes entry with an IsFragmented record.
	FragmentVersion = 2
	// RelocationVersion is the version of an Edit entry with relocations or with a run that has segments.
	RelocationVersion = 3
	// MetadataVersion is the version of a Writes entry with a HasMetadata record, and of an Edit entry with such a run.
	MetadataVersion = 4
	// RecoveryVersion is the version of a Recovery entry.
	RecoveryVersion = 5
	newestVersion   = RecoveryVersion
)

// Kind selects the body of an entry.
type Kind byte

const (
	// Writes has the body of WritesHeader followed by records.
	Writes Kind = iota + 1
	// Seal has no body. It ends the active memtable, and is the only kind of checkpoint index.
	Seal
	// Edit has a formatpb.Edit.
	Edit
	// Published has the log index of a manifest that is in the bucket, as a uvarint.
	Published
	// Split has the replicationpb.Membership of the new right half.
	Split
	// Fragment has a part of a large payload.
	Fragment
	// Recovery starts a generation. EncodeRecovery has its body.
	Recovery
)

var errTruncatedEntry = errors.New("log entry is truncated")

// AppendHeader starts an entry of version 1.
func AppendHeader(buffer []byte, kind Kind) []byte {
	return append(buffer, entryVersion, byte(kind))
}

// DecodeKind also validates the version of the entry.
func DecodeKind(data []byte) (Kind, error) {
	if len(data) < HeaderSize {
		return 0, errTruncatedEntry
	}
	if data[0] < entryVersion || data[0] > newestVersion {
		return 0, fmt.Errorf("log entry has format version %d, expected %d to %d", data[0], entryVersion, newestVersion)
	}
	return Kind(data[1]), nil
}

// WritesHeader is an 8-byte time, a flag byte and, if the flag is 1, three 8-byte voter IDs. Only
// stored entries of earlier releases have the IDs, and RecordReader skips them.
type WritesHeader struct {
	// BaseTime is the leader's clock. Records hold their times as differences from it.
	BaseTime int64
}

const voterIDsSize = 3 * 8

func AppendWritesHeader(buffer []byte, header WritesHeader) []byte {
	buffer = binary.LittleEndian.AppendUint64(AppendHeader(buffer, Writes), uint64(header.BaseTime))
	return append(buffer, 0)
}

// Flags describe a record and name its optional fields.
type Flags byte

const (
	IsDelete Flags = 1 << iota
	// HasRemoval marks a record that removed messages, metadata or a session.
	HasRemoval
	HasCommitID
	HasCommitIDTime
	// hasClient marks a record of an earlier release with a client ID and a request ID, which RecordReader skips.
	hasClient
	// IsFragmented marks a record whose payload is a FragmentList.
	IsFragmented
	// HasMetadata marks a record with the session's metadata. Any other commit keeps that of the session's previous
	// record in its memtable, and has none if it is the first. A memtable therefore needs no older state.
	HasMetadata
	// RemovesMetadata marks a HasRemoval record that replaced or cleared metadata, or deleted a session with some.
	RemovesMetadata
)

// Head is a format.Head without the metadata, so that the garbage collector need not scan a memtable's records.
type Head struct {
	Version, RewriteVersion, FirstIndex, NextIndex uint64
	UpdateTime                                     int64
	IsDeleted                                      bool
}

// WithMetadata returns the complete head.
func (h *Head) WithMetadata(metadata string) format.Head {
	return format.Head{
		Version: h.Version, RewriteVersion: h.RewriteVersion, FirstIndex: h.FirstIndex, NextIndex: h.NextIndex,
		UpdateTime: h.UpdateTime, IsDeleted: h.IsDeleted, Metadata: metadata,
	}
}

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

// Record is one write in a Writes entry: the flags, six varints of the result, the optional fields in
// the order of their flags, and the length-prefixed session ID and payload.
type Record struct {
	Result
	CommitIDTime int64
	// Metadata is encoded only with HasMetadata.
	Metadata string
	// SessionID and Payload are set by RecordReader, and point into the entry.
	SessionID, Payload []byte
	PayloadOffset      int
}

// AppendRecord adds a record to a Writes entry, and raises its version if necessary.
// It ignores r.SessionID and r.Payload.
func AppendRecord(buffer []byte, baseTime int64, r *Record, sessionID string, payload []byte) []byte {
	buffer = append(buffer, byte(r.Flags))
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
	if r.Flags&HasMetadata != 0 {
		buffer[0] = MetadataVersion
		buffer = append(binary.AppendUvarint(buffer, uint64(len(r.Metadata))), r.Metadata...)
	}
	if r.Flags&IsFragmented != 0 {
		buffer[0] = max(buffer[0], FragmentVersion)
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(len(sessionID))), sessionID...)
	return append(binary.AppendUvarint(buffer, uint64(len(payload))), payload...)
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }
func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// RecordReader decodes a Writes entry, and allocates only for metadata.
type RecordReader struct {
	Header WritesHeader
	data   []byte
	Offset int
	Err    error
}

func NewRecordReader(data []byte) RecordReader {
	reader := RecordReader{data: data, Offset: HeaderSize}
	reader.Header.BaseTime = int64(reader.readFixed64())
	if reader.readUvarint() != 0 {
		reader.readBytes(voterIDsSize)
	}
	return reader
}

func (r *RecordReader) readBytes(size uint64) []byte {
	if size > uint64(len(r.data)-r.Offset) {
		r.Err = errTruncatedEntry
		return nil
	}
	r.Offset += int(size)
	return r.data[r.Offset-int(size) : r.Offset]
}

func (r *RecordReader) readFixed64() uint64 {
	if data := r.readBytes(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

func (r *RecordReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.data[r.Offset:])
	if size <= 0 {
		r.Err = errTruncatedEntry
		return 0
	}
	r.Offset += size
	return value
}

// ReadRecord returns false at the end of the entry or after an error, which is then in r.Err.
func (r *RecordReader) ReadRecord(next *Record) bool {
	if r.Err != nil || r.Offset == len(r.data) {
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
	next.Head.UpdateTime = r.Header.BaseTime + int64(r.readUvarint())
	if next.Flags&HasCommitID != 0 {
		copy(next.DedupKey[:], r.readBytes(uint64(len(next.DedupKey))))
		next.Fingerprint = r.readFixed64()
	}
	if next.Flags&HasCommitIDTime != 0 {
		next.CommitIDTime = r.Header.BaseTime + decodeZigzag(r.readUvarint())
	}
	if next.Flags&hasClient != 0 {
		r.readFixed64()
		r.readUvarint()
	}
	if next.Flags&HasMetadata != 0 {
		next.Metadata = string(r.readBytes(r.readUvarint()))
	}
	next.SessionID = r.readBytes(r.readUvarint())
	next.Payload = r.readBytes(r.readUvarint())
	next.PayloadOffset = r.Offset - len(next.Payload)
	return r.Err == nil
}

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

package partition

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/api/directack"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A log entry is a format version byte, a kind byte and a body.
const (
	entryVersion    = 1
	entryHeaderSize = 2
	// fragmentEntryVersion is the version of a fragmentEntry, and of a writesEntry with an isFragmented record.
	fragmentEntryVersion = 2
	// newestEntryVersion is the version of an editEntry with relocations.
	newestEntryVersion = 3
)

type entryKind byte

const (
	// writesEntry has the body of writesHeader followed by records.
	writesEntry entryKind = iota + 1
	// sealEntry has no body. It ends the active memtable, and is the only kind of checkpoint index.
	sealEntry
	// editEntry has a formatpb.Edit.
	editEntry
	// publishedEntry has the log index of a manifest that is in the bucket, as a uvarint.
	publishedEntry
	// splitEntry has the replicationpb.Membership of the new right half.
	splitEntry
	// fragmentEntry has a part of a large payload.
	fragmentEntry
)

var errTruncatedEntry = errors.New("log entry is truncated")

func appendEntryHeader(buffer []byte, kind entryKind) []byte {
	return append(buffer, entryVersion, byte(kind))
}

func decodeEntryKind(data []byte) (entryKind, error) {
	if len(data) < entryHeaderSize {
		return 0, errTruncatedEntry
	}
	if data[0] < entryVersion || data[0] > newestEntryVersion {
		return 0, fmt.Errorf("log entry has format version %d, expected %d to %d", data[0], entryVersion, newestEntryVersion)
	}
	return entryKind(data[1]), nil
}

// writesHeader is an 8-byte time, a flag byte and, if the flag is 1, three 8-byte voter IDs.
type writesHeader struct {
	// baseTime is the leader's clock. Records hold their times as differences from it.
	baseTime int64
	// voterIDs are the replicas that acknowledge directly to clients, or all 0.
	voterIDs directack.Voters
}

func appendWritesHeader(buffer []byte, header writesHeader) []byte {
	buffer = binary.LittleEndian.AppendUint64(appendEntryHeader(buffer, writesEntry), uint64(header.baseTime))
	if header.voterIDs.IsEmpty() {
		return append(buffer, 0)
	}
	buffer = append(buffer, 1)
	for _, id := range header.voterIDs {
		buffer = binary.LittleEndian.AppendUint64(buffer, id)
	}
	return buffer
}

type recordFlags byte

const (
	isDelete recordFlags = 1 << iota
	// hasRemoval marks a record that removed messages or a session.
	hasRemoval
	hasCommitID
	hasCommitIDTime
	hasClient
	// isFragmented marks a record whose payload is a fragmentList.
	isFragmented
	// isReference marks a record that has only the size of its payload, which is in the copy with its dedupKey.
	isReference
)

// result is the outcome of one write, as decided by the leader. Its head has version 0 for the delete
// of a missing session, which changes nothing but must be remembered for retries.
type result struct {
	head         format.Head
	dedupKey     [16]byte
	fingerprint  uint64
	messageCount uint32
	flags        recordFlags
}

func (r *result) getDedupRecord() format.DedupRecord {
	return format.DedupRecord{
		Key: r.dedupKey, Fingerprint: r.fingerprint, Version: r.head.Version,
		FirstIndex: r.head.NextIndex - uint64(r.messageCount), NextIndex: r.head.NextIndex, CommitTime: r.head.UpdateTime,
	}
}

// record is one write in a writesEntry: the flags, six varints of the result, the optional fields in
// the order of their flags, and the length-prefixed session ID and payload.
type record struct {
	result
	commitIDTime        int64
	clientID, requestID uint64
	// sessionID and payload are set by recordReader, and point into the entry.
	sessionID, payload []byte
	payloadOffset      int
	// location is set when a reference is applied.
	location copyLocation
}

func appendRecord(buffer []byte, baseTime int64, r *record, sessionID string, payload []byte) []byte {
	buffer = append(buffer, byte(r.flags))
	for _, value := range [...]uint64{r.head.Version, r.head.Version - r.head.RewriteVersion, r.head.FirstIndex, r.head.NextIndex, uint64(r.messageCount)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = binary.AppendUvarint(buffer, uint64(r.head.UpdateTime-baseTime))
	if r.flags&hasCommitID != 0 {
		buffer = binary.LittleEndian.AppendUint64(append(buffer, r.dedupKey[:]...), r.fingerprint)
	}
	if r.flags&hasCommitIDTime != 0 {
		buffer = binary.AppendUvarint(buffer, encodeZigzag(r.commitIDTime-baseTime))
	}
	if r.flags&hasClient != 0 {
		buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, r.clientID), r.requestID)
	}
	buffer = append(binary.AppendUvarint(buffer, uint64(len(sessionID))), sessionID...)
	return append(binary.AppendUvarint(buffer, uint64(len(payload))), payload...)
}

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }
func decodeZigzag(value uint64) int64 { return int64(value>>1) ^ -int64(value&1) }

// recordReader decodes a writesEntry without allocating.
type recordReader struct {
	header writesHeader
	data   []byte
	offset int
	err    error
}

func newRecordReader(data []byte) recordReader {
	reader := recordReader{data: data, offset: entryHeaderSize}
	reader.header.baseTime = int64(reader.readFixed64())
	if reader.readUvarint() != 0 {
		for index := range reader.header.voterIDs {
			reader.header.voterIDs[index] = reader.readFixed64()
		}
	}
	return reader
}

func (r *recordReader) readBytes(size uint64) []byte {
	if size > uint64(len(r.data)-r.offset) {
		r.err = errTruncatedEntry
		return nil
	}
	r.offset += int(size)
	return r.data[r.offset-int(size) : r.offset]
}

func (r *recordReader) readFixed64() uint64 {
	if data := r.readBytes(8); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

func (r *recordReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 {
		r.err = errTruncatedEntry
		return 0
	}
	r.offset += size
	return value
}

// readRecord returns false at the end of the entry or after an error, which is then in r.err.
func (r *recordReader) readRecord(next *record) bool {
	if r.err != nil || r.offset == len(r.data) {
		return false
	}
	*next = record{}
	next.flags = recordFlags(r.readBytes(1)[0])
	next.head.IsDeleted = next.flags&isDelete != 0
	next.head.Version = r.readUvarint()
	next.head.RewriteVersion = next.head.Version - r.readUvarint()
	next.head.FirstIndex = r.readUvarint()
	next.head.NextIndex = r.readUvarint()
	next.messageCount = uint32(r.readUvarint())
	next.head.UpdateTime = r.header.baseTime + int64(r.readUvarint())
	if next.flags&hasCommitID != 0 {
		copy(next.dedupKey[:], r.readBytes(uint64(len(next.dedupKey))))
		next.fingerprint = r.readFixed64()
	}
	if next.flags&hasCommitIDTime != 0 {
		next.commitIDTime = r.header.baseTime + decodeZigzag(r.readUvarint())
	}
	if next.flags&hasClient != 0 {
		next.clientID = r.readFixed64()
		next.requestID = r.readUvarint()
	}
	next.sessionID = r.readBytes(r.readUvarint())
	next.payload = r.readBytes(r.readUvarint())
	next.payloadOffset = r.offset - len(next.payload)
	return r.err == nil
}

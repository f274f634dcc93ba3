// Package logentry encodes and decodes the entries of a partition's Raft log. docs/architecture.md has the format.
package logentry

import (
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/session"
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
	// ExtensionsVersion is the version of a Writes entry whose records can have extensions, and of an Edit entry with
	// such a run.
	ExtensionsVersion = 6
	newestVersion     = ExtensionsVersion
)

// Kind selects the body of an entry.
type Kind byte

const (
	// Writes has a list of records, in the encoding of package session.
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

// AppendWritesHeader starts a Writes entry. baseTime is the leader's clock.
func AppendWritesHeader(buffer []byte, baseTime int64) []byte {
	return session.AppendListHeader(AppendHeader(buffer, Writes), baseTime)
}

// AppendRecord calls session.AppendRecord for the Writes entry in buffer, and raises its version if necessary.
func AppendRecord(buffer []byte, baseTime int64, r *session.Record, sessionID string, payload []byte) []byte {
	if r.Extensions != "" {
		buffer[0] = ExtensionsVersion
	}
	if r.Flags&session.HasMetadata != 0 {
		buffer[0] = max(buffer[0], MetadataVersion)
	}
	if r.Flags&session.IsFragmented != 0 {
		buffer[0] = max(buffer[0], FragmentVersion)
	}
	return session.AppendRecord(buffer, baseTime, r, sessionID, payload)
}

// NewRecordReader reads the records of the Writes entry in data.
func NewRecordReader(data []byte) session.RecordReader {
	return session.NewRecordReader(data, HeaderSize, data[0] >= ExtensionsVersion)
}

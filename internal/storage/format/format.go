// Package format defines the objects in the bucket: manifests, index files and data objects. It does
// no I/O of its own. docs/bucket-format.md describes the byte layouts.
//
// A manifest lists runs, oldest first. These invariants hold for the runs of one manifest:
//
//  1. The newest run that holds a session has its current head.
//  2. The extents of an entry are contiguous and cover a suffix of [Head.FirstIndex, Head.NextIndex).
//     Older runs supply the rest, and the newest write of a message index wins.
//  3. Each data object is listed by exactly one run. Other descendants of its writer can list it too.
//  4. Runs inherited in a split also hold sessions outside the manifest's range. Readers skip them.
package format

import (
	"errors"
	"fmt"
	"hash/crc32"
)

// ErrCorrupt is wrapped by every error that reports invalid stored bytes.
var ErrCorrupt = errors.New("corrupt data")

// Head is the current state of a session. NextIndex is exclusive.
type Head struct {
	Version, FirstIndex, NextIndex uint64
	// RewriteVersion is the version that last removed or replaced messages.
	RewriteVersion uint64
	UpdateTime     int64
	IsDeleted      bool
	// Metadata is empty if the session has none.
	Metadata   string
	Extensions Extensions
}

// Commit holds the messages [FirstIndex, FirstIndex+MessageCount), encoded by package payload.
type Commit struct {
	Version, FirstIndex uint64
	MessageCount        uint32
	CommitTime          int64
	Payload             []byte
	// Metadata and Extensions are not stored with the commit. An export sets them in the last commit of a session.
	Metadata   string
	Extensions Extensions
}

// GetNextIndex returns the index after the commit's last message.
func (c Commit) GetNextIndex() uint64 { return c.FirstIndex + uint64(c.MessageCount) }

// DedupRecord is the result of a commit or delete, kept to answer its retries.
type DedupRecord struct {
	Key                                         [16]byte
	Fingerprint, Version, FirstIndex, NextIndex uint64
	CommitTime                                  int64
}

// The versions of the stored formats. Each object has the lowest one that can express its content.
const (
	PlainVersion      = 1
	EncryptedVersion  = 2
	MetadataVersion   = 3
	ExtensionsVersion = 4
)

// SelectVersion returns the version of an object that does or does not depend on encryption.
func SelectVersion(isEncrypted bool) byte {
	if isEncrypted {
		return EncryptedVersion
	}
	return PlainVersion
}

// HeaderSize is the size of the magic string and version at the start of each stored format.
const HeaderSize = 8

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func newCorruptionError(message string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(message, arguments...))
}

// appendHeader appends a magic string of 7 bytes and the version.
func appendHeader(destination []byte, magic string, version byte) []byte {
	return append(append(destination, magic...), version)
}

func validateHeader(data []byte, magic string) error {
	if len(data) < HeaderSize || string(data[:len(magic)]) != magic {
		return newCorruptionError("expected magic %q", magic)
	}
	if version := data[len(magic)]; version < PlainVersion || version > ExtensionsVersion {
		return fmt.Errorf("%s format version %d is not supported, expected at most %d",
			magic, version, ExtensionsVersion)
	}
	return nil
}

// GetOlderTime returns the lower of two times, where 0 means none.
func GetOlderTime(first, second int64) int64 {
	if first == 0 || (second != 0 && second < first) {
		return second
	}
	return first
}

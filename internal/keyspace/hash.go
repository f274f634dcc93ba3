// Package keyspace maps session IDs to 64-bit hashes, and defines the ranges of hashes that partitions own.
package keyspace

import (
	"encoding/binary"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// SessionHash selects a session's partition. It is also the session's key in filters and request tables, and the seed
// of its extents' checksums. A merge skips the sessions outside its range, so two definitions of this value would lose
// data silently. test/layers therefore permits no conversion to this type in another package.
type SessionHash uint64

// HashSessionID is the only function that computes a SessionHash.
func HashSessionID(sessionID string) SessionHash { return SessionHash(xxhash.Sum64String(sessionID)) }

// HashSessionIDBytes calls HashSessionID without a copy of sessionID.
func HashSessionIDBytes(sessionID []byte) SessionHash {
	return HashSessionID(unsafe.String(unsafe.SliceData(sessionID), len(sessionID)))
}

// AppendKey appends the 8 bytes that represent h in a stored table. They sort like h.
func (h SessionHash) AppendKey(destination []byte) []byte {
	return binary.BigEndian.AppendUint64(destination, uint64(h))
}

// DecodeKey is the inverse of SessionHash.AppendKey. key has at least 8 bytes.
func DecodeKey(key []byte) SessionHash { return SessionHash(binary.BigEndian.Uint64(key)) }

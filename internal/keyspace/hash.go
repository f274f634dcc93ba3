// Package keyspace maps session IDs to 64-bit hashes, and defines the ranges of hashes that partitions own.
package keyspace

import (
	"encoding/binary"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// SessionHash is a session's key in filters and cursors, and the seed of its extents' checksums. It is uniformly
// distributed, and selects no partition: that is the job of RoutingHash. A merge skips the sessions outside its range,
// so two definitions would lose data silently. test/layers therefore permits no conversion to either type elsewhere.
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

package backend

import (
	"cmp"
	"slices"

	"github.com/qcommit/qcommit/internal/keyspace"
)

// VersionBound is the next version of the hash range that ends with LastHash, inclusive.
type VersionBound struct{ LastHash, NextVersion uint64 }

// VersionBounds separates earlier from later changes without a clock. It is sorted by LastHash. It stays valid
// after a split, because both halves continue the version counter of their parent.
type VersionBounds []VersionBound

// IsEarlier reports whether version was assigned to the session before the bounds were read.
func (b VersionBounds) IsEarlier(sessionID string, version uint64) bool {
	index, _ := slices.BinarySearchFunc(b, uint64(keyspace.HashSessionID(sessionID)),
		func(bound VersionBound, hash uint64) int { return cmp.Compare(bound.LastHash, hash) })
	return index < len(b) && version < b[index].NextVersion
}

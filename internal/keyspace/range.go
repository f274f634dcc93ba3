package keyspace

import "fmt"

// Range is a range of hashes. Both bounds are inclusive. A bound is a uint64, because it need not be the hash of any
// session.
type Range struct{ First, Last uint64 }

// AllHashes is the range of the whole cluster.
var AllHashes = Range{0, ^uint64(0)}

// GetRange returns the range of a manifest, edit, index file, partition range or route.
func GetRange(message interface {
	GetFirstHash() uint64
	GetLastHash() uint64
}) Range {
	return Range{message.GetFirstHash(), message.GetLastHash()}
}

// ContainsSession reports whether the session with hash is in r.
func (r Range) ContainsSession(hash SessionHash) bool { return r.ContainsHash(uint64(hash)) }

// ContainsHash reports whether hash is in r.
func (r Range) ContainsHash(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// ContainsRange reports whether all of other is in r.
func (r Range) ContainsRange(other Range) bool { return r.First <= other.First && other.Last <= r.Last }

// CoverRange returns the narrowest range that contains r and other.
func (r Range) CoverRange(other Range) Range {
	return Range{min(r.First, other.First), max(r.Last, other.Last)}
}

// OverlapsRange reports whether r and other have a hash in common.
func (r Range) OverlapsRange(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

func (r Range) String() string { return fmt.Sprintf("%016x-%016x", r.First, r.Last) }

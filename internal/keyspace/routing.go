package keyspace

import (
	"encoding/binary"
	"strings"
	"unsafe"
)

// RoutingKeyBits is the number of high bits of a RoutingHash that come from the routing key. More bits would make a
// list span two partitions less often. Fewer would let a hot key split sooner, and its sessions collide less often.
// It is part of the storage format; see journal/routing-keys.md.
const RoutingKeyBits = 14

// RoutingKeyStart is the prefix of every session ID with a routing key.
const RoutingKeyStart = "{"

const sessionBitMask = 1<<(64-RoutingKeyBits) - 1

// RoutingHash selects a session's partition, and is its key in request tables. It equals the SessionHash unless the
// session has a routing key. It is not uniformly distributed.
type RoutingHash uint64

// AppendKey appends the 8 bytes that represent h in a stored table. They sort like h.
func (h RoutingHash) AppendKey(destination []byte) []byte {
	return binary.BigEndian.AppendUint64(destination, uint64(h))
}

// DecodeKey is the inverse of RoutingHash.AppendKey. key has at least 8 bytes.
func DecodeKey(key []byte) RoutingHash { return RoutingHash(binary.BigEndian.Uint64(key)) }

// Scheme says how a cluster computes the RoutingHash of a session.
type Scheme uint8

const (
	// Plain is the scheme of release 0.4.0, in which braces have no meaning.
	Plain Scheme = iota
	// Keyed takes the high bits from the routing key, if the session has one.
	Keyed
)

// GetScheme returns the scheme of a manifest, a route or a partition's response.
func GetScheme(message interface{ GetHasRoutingKeys() bool }) Scheme {
	if message.GetHasRoutingKeys() {
		return Keyed
	}
	return Plain
}

// FindRoutingKey returns the key of a session ID or prefix that starts with "{key}". The key is not empty, and ends at
// the first closing brace.
func FindRoutingKey(text string) (key string, isFound bool) {
	if text == "" || text[0] != '{' {
		return "", false
	}
	key, _, isFound = strings.Cut(text[1:], "}")
	return key, isFound && key != ""
}

// HasRoutingKey reports whether the schemes differ for sessionID.
func HasRoutingKey(sessionID string) bool {
	_, isFound := FindRoutingKey(sessionID)
	return isFound
}

// MayHaveRoutingKey reports whether any session ID with prefix has a routing key.
func MayHaveRoutingKey(prefix string) bool {
	return prefix == "" || prefix[0] == '{' && !strings.HasPrefix(prefix, "{}")
}

// GetPrefixRange returns the narrowest range that has every session whose ID starts with prefix. That is AllHashes
// unless prefix contains a whole routing key.
func (s Scheme) GetPrefixRange(prefix string) Range {
	key, isFound := FindRoutingKey(prefix)
	if s == Plain || !isFound {
		return AllHashes
	}
	first := uint64(HashSessionID(key)) &^ sessionBitMask
	return Range{first, first | sessionBitMask}
}

// GetRoutingHash returns the hash by which sessionID is routed.
func (s Scheme) GetRoutingHash(sessionID string) RoutingHash {
	return s.DeriveRoutingHash(sessionID, HashSessionID(sessionID))
}

// DeriveRoutingHash is GetRoutingHash for a caller that already has hash, the SessionHash of sessionID.
func (s Scheme) DeriveRoutingHash(sessionID string, hash SessionHash) RoutingHash {
	hashes := s.GetPrefixRange(sessionID)
	return RoutingHash(hashes.First | uint64(hash)&(hashes.Last-hashes.First))
}

// SessionRange is the set of the sessions whose RoutingHash under Scheme is in Range.
type SessionRange struct {
	Range
	Scheme Scheme
}

// AllSessions contains every session, under either scheme.
var AllSessions = SessionRange{Range: AllHashes}

// GetSessionRange returns the sessions of a manifest or a route.
func GetSessionRange(message interface {
	GetFirstHash() uint64
	GetLastHash() uint64
	GetHasRoutingKeys() bool
}) SessionRange {
	return SessionRange{GetRange(message), GetScheme(message)}
}

// ContainsID reports whether the session is in r.
func (r SessionRange) ContainsID(sessionID string) bool {
	return r.ContainsHash(uint64(r.Scheme.GetRoutingHash(sessionID)))
}

// ContainsSession is ContainsID for a caller that already has hash, the SessionHash of sessionID.
func (r SessionRange) ContainsSession(sessionID string, hash SessionHash) bool {
	return r.ContainsHash(uint64(r.Scheme.DeriveRoutingHash(sessionID, hash)))
}

// ContainsIDBytes calls ContainsID without a copy of sessionID.
func (r SessionRange) ContainsIDBytes(sessionID []byte) bool {
	return r.ContainsID(unsafe.String(unsafe.SliceData(sessionID), len(sessionID)))
}

// MayContainID reports whether r has the session under either scheme.
func (r Range) MayContainID(sessionID string) bool {
	return SessionRange{r, Plain}.ContainsID(sessionID) || SessionRange{r, Keyed}.ContainsID(sessionID)
}

// GetShare returns the fraction of the sessions with prefix that r is expected to have. The estimate is poor if prefix
// covers several routing keys, of which one can have most of the sessions.
func (r SessionRange) GetShare(prefix string) float64 {
	hashes := r.Scheme.GetPrefixRange(prefix)
	if !r.OverlapsRange(hashes) {
		return 0
	}
	common := r.IntersectRange(hashes)
	return (float64(common.Last-common.First) + 1) / (float64(hashes.Last-hashes.First) + 1)
}

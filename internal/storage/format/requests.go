package format

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// ReplayWindow is the time for which a request is remembered once it has no live message.
const ReplayWindow = 30 * 24 * time.Hour

const (
	// SessionKeySize is the size of a key in a removal table: the session hash.
	SessionKeySize = 8
	// RequestKeySize is the size of a key in a request table: the session hash and the value's last digest.
	RequestKeySize = 16
	// removalTimeUnit is the resolution of a stored removal time, which is rounded up.
	removalTimeUnit = int64(time.Hour / time.Microsecond)
)

// IndexRange holds the message indexes [First, Next).
type IndexRange struct{ First, Next uint64 }

// AllIndexes contains every message index.
var AllIndexes = IndexRange{Next: math.MaxInt64}

func (r IndexRange) isEmpty() bool { return r.First >= r.Next }

func (r IndexRange) intersectRange(other IndexRange) IndexRange {
	common := IndexRange{max(r.First, other.First), min(r.Next, other.Next)}
	if common.isEmpty() {
		return IndexRange{}
	}
	return common
}

// Request is an applied commit or delete whose commit ID has no creation time.
type Request struct {
	Digest uint64
	// Messages holds its live messages. If that is empty, the ReplayWindow starts at RemovalTime.
	Messages    IndexRange
	RemovalTime int64
}

// GetRequestDigest identifies a request by its session ID, commit ID and content.
func GetRequestDigest(dedupKey *[16]byte, fingerprint uint64) uint64 {
	return GetDedupHash(dedupKey) ^ fingerprint
}

// IsExpired reports whether the request may be forgotten at the time now.
func (r Request) IsExpired(now int64) bool {
	return r.Messages.isEmpty() && r.RemovalTime < now-ReplayWindow.Microseconds()
}

// Removal summarizes consecutive deletes, trims and truncations of a session. The zero value means none.
type Removal struct {
	// Time is that of the latest.
	Time int64
	// Kept holds the earlier messages that none of them removed.
	Kept IndexRange
}

// SessionRequests is what one run remembers of one session. It is built from the newest change to the oldest.
type SessionRequests struct {
	SessionHash keyspace.SessionHash
	Requests    []Request
	// Removal applies to the requests in older runs.
	Removal Removal
}

// AddOlderRequest adds a request that precedes all added removals.
func (s *SessionRequests) AddOlderRequest(request Request) {
	if s.Removal.Time != 0 && !request.Messages.isEmpty() {
		request.Messages = request.Messages.intersectRange(s.Removal.Kept)
		request.RemovalTime = s.Removal.Time
	}
	s.Requests = append(s.Requests, request)
}

// AddOlderRemoval adds a removal that precedes all added requests.
func (s *SessionRequests) AddOlderRemoval(removal Removal) {
	if s.Removal.Time != 0 {
		removal = Removal{max(removal.Time, s.Removal.Time), removal.Kept.intersectRange(s.Removal.Kept)}
	}
	s.Removal = removal
}

// GetHashTables returns the request table and the removal table, as far as run has them.
func GetHashTables(run *formatpb.Run) []*formatpb.IndexTable {
	tables := []*formatpb.IndexTable{run.Requests, run.Removals}
	return slices.DeleteFunc(tables, func(table *formatpb.IndexTable) bool { return table == nil })
}

// AppendSessionKey appends a session's key in a removal table, which is the prefix of its request keys.
func AppendSessionKey(destination []byte, sessionHash keyspace.SessionHash) []byte {
	return sessionHash.AppendKey(destination)
}

// AppendRequestKey appends the key of the value in a request table that ends with digest.
func AppendRequestKey(destination []byte, sessionHash keyspace.SessionHash, digest uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendSessionKey(destination, sessionHash), digest)
}

// DecodeSessionHash returns the session hash in a key of a request or removal table.
func DecodeSessionHash(key []byte) (keyspace.SessionHash, error) {
	if len(key) != SessionKeySize && len(key) != RequestKeySize {
		return 0, newCorruptionError("key has %d bytes, expected %d or %d", len(key), SessionKeySize, RequestKeySize)
	}
	return keyspace.DecodeKey(key), nil
}

func encodeRemovalTime(removalTime int64) uint64 {
	return uint64(max(1, (removalTime+removalTimeUnit-1)/removalTimeUnit))
}

func (d *decoder) readRemovalTime() int64 {
	return d.readBounded(math.MaxInt64/removalTimeUnit-1) * removalTimeUnit
}

// AppendRequests appends a value of a request table.
func AppendRequests(destination []byte, requests []Request) []byte {
	for _, request := range requests {
		destination = binary.LittleEndian.AppendUint64(destination, request.Digest)
		if messages := request.Messages; messages.isEmpty() {
			destination = appendUvarints(destination, 0, encodeRemovalTime(request.RemovalTime))
		} else {
			destination = appendUvarints(destination, messages.Next-messages.First, messages.First)
		}
	}
	return destination
}

// DecodeRequests passes each request in a value of a request table to visit.
func DecodeRequests(value []byte, visit func(Request)) error {
	d := decoder{data: value}
	for len(d.data) > 0 {
		request := Request{Digest: d.readFixed64()}
		if count := uint64(d.readBounded(math.MaxInt64)); count == 0 {
			request.RemovalTime = d.readRemovalTime()
		} else {
			first := uint64(d.readBounded(math.MaxInt64))
			request.Messages = IndexRange{first, first + count}
		}
		if d.err == nil {
			visit(request)
		}
	}
	return d.err
}

// AppendRemoval appends a value of a removal table.
func AppendRemoval(destination []byte, removal Removal) []byte {
	return appendUvarints(destination, encodeRemovalTime(removal.Time), removal.Kept.First, removal.Kept.Next)
}

// DecodeRemoval is the inverse of AppendRemoval.
func DecodeRemoval(value []byte) (Removal, error) {
	d := decoder{data: value}
	removal := Removal{d.readRemovalTime(), IndexRange{d.readUvarint(), d.readUvarint()}}
	return removal, d.err
}

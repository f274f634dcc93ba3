// Package policy defines the policies of ID prefixes, and their encoding in the tenant table. Every policy whose prefix
// starts a session's ID applies to that session, so a longer prefix can only add restrictions.
package policy

import (
	"encoding/binary"
	"iter"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Policy is the decoded form of a value of tenanttable.KindPolicy. A zero field restricts nothing.
type Policy struct {
	// Prefix can alias the table or a request.
	Prefix             string
	Retention          time.Duration
	IsReadOnly, IsHeld bool
	// MaxCommitRate is in commits per second.
	MaxBytes, MaxCommitRate uint64
}

// A value has this layout, with little-endian integers. A reader ignores further bytes.
//
//	flags (1) | retention in milliseconds (8) | max_bytes (8) | max_commits_per_s (8)
const (
	valueSize    = 25
	readOnlyFlag = 1
	holdFlag     = 2
)

// encodeValue returns "" for a policy that restricts nothing.
func (p Policy) encodeValue() string {
	if p == (Policy{Prefix: p.Prefix}) {
		return ""
	}
	value := make([]byte, 1, valueSize)
	if p.IsReadOnly {
		value[0] |= readOnlyFlag
	}
	if p.IsHeld {
		value[0] |= holdFlag
	}
	for _, number := range []uint64{uint64(p.Retention.Milliseconds()), p.MaxBytes, p.MaxCommitRate} {
		value = binary.LittleEndian.AppendUint64(value, number)
	}
	return string(value)
}

func decodePolicy(prefix, value string) Policy {
	var data [valueSize]byte
	copy(data[:], value)
	return Policy{
		Prefix: prefix, IsReadOnly: data[0]&readOnlyFlag != 0, IsHeld: data[0]&holdFlag != 0,
		Retention: time.Duration(binary.LittleEndian.Uint64(data[1:])) * time.Millisecond,
		MaxBytes:  binary.LittleEndian.Uint64(data[9:]), MaxCommitRate: binary.LittleEndian.Uint64(data[17:]),
	}
}

// HasQuota reports whether p has either quota.
func (p Policy) HasQuota() bool { return p.MaxBytes != 0 || p.MaxCommitRate != 0 }

// NewHoldError refuses a removal that p holds.
func (p Policy) NewHoldError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"the policy of prefix %q has a hold, which refuses every removal of sessions, messages and metadata", p.Prefix)
}

// FindPolicy returns the policy of exactly prefix, which restricts nothing if table has none.
func FindPolicy(table *tenanttable.Table, prefix string) Policy {
	return decodePolicy(prefix, table.GetValue(tenanttable.KindPolicy, prefix))
}

// AppendMatches appends the policies that apply to sessionID, shortest prefix first.
func AppendMatches(matches []Policy, table *tenanttable.Table, sessionID string) []Policy {
	for prefix, value := range table.MatchPolicies(sessionID) {
		matches = append(matches, decodePolicy(prefix, value))
	}
	return matches
}

// IteratePolicies yields the policies whose prefix starts with prefix, in ascending order.
func IteratePolicies(table *tenanttable.Table, prefix string) iter.Seq[Policy] {
	return func(yield func(Policy) bool) {
		for key, value := range table.ListValues(tenanttable.KindPolicy, prefix) {
			if !strings.HasPrefix(key, prefix) || !yield(decodePolicy(key, value)) {
				return
			}
		}
	}
}

// FindHold returns a policy that holds sessionID.
func FindHold(table *tenanttable.Table, sessionID string) (_ Policy, isFound bool) {
	for prefix, value := range table.MatchPolicies(sessionID) {
		if match := decodePolicy(prefix, value); match.IsHeld {
			return match, true
		}
	}
	return Policy{}, false
}

// FindOverlappingHold returns a policy that holds some ID with prefix.
func FindOverlappingHold(table *tenanttable.Table, prefix string) (_ Policy, isFound bool) {
	for nested := range IteratePolicies(table, prefix) {
		if nested.IsHeld {
			return nested, true
		}
	}
	return FindHold(table, prefix)
}

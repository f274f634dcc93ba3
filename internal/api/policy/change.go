package policy

import (
	"cmp"
	"strconv"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// The bounds of a nonzero retention are those of the cluster's setting.
	minRetentionMilliseconds = 1000
	maxRetentionMilliseconds = 36500 * 24 * 3600 * 1000
	// maxQuota is exact in every SDK and in a float64.
	maxQuota = 1<<53 - 1

	// The prefixes share revisionCount counters under kindRevision. A counter of its own would have to outlive its
	// policy, and so would keep the prefix of a deleted account forever.
	kindRevision  = tenanttable.Kind('v')
	revisionCount = 4096
)

// ValidatePrefix checks the prefix of a policy.
func ValidatePrefix(prefix string) *pb.Error {
	if prefix == "" {
		return backend.NewInvalidArgumentError("prefix is missing or empty, which would select every session")
	}
	return backend.ValidateList(prefix, 0)
}

// ValidateChange checks the prefix and the ranges of the values.
func ValidateChange(change *pb.SetPolicyRequest) *pb.Error {
	switch retention := change.GetRetentionMs(); {
	case retention != 0 && (retention < minRetentionMilliseconds || retention > maxRetentionMilliseconds):
		return backend.NewInvalidArgumentError("retention_ms is %d; expected 0, or %d to %d",
			retention, minRetentionMilliseconds, uint64(maxRetentionMilliseconds))
	case change.RetentionMs == nil && change.ReadOnly == nil && change.Hold == nil && change.MaxBytes == nil &&
		change.MaxCommitsPerS == nil:
		return backend.NewInvalidArgumentError("the request changes nothing; expected at least one of retention_ms, " +
			"read_only, hold, max_bytes and max_commits_per_s")
	}
	return cmp.Or(ValidatePrefix(change.Prefix), validateQuota("max_bytes", change.GetMaxBytes()),
		validateQuota("max_commits_per_s", change.GetMaxCommitsPerS()))
}

func validateQuota(field string, value uint64) *pb.Error {
	if value > maxQuota {
		return backend.NewInvalidArgumentError("%s is %d; the limit is %d", field, value, uint64(maxQuota))
	}
	return nil
}

func getRevisionKey(prefix string) string {
	return strconv.Itoa(int(keyspace.HashSessionID(prefix) % revisionCount))
}

func getRevision(table *tenanttable.Table, prefix string) uint64 {
	value := table.GetValue(kindRevision, getRevisionKey(prefix))
	revision, _ := strconv.ParseUint(value, 10, 64) // A missing one is 0.
	return revision
}

// PrepareChange returns the policy after change, and the changes of table that store it. change has passed
// ValidateChange.
func PrepareChange(table *tenanttable.Table, change *pb.SetPolicyRequest) (Policy, []tenanttable.Change, error) {
	revision := getRevision(table, change.Prefix)
	if change.ExpectedRevision != nil && *change.ExpectedRevision != revision {
		return Policy{}, nil, pb.NewError(pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT,
			"expected_revision is %d, but the current revision is %d", *change.ExpectedRevision, revision)
	}
	p := FindPolicy(table, change.Prefix)
	if change.RetentionMs != nil {
		p.Retention = time.Duration(*change.RetentionMs) * time.Millisecond
	}
	p.IsReadOnly, p.IsHeld = *cmp.Or(change.ReadOnly, &p.IsReadOnly), *cmp.Or(change.Hold, &p.IsHeld)
	p.MaxBytes = *cmp.Or(change.MaxBytes, &p.MaxBytes)
	p.MaxCommitRate = *cmp.Or(change.MaxCommitsPerS, &p.MaxCommitRate)
	return p, []tenanttable.Change{
		{Kind: tenanttable.KindPolicy, Key: p.Prefix, Value: p.encodeValue()},
		{Kind: kindRevision, Key: getRevisionKey(p.Prefix), Value: strconv.FormatUint(revision+1, 10)},
	}, nil
}

// ChangesOnlyQuotas reports whether change concerns nothing that is promised exactly.
func ChangesOnlyQuotas(change *pb.SetPolicyRequest) bool {
	return change.RetentionMs == nil && change.ReadOnly == nil && change.Hold == nil
}

// DescribePolicy returns the response with own, and with the policies that it inherits in table.
func DescribePolicy(table *tenanttable.Table, own Policy) *pb.Policy {
	response := own.toProto()
	response.Revision = getRevision(table, own.Prefix)
	for _, inherited := range AppendMatches(nil, table, own.Prefix[:len(own.Prefix)-1]) {
		response.Inherited = append(response.Inherited, inherited.toProto())
	}
	return response
}

func (p Policy) toProto() *pb.Policy {
	return &pb.Policy{
		Prefix: p.Prefix, RetentionMs: uint64(p.Retention.Milliseconds()), ReadOnly: p.IsReadOnly, Hold: p.IsHeld,
		MaxBytes: p.MaxBytes, MaxCommitsPerS: p.MaxCommitRate,
	}
}

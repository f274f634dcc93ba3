package messagetext

import pb "github.com/qcommit/qcommit/proto/qcommitv1"

// Policy is the JSON form of a policy, in HTTP and on the command line.
type Policy struct {
	Prefix         string   `json:"prefix"`
	RetentionMs    uint64   `json:"retention_ms"`
	ReadOnly       bool     `json:"read_only"`
	Hold           bool     `json:"hold"`
	MaxBytes       uint64   `json:"max_bytes"`
	MaxCommitsPerS uint64   `json:"max_commits_per_s"`
	Inherited      []Policy `json:"inherited,omitempty"`
	Revision       uint64   `json:"revision,omitempty"`
}

// ConvertPolicy returns the JSON form of policy.
func ConvertPolicy(policy *pb.Policy) Policy {
	converted := Policy{
		Prefix: policy.Prefix, RetentionMs: policy.RetentionMs, ReadOnly: policy.ReadOnly, Hold: policy.Hold,
		MaxBytes: policy.MaxBytes, MaxCommitsPerS: policy.MaxCommitsPerS, Revision: policy.Revision,
	}
	for _, inherited := range policy.Inherited {
		converted.Inherited = append(converted.Inherited, ConvertPolicy(inherited))
	}
	return converted
}

// Usage is the JSON form of a usage.
type Usage struct {
	SessionCount        uint64 `json:"session_count"`
	SizeBytes           uint64 `json:"size_bytes"`
	OverheadBytes       uint64 `json:"overhead_bytes"`
	DamagedSessionCount uint64 `json:"damaged_session_count,omitempty"`
}

// ConvertUsage returns the JSON form of usage.
func ConvertUsage(usage *pb.Usage) Usage {
	return Usage{usage.SessionCount, usage.SizeBytes, usage.OverheadBytes, usage.DamagedSessionCount}
}

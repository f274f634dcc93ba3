// Package unflushed defines what a line of qcommit extract has besides the fields of an export.
package unflushed

// Step is the member "unflushed" of a line. The line is one request that takes its session to the state which the line
// describes. The first step of a session is conditional on ExpectedVersion, and each other on the step before it.
type Step struct {
	// Number counts the lines of a session from 0.
	Number int `json:"step"`
	// ExpectedVersion is 0 for a missing session. It is nil after the first step, and if the state that the session's
	// steps follow is unknown or no longer exists.
	ExpectedVersion *uint64 `json:"expected_version,omitempty"`
	// ExpectedTime is the update time at ExpectedVersion, in microseconds. Unrelated histories can have equal versions.
	ExpectedTime int64 `json:"expected_time,omitempty"`
	IsDelete     bool  `json:"is_delete,omitempty"`
	// TruncateFrom is the index from which the step writes. The indexes from there to the line's first_index belong to
	// messages that the step also trims.
	TruncateFrom uint64 `json:"truncate_from"`
	// TrimBefore is the session's first index after the step.
	TrimBefore uint64 `json:"trim_before"`
	IsLast     bool   `json:"is_last,omitempty"`
}

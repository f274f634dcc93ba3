package history

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Property names what a Violation contradicts.
type Property string

// The first seven properties are the numbered promises of the system.
const (
	PropertyDurability      Property = "promise 1 (durability)"
	PropertyBucketContent   Property = "promise 2 (exact content in the bucket)"
	PropertyAtomicity       Property = "promise 3 (atomicity)"
	PropertyReadAfterCommit Property = "promise 4 (read after acknowledgment)"
	PropertyOrder           Property = "promise 5 (order without gaps)"
	PropertyExplicitRefusal Property = "promise 6 (refusal without effect)"
	PropertyDeletion        Property = "promise 7 (removed data stays removed)"
	PropertyDeduplication   Property = "deduplication"
	PropertyFencing         Property = "fencing"
	PropertyLinearizability Property = "linearizability"
	// PropertyUndecided means that the search reached Options.StepLimit without finding a valid order.
	PropertyUndecided Property = "undecided"
)

// DefaultStepLimit allows each search a few seconds.
const DefaultStepLimit = 5_000_000

// Options configure Check. The zero value suits a history with one clock.
type Options struct {
	// ClockUncertainty bounds the error of any client's clock. Each operation is widened by it on both sides.
	ClockUncertainty time.Duration
	// StepLimit bounds the model steps of one search in one session; 0 is DefaultStepLimit.
	StepLimit int
	// DedupWindow is the time within which a retry must get the first result instead of a refusal.
	DedupWindow time.Duration
}

// Violation is a contradiction between a history and a Property.
type Violation struct {
	Property  Property `json:"property"`
	SessionID string   `json:"session_id,omitempty"`
	Message   string   `json:"message"`
	// Operations are the evidence. A retried write appears once, with the time span of its attempts.
	Operations []Operation `json:"operations,omitempty"`
}

// String returns the violation with one line per operation.
func (v Violation) String() string {
	text := fmt.Sprintf("%s: session %q: %s", v.Property, v.SessionID, v.Message)
	for _, operation := range v.Operations {
		line, _ := json.Marshal(operation) // An Operation has no field that can fail.
		text += "\n  " + string(line)
	}
	return text
}

// Check returns the violations in operations, at most one per property and session.
func Check(operations []Operation, options Options) []Violation {
	if options.StepLimit == 0 {
		options.StepLimit = DefaultStepLimit
	}
	operations = slices.Clone(operations)
	for index := range operations {
		operations[index].CallTime -= int64(options.ClockUncertainty)
		operations[index].ReturnTime += int64(options.ClockUncertainty)
	}
	violations := checkListOrder(operations)
	sessions := groupBySession(operations)
	for _, id := range slices.Sorted(maps.Keys(sessions)) {
		session := sessions[id]
		session.mergeRetries()
		session.indexMessages()
		session.resolveDuplicates()
		session.addExpirations()
		session.checkPromises()
		session.checkReplayRefusals(options.DedupWindow)
		if len(session.violations) == 0 {
			session.checkModel(options.StepLimit)
		}
		violations = append(violations, session.violations...)
	}
	return violations
}

func checkListOrder(operations []Operation) []Violation {
	for _, operation := range operations {
		previous := ListedSession{SessionID: operation.Request.AfterSessionID, UpdateTime: math.MaxInt64}
		isListed := map[string]bool{}
		for _, listed := range operation.Result.Sessions {
			isSorted := listed.SessionID > previous.SessionID
			if operation.Request.IsRecent && listed.UpdateTime != previous.UpdateTime {
				isSorted = listed.UpdateTime < previous.UpdateTime
			}
			if !isSorted || isListed[listed.SessionID] || !operation.coversSession(listed.SessionID) {
				return []Violation{{
					Property: PropertyLinearizability, SessionID: listed.SessionID, Operations: []Operation{operation},
					Message: "a list page is unsorted, repeats a session or ignores its prefix",
				}}
			}
			previous = listed
			isListed[listed.SessionID] = true
		}
	}
	return nil
}

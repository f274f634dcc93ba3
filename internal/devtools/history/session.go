package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// event is the part of an Operation that concerns one session.
//
// The event of an export has as its CallTime the earliest instant whose state the bucket may show,
// which is the call of the last flush that returned before the export began.
type event struct {
	Operation
	// isObserved marks a write with an unknown outcome whose messages were read, or whose duplicate was answered.
	// ReturnTime is then the end of such an observation.
	isObserved bool
	// observedFirstIndex is nil, or where a read shows the commit. The search skips every order that would place it
	// elsewhere.
	observedFirstIndex *uint64
	// previousDigest is nil, or that of the message which an observation shows directly before the commit's first.
	previousDigest *uint64
	// These count the events that require a lower version than this one, and at most its version. The second is 0 if
	// the event requires none.
	lowerVersionCount, coveredVersionCount int
	// expiredCommit is nil unless the event is the expiration of the TTL that this commit has set.
	expiredCommit *event
	// isCommitIDShared marks a write whose commit ID another event also has.
	isCommitIDShared bool
	// earlierExportCount is the number of exports that returned before this export began.
	earlierExportCount int
}

// isApplied reports whether the event is a write that certainly took effect by ReturnTime.
func (e *event) isApplied() bool { return e.isWrite() && (e.Error == "" || e.isObserved) }

// isUncertain reports whether the event is a write or a recovery that can take effect at any time after its call.
func (e *event) isUncertain() bool {
	return e.isWrite() && e.Error == errorUnknown && !e.isObserved || e.Kind == KindRecovery
}

// observedMessage is a message in the result of a read or an export.
type observedMessage struct {
	digest, index uint64
}

func (e *event) getObservedMessages() []observedMessage {
	var messages []observedMessage
	appendMessages := func(firstIndex uint64, digests []uint64) {
		for offset, digest := range digests {
			messages = append(messages, observedMessage{digest, firstIndex + uint64(offset)})
		}
	}
	appendMessages(e.Result.FirstIndex, e.Result.Messages)
	for _, commit := range e.Result.Commits {
		appendMessages(commit.FirstIndex, commit.Messages)
	}
	return messages
}

// messageSource is the commit that wrote a message. commit is nil if several may have.
type messageSource struct {
	commit *event
	offset int
}

// sessionHistory holds the events of one session, sorted by their operations' call times.
type sessionHistory struct {
	id      string
	events  []*event
	sources map[uint64]messageSource
	// publications are the calls that prove that the state at their call time is in the bucket.
	publications []Call
	exports      []Call
	// recoveries concern only the model.
	recoveries []*event
	violations []Violation
}

func (s *sessionHistory) reportViolation(property Property, evidence []*event, format string, arguments ...any) {
	if slices.ContainsFunc(s.violations, func(v Violation) bool { return v.Property == property }) {
		return
	}
	violation := Violation{Property: property, SessionID: s.id, Message: fmt.Sprintf(format, arguments...)}
	for _, event := range evidence {
		violation.Operations = append(violation.Operations, event.Operation)
	}
	s.violations = append(s.violations, violation)
}

// groupBySession sorts operations, and gives each named session its view of them.
func groupBySession(operations []Operation) map[string]*sessionHistory {
	slices.SortStableFunc(operations, func(a, b Operation) int { return cmp.Compare(a.CallTime, b.CallTime) })
	sessions := map[string]*sessionHistory{}
	for _, operation := range operations {
		if id := operation.SessionID; id != "" && sessions[id] == nil {
			sessions[id] = &sessionHistory{id: id}
		}
	}
	for _, operation := range operations {
		if operation.SessionID != "" {
			sessions[operation.SessionID].addOperation(operation)
		} else if operation.Error == "" {
			distributeOperation(operation, sessions)
		}
	}
	return sessions
}

// distributeOperation adds a list, an export or a flush to every session that it covers.
func distributeOperation(operation Operation, sessions map[string]*sessionHistory) {
	results := map[string]Result{}
	for _, listed := range operation.Result.Sessions {
		results[listed.SessionID] = Result{Version: listed.Version, Metadata: listed.Metadata}
	}
	for _, commit := range operation.Result.Commits {
		results[commit.SessionID] = Result{Commits: append(results[commit.SessionID].Commits, commit)}
	}
	for id, session := range sessions {
		if operation.coversSession(id) {
			session.addOperation(Operation{
				Kind: operation.Kind, Call: operation.Call, SessionID: id, Result: results[id],
			})
		}
	}
}

func (o *Operation) coversSession(id string) bool {
	listed := o.Result.Sessions
	if o.Request.IsRecent && o.Result.HasMore {
		isListed := slices.ContainsFunc(listed, func(session ListedSession) bool { return session.SessionID == id })
		return isListed && strings.HasPrefix(id, o.Request.Prefix)
	}
	return strings.HasPrefix(id, o.Request.Prefix) && id > o.Request.AfterSessionID &&
		(!o.Result.HasMore || (len(listed) > 0 && id <= listed[len(listed)-1].SessionID))
}

func (s *sessionHistory) addOperation(operation Operation) {
	if operation.Kind == KindRecovery {
		s.recoveries = append(s.recoveries, &event{Operation: operation})
		return
	}
	if operation.Error == "" && (operation.Kind == KindFlush || operation.Result.IsFlushed) {
		s.publications = append(s.publications, operation.Call)
	}
	if operation.Kind == KindFlush ||
		(!operation.isWrite() && operation.Error != "" && operation.Error != errorNotFound) {
		return
	}
	if operation.Error == errorDuplicate {
		// A client or a gateway may have applied the sequence by an earlier attempt of this very operation.
		attempt := operation
		attempt.Error, attempt.Result = errorUnknown, Result{}
		s.events = append(s.events, &event{Operation: attempt})
	}
	added := &event{Operation: operation}
	if operation.Kind == KindExport {
		added.CallTime = math.MinInt64
		for _, publication := range s.publications {
			if publication.ReturnTime < operation.CallTime {
				added.CallTime = max(added.CallTime, publication.CallTime)
			}
		}
		for _, export := range s.exports {
			if export.ReturnTime < operation.CallTime {
				added.earlierExportCount++
			}
		}
		s.exports = append(s.exports, operation.Call)
	}
	s.events = append(s.events, added)
}

// mergeRetries replaces the successful and unknown attempts of one write by a single event, which
// takes effect at most once, between the first call and the first success.
func (s *sessionHistory) mergeRetries() {
	eventsByCommitID := map[string][]*event{}
	mayHaveEffect := func(e *event) bool { return e.Error == "" || e.Error == errorUnknown }
	s.events = slices.DeleteFunc(s.events, func(attempt *event) bool {
		commitID := attempt.Request.getRetryKey()
		if commitID == "" {
			return false
		}
		for _, first := range eventsByCommitID[commitID] {
			if mayHaveEffect(first) && mayHaveEffect(attempt) && first.hasSameContent(&attempt.Operation) {
				s.mergeAttempt(first, attempt)
				return true
			}
		}
		for _, other := range eventsByCommitID[commitID] {
			attempt.isCommitIDShared = attempt.Request.CommitID != ""
			other.isCommitIDShared = attempt.isCommitIDShared
		}
		eventsByCommitID[commitID] = append(eventsByCommitID[commitID], attempt)
		return false
	})
}

func (s *sessionHistory) mergeAttempt(first, attempt *event) {
	if attempt.Error != "" {
		return
	}
	if first.Error != "" {
		first.Error, first.Result, first.ReturnTime = "", attempt.Result, attempt.ReturnTime
		return
	}
	a, b := first.Result, attempt.Result
	if a.Version != b.Version || a.FirstIndex != b.FirstIndex || a.NextIndex != b.NextIndex ||
		a.CommitTime != b.CommitTime || a.IsDeleted != b.IsDeleted || a.WriterEpoch != b.WriterEpoch {
		s.reportViolation(PropertyDeduplication, []*event{first, attempt}, "%q has two different results",
			first.Request.getRetryKey())
	}
	first.ReturnTime = min(first.ReturnTime, attempt.ReturnTime)
}

// indexMessages finds the source of each message, and resolves the unknown outcomes that were observed.
func (s *sessionHistory) indexMessages() {
	s.sources = map[uint64]messageSource{}
	isRefused := func(e *event) bool { return e != nil && e.Error != "" && e.Error != errorUnknown }
	for _, commit := range s.events {
		for offset, digest := range commit.Request.Messages {
			if source, exists := s.sources[digest]; !exists || isRefused(source.commit) {
				s.sources[digest] = messageSource{commit, offset}
			} else if !isRefused(commit) {
				s.sources[digest] = messageSource{}
			}
		}
	}
	for _, observer := range s.events {
		messages := observer.getObservedMessages()
		for position, message := range messages {
			commit := s.sources[message.digest].commit
			if commit != nil && position > 0 && s.sources[message.digest].offset == 0 {
				commit.previousDigest = &messages[position-1].digest
			}
			if commit != nil && commit.Error == errorUnknown &&
				(!commit.isObserved || observer.ReturnTime < commit.ReturnTime) {
				commit.isObserved, commit.ReturnTime = true, max(commit.CallTime, observer.ReturnTime)
				commit.observedFirstIndex = new(message.index - uint64(s.sources[message.digest].offset))
			}
		}
	}
}

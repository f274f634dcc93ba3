package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

type storedMessage struct {
	index, version uint64
	text           string
}

// sessionState is the expected content of a session after a write. Version 0 is "does not exist".
type sessionState struct {
	version, firstIndex uint64
	messages            []storedMessage
	write               operation
}

func (s sessionState) getNextIndex() uint64 { return s.firstIndex + uint64(len(s.messages)) }

// lowerBounds gives, for each time, the oldest state that a call starting then may observe.
// Bounds are added in time order.
type lowerBounds struct {
	times        []time.Duration
	stateIndexes []int
}

func (b *lowerBounds) getBound(at time.Duration) int {
	count, _ := slices.BinarySearch(b.times, at)
	if count == 0 {
		return 0
	}
	return b.stateIndexes[count-1]
}

func (b *lowerBounds) addBound(at time.Duration, stateIndex int) {
	b.stateIndexes = append(b.stateIndexes, max(stateIndex, b.getBound(at+1)))
	b.times = append(b.times, at)
}

type checker struct{ violations []string }

func (c *checker) reportViolation(statement string, o operation, format string, arguments ...any) {
	o.Request.Messages = nil
	c.violations = append(c.violations,
		fmt.Sprintf("%s: %s: %.900s", statement, fmt.Sprintf(format, arguments...), encodeJSON(o)))
}

// checkRecord returns the violations in a record. Each starts with the ID of its statement.
func checkRecord(operations []operation) []string {
	var c checker
	bySession := map[string][]operation{}
	var scans []operation
	for _, o := range operations {
		switch code := o.Result.Error.Code; {
		case code == codeOutcomeUnknown && (o.Kind == "commit" || o.Kind == "delete"):
			c.reportViolation("S9", o, "retries did not resolve the outcome")
		case slices.Contains([]string{
			codeOutcomeUnknown, codeUnavailable, "store_unavailable", "buffer_full", codeHistoryChanged,
		}, code):
		case o.Kind == "callbacks":
			if !slices.IsSortedFunc(o.Result.Sessions, func(a, b result) int {
				return cmp.Compare(a.Version, b.Version)
			}) {
				c.reportViolation("S17", o, "the callbacks of one client are not in version order")
			}
		case code != "" && code != codeConflict && (code != codeNotFound || o.Kind == "commit"):
			c.reportViolation("S6", o, "a valid request got the code %s", code)
		case o.Request.SessionID == "":
			scans = append(scans, o)
		default:
			bySession[o.Request.SessionID] = append(bySession[o.Request.SessionID], o)
		}
	}
	sessionIDs := slices.Sorted(maps.Keys(bySession))
	for _, scan := range scans {
		c.distributeScan(scan, sessionIDs, bySession)
	}
	for _, sessionOperations := range bySession {
		c.checkSession(sessionOperations)
	}
	return c.violations
}

// distributeScan gives each session its part of a list, an export or a flush of all sessions.
func (c *checker) distributeScan(scan operation, sessionIDs []string, bySession map[string][]operation) {
	if scan.Kind == "list" && !slices.IsSortedFunc(scan.Result.Sessions, func(a, b result) int {
		return cmp.Compare(a.SessionID, b.SessionID)
	}) {
		c.reportViolation("S11", scan, "the sessions are not sorted")
	}
	parts := map[string][]result{}
	for _, line := range scan.Result.Sessions {
		if bySession[line.SessionID] == nil || !strings.HasPrefix(line.SessionID, scan.Request.Prefix) {
			c.reportViolation("S6", scan, "session %q was never acknowledged or is outside the prefix", line.SessionID)
		}
		parts[line.SessionID] = append(parts[line.SessionID], line)
	}
	firstIndex, _ := slices.BinarySearch(sessionIDs, scan.Request.Prefix)
	for _, sessionID := range sessionIDs[firstIndex:] {
		if !strings.HasPrefix(sessionID, scan.Request.Prefix) {
			break
		}
		scan.Request.SessionID, scan.Result.Sessions = sessionID, parts[sessionID]
		bySession[sessionID] = append(bySession[sessionID], scan)
	}
}

func isAppliedWrite(o operation) bool {
	return (o.Kind == "commit" || o.Kind == "delete") && o.Result.Error.Code == ""
}

// orderWrites returns the acknowledged commits in version order. A delete has no version. It precedes
// the first commit that started after it, or an earlier concurrent commit that recreated the session.
func orderWrites(operations []operation) (writes []operation) {
	var commits, deletes []operation
	for _, o := range operations {
		if isAppliedWrite(o) && o.Kind == "commit" {
			commits = append(commits, o)
		} else if isAppliedWrite(o) {
			deletes = append(deletes, o)
		}
	}
	slices.SortStableFunc(commits, func(a, b operation) int { return cmp.Compare(a.Result.Version, b.Result.Version) })
	for len(commits) > 0 && len(deletes) > 0 {
		commit, deletion := commits[0], deletes[0]
		exists := len(writes) > 0 && writes[len(writes)-1].Kind == "commit"
		isRecreation := exists && commit.Result.FirstIndex == 0 && commit.Request.TruncateFrom == nil
		if deletion.ReturnTime < commit.CallTime ||
			deletion.CallTime <= commit.ReturnTime && (isRecreation || !deletion.Result.Deleted) {
			writes, deletes = append(writes, deletion), deletes[1:]
		} else {
			writes, commits = append(writes, commit), commits[1:]
		}
	}
	return slices.Concat(writes, commits, deletes)
}

func (c *checker) buildStates(operations []operation) []sessionState {
	states := []sessionState{{}}
	var highestVersion uint64
	var latestCallTime time.Duration
	for _, write := range orderWrites(operations) {
		previous := states[len(states)-1]
		if write.ReturnTime < latestCallTime {
			c.reportViolation("S5", write, "ordered after a write that started at %v", latestCallTime)
		}
		latestCallTime = max(latestCallTime, write.CallTime)
		if write.Kind == "delete" {
			if write.Result.Deleted != (previous.version != 0) {
				c.reportViolation("S7", write, "the previous version is %d", previous.version)
			}
			states = append(states, sessionState{write: write})
			continue
		}
		if write.Result.Version <= highestVersion || write.Result.Version >= 1<<53 {
			c.reportViolation("S8", write, "the highest earlier version is %d", highestVersion)
		}
		highestVersion = write.Result.Version
		states = append(states, c.applyCommit(previous, write))
	}
	return states
}

func (c *checker) applyCommit(s sessionState, write operation) sessionState {
	q := write.Request
	if q.ExpectedVersion != nil && *q.ExpectedVersion != s.version {
		c.reportViolation("S10", write, "applied at version %d", s.version)
	}
	if q.TruncateFrom != nil && *q.TruncateFrom <= s.getNextIndex() {
		s.firstIndex = min(s.firstIndex, *q.TruncateFrom)
		s.messages = slices.Clip(s.messages[:*q.TruncateFrom-s.firstIndex])
	}
	if write.Result.FirstIndex != s.getNextIndex() ||
		write.Result.NextIndex != s.getNextIndex()+uint64(len(q.Messages)) {
		c.reportViolation("S5", write, "expected %d messages from index %d", len(q.Messages), s.getNextIndex())
	}
	s.version, s.write = write.Result.Version, write
	for _, text := range q.Messages {
		s.messages = append(s.messages, storedMessage{s.getNextIndex(), s.version, text})
	}
	if q.TrimBefore != nil && *q.TrimBefore > s.firstIndex && *q.TrimBefore <= s.getNextIndex() {
		s.messages, s.firstIndex = s.messages[*q.TrimBefore-s.firstIndex:], *q.TrimBefore
	}
	return s
}

// checkSession requires each observation to equal a state that is no older than everything
// acknowledged or observed before its call, and whose write had started before its return.
func (c *checker) checkSession(operations []operation) {
	slices.SortFunc(operations, func(a, b operation) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	states := c.buildStates(operations)
	stateIndexByCommitID := map[string]int{}
	for index, state := range states {
		stateIndexByCommitID[state.write.Request.CommitID] = index
	}
	var visible, published lowerBounds
	for _, o := range operations {
		writeIndex := stateIndexByCommitID[o.Request.CommitID]
		switch {
		case isAppliedWrite(o):
			visible.addBound(o.ReturnTime, writeIndex)
		case o.Kind == "replay":
			if first := states[writeIndex].write.Result; encodeJSON(first) != encodeJSON(o.Result) {
				c.reportViolation("S9", o, "the first result was %s", encodeJSON(first))
			}
		case o.Kind == "flush":
			published.addBound(o.ReturnTime, visible.getBound(o.CallTime))
		case o.Kind == "export":
			published.addBound(o.ReturnTime, c.findState("S2", states, published.getBound(o.CallTime), o))
		default:
			stateIndex := c.findState("S4", states, visible.getBound(o.CallTime), o)
			visible.addBound(o.ReturnTime, stateIndex)
			if o.Result.Flushed {
				published.addBound(o.ReturnTime, stateIndex)
			}
		}
	}
}

func (c *checker) findState(staleStatement string, states []sessionState, oldestIndex int, o operation) int {
	for index := oldestIndex; index < len(states) && states[index].write.CallTime <= o.ReturnTime; index++ {
		if matchesState(states[index], o) {
			return index
		}
	}
	staleIndex := slices.IndexFunc(states[:oldestIndex], func(s sessionState) bool { return matchesState(s, o) })
	if staleIndex < 0 {
		c.reportViolation("S3", o, "matches no sequence of whole acknowledged writes")
	} else {
		c.reportViolation(staleStatement, o, "shows the state after %d writes, expected at least %d (version %d)",
			staleIndex, oldestIndex, states[oldestIndex].version)
	}
	return 0
}

func matchesState(s sessionState, o operation) bool {
	r := o.Result
	switch {
	case r.Error.Code == codeConflict:
		return o.Request.ExpectedVersion != nil && *o.Request.ExpectedVersion != s.version
	case o.Kind == "export":
		return matchesExport(s, r.Sessions)
	case r.Error.Code == codeNotFound || o.Kind == "list" && len(r.Sessions) == 0:
		return s.version == 0
	case o.Kind == "list":
		return len(r.Sessions) == 1 && s.version != 0 && r.Sessions[0].Version == s.version
	case s.version == 0 || r.Version != s.version:
		return false
	case o.Kind == "stat":
		return r.FirstIndex == s.firstIndex && r.NextIndex == s.getNextIndex()
	}
	return matchesPage(s, o)
}

func matchesExport(s sessionState, commits []result) bool {
	remaining := s.messages
	for _, commit := range commits {
		for offset, text := range commit.Messages {
			if len(remaining) == 0 ||
				remaining[0] != (storedMessage{commit.FirstIndex + uint64(offset), commit.Version, text}) {
				return false
			}
			remaining = remaining[1:]
		}
	}
	return len(remaining) == 0
}

func matchesPage(s sessionState, o operation) bool {
	q, page, expected := o.Request, o.Result, s.messages
	if q.FromIndex != nil {
		expected = expected[sort.Search(len(expected), func(i int) bool { return expected[i].index >= *q.FromIndex }):]
	} else if q.LastCount != nil {
		expected = expected[max(0, len(expected)-int(*q.LastCount)):]
	}
	hasMore := q.Limit != 0 && int(q.Limit) < len(expected)
	if hasMore {
		expected = expected[:q.Limit]
	}
	// A page of large messages may end earlier, but only between two commits.
	if count := len(page.Messages); o.Kind == "read" && count > 0 && count < len(expected) &&
		strings.HasPrefix(q.SessionID, largeSessionDirectory) && expected[count-1].version != expected[count].version {
		expected, hasMore = expected[:count], true
	}
	return page.HasMore == hasMore && page.NextIndex == page.FirstIndex+uint64(len(expected)) &&
		(len(expected) == 0 || page.FirstIndex == expected[0].index) &&
		slices.EqualFunc(expected, page.Messages, func(m storedMessage, text string) bool { return m.text == text })
}

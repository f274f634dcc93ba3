package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// This file has the specification of docs/writers.md.

// unknownEpoch is that of an acquisition with an unknown outcome, until a stat shows it.
const unknownEpoch = math.MaxUint64

// writerState is the part of a stateKey that a delete resets.
type writerState struct {
	epoch, sequence uint64
	isClosed        bool
	// ttlSource is nil, or the commit that has set the TTL. expiryTime is the earliest time at which that can end.
	ttlSource  *event
	expiryTime int64
}

// getRetryKey returns "" for a write whose attempts are separate requests.
func (r *Request) getRetryKey() string {
	if r.Sequence != 0 {
		return fmt.Sprintf("sequence %d of epoch %d", r.Sequence, r.WriterEpoch)
	}
	return r.CommitID
}

// getWriterError returns the result that the state forces on request, or "" if it does not decide.
func (w *writerState) getWriterError(request *Request) string {
	switch {
	case request.WriterEpoch != 0 && request.WriterEpoch != w.epoch:
		return errorFenced
	case request.Sequence != 0 && request.Sequence <= w.sequence:
		return errorDuplicate
	case w.isClosed && (len(request.Messages) > 0 || request.AcquiresWriter):
		return errorClosed
	case request.Sequence > w.sequence+1:
		return errorGap
	}
	return ""
}

func isWriterError(code string) bool {
	return code == errorFenced || code == errorDuplicate || code == errorClosed || code == errorGap
}

// matchesWriterError checks the details of a result of getWriterError.
func (s *sessionState) matchesWriterError(write *event) bool {
	switch result := &write.Result; write.Error {
	case errorGap:
		return result.Sequence == s.sequence+1
	case errorDuplicate:
		return result.FirstIndex == s.nextIndex && result.NextIndex == s.nextIndex && s.observeVersion(result.Version)
	}
	return true
}

func (s *sessionState) applyWriterOptions(commit *event) {
	request := &commit.Request
	if request.AcquiresWriter {
		s.epoch, s.sequence = cmp.Or(commit.Result.WriterEpoch, unknownEpoch), 0
	}
	s.sequence, s.isClosed = cmp.Or(request.Sequence, s.sequence), s.isClosed || request.Closes
	if request.TTLMilliseconds != nil {
		s.ttlSource, s.expiryTime = nil, 0
		if *request.TTLMilliseconds > 0 {
			s.ttlSource = commit
		}
	}
	if s.ttlSource != nil {
		s.expiryTime = max(s.earliestTime, commit.CallTime) + int64(s.ttlSource.getTTL())
	}
}

// endEpoch reports whether there was one. A recovery without an effect is left for the end.
func (w *writerState) endEpoch() bool {
	hasEpoch := w.epoch != 0
	w.epoch, w.sequence = 0, 0
	return hasEpoch
}

// getTTL accepts nil.
func (e *event) getTTL() time.Duration {
	if e == nil || e.Request.TTLMilliseconds == nil {
		return 0
	}
	return time.Duration(*e.Request.TTLMilliseconds) * time.Millisecond
}

func (w *writerState) matchesStat(result *Result) bool {
	if w.epoch == unknownEpoch && result.WriterEpoch != 0 {
		w.epoch = result.WriterEpoch
	}
	return result.WriterEpoch == w.epoch && result.Sequence == w.sequence && result.IsClosed == w.isClosed &&
		result.TTLMilliseconds == uint64(w.ttlSource.getTTL().Milliseconds())
}

// addExpirations adds a delete with an unknown outcome for each commit that may have set a TTL. The model allows it
// only while that TTL applies, and no later event may have returned before the TTL has ended.
func (s *sessionHistory) addExpirations() {
	for _, commit := range s.events {
		if commit.getTTL() > 0 && (commit.Error == "" || commit.Error == errorUnknown) {
			callTime := commit.CallTime + int64(commit.getTTL())
			s.events = append(s.events, &event{expiredCommit: commit, Operation: Operation{
				Kind: KindDelete, Call: Call{Client: -1, CallTime: callTime, ReturnTime: callTime},
				SessionID: s.id, Error: errorUnknown,
			}})
		}
	}
}

// resolveDuplicates marks a commit with an unknown outcome as applied if a duplicate of it was answered, and no other
// content was sent with its sequence. That only shortens the search.
func (s *sessionHistory) resolveDuplicates() {
	candidates := map[string][]*event{}
	for _, commit := range s.events {
		if commit.Request.Sequence != 0 && (commit.Error == "" || commit.Error == errorUnknown) {
			candidates[commit.Request.getRetryKey()] = append(candidates[commit.Request.getRetryKey()], commit)
		}
	}
	for _, duplicate := range s.events {
		if duplicate.Error != errorDuplicate {
			continue
		}
		if commits := candidates[duplicate.Request.getRetryKey()]; len(commits) == 1 && commits[0].isUncertain() {
			commits[0].isObserved, commits[0].observedFirstIndex = true, nil
			commits[0].ReturnTime = max(commits[0].CallTime, duplicate.ReturnTime)
		}
	}
}

// checkEpochs checks the acknowledged commits, which are sorted by version.
func (s *sessionHistory) checkEpochs(commits []*event) {
	previous := &event{}
	for _, commit := range slices.DeleteFunc(slices.Clone(commits), func(e *event) bool {
		return !e.Request.AcquiresWriter
	}) {
		if epoch := commit.Result.WriterEpoch; epoch <= previous.Result.WriterEpoch || epoch >= 1<<53 {
			s.reportViolation(PropertyFencing, []*event{commit}, "epoch %d follows epoch %d, expected a higher one "+
				"below 2^53", epoch, previous.Result.WriterEpoch)
		}
		previous = commit
	}
}

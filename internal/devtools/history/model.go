package history

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// versionBound is an exact version, or after a commit with an unknown outcome the lowest possible one.
type versionBound struct {
	value   uint64
	isExact bool
}

func (b versionBound) allowsVersion(version uint64) bool {
	return version == b.value || (!b.isExact && version > b.value)
}

// messageNode is an element of an immutable list that leads from a session's last message to its first.
type messageNode struct {
	previous      *messageNode
	digest        uint64
	version       versionBound
	isCommitStart bool
	size          int
	// hash identifies the list up to this element.
	hash uint64
}

// dedupNode is an element of an immutable list of applied writes whose commit ID other events share.
type dedupNode struct {
	previous *dedupNode
	write    *event
}

// stateKey identifies a sessionState.
type stateKey struct {
	exists bool
	// version outlives a delete, because it is never reused.
	version                versionBound
	firstIndex, nextIndex  uint64
	messageHash, dedupHash uint64
	metadata               uint64
	writerState
	// earliestTime precedes every later effect. Only an expiration raises it.
	earliestTime int64
	exportCount  int
	// versionedCount counts the applied events that require a version, and remainingVersionCount those that require the
	// current one and are not applied yet.
	versionedCount, remainingVersionCount int
	// uncertainRunLength counts the uncertain writes since the last other write.
	uncertainRunLength int
	// hasEnded is set after the last certain event. The remaining uncertain writes never took effect.
	hasEnded bool
}

// sessionState is the sequential specification of one session. Methods modify a copy.
type sessionState struct {
	stateKey
	lastMessage *messageNode
	dedup       *dedupNode
}

func mixHash(values ...uint64) (hash uint64) {
	for _, value := range values {
		high, low := bits.Mul64(hash^value^0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9)
		hash = high ^ low
	}
	return hash
}

// applyEvent reports whether the event's result is possible in this state, and applies its effect.
func (s *sessionState) applyEvent(e *event) bool {
	if e.expiredCommit != nil {
		if s.ttlSource != e.expiredCommit {
			return false
		}
		s.earliestTime = s.expiryTime
	} else if s.earliestTime != 0 && e.ReturnTime < s.earliestTime && !e.isUncertain() {
		return false
	}
	switch e.Kind {
	case KindCommit, KindDelete:
		return s.applyWrite(e)
	case KindRecovery:
		return s.endEpoch()
	case KindExport:
		s.exportCount++
		return s.exportCount > e.earlierExportCount && s.matchesExport(e.Result.Commits)
	case KindList:
		return s.observeVersion(e.Result.Version) && e.Result.Metadata == s.metadata
	}
	if e.Error == errorNotFound {
		return !s.exists
	}
	if !s.exists || !s.observeVersion(e.Result.Version) {
		return false
	}
	if e.Kind == KindStat {
		return e.Result.FirstIndex == s.firstIndex && e.Result.NextIndex == s.nextIndex &&
			e.Result.Metadata == s.metadata && s.matchesStat(&e.Result) && s.matchesSize(e.Result.SizeBytes)
	}
	return e.Result.IsClosed == s.isClosed && s.matchesRead(&e.Request, &e.Result)
}

// observeVersion reports whether version, with 0 for a missing session, can be the current one.
func (s *sessionState) observeVersion(version uint64) bool {
	if !s.exists {
		return version == 0
	}
	isAllowed := s.version.allowsVersion(version)
	s.version = versionBound{version, true}
	return isAllowed
}

func (s *sessionState) findDuplicate(write *event) *event {
	for node := s.dedup; node != nil && write.isCommitIDShared; node = node.previous {
		if node.write.Request.CommitID == write.Request.CommitID {
			return node.write
		}
	}
	return nil
}

func (s *sessionState) applyWrite(write *event) bool {
	if duplicate := s.findDuplicate(write); duplicate != nil {
		if duplicate.hasSameContent(&write.Operation) {
			return write.Error == errorReplayed
		}
		return write.Error == errorReused
	}
	if expectedError := s.getWriterError(&write.Request); expectedError != "" || isWriterError(write.Error) {
		return write.Error == expectedError && s.matchesWriterError(write)
	}
	expectedVersion := write.Request.ExpectedVersion
	switch write.Error {
	case errorReused, errorReplayed:
		return false
	case errorConflict:
		return expectedVersion != nil && *expectedVersion != write.Result.Version &&
			s.observeVersion(write.Result.Version)
	case errorInvalid:
		return !s.isInRange(&write.Request)
	}
	if expectedVersion != nil && !s.observeVersion(*expectedVersion) {
		return false
	}
	if write.isCommitIDShared {
		s.dedup = &dedupNode{s.dedup, write}
		s.dedupHash += mixHash(xxhash.Sum64String(write.Request.CommitID), uint64(write.CallTime))
	}
	if write.Kind == KindCommit {
		return s.applyCommit(write)
	}
	existed := s.exists
	s.exists, s.firstIndex, s.nextIndex, s.lastMessage, s.messageHash = false, 0, 0, nil, 0
	s.metadata, s.writerState = 0, writerState{}
	if write.Error == errorUnknown {
		return existed || write.isCommitIDShared // A delete without any effect is left for the end.
	}
	return write.Result.IsDeleted == existed
}

// isInRange reports whether truncate_from and trim_before are valid in this state.
func (s *sessionState) isInRange(request *Request) bool {
	startIndex := s.nextIndex
	if request.TruncateFrom != nil {
		startIndex = *request.TruncateFrom
	}
	return startIndex <= s.nextIndex &&
		(request.TrimBefore == nil || *request.TrimBefore <= startIndex+uint64(len(request.Messages)))
}

func (s *sessionState) applyCommit(commit *event) bool {
	request := &commit.Request
	if !s.isInRange(request) {
		return false
	}
	if request.TruncateFrom != nil {
		s.lastMessage = s.findMessageBefore(*request.TruncateFrom)
		s.firstIndex, s.nextIndex = min(s.firstIndex, *request.TruncateFrom), *request.TruncateFrom
	}
	if commit.observedFirstIndex != nil && *commit.observedFirstIndex != s.nextIndex {
		return false
	}
	if commit.previousDigest != nil && (s.lastMessage == nil || s.lastMessage.digest != *commit.previousDigest) {
		return false
	}
	s.exists, s.version = true, versionBound{s.version.value + 1, false}
	if commit.Error == "" && (commit.Result.FirstIndex != s.nextIndex || !s.observeVersion(commit.Result.Version)) {
		return false
	}
	for offset, digest := range request.Messages {
		hash := mixHash(s.lastMessage.getHash(), digest, s.version.value)
		s.lastMessage = &messageNode{s.lastMessage, digest, s.version, offset == 0, 0, hash}
		if offset < len(request.MessageSizes) {
			s.lastMessage.size = request.MessageSizes[offset]
		}
	}
	s.nextIndex += uint64(len(request.Messages))
	if request.TrimBefore != nil {
		s.firstIndex = max(s.firstIndex, *request.TrimBefore)
	}
	if s.firstIndex == s.nextIndex {
		s.lastMessage = nil
	}
	if request.Metadata != nil {
		s.metadata = *request.Metadata
	}
	s.applyWriterOptions(commit)
	s.messageHash = s.lastMessage.getHash()
	return true
}

func (n *messageNode) getHash() uint64 {
	if n == nil {
		return 0
	}
	return n.hash
}

// findMessageBefore returns the message at index-1, or nil if that is below firstIndex.
func (s *sessionState) findMessageBefore(index uint64) *messageNode {
	if index <= s.firstIndex {
		return nil
	}
	node := s.lastMessage
	for range s.nextIndex - index {
		node = node.previous
	}
	return node
}

// matchesSize accepts a stat without a size.
func (s *sessionState) matchesSize(sizeBytes *uint64) bool {
	size, node := 0, s.lastMessage
	for index := s.firstIndex; index < s.nextIndex && sizeBytes != nil; index++ {
		size, node = size+node.size, node.previous
	}
	return sizeBytes == nil || *sizeBytes == uint64(size)
}

func (s *sessionState) matchesRead(request *Request, result *Result) bool {
	startIndex := s.firstIndex
	if request.FromIndex != nil {
		startIndex = min(max(startIndex, *request.FromIndex), s.nextIndex)
	} else if request.LastCount != nil {
		startIndex = s.nextIndex - min(*request.LastCount, s.nextIndex-s.firstIndex)
	}
	count := uint64(len(result.Messages))
	endIndex := startIndex + count
	if result.FirstIndex != startIndex || result.NextIndex != endIndex || endIndex > s.nextIndex ||
		result.HasMore != (endIndex < s.nextIndex) || (request.Limit > 0 && count > request.Limit) {
		return false
	}
	if result.HasMore && (count == 0 || (count != request.Limit && !s.findMessageBefore(endIndex+1).isCommitStart)) {
		return false
	}
	node := s.findMessageBefore(endIndex)
	for _, digest := range slices.Backward(result.Messages) {
		if node.digest != digest {
			return false
		}
		node = node.previous
	}
	return true
}

// matchesExport reports whether commits are exactly the live messages, grouped as they were committed.
// The last commit has the session's metadata, closing and TTL and, if it is without messages, the session's version.
func (s *sessionState) matchesExport(commits []ExportedCommit) bool {
	last := len(commits) - 1
	if last >= 0 && len(commits[last].Messages) == 0 && !s.observeVersion(commits[last].Version) {
		return false
	}
	if last < 0 && s.metadata != 0 || last >= 0 && commits[last].Metadata != s.metadata {
		return false
	}
	if last >= 0 && (commits[last].IsClosed != s.isClosed ||
		commits[last].TTLMilliseconds != uint64(s.ttlSource.getTTL().Milliseconds())) {
		return false
	}
	index, node := s.nextIndex, s.lastMessage
	for _, commit := range slices.Backward(commits) {
		if len(commit.Messages) == 0 {
			continue
		}
		if commit.FirstIndex < s.firstIndex || commit.FirstIndex > index ||
			index-commit.FirstIndex != uint64(len(commit.Messages)) {
			return false
		}
		for offset, digest := range slices.Backward(commit.Messages) {
			index--
			if node.digest != digest || !node.version.allowsVersion(commit.Version) ||
				(node.isCommitStart != (offset == 0) && index > s.firstIndex) {
				return false
			}
			node = node.previous
		}
	}
	return index == s.firstIndex
}

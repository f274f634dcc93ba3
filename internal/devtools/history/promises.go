package history

import (
	"cmp"
	"math"
	"slices"
)

// checkPromises runs the checks that need no search. The model check finds the same violations and
// more, but these name the promise and the operations that contradict it.
func (s *sessionHistory) checkPromises() {
	var commits, deletes, removals []*event
	for _, write := range s.events {
		isRemoval := write.Kind == KindDelete || write.Request.TruncateFrom != nil || write.Request.TrimBefore != nil
		if isRemoval && (write.Error == "" || write.Error == errorUnknown) {
			removals = append(removals, write)
			if write.Kind == KindDelete {
				deletes = append(deletes, write)
			}
		}
		if write.Kind == KindCommit && write.Error == "" {
			commits = append(commits, write)
		}
	}
	slices.SortStableFunc(commits, func(a, b *event) int { return cmp.Compare(a.Result.Version, b.Result.Version) })
	s.checkCommitOrder(commits, deletes)
	s.checkEpochs(commits)
	removers := map[uint64]*event{}
	for _, observer := range s.events {
		messages := observer.getObservedMessages()
		s.checkVisibility(observer, commits, deletes)
		s.checkWatchedState(observer, commits, deletes)
		s.checkContent(observer, messages)
		s.checkAtomicity(observer, messages, removals)
		s.checkRemovals(observer, messages, removals, removers)
	}
}

// canIntervene reports whether one of writes can take effect between the effects of before and after.
func canIntervene(writes []*event, before, after *event) bool {
	return slices.ContainsFunc(writes, func(write *event) bool {
		return write.CallTime <= after.ReturnTime && (write.isUncertain() || write.ReturnTime >= before.CallTime)
	})
}

// checkCommitOrder checks the acknowledged commits, which are sorted by version.
func (s *sessionHistory) checkCommitOrder(commits, deletes []*event) {
	unexplained := slices.Clone(deletes)
	for _, write := range s.events {
		if write.Kind == KindCommit && write.Error == errorUnknown {
			unexplained = append(unexplained, write)
		}
	}
	var latestCalled *event
	for index, commit := range commits {
		result := commit.Result
		if result.NextIndex-result.FirstIndex != uint64(len(commit.Request.Messages)) {
			s.reportViolation(PropertyOrder, []*event{commit}, "%d messages got indexes %d to %d",
				len(commit.Request.Messages), result.FirstIndex, result.NextIndex)
		}
		if index > 0 {
			previous := commits[index-1]
			switch {
			case previous.Result.Version == result.Version:
				s.reportViolation(PropertyOrder, []*event{previous, commit}, "two commits have version %d",
					result.Version)
			case commit.ReturnTime < latestCalled.CallTime:
				s.reportViolation(PropertyOrder, []*event{commit, latestCalled},
					"version %d was assigned after version %d was acknowledged",
					latestCalled.Result.Version, result.Version)
			case commit.Request.TruncateFrom == nil && previous.Result.NextIndex != result.FirstIndex &&
				!canIntervene(unexplained, previous, commit):
				s.reportViolation(PropertyOrder, []*event{previous, commit}, "first_index is %d; expected %d",
					result.FirstIndex, previous.Result.NextIndex)
			}
		}
		if index == 0 || commit.CallTime > latestCalled.CallTime {
			latestCalled = commit
		}
	}
}

// checkVisibility compares the version that a read, stat or list saw with the newest commit that was
// acknowledged before its call. It attributes a miss to durability if no later read returned that commit.
func (s *sessionHistory) checkVisibility(observer *event, commits, deletes []*event) {
	if observer.isWrite() || observer.Kind == KindExport {
		return
	}
	for _, commit := range slices.Backward(commits) {
		if commit.Result.Version <= observer.Result.Version {
			return
		}
		if commit.ReturnTime >= observer.CallTime {
			continue
		}
		if observer.Result.Version == 0 && canIntervene(deletes, commit, observer) {
			return
		}
		property := PropertyDurability
		if slices.ContainsFunc(s.events, func(e *event) bool {
			return e.CallTime > observer.CallTime && e.Result.Version >= commit.Result.Version
		}) {
			property = PropertyReadAfterCommit
		}
		s.reportViolation(property, []*event{commit, observer}, "%s saw version %d after version %d was acknowledged",
			observer.Kind, observer.Result.Version, commit.Result.Version)
		return
	}
}

func (s *sessionHistory) checkContent(observer *event, messages []observedMessage) {
	for position, message := range messages {
		if position > 0 && message.index != messages[position-1].index+1 {
			s.reportViolation(PropertyOrder, []*event{observer}, "index %d follows index %d",
				message.index, messages[position-1].index)
		}
		source, exists := s.sources[message.digest]
		commit := source.commit
		switch {
		case !exists:
			s.reportViolation(PropertyBucketContent, []*event{observer}, "nobody wrote the message at index %d",
				message.index)
		case commit == nil || commit.Error == errorUnknown:
		case commit.Error != "":
			s.reportViolation(PropertyExplicitRefusal, []*event{commit, observer},
				"the message at index %d was refused with %s", message.index, commit.Error)
		case message.index != commit.Result.FirstIndex+uint64(source.offset):
			s.reportViolation(PropertyOrder, []*event{commit, observer},
				"the message at index %d was acknowledged at another index", message.index)
		case len(observer.Result.CommitTimes) > 0 && observer.Result.CommitTimes[position] != commit.Result.CommitTime:
			s.reportViolation(PropertyLinearizability, []*event{commit, observer},
				"the message at index %d was acknowledged with another commit time", message.index)
		}
	}
}

// checkAtomicity requires that a commit ends early only at a truncation or at the caller's limit.
func (s *sessionHistory) checkAtomicity(observer *event, messages []observedMessage, removals []*event) {
	for position, message := range messages {
		source := s.sources[message.digest]
		if source.commit == nil {
			continue
		}
		digests := source.commit.Request.Messages
		isLast := position == len(messages)-1
		lacksStart := position > 0 && source.offset > 0 && messages[position-1].digest != digests[source.offset-1]
		lacksEnd := source.offset+1 < len(digests) &&
			(isLast || messages[position+1].digest != digests[source.offset+1])
		if lacksEnd && isLast && uint64(len(messages)) == observer.Request.Limit {
			lacksEnd = false
		}
		if lacksStart || (lacksEnd && !slices.ContainsFunc(removals, func(removal *event) bool {
			return removal.Request.TruncateFrom != nil && *removal.Request.TruncateFrom == message.index+1
		})) {
			s.reportViolation(PropertyAtomicity, []*event{source.commit, observer},
				"only part of a commit is visible at index %d", message.index)
		}
	}
}

// checkRemovals requires that observer saw no message whose removal was acknowledged before its call.
// removers caches findRemover by digest.
func (s *sessionHistory) checkRemovals(
	observer *event, messages []observedMessage, removals []*event, removers map[uint64]*event,
) {
	for _, message := range messages {
		commit := s.sources[message.digest].commit
		if commit == nil || !commit.isApplied() {
			continue
		}
		remover, isCached := removers[message.digest]
		if !isCached {
			remover = findRemover(commit, message.index, removals)
			removers[message.digest] = remover
		}
		if remover != nil && remover.ReturnTime < observer.CallTime {
			s.reportViolation(PropertyDeletion, []*event{commit, remover, observer},
				"the message at index %d was removed earlier", message.index)
		}
	}
}

// findRemover returns the first acknowledged write that certainly removed commit's message at index.
func findRemover(commit *event, index uint64, removals []*event) (remover *event) {
	earliestReturnTime := int64(math.MaxInt64)
	for _, removal := range removals {
		request := removal.Request
		isCovered := removal.Kind == KindDelete || (request.TruncateFrom != nil && index >= *request.TruncateFrom) ||
			(request.TrimBefore != nil && index < *request.TrimBefore)
		if isCovered && removal.Error == "" && removal.CallTime > commit.ReturnTime &&
			removal.ReturnTime < earliestReturnTime {
			remover, earliestReturnTime = removal, removal.ReturnTime
		}
	}
	return remover
}

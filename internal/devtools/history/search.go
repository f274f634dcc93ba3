package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// uncertainRunLimits bound how many uncertain writes may take effect in a row, in successive searches.
// An unrestricted search tries every permutation of them, whereas real histories need few.
var uncertainRunLimits = []int{0, 1, 2, 4, math.MaxInt}

// shortSearchDivisor converts the step limit to that of the first searches.
const shortSearchDivisor = 36

// maxRefusalOverlap is the number of concurrent refusals whose subsets a search can afford.
const maxRefusalOverlap = 12

// maxStateCount ends a search before the states that it remembers take more than about 2 GB.
const maxStateCount = 3_000_000

// evidenceCount is the number of events that a failed search reports on each side of its end.
const evidenceCount = 8

// search looks for a sequential order of events that respects real time and sessionState.
type search struct {
	uncertainRunLimit int
	remainingSteps    int
	stateCount        int
}

// checkModel checks linearizability, and then that each export shows a state of that order.
func (s *sessionHistory) checkModel(stepLimit int) {
	events := slices.Concat(s.events, s.recoveries)
	events = slices.DeleteFunc(events, func(e *event) bool { return !e.constrainsState() })
	rankByVersion(events)
	isValid, isDecided := findOrder(events, stepLimit)
	if isValid {
		return
	}
	property := PropertyBucketContent
	message := "an export is no prefix of the history, or is older than a flush or an earlier export"
	clientEvents := slices.DeleteFunc(slices.Clone(events), func(e *event) bool { return e.Kind == KindExport })
	if isClientValid, isClientDecided := findOrder(clientEvents, stepLimit); !isClientValid {
		events, isDecided = clientEvents, isClientDecided
		property, message = PropertyLinearizability, "no sequential order explains the results"
	}
	if !isDecided {
		property, message = PropertyUndecided, "the search reached its step limit; possibly "+message
	}
	s.reportViolation(property, findEvidence(events, stepLimit),
		"%s; the end of the longest valid order and the next operations follow", message)
}

// constrainsState is false for a write that was refused regardless of the session's state. The pages of a watch all
// overlap, which no search can afford, so checkWatchedState takes its place for them.
func (e *event) constrainsState() bool {
	if e.Kind == KindWatch {
		return false
	}
	switch e.Error {
	case "", errorUnknown, errorNotFound, errorConflict, errorReused, errorReplayed:
		return true
	}
	return isWriterError(e.Error) ||
		e.Error == errorInvalid && (e.Request.TruncateFrom != nil || e.Request.TrimBefore != nil)
}

// rankByVersion lets a search apply the events that show a version in the order of their versions, which only ascend.
// It would otherwise try all subsets of the uncertain writes after each wrong choice among concurrent events.
func rankByVersion(events []*event) {
	var versions []uint64
	for _, e := range events {
		if e.Result.Version != 0 {
			versions = append(versions, e.Result.Version)
		}
	}
	slices.Sort(versions)
	for _, e := range events {
		e.lowerVersionCount, _ = slices.BinarySearch(versions, e.Result.Version)
		e.coveredVersionCount, _ = slices.BinarySearch(versions, e.Result.Version+1)
	}
}

// advanceVersionRank reports whether e, which has led from previous to s, leaves no event with a past version.
func (s *sessionState) advanceVersionRank(e *event, previous *sessionState) bool {
	if e.coveredVersionCount == 0 {
		return s.remainingVersionCount == 0 || s.exists && s.version == previous.version
	}
	s.versionedCount++
	s.remainingVersionCount = e.coveredVersionCount - s.versionedCount
	return s.versionedCount > e.lowerVersionCount
}

// findOrder starts with short searches, because exhausting a restricted search can cost far more than
// finding an order in the next. Each order that they find is valid for the unmodified operations.
func findOrder(events []*event, stepLimit int) (isValid, isDecided bool) {
	operations := buildOperations(events)
	isValid, isDecided = searchOperations(events, operations, stepLimit/shortSearchDivisor)
	if isDecided {
		return isValid, true
	}
	isValid, _ = searchOperations(events, delayRefusals(events, operations), stepLimit/shortSearchDivisor)
	if isValid {
		return true, true
	}
	return searchOperations(events, operations, stepLimit)
}

// delayRefusals moves the call of highly concurrent invalid writes to their return. A search that
// backtracks across them otherwise tries every subset of them.
func delayRefusals(events []*event, operations []porcupine.Operation) []porcupine.Operation {
	delayed := slices.Clone(operations)
	for index, e := range events {
		if e.Error == errorInvalid && countOverlappingRefusals(events, e) > maxRefusalOverlap {
			delayed[index].Call = e.ReturnTime
		}
	}
	return delayed
}

func countOverlappingRefusals(events []*event, e *event) (count int) {
	for _, other := range events {
		if other.Error == errorInvalid && other.CallTime <= e.ReturnTime && e.CallTime <= other.ReturnTime {
			count++
		}
	}
	return count
}

func searchOperations(events []*event, operations []porcupine.Operation, stepLimit int) (isValid, isDecided bool) {
	for _, limit := range uncertainRunLimits {
		search := &search{uncertainRunLimit: limit, remainingSteps: stepLimit}
		if porcupine.CheckOperations(search.newModel(), operations) {
			return true, true
		}
		isDecided = search.remainingSteps > 0
		if !slices.ContainsFunc(events, (*event).isUncertain) {
			break
		}
	}
	return false, isDecided
}

// buildOperations gives operation i the event i, and appends the end marker, whose Input is nil.
func buildOperations(events []*event) []porcupine.Operation {
	operations := make([]porcupine.Operation, 0, len(events)+1)
	for _, e := range events {
		operation := porcupine.Operation{Input: e, Call: e.CallTime, Return: e.ReturnTime}
		if e.isUncertain() {
			operation.Return = math.MaxInt64
		}
		operations = append(operations, operation)
	}
	return append(operations, porcupine.Operation{Call: math.MaxInt64 - 1, Return: math.MaxInt64 - 1})
}

func (s *search) newModel() porcupine.Model {
	return porcupine.Model{
		Init:  func() any { return &sessionState{} },
		Step:  s.stepState,
		Equal: func(a, b any) bool { return a.(*sessionState).stateKey == b.(*sessionState).stateKey },
		Hash: func(value any) uint64 {
			state := value.(*sessionState)
			return mixHash(state.messageHash, state.version.value, state.firstIndex, state.nextIndex, state.sequence)
		},
	}
}

func (s *search) stepState(previous, input, _ any) (bool, any) {
	state := *previous.(*sessionState)
	e, isEvent := input.(*event)
	if !isEvent || state.hasEnded {
		return true, &sessionState{stateKey: stateKey{hasEnded: true}}
	}
	s.remainingSteps--
	if s.remainingSteps <= 0 {
		return false, nil
	}
	if e.isUncertain() {
		state.uncertainRunLength++
	} else if e.isApplied() {
		state.uncertainRunLength = 0
	}
	if state.uncertainRunLength > s.uncertainRunLimit || !state.applyEvent(e) ||
		!state.advanceVersionRank(e, previous.(*sessionState)) {
		return false, nil
	}
	if s.stateCount++; s.stateCount == maxStateCount {
		s.remainingSteps = 0
	}
	return true, new(state)
}

// findEvidence returns the last events of the longest valid order, and the first certain events outside it.
func findEvidence(events []*event, stepLimit int) []*event {
	search := &search{uncertainRunLimit: 2, remainingSteps: stepLimit}
	_, info := porcupine.CheckOperationsVerbose(search.newModel(), buildOperations(events), 0)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if cmp.Or(cmp.Compare(len(order), len(longest)), slices.Compare(order, longest)) > 0 {
			longest = order
		}
	}
	var ordered, remaining []*event
	isOrdered := make([]bool, len(events)+1)
	for _, index := range longest {
		isOrdered[index] = true
		if index < len(events) {
			ordered = append(ordered, events[index])
		}
	}
	for index, e := range events {
		if !isOrdered[index] && !e.isUncertain() {
			remaining = append(remaining, e)
		}
	}
	slices.SortStableFunc(remaining, func(a, b *event) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	return slices.Concat(ordered[max(0, len(ordered)-evidenceCount):], remaining[:min(len(remaining), evidenceCount)])
}

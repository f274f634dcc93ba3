package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// referenceSession is an implementation of one session that shares no code with the model.
type referenceSession struct {
	random                           *rand.Rand
	lastVersion, version, firstIndex uint64
	digests, versions                []uint64
}

func (r *referenceSession) executeCommit(operation *Operation, isApplied bool) {
	request, nextIndex := &operation.Request, uint64(len(r.digests))
	for range r.random.IntN(4) {
		request.Messages = append(request.Messages, r.random.Uint64())
	}
	switch r.random.IntN(8) {
	case 0:
		request.TruncateFrom = new(r.random.Uint64N(nextIndex + 1))
		nextIndex = *request.TruncateFrom
	case 1:
		request.TrimBefore = new(r.random.Uint64N(nextIndex + 1))
	case 2:
		request.ExpectedVersion = new(r.version + r.random.Uint64N(2))
	}
	if request.ExpectedVersion != nil && *request.ExpectedVersion != r.version {
		operation.Error, operation.Result.Version = errorConflict, r.version
	}
	if !isApplied || operation.Error != "" {
		return
	}
	r.lastVersion += 1 + r.random.Uint64N(3)
	r.version, r.firstIndex = r.lastVersion, min(r.firstIndex, nextIndex)
	r.digests = append(r.digests[:nextIndex], request.Messages...)
	r.versions = append(r.versions[:nextIndex], slices.Repeat([]uint64{r.version}, len(request.Messages))...)
	if request.TrimBefore != nil {
		r.firstIndex = max(r.firstIndex, *request.TrimBefore)
	}
	operation.Result = Result{Version: r.version, FirstIndex: nextIndex, NextIndex: uint64(len(r.digests))}
}

func (r *referenceSession) exportCommits() (commits []ExportedCommit) {
	for index := r.firstIndex; index < uint64(len(r.digests)); index++ {
		if index == r.firstIndex || r.versions[index] != r.versions[index-1] {
			commits = append(commits, newExported(r.versions[index], index))
		}
		commits[len(commits)-1].Messages = append(commits[len(commits)-1].Messages, r.digests[index])
	}
	return commits
}

// simulateHistory returns a valid history of overlapping operations, in which a share of the writes
// has an unknown outcome. Half of those take effect.
func simulateHistory(seed uint64, operationCount int, unknownShare float64) []Operation {
	random := rand.New(rand.NewPCG(seed, 0))
	session := referenceSession{random: random}
	operations := make([]Operation, operationCount)
	for index := range operations {
		operation := &operations[index]
		operation.SessionID = "s"
		operation.Call = Call{
			CallTime: int64(index*10 - random.IntN(30)), ReturnTime: int64(index*10 + random.IntN(30)),
		}
		isUnknown := random.Float64() < unknownShare
		isApplied := !isUnknown || random.IntN(2) == 0
		switch choice := random.IntN(100); {
		case choice < 55:
			operation.Kind, operation.Request.CommitID = KindCommit, fmt.Sprint(index)
			session.executeCommit(operation, isApplied)
		case choice < 60:
			operation.Kind, operation.Result.IsDeleted = KindDelete, session.version != 0
			if isApplied {
				session = referenceSession{random: random, lastVersion: session.lastVersion}
			}
		case choice < 62:
			operation.Kind, operation.SessionID, operation.Result.Commits = KindExport, "", session.exportCommits()
		case session.version == 0:
			operation.Kind, operation.Error = KindRead, errorNotFound
		default:
			operation.Kind = KindRead
			operation.Result = Result{
				Version: session.version, FirstIndex: session.firstIndex, NextIndex: uint64(len(session.digests)),
			}
			operation.Result.Messages = append(operation.Result.Messages, session.digests[session.firstIndex:]...)
		}
		if isUnknown {
			operation.Error, operation.Result = errorUnknown, Result{}
		}
	}
	return operations
}

func TestValidHistoriesPass(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		operations := simulateHistory(rapid.Uint64().Draw(t, "seed"), 500, 0.1)
		if violations := Check(operations, Options{}); len(violations) > 0 {
			t.Fatal(violations[0])
		}
	})
}

func TestReadWithoutItsFirstMessageFails(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		operations := simulateHistory(rapid.Uint64().Draw(t, "seed"), 100, 0)
		index := slices.IndexFunc(operations, func(o Operation) bool { return len(o.Result.Messages) > 0 })
		if index < 0 {
			t.Skip("no read returned a message")
		}
		result := &operations[index].Result
		result.FirstIndex, result.Messages = result.FirstIndex+1, result.Messages[1:]
		if len(Check(operations, Options{})) == 0 {
			t.Fatalf("the change to operation %d was not detected", index)
		}
	})
}

func TestObservedCommitsNeedNoSearchOfTheirOrders(t *testing.T) {
	var b builder
	var messages []uint64
	for digest := range uint64(20) {
		b.addFailedCommit(errorUnknown, digest)
		messages = append(messages, digest)
	}
	slices.Reverse(messages)
	b.addRead(20, 0, messages...)
	if violations := Check(b.operations, Options{StepLimit: 1000}); len(violations) > 0 {
		t.Fatal(violations[0])
	}
}

func TestLostCommitsAreNotTriedAsPaddingOfObservedOnes(t *testing.T) {
	var b builder
	b.addCommit(1, 0, 1)
	for digest := range uint64(30) {
		b.addFailedCommit(errorUnknown, 100+digest)
	}
	messages := []uint64{1, 2}
	for digest := range uint64(20) {
		b.addFailedCommit(errorUnknown, 200+digest)
		messages = append(messages, 200+digest)
	}
	// The acknowledged commit is called after the others, which can therefore take its index first.
	b.addFailedCommit(errorUnknown).Request.Metadata = new(uint64(7))
	b.add(KindStat, Request{}, "", Result{Version: 2, NextIndex: 1, Metadata: 7})
	b.addCommit(100, 1, 2)
	b.addRead(200, 0, messages...)
	if violations := Check(b.operations, Options{StepLimit: 100_000}); len(violations) > 0 {
		t.Fatal(violations[0])
	}
}

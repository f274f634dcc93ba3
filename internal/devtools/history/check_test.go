package history

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// builder appends operations on session "s" that follow one another in time.
type builder struct{ operations []Operation }

func (b *builder) add(kind Kind, request Request, errorCode string, result Result) *Operation {
	callTime := int64(len(b.operations)) * 10
	operation := Operation{
		Kind: kind, Call: Call{CallTime: callTime, ReturnTime: callTime + 5}, Request: request, Error: errorCode,
		Result: result,
	}
	if kind != KindExport && kind != KindList {
		operation.SessionID = "s"
	}
	b.operations = append(b.operations, operation)
	return &b.operations[len(b.operations)-1]
}

func (b *builder) addCommit(version, firstIndex uint64, messages ...uint64) *Operation {
	return b.add(KindCommit, Request{Messages: messages}, "",
		Result{Version: version, FirstIndex: firstIndex, NextIndex: firstIndex + uint64(len(messages))})
}

func (b *builder) addFailedCommit(errorCode string, messages ...uint64) *Operation {
	return b.add(KindCommit, Request{Messages: messages}, errorCode, Result{})
}

func (b *builder) addRead(version, firstIndex uint64, messages ...uint64) *Operation {
	return b.add(KindRead, Request{}, "", Result{
		Version: version, FirstIndex: firstIndex, NextIndex: firstIndex + uint64(len(messages)), Messages: messages,
	})
}

func (b *builder) addDelete() { b.add(KindDelete, Request{}, "", Result{IsDeleted: true}) }
func (b *builder) addFlush()  { b.add(KindFlush, Request{}, "", Result{}) }

func (b *builder) addExport(commits ...ExportedCommit) {
	b.add(KindExport, Request{}, "", Result{Commits: commits})
}

func newExported(version, firstIndex uint64, messages ...uint64) ExportedCommit {
	return ExportedCommit{SessionID: "s", Version: version, FirstIndex: firstIndex, Messages: messages}
}

// Each case continues a history whose only commit, "first", wrote messages 1 and 2 with version 10.
var checkCases = []struct {
	name     string
	expected Property
	build    func(b *builder)
}{
	{"stale export without flush", "", func(b *builder) { b.addDelete(); b.addExport(newExported(10, 0, 1, 2)) }},
	{"unknown commit applied late", "", func(b *builder) {
		b.addFailedCommit(errorUnknown, 3)
		b.addRead(10, 0, 1, 2)
		b.addCommit(30, 3, 4)
	}},
	{"unknown commit never applied", "", func(b *builder) {
		b.addFailedCommit(errorUnknown, 3)
		b.addCommit(30, 2, 4)
	}},
	{"retry after delete", "", func(b *builder) {
		b.addDelete()
		b.addCommit(10, 0, 1, 2).Request.CommitID = "first"
		b.add(KindRead, Request{}, errorNotFound, Result{})
	}},
	{"lost commit", PropertyDurability, func(b *builder) { b.addCommit(11, 2, 3); b.addRead(10, 0, 1, 2) }},
	{"lost session", PropertyDurability, func(b *builder) { b.add(KindStat, Request{}, errorNotFound, Result{}) }},
	{"session missing from list", PropertyDurability, func(b *builder) { b.add(KindList, Request{}, "", Result{}) }},
	{"export misses flushed commit", PropertyBucketContent, func(b *builder) { b.addFlush(); b.addExport() }},
	{"export contradicts stat", PropertyBucketContent, func(b *builder) {
		b.add(KindStat, Request{}, "", Result{Version: 10, NextIndex: 2, IsFlushed: true})
		b.addExport()
	}},
	{"export has other content", PropertyBucketContent, func(b *builder) {
		b.addExport(newExported(10, 0, 1, 2), newExported(11, 2, 9))
	}},
	{"export has other version", PropertyBucketContent, func(b *builder) { b.addExport(newExported(11, 0, 1, 2)) }},
	{"export is no prefix", PropertyBucketContent, func(b *builder) {
		b.addCommit(11, 2, 3)
		b.addExport(newExported(11, 2, 3))
	}},
	{"export has deleted session", PropertyBucketContent, func(b *builder) {
		b.addDelete()
		b.addFlush()
		b.addExport(newExported(10, 2))
	}},
	{"export goes back", PropertyBucketContent, func(b *builder) {
		b.addCommit(11, 2, 3)
		b.addExport(newExported(10, 0, 1, 2), newExported(11, 2, 3))
		b.addExport(newExported(10, 0, 1, 2))
	}},
	{"partial commit in read", PropertyAtomicity, func(b *builder) { b.addRead(10, 0, 1) }},
	{"partial commit in export", PropertyAtomicity, func(b *builder) { b.addExport(newExported(10, 0, 1)) }},
	{"stale read", PropertyReadAfterCommit, func(b *builder) {
		b.addCommit(11, 2, 3)
		b.addRead(10, 0, 1, 2)
		b.addRead(11, 0, 1, 2, 3)
	}},
	{"gap between commits", PropertyOrder, func(b *builder) { b.addCommit(11, 3, 3) }},
	{"gap in export", PropertyOrder, func(b *builder) {
		b.addCommit(11, 2, 3)
		b.addCommit(12, 3, 4)
		b.addExport(newExported(10, 0, 1, 2), newExported(12, 3, 4))
	}},
	{"version decreases", PropertyOrder, func(b *builder) { b.addCommit(9, 2, 3) }},
	{"version reused after delete", PropertyOrder, func(b *builder) { b.addDelete(); b.addCommit(10, 0, 3) }},
	{"refused commit visible", PropertyExplicitRefusal, func(b *builder) {
		b.addFailedCommit("buffer_full", 3)
		b.addRead(11, 0, 1, 2, 3)
	}},
	{"deleted data in read", PropertyDeletion, func(b *builder) { b.addDelete(); b.addRead(10, 0, 1, 2) }},
	{"deleted data in export", PropertyDeletion, func(b *builder) {
		b.addDelete()
		b.addFlush()
		b.addExport(newExported(10, 0, 1, 2))
	}},
	{"trimmed data in read", PropertyDeletion, func(b *builder) {
		b.addCommit(11, 2).Request.TrimBefore = new(uint64(1))
		b.addRead(11, 0, 1, 2)
	}},
	{"retry applied twice", PropertyDeduplication, func(b *builder) {
		b.addCommit(11, 2, 1, 2).Request.CommitID = "first"
	}},
	{"commit ID reused without error", PropertyLinearizability, func(b *builder) {
		b.addCommit(11, 2, 3).Request.CommitID = "first"
	}},
	{"condition ignored", PropertyLinearizability, func(b *builder) {
		b.addCommit(11, 2, 3).Request.ExpectedVersion = new(uint64(7))
	}},
	{"retry of applied commit conflicts", PropertyLinearizability, func(b *builder) {
		request := Request{CommitID: "second", Messages: []uint64{3}, ExpectedVersion: new(uint64(10))}
		b.add(KindCommit, request, errorUnknown, Result{})
		b.add(KindCommit, request, errorConflict, Result{Version: 11})
	}},
	{"unknown commit seen and then lost", PropertyLinearizability, func(b *builder) {
		b.addFailedCommit(errorUnknown, 3)
		b.addRead(11, 0, 1, 2, 3)
		b.addRead(10, 0, 1, 2)
	}},
	{"shortened history", PropertyLinearizability, func(b *builder) { b.addCommit(11, 2, 3); b.addRead(11, 2, 3) }},
	{"unsorted list", PropertyLinearizability, func(b *builder) {
		b.add(KindList, Request{}, "", Result{
			Sessions: []ListedSession{{SessionID: "s", Version: 10}, {SessionID: "a", Version: 1}},
		})
	}},
}

func newBuilder() *builder {
	b := &builder{}
	b.addCommit(10, 0, 1, 2).Request.CommitID = "first"
	return b
}

func TestCheckNamesViolatedProperty(t *testing.T) {
	for _, test := range checkCases {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder()
			test.build(b)
			violations := Check(b.operations, Options{})
			isFound := slices.ContainsFunc(violations, func(v Violation) bool { return v.Property == test.expected })
			if !isFound && (test.expected != "" || len(violations) > 0) {
				t.Fatalf("violations = %v; expected %q", violations, test.expected)
			}
		})
	}
}

func TestClockUncertaintyMakesOperationsConcurrent(t *testing.T) {
	b := newBuilder()
	b.addCommit(11, 2, 3)
	b.addRead(10, 0, 1, 2)
	if violations := Check(b.operations, Options{ClockUncertainty: 2 * time.Nanosecond}); len(violations) != 1 {
		t.Fatalf("violations = %v; expected 1 while the operations do not overlap", violations)
	}
	if violations := Check(b.operations, Options{ClockUncertainty: 3 * time.Nanosecond}); len(violations) != 0 {
		t.Fatal(violations)
	}
}

func TestStepLimitIsReported(t *testing.T) {
	b := newBuilder()
	b.addRead(10, 0, 1, 2)
	violations := Check(b.operations, Options{StepLimit: 1})
	if len(violations) != 1 || violations[0].Property != PropertyUndecided {
		t.Fatalf("violations = %v; expected %q", violations, PropertyUndecided)
	}
}

func encodeHistory(t testing.TB, operations []Operation) []byte {
	var file bytes.Buffer
	if err := Write(&file, operations); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestFileRoundTrip(t *testing.T) {
	operations := simulateHistory(1, 200, 0.1)
	file := encodeHistory(t, operations)
	decoded, err := Read(bytes.NewReader(file))
	if err != nil || !reflect.DeepEqual(decoded, operations) {
		t.Fatalf("decoded history differs; error: %v", err)
	}
	if _, err := Read(bytes.NewReader(append(file, `{"kind":"merge"}`...))); err == nil ||
		!strings.Contains(err.Error(), "line 202") {
		t.Fatalf("error = %v; expected line 202", err)
	}
}

func FuzzReadAndCheck(f *testing.F) {
	f.Add(encodeHistory(f, simulateHistory(1, 12, 0.2)))
	f.Fuzz(func(_ *testing.T, file []byte) {
		if operations, err := Read(bytes.NewReader(file)); err == nil {
			Check(operations, Options{StepLimit: 1000})
		}
	})
}

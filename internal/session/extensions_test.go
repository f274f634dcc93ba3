package session

import (
	"fmt"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// extensionState has one session, whose committed head has version 7.
type extensionState struct {
	fakeState
	extensions     format.Extensions
	historyVersion uint64
	isUnfinalized  bool
}

func (s *extensionState) GetHead(string, Key) (format.Head, error) {
	return format.Head{Version: 7, NextIndex: 2, Extensions: s.extensions}, nil
}

func (s *extensionState) GetHistoryVersion() uint64 { return s.historyVersion }

func (s *extensionState) AreExtensionsEnabled() bool { return !s.isUnfinalized }

type extensionOptions = backend.ExtensionOptions

func newAppend(options extensionOptions) backend.Write {
	return backend.Write{MessageCount: 1, Extensions: options}
}

// describeWrite evaluates and proposes request, and returns its record too.
func describeWrite(e *Evaluator, request backend.Write) (string, Record) {
	write := Request{Write: &request}
	var r Record
	result := e.EvaluateWrite(write, testCommitTime, testCommitTime, &r)
	switch {
	case result.IsAccepted():
		e.AddProposedWrite(write, &r)
		if request.Extensions.AcquiresWriter {
			response := e.FillResponse(&ResponseStorage{}, write, r.GetDedupRecord())
			return fmt.Sprint("epoch ", response.Commit.WriterEpoch), r
		}
		return "applied", r
	case result.Refusal != nil:
		return "refused: " + result.Refusal.Code.Name(), r
	case result.Response.Error != nil:
		return result.Response.Error.Code.Name(), r
	case result.Response.Commit.Duplicate:
		return fmt.Sprint("duplicate at index ", result.Response.Commit.FirstIndex), r
	}
	return fmt.Sprint("first result with epoch ", result.Response.Commit.WriterEpoch), r
}

func TestWriterLifeCycle(t *testing.T) {
	const first, second = 1008, 1012
	acquisition := backend.Write{HasCommitID: true, Extensions: extensionOptions{AcquiresWriter: true}}
	e := NewEvaluator(&extensionState{}, 7)
	for index, step := range []struct {
		write    backend.Write
		expected string
	}{
		{newAppend(extensionOptions{WriterEpoch: first}), "writer_fenced"},
		{acquisition, "epoch 1008"},
		{newAppend(extensionOptions{WriterEpoch: first, Sequence: 2}), "sequence_gap"},
		{newAppend(extensionOptions{WriterEpoch: first, Sequence: 1}), "applied"},
		{newAppend(extensionOptions{}), "applied"},
		{newAppend(extensionOptions{WriterEpoch: first, Sequence: 1}), "duplicate at index 4"},
		{
			backend.Write{
				ExpectedVersion: new(uint64(1)), Extensions: extensionOptions{WriterEpoch: first, Sequence: 2},
			},
			"version_conflict",
		},
		{newAppend(extensionOptions{WriterEpoch: first, Sequence: 2}), "applied"},
		{newAppend(extensionOptions{AcquiresWriter: true, WriterEpoch: first}), "epoch 1012"},
		{acquisition, "first result with epoch 1008"},
		{newAppend(extensionOptions{WriterEpoch: first, Sequence: 1}), "writer_fenced"},
		{backend.Write{TruncateFrom: new(uint64), Extensions: extensionOptions{WriterEpoch: first}}, "writer_fenced"},
		{backend.Write{IsDelete: true, Extensions: extensionOptions{WriterEpoch: first}}, "writer_fenced"},
		{newAppend(extensionOptions{WriterEpoch: second, Sequence: 1}), "applied"},
		{newAppend(extensionOptions{Closes: true}), "applied"},
		{newAppend(extensionOptions{WriterEpoch: second, Sequence: 1}), "duplicate at index 8"},
		{newAppend(extensionOptions{WriterEpoch: second, Sequence: 3}), "session_closed"},
		{backend.Write{MessageCount: 1, TruncateFrom: new(uint64(0))}, "session_closed"},
		{backend.Write{Extensions: extensionOptions{AcquiresWriter: true}}, "session_closed"},
		{backend.Write{TruncateFrom: new(uint64(0)), Extensions: extensionOptions{Closes: true}}, "applied"},
		{backend.Write{TrimBefore: new(uint64(0))}, "applied"},
		{newAppend(extensionOptions{}), "session_closed"},
		{backend.Write{IsDelete: true, Extensions: extensionOptions{WriterEpoch: second}}, "applied"},
		{newAppend(extensionOptions{WriterEpoch: second, Sequence: 2}), "writer_fenced"},
		{newAppend(extensionOptions{}), "applied"},
		{newAppend(extensionOptions{WriterEpoch: second, Sequence: 2}), "writer_fenced"},
	} {
		if actual, _ := describeWrite(e, step.write); actual != step.expected {
			t.Fatalf("step %d: got %q, expected %q", index, actual, step.expected)
		}
	}
}

// describeSequence is describeWrite for a commit of one message in epoch 1005.
func describeSequence(e *Evaluator, sequence uint64, message string, ownsEpoch bool) string {
	write, _ := backend.PrepareCommit(&pb.CommitRequest{
		SessionId: "s", Messages: [][]byte{[]byte(message)},
		WriterEpoch: 1005, Sequence: sequence, OwnsEpoch: ownsEpoch,
	})
	description, _ := describeWrite(e, write)
	return strings.Fields(description)[0]
}

func TestUsedSequenceNeverSucceedsWithOtherContent(t *testing.T) {
	const lastSequence = 20
	stored := format.ExtensionValues{WriterEpoch: 1005}
	e := NewEvaluator(&extensionState{extensions: stored.Encode()}, 7)
	for sequence := uint64(1); sequence <= lastSequence; sequence++ {
		describeSequence(e, sequence, fmt.Sprint(sequence), false)
	}
	for sequence := uint64(1); sequence <= lastSequence; sequence++ {
		expected := [2]string{"duplicate", "commit_id_reused"}
		if sequence <= lastSequence-backend.MaxPipelinedSequenceCount {
			expected = [2]string{"outcome_unknown", "outcome_unknown"}
		}
		for _, ownsEpoch := range []bool{false, true} {
			actual := [2]string{
				describeSequence(e, sequence, fmt.Sprint(sequence), ownsEpoch),
				describeSequence(e, sequence, "other", ownsEpoch),
			}
			if actual != expected {
				t.Errorf("sequence %d with the same and other content: got %q, expected %q", sequence, actual, expected)
			}
		}
	}
}

func TestOnlyTheOwnerOfAnEpochRepeatsSequencesWithoutFingerprints(t *testing.T) {
	stored := format.ExtensionValues{WriterEpoch: 1005}
	e := NewEvaluator(&extensionState{extensions: stored.Encode()}, 7)
	for sequence := uint64(1); sequence <= 20; sequence++ {
		describeSequence(e, sequence, "a", true)
	}
	actual := [2]string{describeSequence(e, 1, "a", true), describeSequence(e, 16, "other", false)}
	if expected := [2]string{"duplicate", "outcome_unknown"}; actual != expected {
		t.Errorf("the owner and another caller got %q, expected %q", actual, expected)
	}
	describeSequence(e, 21, "a", false)
	if actual := describeSequence(e, 16, "other", false); actual != "outcome_unknown" {
		t.Errorf("after its own sequence, another caller got %q, expected outcome_unknown", actual)
	}
}

func TestWriterObjectSurvivesAGatewayThatDropsOwnsEpoch(t *testing.T) {
	stored := format.ExtensionValues{WriterEpoch: 1005}
	e := NewEvaluator(&extensionState{extensions: stored.Encode()}, 7)
	for lastSequence := uint64(1); lastSequence <= 30; lastSequence++ {
		describeSequence(e, lastSequence, fmt.Sprint(lastSequence), lastSequence%10 < 6)
		for distance := range min(lastSequence, backend.DefaultWriterInFlightCount) {
			sequence := lastSequence - distance
			for _, ownsEpoch := range []bool{false, true} {
				actual := [2]string{
					describeSequence(e, sequence, fmt.Sprint(sequence), ownsEpoch),
					describeSequence(e, sequence, "other", ownsEpoch),
				}
				if expected := [2]string{"duplicate", "commit_id_reused"}; actual != expected {
					t.Errorf("sequence %d of %d: got %q, expected %q", sequence, lastSequence, actual, expected)
				}
			}
		}
	}
}

func TestSequenceOfAnEarlierReleaseCanBeRetried(t *testing.T) {
	stored := format.ExtensionValues{WriterEpoch: 1005, Sequence: 3}
	e := NewEvaluator(&extensionState{extensions: stored.Encode()}, 7)
	if actual := describeSequence(e, 2, "a", false); actual != "duplicate" {
		t.Errorf("got %q, expected duplicate", actual)
	}
	for sequence := uint64(4); sequence <= 2+backend.MaxPipelinedSequenceCount; sequence++ {
		describeSequence(e, sequence, "a", false)
		expected := [2]string{"duplicate", "commit_id_reused"}
		if sequence == 2+backend.MaxPipelinedSequenceCount {
			expected[0] = "outcome_unknown"
		}
		actual := [2]string{describeSequence(e, 2, "a", false), describeSequence(e, 4, "other", false)}
		if actual != expected {
			t.Errorf("after sequence %d, sequences 2 and 4 got %q, expected %q", sequence, actual, expected)
		}
	}
}

func TestExpectedCommitIDRequiresThatCommitToBeTheLast(t *testing.T) {
	e := NewEvaluator(&extensionState{}, 7)
	for index, step := range []struct{ commitID, expectedCommitID, expected string }{
		{"a", "missing", "version_conflict"}, {"a", "", "applied"}, {"b", "a", "applied"},
		{"b", "a", "first result with epoch 0"}, {"b", "", "commit_id_reused"}, {"c", "a", "version_conflict"},
		{"", "", "applied"}, {"c", "b", "version_conflict"},
	} {
		write, _ := backend.PrepareCommit(
			&pb.CommitRequest{SessionId: "s", CommitId: step.commitID, ExpectedCommitId: step.expectedCommitID})
		if actual, _ := describeWrite(e, write); actual != step.expected {
			t.Fatalf("step %d: got %q, expected %q", index, actual, step.expected)
		}
	}
}

func TestRestoreEndsOnlyTheWriter(t *testing.T) {
	stored := format.ExtensionValues{WriterEpoch: 1005, Sequence: 3, TTLMilliseconds: 9}
	e := NewEvaluator(&extensionState{extensions: stored.Encode().WithValue(200, "unknown"), historyVersion: 50}, 50)
	for range 2 {
		if actual, _ := describeWrite(e, newAppend(extensionOptions{WriterEpoch: 1005})); actual != "writer_fenced" {
			t.Errorf("the writer from before the restore got %q, expected writer_fenced", actual)
		}
		_, r := describeWrite(e, newAppend(extensionOptions{}))
		if r.Extensions.Decode().TTLMilliseconds != 9 || r.Extensions.GetValue(200) != "unknown" {
			t.Errorf("the extensions are %q, expected the TTL and the unknown tag", r.Extensions)
		}
	}
}

func TestLeaderThatHasMissedTheFinalizationContinuesOnlyExistingExtensions(t *testing.T) {
	stored := format.ExtensionValues{WriterEpoch: 1005}
	expectedResults := map[format.Extensions]string{"": "refused: invalid_argument", stored.Encode(): "applied"}
	for extensions, expected := range expectedResults {
		e := NewEvaluator(&extensionState{extensions: extensions, isUnfinalized: true}, 7)
		actual, _ := describeWrite(e, newAppend(extensionOptions{WriterEpoch: 1005, Sequence: 1}))
		if actual != expected {
			t.Errorf("with the extensions %q: got %q, expected %q", extensions, actual, expected)
		}
	}
}

func TestSequenceCostsNoMoreThanCommitID(t *testing.T) {
	stored := format.ExtensionValues{WriterEpoch: 1 << 40, Sequence: 1000}
	e := NewEvaluator(&extensionState{extensions: stored.Encode()}, 7)
	request, r := newAppend(extensionOptions{WriterEpoch: 1 << 40, Sequence: 1001, OwnsEpoch: true}), new(Record)
	allocationCount := testing.AllocsPerRun(1000, func() {
		*r = Record{}
		if !e.EvaluateWrite(Request{Write: &request}, testCommitTime, testCommitTime, r).IsAccepted() {
			t.Fatal("the sequence was not accepted")
		}
	})
	_, other := describeWrite(NewEvaluator(&extensionState{}, 7),
		backend.Write{MessageCount: 1, HasCommitID: true, CommitIDTime: testCommitTime})
	size, otherSize := len(AppendRecord(nil, 0, r, "", nil)), len(AppendRecord(nil, 0, &other, "", nil))
	if allocationCount > 0 || size > otherSize {
		t.Errorf("a sequence takes %v allocations and %d bytes, expected none and at most a commit ID's %d",
			allocationCount, size, otherSize)
	}
}

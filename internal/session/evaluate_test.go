package session

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	testWatermark  = 100
	testCommitTime = 200
)

// fakeState is a partition without memtables, in which every session has version 7.
type fakeState struct {
	headError, dedupError error
	isReplay              bool
	writeAge              time.Duration
	refusal               *pb.Error
	admissionCount        int
}

func (s *fakeState) GetHead(string, Key) (format.Head, error) {
	return format.Head{Version: 7}, s.headError
}

func (s *fakeState) AreExtensionsEnabled() bool { return true }

func (s *fakeState) GetHistoryVersion() uint64 { return 0 }

func (s *fakeState) GetEpochBase() uint64 { return 1000 }

func (s *fakeState) GetMemtables() []*Memtable { return nil }

func (s *fakeState) IsUncertainVersion(uint64) bool { return false }

func (s *fakeState) IsFirstInMemtable(Key) bool { return true }

func (s *fakeState) FindIndexedDedupRecord(*backend.Write) (format.DedupRecord, bool, error) {
	return format.DedupRecord{}, false, s.dedupError
}

func (s *fakeState) IsIndexedReplay(*backend.Write) (bool, error) {
	return s.isReplay, nil
}

func (s *fakeState) IsCommitIDExpired(idTime int64) bool { return idTime <= testWatermark }

func (s *fakeState) GetDedupLoss() *formatpb.DedupLoss { return nil }

func (s *fakeState) MeasureWriteAge(time.Time) (age, window time.Duration) {
	return s.writeAge, time.Hour
}

func (s *fakeState) AdmitWrite(Request, format.Head) *pb.Error {
	s.admissionCount++
	return s.refusal
}

// proposeWrite evaluates a commit of one message, adds it to the overlay if it is accepted, and describes the result.
func proposeWrite(e *Evaluator, request backend.Write) string {
	request.MessageCount, request.HasCommitID = 1, true
	write := Request{Write: &request, Key: NewKey(request.SessionID)}
	var r Record
	result := e.EvaluateWrite(write, testCommitTime, testCommitTime, &r)
	switch {
	case result.IsAccepted():
		e.AddProposedWrite(write, &r)
		return fmt.Sprint("accepted as version ", r.Head.Version)
	case result.Refusal != nil:
		return result.Refusal.Code.Name()
	case result.IndexError != nil:
		return result.IndexError.Error()
	case result.Response.Error != nil:
		return result.Response.Error.Code.Name() + " after a barrier"
	}
	return fmt.Sprintf("version %d after a barrier", result.Response.Commit.Version)
}

func TestEvaluationResultsAfterAProposedWrite(t *testing.T) {
	proposedID, errLookup := [16]byte{1}, errors.New("lookup failed")
	lastIDTime := testCommitTime + maxClockSkew.Microseconds()
	for name, test := range map[string]struct {
		state    fakeState
		write    backend.Write
		expected string
	}{
		"proposed version": {write: backend.Write{ExpectedVersion: new(uint64(8))}, expected: "accepted as version 9"},
		"committed version": {
			write: backend.Write{ExpectedVersion: new(uint64(7))}, expected: "version_conflict after a barrier",
		},
		"retry": {write: backend.Write{DedupKey: proposedID}, expected: "version 8 after a barrier"},
		"reused ID": {
			write: backend.Write{DedupKey: proposedID, Fingerprint: 1}, expected: "commit_id_reused after a barrier",
		},
		"proposed predecessor": {
			write:    backend.Write{Predecessors: []backend.Predecessor{{DedupKey: proposedID}}},
			expected: "accepted as version 9",
		},
		"missing predecessor": {
			write:    backend.Write{Predecessors: []backend.Predecessor{{DedupKey: proposedID}, {}}},
			expected: "out_of_order",
		},
		"oldest ID":  {write: backend.Write{CommitIDTime: testWatermark + 1}, expected: "accepted as version 9"},
		"expired ID": {write: backend.Write{CommitIDTime: testWatermark}, expected: "outcome_unknown"},
		"newest ID":  {write: backend.Write{CommitIDTime: lastIDTime}, expected: "accepted as version 9"},
		"future ID":  {write: backend.Write{CommitIDTime: lastIDTime + 1}, expected: "invalid_argument"},
		"retry after a backward jump of the clocks": {
			write:    backend.Write{DedupKey: proposedID, CommitIDTime: lastIDTime + 1},
			expected: "version 8 after a barrier",
		},
		"replay": {state: fakeState{isReplay: true}, expected: "commit_id_reused after a barrier"},
		"replay by a call that outlasted the window": {
			fakeState{isReplay: true, writeAge: time.Hour}, backend.Write{FirstSendTime: time.Unix(1, 0)},
			"outcome_unknown",
		},
		"failed deduplication": {state: fakeState{dedupError: errLookup}, expected: "lookup failed"},
		"failed head lookup":   {fakeState{headError: errLookup}, backend.Write{SessionID: "other"}, "lookup failed"},
		"full buffer": {
			state: fakeState{refusal: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL}}, expected: "buffer_full",
		},
	} {
		e := &Evaluator{state: &fakeState{}, overlay: newOverlay(7)}
		proposeWrite(e, backend.Write{DedupKey: proposedID})
		e.state = &test.state
		if actual := proposeWrite(e, test.write); actual != test.expected {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
		needsBuffer := strings.HasPrefix(test.expected, "accepted") || test.state.refusal != nil
		if needsBuffer != (test.state.admissionCount == 1) {
			t.Errorf("%s: the write was charged to the buffer %d times", name, test.state.admissionCount)
		}
	}
}

func TestRefusalOfCommitIDTimeHasClusterTime(t *testing.T) {
	for _, idTime := range []int64{testWatermark, testCommitTime + maxClockSkew.Microseconds() + 1} {
		e := &Evaluator{state: &fakeState{}, overlay: newOverlay(7)}
		write := Request{Write: &backend.Write{HasCommitID: true, CommitIDTime: idTime}}
		message := e.EvaluateWrite(write, testCommitTime, testCommitTime, &Record{}).Refusal.GetMessage()
		if clusterTime, _ := backend.ParseClusterTime(message); clusterTime.UnixMicro() != testCommitTime {
			t.Errorf("%q has the time %v, expected %d microseconds", message, clusterTime, testCommitTime)
		}
	}
}

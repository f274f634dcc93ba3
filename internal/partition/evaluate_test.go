package partition

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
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

func (s *fakeState) getHead(string, sessionKey, tree.Pages) (format.Head, error) {
	return format.Head{Version: 7}, s.headError
}

func (s *fakeState) getMemtables() []*memtable { return nil }

func (s *fakeState) isUncertainVersion(uint64) bool { return false }

func (s *fakeState) isFirstInMemtable(sessionKey) bool { return true }

func (s *fakeState) findIndexedDedupRecord(*backend.Write, tree.Pages) (format.DedupRecord, bool, error) {
	return format.DedupRecord{}, false, s.dedupError
}

func (s *fakeState) isIndexedReplay(*backend.Write, tree.Pages) (bool, error) {
	return s.isReplay, nil
}

func (s *fakeState) isCommitIDExpired(idTime int64) bool { return idTime <= testWatermark }

func (s *fakeState) getDedupLoss() *formatpb.DedupLoss { return nil }

func (s *fakeState) measureWriteAge(time.Time) (age, window time.Duration) {
	return s.writeAge, time.Hour
}

func (s *fakeState) admitWrite(queuedWrite, format.Head, float64) *pb.Error {
	s.admissionCount++
	return s.refusal
}

// proposeWrite evaluates a commit of one message, adds it to the overlay if it is accepted, and describes the verdict.
func proposeWrite(e *evaluator, request backend.Write) string {
	request.MessageCount, request.HasCommitID = 1, true
	write := queuedWrite{Write: &request, key: getSessionKey(request.SessionID)}
	var r logentry.Record
	result := e.evaluateWrite(write, testCommitTime, testCommitTime, 0, &r)
	switch {
	case result.isAccepted():
		e.overlay.addWrite(&acceptedWrite{write, r.GetDedupRecord()}, &r)
		return fmt.Sprint("accepted as version ", r.Head.Version)
	case result.refusal != nil:
		return result.refusal.Code.Name()
	case result.indexError != nil:
		return result.indexError.Error()
	case result.response.Error != nil:
		return result.response.Error.Code.Name() + " after a barrier"
	}
	return fmt.Sprintf("version %d after a barrier", result.response.Commit.Version)
}

func TestVerdictsAfterAProposedWrite(t *testing.T) {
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
		"replay":     {state: fakeState{isReplay: true}, expected: "commit_id_reused after a barrier"},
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
		e := &evaluator{state: &fakeState{}, overlay: newOverlay(7)}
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
		e := &evaluator{state: &fakeState{}, overlay: newOverlay(7)}
		write := queuedWrite{Write: &backend.Write{HasCommitID: true, CommitIDTime: idTime}}
		message := e.evaluateWrite(write, testCommitTime, testCommitTime, 0, &logentry.Record{}).refusal.GetMessage()
		if clusterTime, _ := backend.ParseClusterTime(message); clusterTime.UnixMicro() != testCommitTime {
			t.Errorf("%q has the time %v, expected %d microseconds", message, clusterTime, testCommitTime)
		}
	}
}

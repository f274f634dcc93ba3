package backend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/payload"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func prepareValidCommit(t *testing.T, request *pb.CommitRequest) Write {
	t.Helper()
	write, err := PrepareCommit(request)
	if err != nil {
		t.Fatal(err)
	}
	return write
}

func TestValidateSessionID(t *testing.T) {
	for id, isValid := range map[string]bool{
		"a": true, "../ a/": true, "\ufffd": true, "日本😀": true, strings.Repeat("é", 512): true,
		"": false, "a\x00": false, "a\n": false, "\x7f": false, "\u009f": false, "\xc3": false, "\xed\xa0\x80": false,
		strings.Repeat("é", 512) + "a": false,
	} {
		if err := ValidateSessionID(id); (err == nil) != isValid {
			t.Errorf("ValidateSessionID(%q) = %v, expected valid = %t", id, err, isValid)
		}
	}
}

func TestFingerprintDistinguishesOperations(t *testing.T) {
	zero := new(uint64)
	deletion, _ := PrepareDelete(&pb.DeleteRequest{SessionId: "s", CommitId: "c"})
	fingerprints := map[uint64]bool{deletion.Fingerprint: true}
	for _, request := range []*pb.CommitRequest{
		{}, {ExpectedVersion: zero}, {TruncateFrom: zero}, {TrimBefore: zero}, {TrimBefore: new(uint64(1))},
		{Messages: [][]byte{nil}}, {Messages: [][]byte{[]byte("ab")}}, {Messages: [][]byte{[]byte("a"), []byte("b")}},
		{Messages: [][]byte{[]byte(strings.Repeat("compressible ", 1000)), nil, []byte("a")}},
	} {
		request.SessionId, request.CommitId = "s", "c"
		write := prepareValidCommit(t, request)
		if fingerprints[write.Fingerprint] || write.DedupKey != deletion.DedupKey {
			t.Errorf("%v repeats a fingerprint or has another key", request)
		}
		fingerprints[write.Fingerprint] = true
		request.Payload, request.Messages = payload.Append(nil, request.Messages), nil
		if prepareValidCommit(t, request).Fingerprint != write.Fingerprint {
			t.Errorf("%v has another fingerprint as a payload", request)
		}
	}
}

// The key is stored in the bucket. The expected value is the start of `printf 's\0c' | sha256sum`.
func TestDedupKeyIsStable(t *testing.T) {
	const expected = "9fd330ab872e9c2671f8d2e24d694405"
	actual := fmt.Sprintf("%x", prepareValidCommit(t, &pb.CommitRequest{SessionId: "s", CommitId: "c"}).DedupKey)
	if actual != expected {
		t.Errorf("the key is %s, expected %s", actual, expected)
	}
}

func TestCommitIDTime(t *testing.T) {
	for id, expected := range map[string]int64{
		NewCommitID(time.UnixMicro(1234567)): 1234567, "qc1-000000000000ff-x": 255,
		"qc1-000000000000FF-x": 0, "qc1-000000000000ff": 0, "qc1-+00000000000ff-x": 0, "qc2-000000000000ff-x": 0, "": 0,
	} {
		actual := prepareValidCommit(t, &pb.CommitRequest{SessionId: "s", CommitId: id}).CommitIDTime
		if actual != expected {
			t.Errorf("commit_id %q has the time %d, expected %d", id, actual, expected)
		}
	}
}

func TestPayloadIsBoundedByItsDecodedSize(t *testing.T) {
	encoded := payload.Append(nil, [][]byte{make([]byte, MaxCommitSize+1)})
	_, err := PrepareCommit(&pb.CommitRequest{SessionId: "s", Payload: encoded})
	if err.GetCode() != pb.ErrorCode_ERROR_CODE_TOO_LARGE {
		t.Errorf("got %v, expected too_large", err)
	}
}

func TestInvalidPredecessorIsOutOfOrder(t *testing.T) {
	write := prepareValidCommit(t, &pb.CommitRequest{SessionId: "s"})
	for _, commitID := range []string{"turn-0\n", "\xff"} {
		if err := write.SetPredecessors([]string{commitID}); err.GetCode() != pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER {
			t.Errorf("commit ID %q: error = %v; expected out_of_order", commitID, err)
		}
	}
}

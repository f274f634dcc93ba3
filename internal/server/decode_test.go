package server

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// FuzzJSONCommit compares every accepted body with encoding/json's view of it.
func FuzzJSONCommit(f *testing.F) {
	f.Add([]byte(`{"session_id":"a\u00e9","messages":[{"a":[1e3,"\ud800"]}, null],"expected_version":1}`))
	f.Add([]byte(`{"messages":["AA==","\/w=="],"encoding":"base64"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, encoding, err := requestDecoders["commit"](body)
		if err != nil {
			if encoded := encodeError(convertError(err)); !json.Valid(encoded) || !utf8.Valid(encoded) {
				t.Fatalf("the error body %q is not JSON", encoded)
			}
			return
		}
		var expected struct {
			SessionID       string            `json:"session_id"`
			Messages        []json.RawMessage `json:"messages"`
			ExpectedVersion uint64            `json:"expected_version"`
		}
		if err := json.Unmarshal(body, &expected); err != nil && len(body) > 0 {
			t.Fatalf("accepted invalid JSON: %v", err)
		}
		request := decoded.(*pb.CommitRequest)
		isEqual := func(actual []byte, source json.RawMessage) bool {
			if encoding == encodingBase64 {
				requireNoError(t, json.Unmarshal(source, (*[]byte)(&source)))
			}
			return bytes.Equal(actual, source)
		}
		if request.SessionId != expected.SessionID || request.GetExpectedVersion() != expected.ExpectedVersion ||
			!slices.EqualFunc(request.Messages, expected.Messages, isEqual) {
			t.Fatalf("decoded %v, expected %v", request, expected)
		}
	})
}

func TestMessagesSurviveJSONRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messages := rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "messages")
		body, _ := appendMessages([]byte(`{"encoding":"base64",`), &pb.ReadResponse{Messages: messages}, encodingBase64)
		body = append(body, '}')
		decoded, _, err := requestDecoders["commit"](body)
		if err != nil || !slices.EqualFunc(decoded.(*pb.CommitRequest).Messages, messages, bytes.Equal) {
			t.Fatalf("%s decoded to %v, %v", body, decoded, err)
		}
		if _, _, err := requestDecoders["commit"](body[:rapid.IntRange(1, len(body)-1).Draw(t, "size")]); err == nil {
			t.Fatal("accepted a truncated body")
		}
	})
}

// checkBatchDecoding compares the incremental decoder with the generated one.
func checkBatchDecoding(t rapid.TB, data []byte) {
	count, _, err := inspectBatch(data)
	if err != nil {
		return
	}
	var expected pb.RequestBatch
	isValid := expected.UnmarshalVT(data) == nil
	if isValid && count != len(expected.Requests) {
		t.Fatalf("got %d requests, expected %v", count, &expected)
	}
	index := 0
	for field := range iterateFields(data) {
		if field.number != batchRequestsField {
			continue
		}
		var request pb.Request
		if decodeRequest(field.value, &request) == nil && isValid && !proto.Equal(&request, expected.Requests[index]) {
			t.Fatalf("request %d is %v, expected %v", index, &request, expected.Requests[index])
		}
		index++
	}
}

// addReservedClientID adds the field client_id, which the Go SDK of earlier releases sends.
func addReservedClientID(batch *pb.RequestBatch) *pb.RequestBatch {
	batch.ProtoReflect().SetUnknown(protowire.AppendFixed64(protowire.AppendTag(nil, 2, protowire.Fixed64Type), 7))
	return batch
}

func encodeExampleBatch() []byte {
	data, _ := addReservedClientID(&pb.RequestBatch{Requests: []*pb.Request{
		newCommit(1, "a", []byte("message"), nil), {Id: 2, Read: &pb.ReadRequest{SessionId: "b", Limit: 3}},
	}}).MarshalVT()
	return data
}

func FuzzRequestBatch(f *testing.F) {
	f.Add(encodeExampleBatch())
	f.Fuzz(func(t *testing.T, data []byte) { checkBatchDecoding(t, data) })
}

func TestCorruptedBatchDecoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := encodeExampleBatch()
		data[rapid.IntRange(0, len(data)-1).Draw(t, "index")] ^= rapid.Byte().Draw(t, "mask")
		checkBatchDecoding(t, data)
	})
}

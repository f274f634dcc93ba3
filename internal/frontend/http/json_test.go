package http

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// FuzzJSONRequests compares the decoder of every operation with encoding/json.
func FuzzJSONRequests(f *testing.F) {
	f.Add([]byte(`{"session_id":"a\u00e9"}`))
	f.Add([]byte(`{"session_id":"a","from_index":1,"limit":2,"after_version":3,"wait_ms":4,"encoding":"base64"}`))
	f.Add([]byte(`{"session_id":"a","commit_id":"\ud83d\ude00","expected_version":18446744073709551615}`))
	f.Add([]byte(`{"prefix":"a/","cursor":"a/1","limit":4294967295}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for operation, decodeRequest := range requestDecoders {
			request, _, err := decodeRequest(bytes.Clone(body))
			if err != nil {
				if encoded := encodeError(backend.ConvertError(err)); !json.Valid(encoded) || !utf8.Valid(encoded) {
					t.Fatalf("%s: the error body %q is not JSON", operation, encoded)
				}
				continue
			}
			var actual, expected scalarFields
			if err := json.Unmarshal(body, &expected); err != nil && len(body) > 0 {
				t.Fatalf("%s: accepted invalid JSON: %v", operation, err)
			}
			encoded, err := json.Marshal(request)
			requireNoError(t, err)
			requireNoError(t, json.Unmarshal(encoded, &actual))
			if actual != expected {
				t.Fatalf("%s: decoded %+v, expected %+v", operation, actual, expected)
			}
		}
	})
}

// scalarFields has the fields of all requests except the messages.
type scalarFields struct {
	SessionID       string `json:"session_id"`
	CommitID        string `json:"commit_id"`
	Prefix          string `json:"prefix"`
	Cursor          string `json:"cursor"`
	ExpectedVersion uint64 `json:"expected_version"`
	TruncateFrom    uint64 `json:"truncate_from"`
	TrimBefore      uint64 `json:"trim_before"`
	FromIndex       uint64 `json:"from_index"`
	LastCount       uint64 `json:"last_count"`
	Limit           uint64 `json:"limit"`
	AfterVersion    uint64 `json:"after_version"`
	WaitMs          uint64 `json:"wait_ms"`
}

// FuzzJSONCommit compares every accepted body with encoding/json's view of it.
func FuzzJSONCommit(f *testing.F) {
	f.Add([]byte(`{"session_id":"a\u00e9","messages":[{"a":[1e3,"\ud800"]}, null],"expected_version":1}`))
	f.Add([]byte(`{"messages":["AA==","\/w=="],"encoding":"base64"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, encoding, err := requestDecoders["commit"](body)
		if err != nil {
			if encoded := encodeError(backend.ConvertError(err)); !json.Valid(encoded) || !utf8.Valid(encoded) {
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

func BenchmarkLargeJSON(b *testing.B) {
	text := []byte(`"` + strings.Repeat("word1a2 ", 1<<17) + `"`)
	page := &pb.ReadResponse{Messages: slices.Repeat([][]byte{text}, 16)}
	for _, encoding := range []messageEncoding{encodingJSON, encodingBase64} {
		body, _ := appendMessages([]byte(`{"encoding":"`+encoding+`",`), page, encoding)
		body = append(body, '}')
		run := func(name string, operation func() error) {
			b.Run(string(encoding)+"/"+name, func(b *testing.B) {
				b.SetBytes(16 << 20)
				for b.Loop() {
					requireNoError(b, operation())
				}
			})
		}
		run("decode", func() error { _, _, err := requestDecoders["commit"](body); return err })
		run("decode-standard-library", func() error {
			return json.Unmarshal(body, new(struct{ Messages []json.RawMessage }))
		})
		buffer := make([]byte, 0, len(body))
		run("encode", func() error { _, err := appendMessages(buffer, page, encoding); return err })
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

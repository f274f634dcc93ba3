package server

import (
	"bytes"
	"encoding/json"
	"testing"
	"unicode/utf8"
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
				if encoded := encodeError(convertError(err)); !json.Valid(encoded) || !utf8.Valid(encoded) {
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

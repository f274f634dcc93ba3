package logentry

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/session"
)

func drawRecord(t *rapid.T, baseTime int64) session.Record {
	r := session.Record{
		SessionID: rapid.SliceOfN(rapid.Byte(), 1, 40).Draw(t, "sessionID"),
		Payload:   rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "payload"),
	}
	const hasExtraField = 1 << 4 // Only the encoding has this flag.
	r.Flags = session.Flags(rapid.Byte().Draw(t, "flags")) &^ hasExtraField
	r.MessageCount = rapid.Uint32().Draw(t, "messageCount")
	r.Head = session.Head{
		Version: rapid.Uint64().Draw(t, "version"), RewriteVersion: rapid.Uint64().Draw(t, "rewriteVersion"),
		FirstIndex: rapid.Uint64().Draw(t, "firstIndex"), NextIndex: rapid.Uint64().Draw(t, "nextIndex"),
		UpdateTime: baseTime + rapid.Int64Range(0, 1<<40).Draw(t, "delay"), IsDeleted: r.Flags&session.IsDelete != 0,
	}
	if r.Flags&session.HasCommitID != 0 {
		copy(r.DedupKey[:], rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "dedupKey"))
		r.Fingerprint = rapid.Uint64().Draw(t, "fingerprint")
	}
	if r.Flags&session.HasCommitIDTime != 0 {
		r.CommitIDTime = rapid.Int64().Draw(t, "commitIDTime")
	}
	if r.Flags&session.HasMetadata != 0 {
		r.Metadata = rapid.String().Draw(t, "metadata")
	}
	if rapid.IntRange(0, 3).Draw(t, "extension selector") == 3 {
		r.Extensions = r.Extensions.WithValue(200, rapid.StringN(1, 60, 255).Draw(t, "extension"))
	}
	return r
}

func TestWritesEntryRoundTripAndTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		baseTime := rapid.Int64Range(0, 1<<55).Draw(t, "baseTime")
		data := AppendWritesHeader(nil, baseTime)
		var expected []session.Record
		expectedVersion := entryVersion
		for range rapid.IntRange(1, 5).Draw(t, "recordCount") {
			r := drawRecord(t, baseTime)
			data = AppendRecord(data, baseTime, &r, string(r.SessionID), r.Payload)
			if r.Extensions != "" {
				expectedVersion = ExtensionsVersion
			} else if r.Flags&session.HasMetadata != 0 {
				expectedVersion = max(expectedVersion, MetadataVersion)
			} else if r.Flags&session.IsFragmented != 0 {
				expectedVersion = max(expectedVersion, FragmentVersion)
			}
			if int(data[0]) != expectedVersion {
				t.Fatalf("the entry has version %d, expected %d", data[0], expectedVersion)
			}
			r.PayloadOffset = len(data) - len(r.Payload)
			expected = append(expected, r)
		}
		reader := NewRecordReader(data)
		var actual []session.Record
		for r := (session.Record{}); reader.ReadRecord(&r); {
			actual = append(actual, r)
		}
		if reader.Err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, reader.Err, expected)
		}
		reader = NewRecordReader(data[:len(data)-1])
		for r := (session.Record{}); reader.ReadRecord(&r); {
		}
		if reader.Err == nil {
			t.Fatal("a truncated entry decoded without an error")
		}
	})
}

// entryWithVotersAndClients has the encoding of commit 51fb73e. It names the voters 7, 8 and 9,
// and each of its two records has the client ID 5 and the request ID 300.
const entryWithVotersAndClients = "" +
	"\x01\x01\xe8\x03\x00\x00\x00\x00\x00\x00\x01\x07\x00\x00\x00\x00\x00\x00\x00\x08\x00\x00\x00\x00\x00\x00" +
	"\x00\x09\x00\x00\x00\x00\x00\x00\x00\x1c\x01\x01\x00\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
	"\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x13\x05\x00\x00\x00\x00\x00\x00\x00\xac\x02\x01" +
	"\x73\x05\x66\x69\x72\x73\x74\x1c\x02\x02\x00\x02\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
	"\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x13\x05\x00\x00\x00\x00\x00\x00\x00\xac\x02\x01\x73\x06" +
	"\x73\x65\x63\x6f\x6e\x64"

func TestEntryWithVotersAndClientsDecodes(t *testing.T) {
	reader := NewRecordReader([]byte(entryWithVotersAndClients))
	var actual []string
	for r := (session.Record{}); reader.ReadRecord(&r); {
		payload := entryWithVotersAndClients[r.PayloadOffset:][:len(r.Payload)]
		actual = append(actual, fmt.Sprintf("%s %s %d %d", r.SessionID, payload, r.Head.Version, r.CommitIDTime))
	}
	expected := []string{"s first 1 990", "s second 2 990"}
	if reader.Err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %q with error %v, expected %q", actual, reader.Err, expected)
	}
}

func FuzzWritesEntry(f *testing.F) {
	r := session.Record{Result: session.Result{Flags: session.HasCommitID | session.HasCommitIDTime}}
	f.Add(AppendRecord(AppendWritesHeader(nil, 0), 0, &r, "session", []byte("payload")))
	r.Extensions = r.Extensions.WithValue(200, "first").WithValue(201, "second")
	f.Add(AppendRecord(AppendWritesHeader(nil, 0), 0, &r, "session", []byte("payload")))
	f.Add([]byte(entryWithVotersAndClients))
	f.Add([]byte{entryVersion, byte(Writes), 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := DecodeKind(data); err != nil {
			return
		}
		reader := NewRecordReader(data)
		for r := (session.Record{}); reader.ReadRecord(&r); {
			if !bytes.Equal(data[r.PayloadOffset:][:len(r.Payload)], r.Payload) {
				t.Fatalf("payloadOffset %d does not locate the payload", r.PayloadOffset)
			}
			if !r.Extensions.WithValue(255, "last").IsValid() {
				t.Fatalf("the decoded extensions %q are invalid", r.Extensions)
			}
		}
	})
}

package logentry

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func drawRecord(t *rapid.T, baseTime int64) Record {
	r := Record{
		SessionID: rapid.SliceOfN(rapid.Byte(), 1, 40).Draw(t, "sessionID"),
		Payload:   rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "payload"),
	}
	r.Flags = Flags(rapid.IntRange(0, 31).Draw(t, "flags"))
	r.MessageCount = rapid.Uint32().Draw(t, "messageCount")
	r.Head = format.Head{
		Version: rapid.Uint64().Draw(t, "version"), RewriteVersion: rapid.Uint64().Draw(t, "rewriteVersion"),
		FirstIndex: rapid.Uint64().Draw(t, "firstIndex"), NextIndex: rapid.Uint64().Draw(t, "nextIndex"),
		UpdateTime: baseTime + rapid.Int64Range(0, 1<<40).Draw(t, "delay"), IsDeleted: r.Flags&IsDelete != 0,
	}
	if r.Flags&HasCommitID != 0 {
		copy(r.DedupKey[:], rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "dedupKey"))
		r.Fingerprint = rapid.Uint64().Draw(t, "fingerprint")
	}
	if r.Flags&HasCommitIDTime != 0 {
		r.CommitIDTime = rapid.Int64().Draw(t, "commitIDTime")
	}
	if r.Flags&HasClient != 0 {
		r.ClientID, r.RequestID = rapid.Uint64().Draw(t, "clientID"), rapid.Uint64().Draw(t, "requestID")
	}
	return r
}

func TestWritesEntryRoundTripAndTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		header := WritesHeader{BaseTime: rapid.Int64Range(0, 1<<55).Draw(t, "baseTime")}
		if rapid.Bool().Draw(t, "hasVoters") {
			header.VoterIDs = [3]uint64{7, 8, 9}
		}
		data := AppendWritesHeader(nil, header)
		var expected []Record
		for range rapid.IntRange(1, 5).Draw(t, "recordCount") {
			r := drawRecord(t, header.BaseTime)
			data = AppendRecord(data, header.BaseTime, &r, string(r.SessionID), r.Payload)
			r.PayloadOffset = len(data) - len(r.Payload)
			expected = append(expected, r)
		}
		reader := NewRecordReader(data)
		var actual []Record
		for r := (Record{}); reader.ReadRecord(&r); {
			actual = append(actual, r)
		}
		if reader.Err != nil || reader.Header != header || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, reader.Err, expected)
		}
		reader = NewRecordReader(data[:len(data)-1])
		for r := (Record{}); reader.ReadRecord(&r); {
		}
		if reader.Err == nil {
			t.Fatal("a truncated entry decoded without an error")
		}
	})
}

func FuzzWritesEntry(f *testing.F) {
	r := Record{Result: Result{Flags: HasCommitID | HasClient | HasCommitIDTime}}
	f.Add(AppendRecord(AppendWritesHeader(nil, WritesHeader{VoterIDs: [3]uint64{1, 2, 3}}), 0, &r, "session",
		[]byte("payload")))
	f.Add([]byte{entryVersion, byte(Writes), 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := DecodeKind(data); err != nil {
			return
		}
		reader := NewRecordReader(data)
		for r := (Record{}); reader.ReadRecord(&r); {
			if !bytes.Equal(data[r.PayloadOffset:][:len(r.Payload)], r.Payload) {
				t.Fatalf("payloadOffset %d does not locate the payload", r.PayloadOffset)
			}
		}
	})
}

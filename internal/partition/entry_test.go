package partition

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/storage/format"
)

func drawRecord(t *rapid.T, baseTime int64) record {
	r := record{
		sessionID: rapid.SliceOfN(rapid.Byte(), 1, 40).Draw(t, "sessionID"),
		payload:   rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "payload"),
	}
	r.flags = recordFlags(rapid.IntRange(0, 31).Draw(t, "flags"))
	r.messageCount = rapid.Uint32().Draw(t, "messageCount")
	r.head = format.Head{
		Version: rapid.Uint64().Draw(t, "version"), RewriteVersion: rapid.Uint64().Draw(t, "rewriteVersion"),
		FirstIndex: rapid.Uint64().Draw(t, "firstIndex"), NextIndex: rapid.Uint64().Draw(t, "nextIndex"),
		UpdateTime: baseTime + rapid.Int64Range(0, 1<<40).Draw(t, "delay"), IsDeleted: r.flags&isDelete != 0,
	}
	if r.flags&hasCommitID != 0 {
		copy(r.dedupKey[:], rapid.SliceOfN(rapid.Byte(), 16, 16).Draw(t, "dedupKey"))
		r.fingerprint = rapid.Uint64().Draw(t, "fingerprint")
	}
	if r.flags&hasCommitIDTime != 0 {
		r.commitIDTime = rapid.Int64().Draw(t, "commitIDTime")
	}
	if r.flags&hasClient != 0 {
		r.clientID, r.requestID = rapid.Uint64().Draw(t, "clientID"), rapid.Uint64().Draw(t, "requestID")
	}
	return r
}

func TestWritesEntryRoundTripAndTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		header := writesHeader{baseTime: rapid.Int64Range(0, 1<<55).Draw(t, "baseTime")}
		if rapid.Bool().Draw(t, "hasVoters") {
			header.voterIDs = [3]uint64{7, 8, 9}
		}
		data := appendWritesHeader(nil, header)
		var expected []record
		for range rapid.IntRange(1, 5).Draw(t, "recordCount") {
			r := drawRecord(t, header.baseTime)
			data = appendRecord(data, header.baseTime, &r, string(r.sessionID), r.payload)
			r.payloadOffset = len(data) - len(r.payload)
			expected = append(expected, r)
		}
		reader := newRecordReader(data)
		var actual []record
		for r := (record{}); reader.readRecord(&r); {
			actual = append(actual, r)
		}
		if reader.err != nil || reader.header != header || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", actual, reader.err, expected)
		}
		reader = newRecordReader(data[:len(data)-1])
		for r := (record{}); reader.readRecord(&r); {
		}
		if reader.err == nil {
			t.Fatal("a truncated entry decoded without an error")
		}
	})
}

func FuzzWritesEntry(f *testing.F) {
	r := record{result: result{flags: hasCommitID | hasClient | hasCommitIDTime}}
	f.Add(appendRecord(appendWritesHeader(nil, writesHeader{voterIDs: [3]uint64{1, 2, 3}}), 0, &r, "session", []byte("payload")))
	f.Add([]byte{entryVersion, byte(writesEntry), 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := decodeEntryKind(data); err != nil {
			return
		}
		reader := newRecordReader(data)
		for r := (record{}); reader.readRecord(&r); {
			if !bytes.Equal(data[r.payloadOffset:][:len(r.payload)], r.payload) {
				t.Fatalf("payloadOffset %d does not locate the payload", r.payloadOffset)
			}
		}
	})
}

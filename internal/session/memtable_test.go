package session

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The model maps each live message index to the version that wrote it.
func TestMemtablesResolveEachIndexToItsNewestWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tables := []*Memtable{NewMemtable(0, nil)}
		model := map[uint64]uint64{}
		var head format.Head
		for version := range uint64(rapid.IntRange(1, 30).Draw(t, "writeCount")) {
			version++
			write := backend.Write{MessageCount: rapid.Uint32Range(0, 4).Draw(t, "messageCount")}
			firstIndex := head.NextIndex
			if rapid.IntRange(0, 3).Draw(t, "truncate") == 0 {
				firstIndex = rapid.Uint64Range(0, head.NextIndex).Draw(t, "truncateFrom")
				write.TruncateFrom = &firstIndex
			}
			maps.DeleteFunc(model, func(index, _ uint64) bool { return index >= firstIndex })
			for offset := range uint64(write.MessageCount) {
				model[firstIndex+offset] = version
			}
			if rapid.IntRange(0, 3).Draw(t, "trim") == 0 {
				write.TrimBefore = new(rapid.Uint64Range(0, firstIndex+uint64(write.MessageCount)).Draw(t,
					"trimBefore"))
				maps.DeleteFunc(model, func(index, _ uint64) bool { return index < *write.TrimBefore })
			}
			if version > 1 && !head.IsDeleted && rapid.IntRange(0, 9).Draw(t, "delete") == 0 {
				write, model = backend.Write{IsDelete: true}, map[uint64]uint64{}
			}
			r := Record{SessionID: []byte("session")}
			if err := computeResult(&write, head, version, 0, &r.Result); err != nil {
				t.Fatal(err)
			}
			head = r.Head.WithStrings("", "")
			tables[len(tables)-1].AddRecord(version, &r, newKeyOfBytes(r.SessionID))
			if rapid.IntRange(0, 5).Draw(t, "seal") == 0 {
				tables = append(tables, NewMemtable(version, nil))
			}
		}
		var commits []LiveCommit
		high := head.NextIndex
		for _, table := range slices.Backward(tables) {
			if records, ok := table.FindChain(NewKey("session")); ok {
				commits, high = records.AppendLiveCommits(commits, head.FirstIndex, high)
			}
		}
		actual := map[uint64]uint64{}
		for _, commit := range commits {
			for index := max(commit.FirstIndex, head.FirstIndex); index < commit.NextIndex; index++ {
				actual[index] = commit.Head.Version
			}
		}
		if !maps.Equal(actual, model) || head.NextIndex-head.FirstIndex != uint64(len(model)) {
			t.Fatalf("head %+v resolves to %v, expected %v", head, actual, model)
		}
	})
}

func TestComputeResultRefusesFailedConditions(t *testing.T) {
	live, tombstone := format.Head{Version: 5, NextIndex: 3}, format.Head{Version: 5, IsDeleted: true}
	for name, test := range map[string]struct {
		write    backend.Write
		head     format.Head
		expected pb.ErrorCode
	}{
		"stale version": {
			backend.Write{ExpectedVersion: new(uint64(4))}, live, pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT,
		},
		"version of a tombstone": {
			backend.Write{ExpectedVersion: new(uint64(5))}, tombstone, pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT,
		},
		"creation after delete": {
			backend.Write{ExpectedVersion: new(uint64(0))}, tombstone, pb.ErrorCode_ERROR_CODE_UNSPECIFIED,
		},
		"truncate after the end": {
			backend.Write{TruncateFrom: new(uint64(4))}, live, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		},
		"trim after the end": {
			backend.Write{TrimBefore: new(uint64(5)), MessageCount: 1}, live, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		},
		"trim the new messages": {
			backend.Write{TrimBefore: new(uint64(4)), MessageCount: 1}, live, pb.ErrorCode_ERROR_CODE_UNSPECIFIED,
		},
	} {
		actual := computeResult(&test.write, test.head, 6, 0, &Result{}).GetCode()
		if actual != test.expected {
			t.Errorf("%s: code is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestFindDedupRecordFindsExactlyTheAddedIDs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, sessionCount := NewMemtable(0, nil), rapid.IntRange(1, 40).Draw(t, "sessionCount")
		var added []Record
		for index := range rapid.IntRange(1, 300).Draw(t, "recordCount") {
			r := Record{
				SessionID:    []byte{byte(rapid.IntRange(1, sessionCount).Draw(t, "session"))},
				CommitIDTime: rapid.Int64Range(0, 20).Draw(t, "time"),
			}
			r.Flags = HasCommitID
			r.DedupKey = [16]byte{1, byte(index), byte(index >> 8)}
			r.Fingerprint = uint64(index)
			r.Head.Version = rapid.Uint64Range(0, 50).Draw(t, "version")
			_, isFound := table.findDedupRecord(newKeyOfBytes(r.SessionID), r.DedupKey, r.CommitIDTime)
			if isFound {
				t.Fatalf("found record %d before it was added", index)
			}
			table.Size += table.AddRecord(1, &r, newKeyOfBytes(r.SessionID))
			added = append(added, r)
		}
		for _, r := range added {
			actual, _ := table.findDedupRecord(NewKey(string(r.SessionID)), r.DedupKey, r.CommitIDTime)
			if actual != r.GetDedupRecord() {
				t.Fatalf("found %+v, expected %+v", actual, r.GetDedupRecord())
			}
		}
	})
}

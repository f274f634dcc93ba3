package audit

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const mutatedSessionID = largeSessionDirectory + "s"

func newValidRecord() []operation {
	first := request{SessionID: mutatedSessionID, CommitID: "1", Messages: []string{"a", "b"}}
	record := []operation{
		0: {Kind: "commit", Request: first, Result: result{Version: 1, NextIndex: 2}},
		1: {Kind: "commit", Request: request{
			SessionID: mutatedSessionID, CommitID: "2", Messages: []string{"c", "d"}, ExpectedVersion: new(uint64(1)),
		}, Result: result{Version: 4, FirstIndex: 2, NextIndex: 4}},
		2: {
			Kind: "commit", Request: request{SessionID: mutatedSessionID, CommitID: "3", Messages: []string{"refused"}},
		},
		3: {Kind: "read", Request: request{SessionID: mutatedSessionID}, Result: result{
			Version: 4, NextIndex: 4, Messages: []string{"a", "b", "c", "d"},
		}},
		4: {Kind: "flush"},
		5: {
			Kind: "export", Result: result{
				Sessions: []result{{
					SessionID: mutatedSessionID, Version: 1, Messages: []string{"a", "b"},
				}, {SessionID: mutatedSessionID, Version: 4, FirstIndex: 2, Messages: []string{"c", "d"}}},
			},
		},
		6: {
			Kind: "delete", Request: request{SessionID: mutatedSessionID, CommitID: "4"}, Result: result{Deleted: true},
		},
		7: {Kind: "replay", Request: first, Result: result{Version: 1, NextIndex: 2}},
		8: {Kind: "list"},
		9: {Kind: "commit", Request: request{SessionID: mutatedSessionID, CommitID: "5"}, Result: result{Version: 9}},
	}
	record[2].Result.Error.Code = codeUnavailable
	for index := range record {
		record[index].CallTime, record[index].ReturnTime = time.Duration(2*index+1), time.Duration(2*index+2)
	}
	return record
}

func TestCheckerReportsEachMutation(t *testing.T) {
	if violations := checkRecord(newValidRecord()); len(violations) > 0 {
		t.Fatalf("the valid record has violations: %v", violations)
	}
	for _, test := range []struct {
		name, statement string
		mutate          func(record []operation)
	}{
		{"export lacks a flushed commit", "S2", func(r []operation) {
			r[5].Result.Sessions = r[5].Result.Sessions[:1]
		}},
		{"export has other bytes", "S3", func(r []operation) { r[5].Result.Sessions[1].Messages[0] = "x" }},
		{"partial commit", "S3", func(r []operation) {
			r[3].Result.Messages, r[3].Result.NextIndex = []string{"a", "b", "c"}, 3
		}},
		{"refused commit is visible", "S3", func(r []operation) { r[3].Result.Messages[3] = "refused" }},
		{"stale read", "S4", func(r []operation) {
			r[3].Result = result{Version: 1, NextIndex: 2, Messages: []string{"a", "b"}}
		}},
		{"lost session", "S4", func(r []operation) { r[3].Result.Error.Code = codeNotFound }},
		{"deleted session reappears", "S4", func(r []operation) {
			r[8].Result.Sessions = []result{{SessionID: mutatedSessionID, Version: 4}}
		}},
		{"index gap", "S5", func(r []operation) { r[1].Result.FirstIndex = 3 }},
		{"versions against acknowledgment order", "S5", func(r []operation) {
			r[6].Kind, r[9].Result.Version = "flush", 2
		}},
		{"unknown session", "S6", func(r []operation) {
			r[8].Result.Sessions = []result{{SessionID: "t", Version: 1}}
		}},
		{"delete misses the session", "S7", func(r []operation) { r[6].Result.Deleted = false }},
		{"reused version", "S8", func(r []operation) { r[9].Result.Version = 4 }},
		{"replay is applied again", "S9", func(r []operation) { r[7].Result.Version = 8 }},
		{"page ends inside a commit", "S3", func(r []operation) {
			r[3].Result.Messages, r[3].Result.NextIndex, r[3].Result.HasMore = []string{"a", "b", "c"}, 3, true
		}},
		{"callbacks out of order", "S17", func(r []operation) {
			r[4].Kind, r[4].Result.Sessions = "callbacks", []result{{Version: 4}, {Version: 1}}
		}},
		{"ignored condition", "S10", func(r []operation) { r[1].Request.ExpectedVersion = new(uint64(0)) }},
	} {
		record := newValidRecord()
		test.mutate(record)
		violations := checkRecord(record)
		if !slices.ContainsFunc(violations, func(v string) bool { return strings.HasPrefix(v, test.statement+":") }) {
			t.Errorf("%s: violations = %v, expected one of %s", test.name, violations, test.statement)
		}
	}
}

func TestDescriptorDetectsChangedBytes(t *testing.T) {
	for _, text := range append(generateLargeMessages()[:1], "small") {
		content := expandMessage(text)
		if described := describeMessage(content); described != text {
			t.Errorf("describeMessage = %q, expected %q", described, text)
		}
		for _, offset := range []int{0, 3, len(content) / 2, len(content) - 2} {
			changed := slices.Clone(content)
			changed[offset] ^= 1
			if describeMessage(changed) == text || describeMessage(content[:offset]) == text {
				t.Errorf("%s: a change or an end at offset %d is not detected", text, offset)
			}
		}
	}
}

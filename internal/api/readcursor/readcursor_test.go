package readcursor

import (
	"errors"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The tests of the other SDKs have the same session hash.
const exampleCursor = "w1-d24ec4f1a98c6e5b-7-12"

func TestCursorFormat(t *testing.T) {
	if actual := FormatCursor("a", &pb.ReadResponse{RewriteVersion: 7, NextIndex: 12}); actual != exampleCursor {
		t.Errorf("cursor = %q; expected %q", actual, exampleCursor)
	}
	for _, cursor := range []string{
		"12", exampleCursor + "x", " " + exampleCursor, "w2-d24ec4f1a98c6e5b-7-12", "w1-d24ec4f1a98c6e5b-0-12",
		"w1-d24ec4f1a98c6e5b-7", "w1-d24ec4f1a98c6e5b-7--1", "w1-0000000000000001-7-12",
		exampleCursor + "-v", exampleCursor + "-v0", exampleCursor + "-v6", "w1-d24ec4f1a98c6e5b-0-0-v3",
	} {
		position := Position{Request: &pb.ReadRequest{SessionId: "a"}}
		if err := position.ApplyCursor(cursor); err.GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			t.Errorf("cursor %q: error = %v; expected invalid_argument", cursor, err)
		}
	}
}

func TestOnlyTheSameHistoryContinuesACursor(t *testing.T) {
	unavailable := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no leader")
	for name, test := range map[string]struct {
		page                *pb.ReadResponse
		readError, expected error
	}{
		"continued":   {&pb.ReadResponse{RewriteVersion: 7, FirstIndex: 12}, nil, nil},
		"rewritten":   {&pb.ReadResponse{RewriteVersion: 8, FirstIndex: 12}, nil, ErrHistoryChanged},
		"trimmed":     {&pb.ReadResponse{RewriteVersion: 7, FirstIndex: 13}, nil, ErrHistoryChanged},
		"shorter":     {&pb.ReadResponse{RewriteVersion: 7, FirstIndex: 11}, nil, ErrHistoryChanged},
		"deleted":     {nil, pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no session"), ErrHistoryChanged},
		"unavailable": {nil, unavailable, unavailable},
	} {
		position := Position{Request: &pb.ReadRequest{SessionId: "a"}}
		if err := position.ApplyCursor(exampleCursor); err != nil {
			t.Fatal(err)
		}
		if err := position.Advance(test.page, test.readError); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v; expected %v", name, err, test.expected)
		}
	}
}

func TestMissingSessionContinuesOnlyAtIndexZero(t *testing.T) {
	for firstIndex, expected := range []error{nil, ErrHistoryChanged} {
		waiting := Position{Request: &pb.ReadRequest{SessionId: "a", LastCount: new(uint64(1))}}
		resumed := Position{Request: waiting.Request.CloneVT()}
		if _, err := waiting.AdvanceWatch(new(pb.ReadResponse)); err != nil {
			t.Fatal(err)
		}
		if err := resumed.ApplyCursor("w1-d24ec4f1a98c6e5b-0-0"); err != nil {
			t.Error(err)
		}
		for _, position := range []Position{waiting, resumed} {
			page := &pb.ReadResponse{Version: 7, RewriteVersion: 7, FirstIndex: uint64(firstIndex)}
			if _, err := position.AdvanceWatch(page); !errors.Is(err, expected) {
				t.Errorf("first_index %d: error = %v; expected %v", firstIndex, err, expected)
			}
		}
	}
}

func TestOnlyTheSameClusterContinuesACursor(t *testing.T) {
	cursor := FormatCursor("a", &pb.ReadResponse{RewriteVersion: 7, NextIndex: 12, ClusterId: 0xc1})
	if expected := exampleCursor + "-00000000000000c1"; cursor != expected {
		t.Errorf("cursor = %q; expected %q", cursor, expected)
	}
	for _, test := range []struct {
		cursor    string
		clusterID uint64
		expected  error
	}{{cursor, 0xc1, nil}, {cursor, 0xc2, ErrHistoryChanged}, {cursor, 0, nil}, {exampleCursor, 0xc2, nil}} {
		position := Position{Request: &pb.ReadRequest{SessionId: "a"}}
		if err := position.ApplyCursor(test.cursor); err != nil {
			t.Fatal(err)
		}
		page := &pb.ReadResponse{RewriteVersion: 7, FirstIndex: 12, NextIndex: 13, ClusterId: test.clusterID}
		if err := position.Advance(page, nil); !errors.Is(err, test.expected) {
			t.Errorf("cursor %q, cluster %x: error = %v; expected %v", test.cursor, test.clusterID, err, test.expected)
		}
	}
}

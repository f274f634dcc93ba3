package history

import (
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newPage(version, rewriteVersion, firstIndex uint64, messages ...string) *pb.ReadResponse {
	page := &pb.ReadResponse{
		Version: version, RewriteVersion: rewriteVersion, FirstIndex: firstIndex,
		NextIndex: firstIndex + uint64(len(messages)),
	}
	for _, message := range messages {
		page.Messages = append(page.Messages, []byte(message))
	}
	return page
}

func markTruncated(page *pb.ReadResponse) *pb.ReadResponse {
	page.Truncated = true
	return page
}

func TestSessionMirrorAcceptsOnlyTheNextPage(t *testing.T) {
	for name, test := range map[string]struct {
		page    *pb.ReadResponse
		isValid bool
	}{
		"append":                {newPage(6, 1, 2, "c"), true},
		"truncation":            {markTruncated(newPage(6, 6, 1, "c")), true},
		"gap":                   {newPage(6, 1, 3, "d"), false},
		"duplicate":             {newPage(6, 1, 1, "b"), false},
		"older version":         {newPage(4, 1, 2), false},
		"unreported truncation": {newPage(6, 6, 2, "c"), false},
	} {
		var mirror SessionMirror
		_, _ = mirror.AddPage(Call{}, "s", newPage(5, 1, 0, "a", "b")) // Any page can be the first.
		if _, err := mirror.AddPage(Call{}, "s", test.page); (err == nil) != test.isValid {
			t.Errorf("%s: error = %v; expected valid = %t", name, err, test.isValid)
		}
	}
}

func TestSessionMirrorRevealsLateTruncationIndex(t *testing.T) {
	var mirror SessionMirror
	for _, page := range []*pb.ReadResponse{newPage(5, 1, 0, "a", "b"), markTruncated(newPage(6, 6, 1, "c"))} {
		if _, err := mirror.AddPage(Call{}, "s", page); err != nil {
			t.Fatal(err)
		}
	}
	if mirror.CheckMessages(newPage(6, 6, 0, "a", "c")) != nil || mirror.CheckMessages(newPage(6, 6, 0, "x")) == nil ||
		mirror.CheckCurrent(newPage(6, 6, 2), false) != nil || mirror.CheckCurrent(newPage(7, 6, 3), false) == nil {
		t.Error("expected that the mirror equals exactly the messages a and c")
	}
}

func TestPrefixMirrorRequiresEachChangeOnce(t *testing.T) {
	var mirror PrefixMirror
	page := &pb.WatchPrefixResponse{Changes: []*pb.SessionChange{{SessionId: "a", Version: 3}}}
	if _, err := mirror.AddPage(Call{}, page); err != nil {
		t.Fatal(err)
	}
	if _, err := mirror.AddPage(Call{}, page); err == nil {
		t.Error("a repeated change is accepted")
	}
	if mirror.CheckCurrent([]*pb.SessionSummary{{SessionId: "a", Version: 4}}) == nil ||
		mirror.CheckCurrent(nil) == nil {
		t.Error("an omitted commit or delete is accepted")
	}
	if _, err := mirror.AddPage(Call{}, &pb.WatchPrefixResponse{DeletesMissing: true}); err != nil ||
		mirror.CheckCurrent(nil) != nil {
		t.Errorf("a delete is required after deletes_missing, or the page has the error %v", err)
	}
}

func TestWatchedPageNeedsAWrite(t *testing.T) {
	for name, test := range map[string]struct {
		errorCode string
		result    Result
		isValid   bool
	}{
		"commit":           {"", Result{Version: 2, FirstIndex: 1, NextIndex: 1}, true},
		"other next_index": {"", Result{Version: 2, FirstIndex: 2, NextIndex: 2}, false},
		"other version":    {"", Result{Version: 3, FirstIndex: 1, NextIndex: 1}, false},
		"delete":           {errorNotFound, Result{}, false},
	} {
		var b builder
		b.addCommit(2, 0, 7)
		b.add(KindWatch, Request{}, test.errorCode, test.result).CallTime = 0
		if violations := Check(b.operations, Options{}); (len(violations) == 0) != test.isValid {
			t.Errorf("%s: violations = %v; expected valid = %t", name, violations, test.isValid)
		}
	}
}

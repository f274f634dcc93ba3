package client

import (
	"errors"
	"iter"
	"testing"
)

func getFirstPage(pages iter.Seq2[*ReadResponse, error]) (*ReadResponse, error) {
	next, stop := iter.Pull2(pages)
	defer stop()
	page, err, _ := next()
	return page, err
}

func TestResumedWatchDetectsReplacement(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	mustCommit(t, c, newCommit("s", "a"))
	last, err := getFirstPage(c.Watch(t.Context(), &ReadRequest{SessionId: "s"}))
	if err != nil {
		t.Fatal(err)
	}
	request := &ReadRequest{SessionId: "s", FromIndex: &last.NextIndex}
	mustCommit(t, c, newCommit("s", "b"))
	page, err := getFirstPage(c.ResumeWatch(t.Context(), request, last.RewriteVersion))
	if err != nil || string(page.Messages[0]) != "b" {
		t.Fatalf("page = %v, error %v; expected message b", page, err)
	}
	replacement := newCommit("s", "x", "y")
	replacement.TruncateFrom = new(uint64(0))
	mustCommit(t, c, replacement)
	_, err = getFirstPage(c.ResumeWatch(t.Context(), request, last.RewriteVersion))
	if !errors.Is(err, ErrHistoryChanged) {
		t.Errorf("ResumeWatch: error %v; expected ErrHistoryChanged", err)
	}
	if _, err = getFirstPage(c.Watch(t.Context(), request)); !errors.Is(err, ErrInvalidArgument) {
		t.Errorf("Watch: error %v; expected ErrInvalidArgument", err)
	}
}

func TestWatchDropsQueuedPagesOfDeletedSession(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	mustCommit(t, c, newCommit("s", "a"))
	next, stop := iter.Pull2(c.Watch(t.Context(), &ReadRequest{SessionId: "s"}))
	defer stop()
	if _, err, _ := next(); err != nil {
		t.Fatal(err)
	}
	mustCommit(t, c, newCommit("s", "secret"))
	if _, err := c.Delete(t.Context(), &DeleteRequest{SessionId: "s"}); err != nil {
		t.Fatal(err)
	}
	// These responses follow the end of the subscription on their connection.
	mustCommit(t, c, newCommit("other", "a"))
	mustCommit(t, c, newCommit("other", "b"))
	if page, err, _ := next(); !errors.Is(err, ErrHistoryChanged) {
		t.Errorf("page = %v, error %v; expected ErrHistoryChanged", page, err)
	}
}

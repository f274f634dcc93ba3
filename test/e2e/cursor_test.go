package e2e

import (
	"errors"
	"testing"

	"github.com/qcommit/qcommit/client"
)

func TestWatchRefusesCursorOfAnotherCluster(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("chat", "1")
	page := f.readPage("chat")
	f.commitMessages("chat", "2")
	ownCursor := client.FormatCursor("chat", page)
	page.ClusterId ^= 1
	foreignCursor := client.FormatCursor("chat", page)
	for _, node := range f.Nodes {
		f.openEventStream(node, ownCursor).requireEvent(`"messages":[2]`)
		f.openEventStream(node, foreignCursor).requireEvent("event: history_changed")
	}
	for _, err := range f.client.WatchFromCursor(f.ctx, &client.ReadRequest{SessionId: "chat"}, foreignCursor) {
		if !errors.Is(err, client.ErrHistoryChanged) {
			t.Fatalf("error = %v; expected ErrHistoryChanged", err)
		}
	}
}

func TestListRefusesCursorOfAnotherOrder(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("0123456789abcdef-a", "1")
	f.commitMessages("0123456789abcdef-b", "1")
	byID, err := f.client.List(f.ctx, &client.ListRequest{Limit: 1})
	requireNoError(t, err)
	recent, err := f.client.List(f.ctx, &client.ListRequest{Limit: 1, Order: client.OrderRecent})
	requireNoError(t, err)
	_, err = f.client.List(f.ctx, &client.ListRequest{Cursor: recent.Cursor})
	requireErrorText(t, err, "with this order")
	_, err = f.client.List(f.ctx, &client.ListRequest{Cursor: byID.Cursor, Order: client.OrderRecent})
	requireErrorText(t, err, "with this order")
	legacyCursor := recent.Cursor[1:]
	page, err := f.client.List(f.ctx, &client.ListRequest{Cursor: legacyCursor, Order: client.OrderRecent})
	if len(page.GetSessions()) != 1 {
		t.Errorf("page after the cursor of release 0.3.0 = %v, %v; expected one session", page, err)
	}
}

package e2e

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

func TestListPageEndsAfterManyDeletedSessions(t *testing.T) {
	f := startFixture(t, "--flush-interval=1h") // A flush would divide the tombstones between two bounds.
	var writes errgroup.Group
	writes.SetLimit(1024)
	for index := range 40_000 {
		id := fmt.Sprint("b/", index)
		writes.Go(func() error {
			if _, err := f.client.Commit(f.ctx, &client.CommitRequest{SessionId: id}); err != nil {
				return err
			}
			_, err := f.client.Delete(f.ctx, &client.DeleteRequest{SessionId: id})
			return err
		})
	}
	requireNoError(t, writes.Wait())
	f.commitMessages("a", "m")
	f.commitMessages("c", "m")
	for _, location := range []string{"buffered", "flushed"} {
		first, err := f.client.List(f.ctx, &client.ListRequest{})
		requireNoError(t, err)
		if len(first.Sessions) != 1 || first.Sessions[0].SessionId != "a" || first.Cursor == "" {
			t.Fatalf("%s tombstones: the first page is {%v}; expected session a and a cursor", location, first)
		}
		second, err := f.client.List(f.ctx, &client.ListRequest{Cursor: first.Cursor})
		requireNoError(t, err)
		if len(second.Sessions) != 1 || second.Sessions[0].SessionId != "c" || second.Cursor != "" {
			t.Fatalf("%s tombstones: the second page is {%v}; expected session c and no cursor", location, second)
		}
		f.flushAll()
	}
}

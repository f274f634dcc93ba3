package client

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestReadPages(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	all := generateNumbers(350)
	mustCommit(t, c, newCommit("s", all...))
	for _, test := range []struct {
		request  *ReadRequest
		expected []string
	}{
		{&ReadRequest{}, all},
		{&ReadRequest{FromIndex: new(uint64(30)), Limit: 200}, all[30:230]},
		{&ReadRequest{LastCount: new(uint64(150))}, all[200:]},
		{&ReadRequest{FromIndex: new(uint64(999))}, nil},
	} {
		test.request.SessionId = "s"
		if messages := readMessages(t, c, test.request); !slices.Equal(messages, test.expected) {
			t.Errorf("%v: %d messages, expected %d", test.request, len(messages), len(test.expected))
		}
	}
}

func TestReadPagesDecodesAndPrefetchesPayloads(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	all := generateNumbers(350)
	mustCommit(t, c, newCommit("s", all...))
	requestedIndexes := make(chan uint64, 100)
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		response := execute()
		if page := response.GetRead(); page != nil && request.Read.AcceptsPayloads {
			page.Payloads, page.Messages = [][]byte{
				payload.Append(nil, page.Messages[:1]), payload.Append(nil, page.Messages[1:]),
			}, nil
			requestedIndexes <- request.Read.GetFromIndex()
		}
		return response
	})
	for page, err := range c.ReadPages(t.Context(), &ReadRequest{SessionId: "s"}) {
		if err != nil || len(page.Payloads) > 0 {
			t.Fatalf("the page has %d payloads and the error %v, expected neither", len(page.GetPayloads()), err)
		}
		if first, second := <-requestedIndexes, <-requestedIndexes; first != 0 || second != page.NextIndex {
			t.Fatalf("the requests start at %d and %d, expected 0 and %d", first, second, page.NextIndex)
		}
		break
	}
	messages := readMessages(t, c, &ReadRequest{SessionId: "s", FromIndex: new(uint64(30)), Limit: 250})
	if !slices.Equal(messages, all[30:280]) {
		t.Errorf("read %d messages, expected the 250 from index 30", len(messages))
	}
}

func TestChangeBetweenPages(t *testing.T) {
	t.Run("plain", func(t *testing.T) { checkChangesBetweenPages(t, false) })
	t.Run("prefetched", func(t *testing.T) { checkChangesBetweenPages(t, true) })
}

func checkChangesBetweenPages(t *testing.T, isPrefetched bool) {
	cluster, c := startClient(t, 1, Options{})
	var pageCount atomic.Int64
	cluster.SetInterceptor(func(_ int, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		response := execute()
		if page := response.GetRead(); page != nil && isPrefetched {
			page.Payloads, page.Messages = [][]byte{payload.Append(nil, page.Messages)}, nil
			pageCount.Add(1)
		}
		return response
	})
	all := generateNumbers(150)
	remove := func(id string) {
		if _, err := c.Delete(t.Context(), &DeleteRequest{SessionId: id}); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		name     string
		change   func(id string)
		expected error
	}{
		{"append", func(id string) { mustCommit(t, c, newCommit(id, "x")) }, nil},
		{"trim read", func(id string) {
			mustCommit(t, c, &CommitRequest{SessionId: id, TrimBefore: new(uint64(100))})
		}, nil},
		{"trim unread", func(id string) {
			mustCommit(t, c, &CommitRequest{SessionId: id, TrimBefore: new(uint64(101))})
		}, ErrHistoryChanged},
		{"truncate", func(id string) {
			mustCommit(t, c, &CommitRequest{SessionId: id, TruncateFrom: new(uint64(50))})
		}, ErrHistoryChanged},
		{"delete", remove, ErrHistoryChanged},
		{"recreate", func(id string) { remove(id); mustCommit(t, c, newCommit(id, all...)) }, ErrHistoryChanged},
	} {
		mustCommit(t, c, newCommit(test.name, all...))
		pageCount.Store(0)
		next, stop := iter.Pull2(c.ReadPages(t.Context(), &ReadRequest{SessionId: test.name}))
		if _, err, _ := next(); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, "the second page is prefetched", func() bool { return !isPrefetched || pageCount.Load() == 2 })
		test.change(test.name)
		if _, err, hasPage := next(); !hasPage || !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", test.name, err, test.expected)
		}
		stop()
	}
}

func TestWatch(t *testing.T) {
	t.Run("subscriptions", func(t *testing.T) { testWatch(t, true) })
	t.Run("long polls", func(t *testing.T) { testWatch(t, false) })
}

func testWatch(t *testing.T, hasSubscriptions bool) {
	cluster, c := startClient(t, 1, Options{})
	if !hasSubscriptions {
		cluster.IgnoreSubscriptions()
	}
	isPolling := make(chan struct{}, 1)
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		response := execute()
		if request.Read.GetWaitMs() > 0 || response.IsSubscribed {
			select {
			case isPolling <- struct{}{}:
			default:
			}
		}
		return response
	})
	expected := generateNumbers(20)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		<-isPolling
		for _, message := range expected {
			if _, err := c.Commit(t.Context(), newCommit("s", message)); err != nil {
				t.Error(err)
			}
		}
	})
	var messages []string
	for page, err := range c.Watch(t.Context(), &ReadRequest{SessionId: "s", LastCount: new(uint64(1)), Limit: 20}) {
		if err != nil {
			t.Fatal(err)
		}
		for _, message := range page.Messages {
			messages = append(messages, string(message))
		}
	}
	if !slices.Equal(messages, expected) {
		t.Fatalf("messages = %q", messages)
	}
}

func TestListAcrossPartitionChanges(t *testing.T) {
	cluster, c := startClient(t, 2, Options{})
	var expected []string
	for index, id := range generateNumbers(3000) {
		// Most sessions are in one eighth of the hashes, so that its partition needs several rounds.
		if uint64(keyspace.HashSessionID("a/"+id))>>61 == 0 || index%20 == 0 {
			expected = append(expected, "a/"+id)
			mustCommit(t, c, newCommit("a/"+id))
		}
	}
	mustCommit(t, c, newCommit("b"))
	var listed []string
	request := &ListRequest{Prefix: "a/", Limit: 100}
	for _, partitionCount := range []int{2, 8, 1, 7, 1000, 1000} {
		cluster.SetPartitionCount(partitionCount)
		page, err := c.List(t.Context(), request)
		if err != nil || len(page.Sessions) != min(100, len(expected)-len(listed)) {
			t.Fatalf("%d partitions: %d sessions, error %v", partitionCount, len(page.GetSessions()), err)
		}
		for _, session := range page.Sessions {
			listed = append(listed, session.SessionId)
		}
		request.Cursor = page.Cursor
		if page.Cursor == "" {
			break
		}
	}
	if !slices.Equal(listed, expected) || request.Cursor != "" {
		t.Fatalf("listed %d sessions with final cursor %q, expected %d", len(listed), request.Cursor, len(expected))
	}
}

func TestFlushCoversSplitPartitions(t *testing.T) {
	cluster, c := startClient(t, 2, Options{})
	mustCommit(t, c, newCommit("s"))
	cluster.SetPartitionCount(16)
	var flushed sync.Map
	cluster.SetInterceptor(func(_ int, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		response := execute()
		flushed.Store(response.FlushPartition.GetLastHash(), true)
		return response
	})
	if _, err := c.Flush(t.Context(), &FlushRequest{}); err != nil {
		t.Fatal(err)
	}
	for _, route := range cluster.GetRoutes().Routes {
		if _, isFlushed := flushed.Load(route.LastHash); !isFlushed {
			t.Errorf("partition %x was not flushed", route.FirstHash)
		}
	}
}

package client

import (
	"iter"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestIteratorsCopyTheirRequest(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	mustCommit(t, c, newCommit("first", "a"))
	mustCommit(t, c, newCommit("second", "b"))
	ctx, request := t.Context(), &ReadRequest{SessionId: "first"}
	iterators := map[string]iter.Seq2[*ReadResponse, error]{
		"ReadPages": c.ReadPages(ctx, request), "Watch": c.Watch(ctx, request),
		"WatchFromCursor": c.WatchFromCursor(ctx, request, ""), "ResumeWatch": c.ResumeWatch(ctx, request, 0),
	}
	request.SessionId = "second"
	for name, pages := range iterators {
		if page, err := getFirstPage(pages); err != nil || string(page.Messages[0]) != "a" {
			t.Errorf("%s: page = %v, error = %v; expected message a", name, page, err)
		}
	}
}

func TestByteFieldsHaveNoSpareCapacity(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	mustCommit(t, c, newCommit("s", "a", "b"))
	cluster.SetInterceptor(func(_ int, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		response := execute()
		for _, session := range response.ListPartition.GetSessions() {
			session.Metadata = []byte("1")
		}
		if response.Stat != nil {
			response.Stat.Metadata = []byte("1")
			response.FlushPartition = &pb.FlushPartitionResponse{LastHash: 1} // It follows Metadata in the frame.
		}
		return response
	})
	list, listError := c.List(t.Context(), &ListRequest{})
	status, statError := c.Stat(t.Context(), &StatRequest{SessionId: "s"})
	page, readError := c.Read(t.Context(), &ReadRequest{SessionId: "s"})
	if listError != nil || statError != nil || readError != nil {
		t.Fatal(listError, statError, readError)
	}
	fields := map[string][]byte{"List": list.Sessions[0].Metadata, "Stat": status.Metadata, "Read": page.Messages[0]}
	for name, field := range fields {
		if len(field) != 1 || cap(field) != 1 {
			t.Errorf("%s: length = %d, capacity = %d; expected 1 and 1", name, len(field), cap(field))
		}
	}
}

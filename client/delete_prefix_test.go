package client

import (
	"errors"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestIncompletePrefixDeleteContinuesAtTheFirstSkip(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	pages := map[string]*DeletePrefixResponse{
		"": {StartCursor: "1"}, "1": {Cursor: "2"}, "2": {Cursor: "3", SkippedCount: 1}, "3": {Cursor: "4"},
	}
	cluster.SetInterceptor(func(_ int, request *pb.Request, _ func() *pb.Response) *pb.Response {
		if page := pages[request.DeletePrefix.GetCursor()]; page != nil {
			return &pb.Response{DeletePrefix: page}
		}
		return &pb.Response{Error: backend.NewInvalidArgumentError("the page failed")}
	})
	total, err := c.DeletePrefix(t.Context(), &DeletePrefixRequest{Prefix: "s"})
	if !errors.Is(err, ErrOutcomeUnknown) || total.Cursor != "2" {
		t.Errorf("total = %v, error = %v; expected cursor 2 and outcome_unknown", total, err)
	}
}

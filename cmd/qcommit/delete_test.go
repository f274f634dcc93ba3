package main

import (
	"io"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestPrefixDeleteFailsIfSessionsRemain(t *testing.T) {
	cluster := fakecluster.Start(t, 3)
	cluster.SetInterceptor(func(_ int, request *pb.Request, _ func() *pb.Response) *pb.Response {
		page := &pb.DeletePrefixResponse{MatchedCount: 3, DeletedCount: 3, SkippedCount: 2, StartCursor: "start"}
		return &pb.Response{Id: request.Id, DeletePrefix: page}
	})
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"delete", "--prefix=user/", "--json", "--yes", "--endpoints", cluster.Addresses[0]})
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	if err == nil || !strings.Contains(err.Error(), "2 sessions remain") {
		t.Errorf("error = %v, expected that 2 sessions remain", err)
	}
	if !strings.Contains(output.String(), `"deleted_count":3`) {
		t.Errorf("output = %q, expected a deleted_count of 3", output.String())
	}
}

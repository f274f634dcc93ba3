package client

import (
	"fmt"
	"math"
	"testing"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestPageByRecencyIsOneRound(t *testing.T) {
	cluster, c := startClient(t, 8, Options{})
	for index, count := 0, 0; count < 50; index++ {
		if id := fmt.Sprint(index); uint64(keyspace.HashSessionID(id)) < math.MaxUint64/16 {
			mustCommit(t, c, newCommit(id))
			count++
		}
	}
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if request.ListPartitionV2 != nil {
			request.ListPartition = request.ListPartitionV2
		}
		if cursor := request.ListPartition.GetAfterSessionId(); cursor != "" {
			t.Errorf("a request of the first page has the cursor %q", cursor)
		}
		return execute()
	})
	page, err := c.List(t.Context(), &ListRequest{Order: OrderRecent, Limit: 60})
	if len(page.GetSessions()) != 50 || page.Cursor != "" {
		t.Errorf("page = %v, error = %v; expected 50 sessions and no cursor", page, err)
	}
}

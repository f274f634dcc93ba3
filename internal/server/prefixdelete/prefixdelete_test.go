package prefixdelete

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const startTime = 100

// memoryCluster stores the commit times of each session's messages.
type memoryCluster struct {
	mutex        sync.Mutex
	sessions     map[string][]int64
	deleteErrors map[string]pb.ErrorCode
}

func (c *memoryCluster) List(_ context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	page := &pb.ListResponse{}
	for _, id := range slices.Sorted(maps.Keys(c.sessions)) {
		if id > request.Cursor {
			summary := &pb.SessionSummary{SessionId: id, UpdateTime: slices.Max(c.sessions[id])}
			page.Sessions = append(page.Sessions, summary)
		}
		if len(page.Sessions) == int(request.Limit) {
			page.Cursor = id
			break
		}
	}
	return page, nil
}

func (c *memoryCluster) Read(_ context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &pb.ReadResponse{CommitTimes: c.sessions[request.SessionId][:request.Limit]}, nil
}

func (c *memoryCluster) Delete(_ context.Context, request *pb.DeleteRequest) (*pb.DeleteResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if code, isFailing := c.deleteErrors[request.SessionId]; isFailing {
		return nil, &pb.Error{Code: code}
	}
	delete(c.sessions, request.SessionId)
	return &pb.DeleteResponse{Deleted: true}, nil
}

func (c *memoryCluster) sendRequest(cursor string, isDryRun bool) (*pb.DeletePrefixResponse, error) {
	request := &pb.DeletePrefixRequest{Prefix: "s", Cursor: cursor, DryRun: isDryRun}
	return DeletePage(context.Background(), c, request, time.UnixMicro(startTime))
}

// deleteAllPages returns the deleted_count of each page.
func (c *memoryCluster) deleteAllPages(t *testing.T, cursor string) (counts []uint64) {
	for hasMore := true; hasMore; hasMore = cursor != "" {
		page, err := c.sendRequest(cursor, false)
		if err != nil {
			t.Fatal(err)
		}
		counts, cursor = append(counts, page.DeletedCount), page.Cursor
	}
	return counts
}

func TestPagesAreBoundedInSessionsAndReads(t *testing.T) {
	c := &memoryCluster{sessions: map[string][]int64{}}
	for index := range 2500 {
		c.sessions[fmt.Sprintf("s%04d", index)] = []int64{startTime}
	}
	count, _ := c.sendRequest("", true)
	for index := range 100 {
		c.sessions[fmt.Sprintf("s%04d", index)] = []int64{startTime, startTime + 1}
	}
	c.sessions["s9999"] = []int64{startTime + 1}
	counts := c.deleteAllPages(t, count.StartCursor)
	if !slices.Equal(counts, []uint64{64, 1000, 1000, 436}) || c.sessions["s9999"] == nil {
		t.Errorf("the pages have deleted %v sessions, and left %v", counts, c.sessions)
	}
}

func TestLeaderClockThatIsAheadKeepsNoSessionOfTheFirstPage(t *testing.T) {
	c := &memoryCluster{sessions: map[string][]int64{"s": {startTime + 50}}}
	c.deleteAllPages(t, "")
	if len(c.sessions) > 0 {
		t.Errorf("the sessions %v remain", c.sessions)
	}
}

func TestCursorEndsBeforeAFailedDelete(t *testing.T) {
	c := &memoryCluster{
		sessions: map[string][]int64{"s1": {1}, "s2": {1}, "s3": {1}, "s4": {1}},
		deleteErrors: map[string]pb.ErrorCode{
			"s2": pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "s3": pb.ErrorCode_ERROR_CODE_BUFFER_FULL,
		},
	}
	page, err := c.sendRequest("", false)
	if err != nil || page.DeletedCount != 2 || page.Cursor == "" {
		t.Fatalf("page = %v, %v; expected 2 deleted sessions and a cursor", page, err)
	}
	_, err = c.sendRequest(page.Cursor, false)
	if backend.ConvertError(err).GetCode() != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		t.Errorf("error = %v; expected outcome_unknown", err)
	}
	c.deleteErrors = nil
	c.deleteAllPages(t, page.Cursor)
	if len(c.sessions) > 0 {
		t.Errorf("the sessions %v remain", c.sessions)
	}
}

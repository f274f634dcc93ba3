package prefixdelete

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const startVersion, testClusterID = 100, 1 << 60

// memoryCluster stores the versions of each session's commits.
type memoryCluster struct {
	mutex        sync.Mutex
	sessions     map[string][]uint64
	deleteErrors map[string]pb.ErrorCode
	// replacements has the versions that each session gets directly before its next delete.
	replacements map[string][]uint64
	// isOldRelease makes deletes ignore IgnoresAppends.
	isOldRelease  bool
	conflictCount int
}

func (*memoryCluster) FetchVersionBounds(context.Context, string) (backend.VersionBounds, error) {
	return backend.VersionBounds{{LastHash: math.MaxUint64, NextVersion: startVersion + 1}}, nil
}

func (c *memoryCluster) List(_ context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	page := &pb.ListResponse{}
	for _, id := range slices.Sorted(maps.Keys(c.sessions)) {
		if id > request.Cursor {
			summary := &pb.SessionSummary{SessionId: id, Version: slices.Max(c.sessions[id])}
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
	versions := c.sessions[request.SessionId]
	return &pb.ReadResponse{Version: slices.Max(versions), RewriteVersion: versions[0]}, nil
}

func (c *memoryCluster) Delete(_ context.Context, request *pb.DeleteRequest) (*pb.DeleteResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if code, isFailing := c.deleteErrors[request.SessionId]; isFailing {
		return nil, &pb.Error{Code: code}
	}
	if versions, isReplaced := c.replacements[request.SessionId]; isReplaced {
		c.sessions[request.SessionId] = versions
	}
	write, _ := backend.PrepareDelete(request)
	write.IgnoresAppends = write.IgnoresAppends && !c.isOldRelease
	if versions := c.sessions[request.SessionId]; !write.MatchesVersion(slices.Max(versions), versions[0]) {
		c.conflictCount++
		return nil, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT}
	}
	delete(c.sessions, request.SessionId)
	return &pb.DeleteResponse{Deleted: true}, nil
}

func (c *memoryCluster) sendRequest(cursor string, isDryRun bool) (*pb.DeletePrefixResponse, error) {
	request := &pb.DeletePrefixRequest{Prefix: "s", Cursor: cursor, DryRun: isDryRun}
	return DeletePage(context.Background(), sched.NewSystemRuntime(),
		c, testClusterID, request)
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

func TestPagesDeleteOnlyEarlierSessions(t *testing.T) {
	c := &memoryCluster{sessions: map[string][]uint64{}}
	for index := range 2500 {
		c.sessions[fmt.Sprintf("s%04d", index)] = []uint64{startVersion}
	}
	count, _ := c.sendRequest("", true)
	for index := range 100 {
		c.sessions[fmt.Sprintf("s%04d", index)] = []uint64{startVersion, startVersion + 1}
	}
	c.sessions["s9999"] = []uint64{startVersion + 1}
	counts := c.deleteAllPages(t, count.StartCursor)
	if !slices.Equal(counts, []uint64{1000, 1000, 500}) || c.sessions["s9999"] == nil {
		t.Errorf("the pages have deleted %v sessions, and left %v", counts, c.sessions)
	}
}

func TestEachPartitionHasItsOwnBound(t *testing.T) {
	const middleHash = math.MaxUint64 / 2
	bounds := backend.VersionBounds{{LastHash: middleHash, NextVersion: 5}, {LastHash: math.MaxUint64, NextVersion: 6}}
	c := &memoryCluster{sessions: map[string][]uint64{}}
	for index := range 100 {
		c.sessions[fmt.Sprint("s", index)] = []uint64{5}
	}
	c.deleteAllPages(t, cursor{prefixHash: uint64(keyspace.HashSessionID("s")), start: bounds}.formatText())
	for index := range 100 {
		id := fmt.Sprint("s", index)
		if isKept := c.sessions[id] != nil; isKept != (uint64(keyspace.HashSessionID(id)) <= middleHash) {
			t.Errorf("session %q with hash %x: isKept = %t", id, uint64(keyspace.HashSessionID(id)), isKept)
		}
	}
}

func TestCursorEndsBeforeAFailedDelete(t *testing.T) {
	c := &memoryCluster{
		sessions: map[string][]uint64{"s1": {1}, "s2": {1}, "s3": {1}, "s4": {1}},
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

func TestHistoryReplacedAfterTheListRemains(t *testing.T) {
	for isOldRelease, expectedConflictCount := range map[bool]int{false: 1, true: 2} {
		c := &memoryCluster{
			sessions:     map[string][]uint64{"s-appended": {1}, "s-replaced": {1}},
			replacements: map[string][]uint64{"s-appended": {1, startVersion + 1}, "s-replaced": {startVersion + 1}},
			isOldRelease: isOldRelease,
		}
		page, err := c.sendRequest("", false)
		if err != nil || page.DeletedCount != 1 || page.SkippedCount != 1 || c.sessions["s-replaced"] == nil ||
			c.conflictCount != expectedConflictCount {
			t.Errorf("isOldRelease = %t: page = %v, error = %v, sessions = %v, conflictCount = %d",
				isOldRelease, page, err, c.sessions, c.conflictCount)
		}
	}
}

func TestCursorOfAnotherClusterIsRefused(t *testing.T) {
	c := &memoryCluster{sessions: map[string][]uint64{"s1": {1}}}
	count, _ := c.sendRequest("", true)
	request := &pb.DeletePrefixRequest{Prefix: "s", Cursor: count.StartCursor}
	_, err := DeletePage(t.Context(), sched.NewSystemRuntime(),
		c, testClusterID+1, request)
	if backend.ConvertError(err).GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT || len(c.sessions) != 1 {
		t.Errorf("error = %v, sessions = %v; expected invalid_argument and no effect", err, c.sessions)
	}
}

func TestCursorWithoutClusterIDIsRefusedOnlyAfterVersionJump(t *testing.T) {
	for nextVersion, isValid := range map[uint64]bool{
		startVersion + 1: true, startVersion + 1e9: true, startVersion: false, 1 << 40: false,
	} {
		c := &memoryCluster{sessions: map[string][]uint64{"s1": {1}}}
		count, err := DeletePage(t.Context(), sched.NewSystemRuntime(),
			c, 0, &pb.DeletePrefixRequest{Prefix: "s", DryRun: true})
		if err != nil {
			t.Fatal(err)
		}
		request := &pb.DeletePrefixRequest{Prefix: "s", Cursor: count.StartCursor}
		_, err = DeletePage(t.Context(), sched.NewSystemRuntime(),
			advancedCluster{c, nextVersion}, testClusterID, request)
		isRefused := backend.ConvertError(err).GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
		if isRefused == isValid || (len(c.sessions) == 0) != isValid {
			t.Errorf("next version %d: error = %v, sessions = %v", nextVersion, err, c.sessions)
		}
	}
}

type advancedCluster struct {
	*memoryCluster
	nextVersion uint64
}

func (c advancedCluster) FetchVersionBounds(context.Context, string) (backend.VersionBounds, error) {
	return backend.VersionBounds{{LastHash: 1<<64 - 1, NextVersion: c.nextVersion}}, nil
}

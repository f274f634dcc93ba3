package read

import (
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// listModel has two sorted sources, oldest first, and three newer memtables.
type listModel struct {
	sources   [2]map[string]format.Head
	memtables []*session.Memtable
	newest    map[string]format.Head
}

func drawListModel(t *rapid.T) (m listModel) {
	m.newest = map[string]format.Head{}
	for index := range len(m.sources) + 3 {
		heads, table := map[string]format.Head{}, session.NewMemtable(0, nil)
		for _, id := range rapid.SliceOfN(rapid.StringMatching(`[a-f]{1,2}`), 0, 40).Draw(t, "ids") {
			heads[id] = format.Head{
				Version: uint64(index + 1), IsDeleted: rapid.Bool().Draw(t, "is deleted"),
				UpdateTime: rapid.Int64Range(1, 20).Draw(t, "update time"),
			}
			addTestRecord(table, id, heads[id])
		}
		maps.Copy(m.newest, heads)
		if index < len(m.sources) {
			m.sources[index] = heads
		} else {
			m.memtables = append(m.memtables, table)
		}
	}
	return m
}

func (m listModel) listPage(t *rapid.T, request *pb.ListPartitionRequest, skipLimit int) *pb.ListPartitionResponse {
	scan := newListScan(request, math.MaxUint64, skipLimit)
	scan.addMemtables(m.memtables)
	for index, source := range slices.Backward(m.sources[:]) {
		visitCount := 0
		_ = scan.addSource(index == 0, func(visit headVisitor) error {
			for _, id := range slices.Sorted(maps.Keys(source)) {
				if id <= request.AfterSessionId {
					continue
				}
				visitCount++
				if !visit(id, source[id]) {
					break
				}
			}
			return nil
		})
		if maxCount := (3 - index) * (scan.liveLimit + skipLimit); request.AcceptsShortPage && visitCount > maxCount {
			t.Fatalf("the scan visited %d heads of source %d, expected at most %d", visitCount, index, maxCount)
		}
	}
	return scan.buildResponse()
}

func TestListPagesHaveEachLiveSessionOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model, skipLimit := drawListModel(t), rapid.IntRange(1, 4).Draw(t, "skip limit")
		request := &pb.ListPartitionRequest{
			Limit: rapid.Uint32Range(1, 5).Draw(t, "limit"), AcceptsShortPage: rapid.Bool().Draw(t, "short pages"),
		}
		var actual []string
		for hasMore := true; hasMore; {
			page := model.listPage(t, request, skipLimit)
			for _, session := range page.Sessions {
				if expected := model.newest[session.SessionId].Version; session.Version != expected {
					t.Fatalf("the page has {%v}, expected version %d", session, expected)
				}
				actual, request.AfterSessionId = append(actual, session.SessionId), session.SessionId
			}
			isFull := len(page.Sessions) == int(request.Limit)
			if request.AcceptsShortPage && page.LastScannedId != "" {
				request.AfterSessionId = page.LastScannedId
			} else if page.HasMore && !isFull || len(page.Sessions) > int(request.Limit) {
				t.Fatalf("the response to {%v} is {%v}", request, page)
			}
			hasMore = page.HasMore
		}
		maps.DeleteFunc(model.newest, func(_ string, head format.Head) bool { return head.IsDeleted })
		if expected := slices.Sorted(maps.Keys(model.newest)); !slices.Equal(actual, expected) {
			t.Fatalf("the pages have %q, expected %q", actual, expected)
		}
	})
}

func addTestRecord(table *session.Memtable, sessionID string, head format.Head) {
	r := &session.Record{SessionID: []byte(sessionID)}
	r.Head = session.Head{Version: head.Version, UpdateTime: head.UpdateTime, IsDeleted: head.IsDeleted}
	table.AddRecord(head.Version, r, session.NewKey(sessionID))
}

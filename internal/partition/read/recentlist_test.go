package read

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestRecentPagesHaveEachLiveSessionOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model, limit := drawListModel(t), rapid.IntRange(1, 5).Draw(t, "limit")
		var actual []string
		for cursor, hasMore := "", true; hasMore; {
			after, err := backend.ParseRecentCursor(cursor)
			if err != nil {
				t.Fatal(err)
			}
			scan := newRecentScan(keyspace.AllHashes, after, limit)
			(&listView{memtables: model.memtables}).scanMemtables("", scan.addUnflushedHead)
			maps.All(model.sources[1])(scan.addUnflushedHead)
			maps.All(model.sources[0])(scan.addHead)
			page := scan.buildResponse()
			for _, session := range page.Sessions {
				if key := session.SortPrefix + session.SessionId; key <= cursor {
					t.Fatalf("the sort key %q follows %q", key, cursor)
				}
				actual, cursor = append(actual, session.SessionId), session.SortPrefix+session.SessionId
			}
			hasMore = page.HasMore
		}
		maps.DeleteFunc(model.newest, func(_ string, head format.Head) bool { return head.IsDeleted })
		expected := slices.SortedFunc(maps.Keys(model.newest), func(a, b string) int {
			return cmp.Or(cmp.Compare(model.newest[b].UpdateTime, model.newest[a].UpdateTime), cmp.Compare(a, b))
		})
		if !slices.Equal(actual, expected) {
			t.Fatalf("the pages have %q, expected %q", actual, expected)
		}
	})
}

func TestRecentScanAdmitsItsLimitAndEndsSoonAfter(t *testing.T) {
	for _, depth := range []int{0, 4, 10} {
		scans := make([]*recentScan, 1<<depth)
		for index := range scans {
			firstHash := uint64(index) << (64 - depth)
			hashRange := keyspace.Range{First: firstHash, Last: firstHash + math.MaxUint64>>depth}
			scans[index] = newRecentScan(hashRange, backend.RecentKey{UpdateTime: math.MaxInt64}, 10)
		}
		visitCount := 0
		for index := range 10 * backend.MaxRecentSessionCount {
			id := fmt.Sprint("user/", index)
			scan := scans[keyspace.HashSessionID(id)>>(64-depth)]
			if scan.addHead(id, format.Head{UpdateTime: int64(index)}) {
				visitCount++
			} else if index < backend.MaxRecentSessionCount {
				t.Fatalf("%d partitions refused session %d", len(scans), index)
			}
			if len(scan.candidates) > 2*scan.limit {
				t.Fatalf("the scan holds %d sessions for a page of %d", len(scan.candidates), scan.limit)
			}
		}
		if visitCount > 2*backend.MaxRecentSessionCount {
			t.Fatalf("%d partitions visited %d sessions", len(scans), visitCount)
		}
	}
}

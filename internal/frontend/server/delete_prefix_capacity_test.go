package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// listHookBackend calls beforeList in each ListPartition, before that takes capacity for a scan.
type listHookBackend struct {
	*memoryBackend
	beforeList func(context.Context)
}

func (b listHookBackend) ListPartition(
	ctx context.Context, request *pb.ListPartitionRequest,
) (*pb.ListPartitionResponse, error) {
	b.beforeList(ctx)
	return b.memoryBackend.ListPartition(ctx, request)
}

func TestListsOfPrefixDeleteWaitInQueueOfItsToken(t *testing.T) {
	var listCount atomic.Int64
	checkTokenName := func(ctx context.Context) {
		listCount.Add(1)
		if name := backend.GetTokenName(ctx); name != "tenant" {
			t.Errorf("a list has the token name %q; expected tenant", name)
		}
	}
	f := startSecuredFixtureWith(t, fixtureOptions{Backend: listHookBackend{newMemoryBackend(), checkTokenName}})
	f.post("delete_prefix", `{"prefix":"t/"}`, "Authorization", "Bearer "+f.tokens["tenant"]).expect(t, 200, "")
	if listCount.Load() == 0 {
		t.Error("the prefix delete has made no list")
	}
}

func TestPrefixDeletesListConcurrentlyAndBoundTheirDeletes(t *testing.T) {
	const operationCount, pageCount = 6, 2
	var listCount atomic.Int64
	memory := newMemoryBackend()
	listContext, resumeLists := context.WithCancel(t.Context())
	f := startFixture(t, fixtureOptions{Backend: listHookBackend{memory, func(context.Context) {
		listCount.Add(1)
		<-listContext.Done()
	}}})
	memory.update(func() { memory.isPaused, memory.sessions["a/1"] = true, &pb.ReadResponse{Version: 1} })
	connection := pb.NewSessionsClient(f.dial(""))
	var operations sync.WaitGroup
	defer operations.Wait()
	defer memory.resume()
	defer resumeLists()
	for range operationCount {
		operations.Go(func() {
			if _, err := connection.DeletePrefix(t.Context(), &pb.DeletePrefixRequest{Prefix: "a/"}); err != nil {
				t.Error(err)
			}
		})
	}
	waitUntil(t, "all prefix deletes list", func() bool { return listCount.Load() >= operationCount })
	resumeLists()
	waitUntil(t, "the excess pages wait", func() bool {
		return f.limiter.PrefixDeletePages.CountWaiters() == operationCount-pageCount
	})
}

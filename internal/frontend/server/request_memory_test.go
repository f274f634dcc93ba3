package server

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/api/prefixcursor"
	"github.com/qcommit/qcommit/internal/platform/heapcap"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// stalledStore answers no read of a session that starts with "cold", and no scan. It stores no write.
type stalledStore struct{ *memoryBackend }

func (b stalledStore) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if !strings.HasPrefix(request.SessionId, "cold") {
		return b.memoryBackend.Read(ctx, request)
	}
	b.update(func() { b.pollCount++ })
	<-ctx.Done()
	return nil, ctx.Err()
}

func (b stalledStore) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, func(writes []backend.Write, sink backend.Sink) {
		batch := new(pb.ResponseBatch)
		for _, write := range writes {
			batch.Responses = append(batch.Responses, &pb.Response{Id: write.RequestID})
		}
		deliverResponses(sink, batch)
	}, b.Read)
}

func (stalledStore) ListChanges(ctx context.Context, _ *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (stalledStore) ListPartition(ctx context.Context, _ *pb.ListPartitionRequest) (*pb.ListPartitionResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// formatCursor returns a cursor of the prefix "a" with count positions, which is a power of two above 1.
func formatCursor(count uint64) string {
	var cursor prefixcursor.Cursor
	for index, width := uint64(0), math.MaxUint64/count+1; index < count; index++ {
		cursor.Positions = append(cursor.Positions,
			&pb.ChangePosition{FirstHash: index * width, LastHash: index*width + width - 1})
	}
	return cursor.Format("a")
}

// Each request waits until its timeout or is refused, so those of one kind all hold their memory at once.
func TestEachKindOfRequestStaysWithinTheMemoryLimit(t *testing.T) {
	const memoryLimit, partitionCount = 256 << 20, 64
	commit := &pb.CommitRequest{SessionId: "b", Payload: payload.Append(nil, [][]byte{make([]byte, payload.MaxSize)})}
	allHashes := &pb.ChangePosition{LastHash: math.MaxUint64}
	watchPrefix := func(cursor string, credit uint32) *pb.Request {
		watch := &pb.WatchPrefixRequest{Prefix: "a", Cursor: cursor, PushCredit: credit}
		return &pb.Request{WatchPrefix: watch, TimeoutMs: 3000} // Its ranges take longer to start.
	}
	for name, test := range map[string]struct {
		request *pb.Request
		count   int
	}{
		"compressed commit":           {&pb.Request{Commit: commit}, 500},
		"delete":                      {&pb.Request{Delete: &pb.DeleteRequest{SessionId: "b"}}, 4000},
		"large read":                  {&pb.Request{Read: &pb.ReadRequest{SessionId: "large"}}, 100},
		"cold read":                   {&pb.Request{Read: &pb.ReadRequest{SessionId: "cold"}}, 4000},
		"subscription":                {&pb.Request{Read: &pb.ReadRequest{SessionId: "cold", PushCredit: 1}}, 4000},
		"list_partition":              {&pb.Request{ListPartition: &pb.ListPartitionRequest{Limit: 1}}, 4000},
		"list_changes":                {&pb.Request{ListChanges: &pb.ListChangesRequest{Position: allHashes}}, 4000},
		"delete_prefix":               {&pb.Request{DeletePrefix: &pb.DeletePrefixRequest{Prefix: "a"}}, 4000},
		"watch_prefix":                {watchPrefix("", 1<<20), 4000},
		"watch_prefix without credit": {watchPrefix("", 0), 12000},
		"watch_prefix after splits":   {watchPrefix(formatCursor(2*partitionCount), 1<<20), 4000},
		"watch_prefix of long cursor": {watchPrefix(formatCursor(16384), 1<<20), 20},
	} {
		t.Run(name, func(t *testing.T) {
			store, routes := stalledStore{newMemoryBackend()}, new(atomic.Pointer[pb.Routes])
			store.sessions["large"] = &pb.ReadResponse{Messages: [][]byte{make([]byte, 4<<20)}}
			f := startFixture(t, fixtureOptions{
				Backend: store, GetRoutes: routes.Load, MemoryLimit: memoryLimit,
			})
			partitionMap := new(pb.Routes)
			for index := range uint64(partitionCount) {
				route := f.getRoutes().Routes[0]
				route.FirstHash, route.LastHash = index<<58, (index+1)<<58-1
				partitionMap.Routes = append(partitionMap.Routes, route)
			}
			routes.Store(partitionMap)
			stream, batch := f.openFramedStream(""), new(pb.RequestBatch)
			for id := range uint64(test.count) {
				request := test.request.CloneVT()
				request.Id, request.TimeoutMs = id, max(request.TimeoutMs, 1000)
				batch.Requests = append(batch.Requests, request)
			}
			heapcap.Run(t, memoryLimit/2, func() {
				requireNoError(t, stream.Send(batch))
				for count := 0; count < test.count; {
					responses, err := stream.Recv()
					requireNoError(t, err)
					count += len(responses.Responses)
				}
			})
		})
	}
}

package server

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// pacedBackend confirms reads on another goroutine, and has every second memory-only read in memory.
type pacedBackend struct {
	*memoryBackend
	memoryOnlyCount atomic.Int64
}

func (b *pacedBackend) Submit(submissions ...backend.Submission) {
	for _, submission := range submissions {
		if submission.Read != nil {
			go deliverSnapshot(submission.Sink, pacedSnapshot{b, &pb.ReadResponse{Version: submission.Read.Limit}})
		} else {
			b.SubmitWrites(submission.Writes, submission.Sink)
		}
	}
}

type pacedSnapshot struct {
	backend *pacedBackend
	page    *pb.ReadResponse
}

func (s pacedSnapshot) TryReadPage(context.Context) *pb.ReadResponse {
	if s.backend.memoryOnlyCount.Add(1)%2 == 0 {
		return nil
	}
	return s.page
}

func (s pacedSnapshot) ReadPage(context.Context) (*pb.ReadResponse, error) { return s.page, nil }

func TestReadIsAnsweredFromMemoryOrOnATask(t *testing.T) {
	paced := &pacedBackend{memoryBackend: newMemoryBackend()}
	f := startFixture(t, fixtureOptions{Backend: paced})
	stream := f.openFramedStream("")
	for limit := uint64(1); paced.memoryOnlyCount.Load() < 4; limit++ {
		if limit == 20_000 {
			t.Fatalf("only %d of %d reads tried the memory", paced.memoryOnlyCount.Load(), limit)
		}
		read := &pb.Request{Id: 2, Read: &pb.ReadRequest{SessionId: "session", Limit: limit}}
		commit := newCommit(1, "session", []byte("message"))
		requireNoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{commit, read}}))
		if response := receiveResponses(t, stream, 2)[read.Id]; response.GetRead().GetVersion() != limit {
			t.Fatalf("the response is %v, expected version %d", response, limit)
		}
	}
	f.waitUntilReleased(t)
}

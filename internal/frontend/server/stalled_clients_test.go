package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// pageBackend answers every long poll at once with page.
type pageBackend struct {
	*memoryBackend
	page      *pb.ReadResponse
	readCount atomic.Int64
}

func (b *pageBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, b.SubmitWrites, b.Read)
}

func (b *pageBackend) Read(context.Context, *pb.ReadRequest) (*pb.ReadResponse, error) {
	b.readCount.Add(1)
	return copyPage(b.page), nil
}

// requireSuccess sends request with another token and with the stalled clients' own. The ordinary stall timeout of
// these tests is an hour, so a request that waits for it fails here.
func (f securedFixture) requireSuccess(t *testing.T, request *pb.Request) {
	for _, name := range []string{"tenant", "writer"} {
		stream := f.openFramedStream(f.tokens[name])
		requireNoError(t, stream.socket.SetReadDeadline(time.Now().Add(time.Minute)))
		requireResponseCode(t, executeRequest(t, stream, request), 0)
	}
}

func TestPausedClientsWithLongPollsDoNotBlockReads(t *testing.T) {
	for _, pageSize := range []int{12 << 10, 100 << 10} {
		t.Run(fmt.Sprint(pageSize, " bytes"), func(t *testing.T) { checkReadsBesidePausedClients(t, pageSize) })
	}
}

func checkReadsBesidePausedClients(t *testing.T, pageSize int) {
	const clientCount, pollCount = 100, 400
	pages := &pageBackend{
		memoryBackend: newMemoryBackend(), page: &pb.ReadResponse{Messages: [][]byte{make([]byte, pageSize)}},
	}
	pages.sessions["t/a"] = pages.page
	f := startSecuredFixtureWith(t, fixtureOptions{Backend: pages, StallTimeout: time.Hour})
	var polls []*pb.Request
	for id := range uint64(pollCount) {
		polls = append(polls, &pb.Request{
			Id: id, Read: &pb.ReadRequest{SessionId: "t/a", AfterVersion: new(uint64), WaitMs: 1},
		})
	}
	for range clientCount {
		sendRequests(t, f.openFramedStream(f.tokens["writer"]), polls...)
	}
	waitUntil(t, "the results exceed the memory", func() bool {
		return pages.readCount.Load() >= clientCount*pollCount/2
	})
	endTime := time.Now().Add(timeouts.MaxContendedClientStall)
	for ; time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		f.requireSuccess(t, &pb.Request{Read: &pb.ReadRequest{SessionId: "t/a"}})
	}
}

func TestLargeFramesOfClientsThatDoNotReadDoNotBlockCommits(t *testing.T) {
	const clientCount = 6
	f := startSecuredFixtureWith(t, fixtureOptions{StallTimeout: time.Hour})
	// The responses to these invalid requests fill the socket before the node has processed the frame.
	batch := &pb.RequestBatch{Requests: []*pb.Request{newCommit(0, "", make([]byte, 30<<20))}}
	for invalid := new(pb.Request); len(batch.Requests) < 500_000; {
		batch.Requests = append(batch.Requests, invalid)
	}
	frame := framing.AppendFrame(nil, batch)
	for range clientCount {
		socket := f.openFramedStream(f.tokens["writer"]).socket
		requireNoError(t, socket.SetWriteDeadline(time.Now().Add(time.Minute)))
		_, err := socket.Write(frame)
		requireNoError(t, err)
	}
	f.requireSuccess(t, newCommit(0, "t/a", make([]byte, 8<<20)))
}

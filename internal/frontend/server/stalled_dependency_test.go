package server

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// hangingStoreBackend loads the session "t/cold" from a store that answers once recovered is closed.
type hangingStoreBackend struct {
	*memoryBackend
	recovered    chan struct{}
	hangingCount atomic.Int64
}

func (b *hangingStoreBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, b.SubmitWrites, b.Read)
}

func (b *hangingStoreBackend) Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if request.SessionId != "t/cold" {
		return &pb.ReadResponse{}, nil
	}
	if err := backend.ReserveLoadMemory(ctx, 200_000, 200_000); err != nil {
		return nil, err
	}
	if err := backend.StartStoreWait(ctx); err != nil {
		return nil, err
	}
	b.hangingCount.Add(1)
	select {
	case <-b.recovered:
		return &pb.ReadResponse{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestReadsFromAHangingStoreLeaveMemoryForOthers(t *testing.T) {
	const coldReadCount = 200
	store := &hangingStoreBackend{memoryBackend: newMemoryBackend(), recovered: make(chan struct{})}
	f := startFixture(t, fixtureOptions{Backend: store, RequestTimeout: time.Minute})
	sessions, results := pb.NewSessionsClient(f.dial("")), make(chan error, coldReadCount)
	for range coldReadCount {
		go func() {
			_, err := sessions.Read(t.Context(), &pb.ReadRequest{SessionId: "t/cold"})
			results <- err
		}()
	}
	waitUntil(t, "all cold reads wait", func() bool {
		return int(store.hangingCount.Load())+f.limiter.Entry.Responses[0].CountWaiters() == coldReadCount
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := sessions.Read(ctx, &pb.ReadRequest{SessionId: "t/live"})
	requireNoError(t, err)
	close(store.recovered)
	for range coldReadCount {
		requireNoError(t, <-results)
	}
	f.waitUntilReleased(t)
}

func TestExpiryEndsEventStreamDuringAHangingRead(t *testing.T) {
	store := &hangingStoreBackend{memoryBackend: newMemoryBackend()}
	f := startSecuredFixtureWith(t, fixtureOptions{
		Backend: store, StallTimeout: 4 * time.Second, RequestTimeout: time.Minute,
	})
	f.httpClient.Timeout = 20 * time.Second
	stream := f.openEventStream(f.getWatchPath("t/cold", 0))
	waitUntil(t, "the read hangs", func() bool { return store.hangingCount.Load() > 0 })
	f.expireToken("tenant")
	if events, err := io.ReadAll(stream); err != nil || !strings.Contains(string(events), "unauthenticated") {
		t.Errorf("the stream has %q, %v; expected unauthenticated", events, err)
	}
}

func TestCommitsWithoutALeaderLeaveRequestMemoryForOthers(t *testing.T) {
	const commitCount, commitSize = 30, 1 << 20
	f := startFixture(t, fixtureOptions{RequestTimeout: time.Minute})
	f.backend.update(func() { f.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
	sessions, medium := pb.NewSessionsClient(f.dial("")), f.limiter.Entry.Requests.GetClass(commitSize)
	var refusedCount atomic.Int64
	commit := func() {
		_, _ = sessions.Commit(t.Context(), newCommit(0, "a", make([]byte, commitSize)).Commit)
		refusedCount.Add(1)
	}
	go commit()
	waitUntil(t, "the forwarder finds no leader", func() bool {
		return f.server.Pipeline.IsLeaderMissing("a")
	})
	for range commitCount - 1 {
		go commit()
	}
	waitUntil(t, "the commits beyond the partition's 12 MiB are refused", func() bool {
		return refusedCount.Load() >= commitCount-12
	})
	memory, isAdmitted := medium.TryAcquire(admission.Key{Token: "node", Group: "other"}, commitSize)
	if !isAdmitted {
		t.Error("the token has no request memory left")
	}
	memory.Release()
}

func TestBurstBeforeALeaderLossReturnsItsExcessMemory(t *testing.T) {
	const commitCount, commitSize = 20, 1 << 20
	leader := startFixture(t, fixtureOptions{RequestTimeout: time.Minute})
	execution := leader.limiter.Leader.Execution
	otherExecution, _ := execution.TryAcquire(admission.Key{Token: "other"}, admission.ExecutionCapacity)
	f := startFixture(t, fixtureOptions{RequestTimeout: time.Minute, GetRoutes: leader.getRoutes})
	notLeader := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}
	f.backend.update(func() { f.backend.refusal = notLeader })
	sessions, medium := pb.NewSessionsClient(f.dial("")), f.limiter.Entry.Requests.GetClass(commitSize)
	for range commitCount {
		go func() { _, _ = sessions.Commit(t.Context(), newCommit(0, "a", make([]byte, commitSize)).Commit) }()
	}
	waitUntil(t, "the burst is received", func() bool { return medium.GetHeldCost() >= commitCount*commitSize })
	leader.backend.update(func() { leader.backend.refusal = notLeader.CloneVT() })
	otherExecution.Release()
	waitUntil(t, "only the partition's 12 MiB are held", func() bool { return medium.GetHeldCost() < 14*commitSize })
}

func TestUnreadErrorResponsesAreBounded(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: time.Hour})
	unsent := f.limiter.Leader.UnsentResponses
	otherMemory, _ := unsent.TryAcquire(admission.Key{Token: "other"}, 128<<20)
	batch := new(pb.RequestBatch)
	for len(batch.Requests) < 1000 {
		batch.Requests = append(batch.Requests, &pb.Request{Stat: &pb.StatRequest{SessionId: "\x01"}})
	}
	socket, frame := f.openFramedStream("").socket, framing.AppendFrame(nil, batch)
	requireNoError(t, socket.SetWriteDeadline(time.Time{}))
	var isDisconnected atomic.Bool
	go func() {
		for err := error(nil); err == nil; {
			_, err = socket.Write(frame)
		}
		isDisconnected.Store(true)
	}()
	waitUntil(t, "the client that does not read is disconnected", isDisconnected.Load)

	reader := f.openFramedStream("")
	for index, request := range batch.Requests {
		request.Id = uint64(index)
	}
	for range 3 {
		sendRequests(t, reader, batch.Requests...)
		receiveResponses(t, reader, len(batch.Requests))
	}
	otherMemory.Release()
	f.waitUntilReleased(t)
}

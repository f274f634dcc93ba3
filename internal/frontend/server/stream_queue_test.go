package server

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const longTimeoutMs = 600_000

// sendCommits sends count commits of size bytes in small batches, with the IDs 0 to count-1.
func sendCommits(t *testing.T, stream pb.Sessions_StreamClient, sessionID string, count, size int, timeoutMs uint32) {
	var requests []*pb.Request
	message := make([]byte, size)
	for id := range count {
		request := newCommit(uint64(id), sessionID, message)
		request.TimeoutMs = timeoutMs
		requests = append(requests, request)
		if len(requests) == 20 || id == count-1 {
			sendRequests(t, stream, requests...)
			requests = nil
		}
	}
}

func TestWaitingWritesAreServedInOrder(t *testing.T) {
	const count = 10_000
	for _, timeoutMs := range []uint32{0, longTimeoutMs} {
		f := startFixture(t, fixtureOptions{})
		f.backend.update(func() { f.backend.isPaused = true })
		stream := f.openStream("")
		sendCommits(t, stream, "a", count, 1, timeoutMs)
		waitUntil(t, "commits wait", func() bool { return f.limiter.Leader.Execution.CountWaiters() > 0 })
		f.backend.resume()
		for id, response := range receiveResponses(t, stream, count) {
			if response.Commit.GetNextIndex() != id+1 {
				t.Fatalf("commit %d with timeout_ms %d got %v", id, timeoutMs, response)
			}
		}
		f.waitUntilReleased(t)
	}
}

func TestConnectionsOfOneClientShareItsTurn(t *testing.T) {
	const count = 2 * capacity.MaxRoundLength // The order of connections within a round is undefined.
	f := startFixture(t, fixtureOptions{})
	execution := f.limiter.Leader.Execution
	held, _ := execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	busy, quiet := f.openFramedStream(""), f.openFramedStream("") // Both have the same gateway_seed.
	sendCommits(t, busy, "a", count, 1, longTimeoutMs)
	waitUntil(t, "the first connection's commits wait", func() bool { return execution.CountWaiters() == count })
	sendCommits(t, quiet, "a", 1, 1, longTimeoutMs)
	waitUntil(t, "all commits wait", func() bool { return execution.CountWaiters() == count+1 })
	held.Release()
	if response := receiveResponses(t, quiet, 1)[0]; response.Commit.GetNextIndex() != count+1 {
		t.Errorf("the last commit got %v, expected next_index %d", response, count+1)
	}
}

func TestExpiredRequestsAreRefusedWithoutEffect(t *testing.T) {
	f := startFixture(t, fixtureOptions{RequestTimeout: 4 * time.Second})
	streamCapacity, _ := f.limiter.Leader.Execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	unaryCapacity, _ := f.limiter.Entry.Execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	var clients sync.WaitGroup
	clients.Go(func() { f.post("commit", `{"session_id":"a"}`).expect(t, 503, "overloaded") })
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := pb.NewSessionsClient(f.dial("")).Commit(ctx, &pb.CommitRequest{SessionId: "a"})
	expectGRPCError(t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	clients.Wait()
	for _, stream := range []pb.Sessions_StreamClient{f.openStream(""), f.openFramedStream("")} {
		sendCommits(t, stream, "a", 1, 1, 10)
		sendRequests(t, stream, &pb.Request{Id: 1, Read: &pb.ReadRequest{SessionId: "a"}, TimeoutMs: 10})
		for id, response := range receiveResponses(t, stream, 2) {
			if !report.IsOverload(response.Error) {
				t.Errorf("request %d got %v, expected unavailable with a retry hint", id, response)
			}
		}
	}
	streamCapacity.Release()
	unaryCapacity.Release()
	f.post("stat", `{"session_id":"a"}`).expect(t, 404, "")
	f.waitUntilReleased(t)
}

func TestUnaryRequestWaitsUntilItsCallersDeadline(t *testing.T) {
	f := startFixture(t, fixtureOptions{RequestTimeout: 10 * time.Millisecond})
	f.backend.update(func() { f.backend.isPaused = true })
	time.AfterFunc(300*time.Millisecond, f.backend.resume)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var clients sync.WaitGroup
	defer clients.Wait()
	clients.Go(func() { f.post("commit", `{"session_id":"b"}`, "Qcommit-Timeout-Ms", "60000").expect(t, 200, "") })
	f.post("commit", `{"session_id":"b"}`, "Qcommit-Timeout-Ms", "2s").expect(t, 400, `Qcommit-Timeout-Ms is "2s"`)
	_, err := pb.NewSessionsClient(f.dial("")).Commit(ctx, &pb.CommitRequest{SessionId: "a"})
	requireNoError(t, err)
}

// stallingBackend never answers a submission to stalledSessionID, like a partition without a quorum.
type stallingBackend struct {
	*memoryBackend
	stalledSessionID string
}

func (b stallingBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, func(writes []backend.Write, sink backend.Sink) {
		if writes[0].SessionID != b.stalledSessionID {
			b.SubmitWrites(writes, sink)
		}
	}, b.Read)
}

func TestFullBacklogOfOnePartitionDelaysNoOtherPartition(t *testing.T) {
	hash := uint64(keyspace.HashSessionID("stalled"))
	routes := &pb.Routes{Routes: []*pb.Route{{LastHash: hash - 1}, {LastHash: hash}, {LastHash: math.MaxUint64}}}
	f := startFixture(t, fixtureOptions{
		Backend: stallingBackend{newMemoryBackend(), "stalled"}, GetRoutes: func() *pb.Routes { return routes },
	})
	const size = 10_000
	stream := f.openFramedStream("")
	sendCommits(t, stream, "stalled", 2*capacity.MaxQueueSize/size, size, longTimeoutMs)
	const otherID = 1 << 30
	sendRequests(t, stream, newCommit(otherID, "other"))
	var other *pb.Response
	refusalCount := -1
	for other == nil {
		responses := receiveResponses(t, stream, 1)
		other = responses[otherID]
		refusalCount += len(responses)
	}
	if other.Error != nil || refusalCount < capacity.MaxQueueSize/size/2 {
		t.Errorf("another partition answered %v after %d refusals; expected success after the excess",
			other, refusalCount)
	}
}

func TestBacklogOfOneTokenDelaysNoOtherToken(t *testing.T) {
	f := startSecuredFixture(t)
	f.backend.update(func() { f.backend.isPaused = true })
	const clientCount, count = 10, 2000
	for index := range clientCount {
		sendCommits(t, f.openFramedStream(f.tokens["writer"]), fmt.Sprint(index), count, 1, longTimeoutMs)
	}
	execution, submittedCount := f.limiter.Leader.Execution, 0
	f.backend.waitUntil(t, "all commits have arrived", func() bool {
		submittedCount = f.backend.queuedCount
		return submittedCount+execution.CountWaiters() == clientCount*count
	})
	sendCommits(t, f.openFramedStream(f.tokens["tenant"]), "t/a", 1000, 1, longTimeoutMs)
	f.backend.waitUntil(t, "the other token's commits are submitted", func() bool {
		return f.backend.queuedCount == submittedCount+1000
	})
}

func TestBacklogOfAMovedPartitionIsRedirectedWithoutExecution(t *testing.T) {
	const count = 10_000
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() { f.backend.isPaused = true })
	stream := f.openFramedStream("")
	sendCommits(t, stream, "a", count, 1, longTimeoutMs)
	execution := f.limiter.Leader.Execution
	f.backend.waitUntil(t, "all commits have arrived", func() bool {
		return f.backend.queuedCount+execution.CountWaiters() == count
	})
	execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	f.backend.update(func() { f.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
	f.backend.resume()
	requireNoError(t, stream.socket.SetReadDeadline(time.Now().Add(time.Minute)))
	for id, response := range receiveResponses(t, stream, count) {
		if response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_LEADER {
			t.Fatalf("commit %d got %v, expected NOT_LEADER", id, response)
		}
	}
}

// busyBackend takes no submission, like a blocked event loop.
type busyBackend struct {
	*memoryBackend
	writeCount atomic.Int64
}

func (b *busyBackend) Submit(submissions ...backend.Submission) {
	for _, submission := range submissions {
		b.writeCount.Add(int64(len(submission.Writes)))
	}
}

func TestBacklogBesideAnotherTokenFollowsTheEventLoop(t *testing.T) {
	const count = 1000
	busy := &busyBackend{memoryBackend: newMemoryBackend()}
	f := startFixture(t, fixtureOptions{Backend: busy})
	execution := f.limiter.Leader.Execution
	held, _ := execution.TryAcquire(admission.Key{Token: "other"}, admission.ExecutionCapacity)
	sendCommits(t, f.openFramedStream(""), "a", count, 1, longTimeoutMs)
	waitUntil(t, "all commits wait", func() bool { return execution.CountWaiters() == count })
	execution.TryAcquire(admission.Key{Token: "other"}, 1)
	startTime := time.Now()
	held.Release()
	waitUntil(t, "all commits are submitted", func() bool { return busy.writeCount.Load() == count })
	if elapsed := time.Since(startTime); elapsed < count/capacity.MaxRoundLength*timeouts.AdmissionCheckInterval {
		t.Errorf("the backlog reached a busy backend within %s, expected one round per %s",
			elapsed, timeouts.AdmissionCheckInterval)
	}
}

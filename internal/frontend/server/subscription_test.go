package server

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/security"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// subscribe returns the response to a read of a session that has version 1 and no message.
func (f *fixture) subscribe(stream pb.Sessions_StreamClient, id uint64, sessionID string) *pb.Response {
	f.backend.update(func() { f.backend.sessions[sessionID] = &pb.ReadResponse{Version: 1, RewriteVersion: 1} })
	read := &pb.ReadRequest{SessionId: sessionID, PushCredit: 1 << 20}
	requireNoError(f.t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Id: id, Read: read}}}))
	return receiveResponses(f.t, stream, 1)[id]
}

// publishAppend does what a leader does for the commit of the message with index.
func (f *fixture) publishAppend(sessionID string, index uint64, message string) {
	record := session.Record{Result: session.Result{
		Head: session.Head{Version: index + 2, RewriteVersion: 1, NextIndex: index + 1}, MessageCount: 1,
	}}
	entry := session.AppendRecord(session.AppendListHeader(nil, 0), 0, &record, sessionID,
		payload.Append(nil, [][]byte{[]byte(message)}))
	var results backend.ResultBatch
	results.Add(backend.Sink{
		Queue: f.server.Pipeline.Options.Leaderships.GetChangeQueue(),
		Owner: &session.AppliedWrites{Records: session.NewRecordReader(entry, 0, false)},
	}, nil, nil)
	results.Publish()
}

func TestRevocationEndsSubscriptions(t *testing.T) {
	f := startSecuredFixture(t)
	busy, idle := f.openStream(f.tokens["tenant"]), f.openFramedStream(f.tokens["tenant"])
	if !f.subscribe(busy, 1, "t/a").IsSubscribed || !f.subscribe(idle, 1, "t/b").IsSubscribed {
		t.Fatal("a read has not started a subscription")
	}
	if code := f.subscribe(busy, 2, "u").Error.GetCode(); code != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		t.Errorf("a subscription outside the token's prefix has the code %v", code)
	}
	requireNoError(t, security.RevokeToken(f.directory, "reader"))
	requireNoError(t, f.server.Pipeline.Options.Security.Reload())
	f.publishAppend("t/a", 0, "allowed")
	if batch, err := busy.Recv(); len(batch.GetPushes()) != 1 || len(batch.EndedIds) > 0 {
		t.Fatalf("after the revocation of another token, the batch is %v, %v; expected one push", batch, err)
	}
	requireNoError(t, security.RevokeToken(f.directory, "tenant"))
	requireNoError(t, f.server.Pipeline.Options.Security.Reload())
	f.publishAppend("t/a", 1, "secret")
	for _, stream := range []pb.Sessions_StreamClient{busy, idle} {
		for isEnded := false; !isEnded; {
			batch, err := stream.Recv()
			if isEnded = len(batch.GetEndedIds()) > 0; err != nil || len(batch.Pushes) > 0 {
				t.Fatalf("the batch is %v, %v; expected the end of the subscription", batch, err)
			}
		}
	}
	f.waitUntilReleased(t)
}

// The commits exceed the socket's buffers and the subscription's queue while the client does not read.
func TestSlowEventStreamHasNoGap(t *testing.T) {
	const commitCount = 2000
	f := startSecuredFixtureWith(t, fixtureOptions{StallTimeout: time.Minute})
	message := `"` + strings.Repeat("a", 5000) + `"`
	f.backend.update(func() { f.backend.sessions["t/a"] = &pb.ReadResponse{Version: 1, RewriteVersion: 1} })
	lines := bufio.NewScanner(f.openEventStream(f.getWatchPath("t/a", 0)))
	for nextIndex, isFirst := uint64(0), true; nextIndex < commitCount; {
		if !lines.Scan() || strings.HasPrefix(lines.Text(), "event:") {
			t.Fatalf("the stream ends at index %d with %q, %v", nextIndex, lines.Text(), lines.Err())
		}
		data, isData := strings.CutPrefix(lines.Text(), "data: ")
		if !isData {
			continue
		}
		var page struct {
			Messages   []json.RawMessage
			FirstIndex uint64 `json:"first_index"`
		}
		requireNoError(t, json.Unmarshal([]byte(data), &page))
		if page.FirstIndex != nextIndex {
			t.Fatalf("first_index = %d; expected %d", page.FirstIndex, nextIndex)
		}
		nextIndex += uint64(len(page.Messages))
		for index := uint64(0); isFirst && index < commitCount; index++ {
			f.backend.update(func() {
				stored := f.backend.sessions["t/a"]
				stored.Messages = append(stored.Messages, []byte(message))
				stored.Version, stored.NextIndex = index+2, index+1
			})
			f.publishAppend("t/a", index, message)
			time.Sleep(50 * time.Microsecond) // The queue must not overflow before the socket is full.
		}
		isFirst = false
	}
}

// endlessChanges answers each request with as many changes as it allows.
type endlessChanges struct{ *memoryBackend }

func (endlessChanges) ListChanges(_ context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	response := &pb.ListChangesResponse{Position: request.Position, HasMore: true}
	for range request.SizeLimit / (1000 + backend.ChangeOverhead) {
		change := &pb.SessionChange{SessionId: strings.Repeat("a", 1000), Version: request.Position.NextVersion}
		response.Changes = append(response.Changes, change)
		request.Position.NextVersion++
	}
	request.Position.NextDeleteVersion = request.Position.NextVersion
	return response, nil
}

func TestStalledPrefixWatchesHoldOnlyChargedMemory(t *testing.T) {
	f := startFixture(t, fixtureOptions{Backend: endlessChanges{newMemoryBackend()}, StallTimeout: time.Hour})
	// Another token leaves this one the memory of one large response.
	memory, _ := f.limiter.WatchQueues.TryAcquire(admission.Key{Token: "other"}, 256<<20-backend.MaxChangesSize)
	streams := []io.Closer{f.openEventStream("/v1/watch?prefix=a"), f.openEventStream("/v1/watch?prefix=a")}
	waitUntil(t, "one watch holds the memory, and the other waits", func() bool {
		return f.limiter.WatchQueues.GetHeldCost() == 256<<20 && f.limiter.WatchQueues.CountWaiters() == 1
	})
	for _, stream := range streams {
		stream.Close()
	}
	memory.Release()
	f.waitUntilReleased(t)
}

func TestSubscriptionIsRefusedWithoutMemory(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stream := f.openFramedStream("")
	memory, _ := f.limiter.Subscriptions.TryAcquire(admission.Key{Token: "other"}, 1<<30)
	refusal := f.subscribe(stream, 1, "a").Error
	if !strings.Contains(refusal.GetMessage(), "subscriptions") || refusal.RetryAfterMs == 0 {
		t.Errorf("error = %v; expected a refusal with retry_after_ms", refusal)
	}
	f.post("commit", `{"session_id":"b"}`).expect(t, 200, "version")
	memory.Release()
	if response := f.subscribe(stream, 2, "a"); !response.IsSubscribed {
		t.Errorf("response = %v; expected a subscription", response)
	}
	requireNoError(t, stream.Send(&pb.RequestBatch{CanceledIds: []uint64{2}}))
	f.waitUntilReleased(t)
}

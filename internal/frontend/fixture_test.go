package frontend

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// fixture is a Pipeline in virtual time. It is also its backend, which answers each write after commitLatency, and a
// router.Transport that reaches no node.
type fixture struct {
	backend.Backend
	t        *testing.T
	process  *simsched.Process
	pipeline *Pipeline
	routes   *pb.Routes
	// writes has the submitted writes in their order, and writeAges the age of each at that time.
	writes    []backend.Write
	writeAges []time.Duration
}

const commitLatency = 10 * time.Millisecond

// runPipeline returns the trace hash. The capacity for execution holds a few requests.
func runPipeline(t *testing.T, seed uint64, script func(*fixture)) uint64 {
	scheduler := simsched.New(seed)
	err := scheduler.Run(time.Hour, func(main *simsched.Process) {
		f := &fixture{t: t, process: main, routes: new(pb.Routes)}
		f.pipeline = New(Options{
			Runtime: main, Backend: f, Transport: f, GetRoutes: func() *pb.Routes { return f.routes },
			Logger: slog.New(slog.DiscardHandler), CapacityDivisor: 512,
		})
		script(f)
		f.pipeline.Close(context.Background())
	})
	if err != nil {
		t.Fatal(err)
	}
	return scheduler.TraceHash()
}

func (f *fixture) Dial(context.Context, router.DialRequest) (router.Connection, *pb.Routes, error) {
	return nil, nil, errors.ErrUnsupported
}

func (f *fixture) GetRoundInterval() time.Duration { return 0 }

func (f *fixture) Submit(submissions ...backend.Submission) {
	var results backend.ResultBatch
	for _, submission := range submissions {
		for _, write := range submission.Writes {
			f.writes = append(f.writes, write)
			f.writeAges = append(f.writeAges, f.process.Now().Sub(write.FirstSendTime))
			commit := &pb.CommitResponse{Version: uint64(len(f.writes))}
			results.Add(submission.Sink, &pb.Response{Id: write.RequestID, Commit: commit}, nil)
		}
	}
	f.process.Scheduler().AfterFunc(commitLatency, results.Publish)
}

type testConnection struct{ requestCount int32 }

func (*testConnection) GetAddress() string          { return "client" }
func (*testConnection) ReclaimMemory(time.Duration) {}
func (c *testConnection) CountRequests(delta int32) { c.requestCount += delta }

func (f *fixture) openStream() *Stream {
	handshake := f.pipeline.AnswerHello(new(testConnection), security.Credential{}, new(pb.Hello))
	return handshake.OpenStream(StreamOptions{WakeSender: func() {}})
}

func (f *fixture) sleep(duration time.Duration) {
	_ = sched.Sleep(context.Background(), f.process, duration)
}

func newCommit(id uint64, timeoutMs uint32) *pb.Request {
	return &pb.Request{Id: id, TimeoutMs: timeoutMs, Commit: &pb.CommitRequest{SessionId: "a"}}
}

func (f *fixture) sendRequests(stream *Stream, requests ...*pb.Request) {
	data, _ := (&pb.RequestBatch{Requests: requests}).MarshalVT()
	f.pipeline.StartPass()
	if isReceived, err := stream.TryReceiveBatch(data); !isReceived || err != nil {
		f.t.Fatalf("isReceived = %t, error = %v; expected a received batch", isReceived, err)
	}
	f.pipeline.FinishPass()
}

func (f *fixture) receiveResponses(stream *Stream, count int) (responses []*pb.Response) {
	for len(responses) < count {
		f.sleep(time.Millisecond)
		for batch := stream.TakeBatch(); batch != nil; batch = stream.TakeBatch() {
			responses = append(responses, batch.Responses...)
			stream.ReleaseBatch()
		}
	}
	return responses
}

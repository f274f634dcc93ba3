package server

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// discardingBackend acknowledges writes at once.
type discardingBackend struct{ *memoryBackend }

func (discardingBackend) SubmitWrites(writes []backend.Write, sink backend.Sink) {
	batch := &pb.ResponseBatch{Responses: make([]*pb.Response, len(writes))}
	for index, write := range writes {
		batch.Responses[index] = &pb.Response{Id: write.RequestID, Commit: &pb.CommitResponse{Version: 1}}
	}
	deliverResponses(sink, batch)
}

// generateMessages returns JSON strings of random words.
func generateMessages(count, size int) [][]byte {
	random, messages := rand.New(rand.NewPCG(1, 2)), make([][]byte, count)
	for index := range messages {
		text := []byte{'"'}
		for len(text) < size {
			text = fmt.Appendf(text, "word%x ", random.IntN(5000))
		}
		messages[index] = append(text[:size-1], '"')
	}
	return messages
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStreamCommit reports the CPU time of the client and the server together, with one batch in flight.
func BenchmarkStreamCommit(b *testing.B) {
	for _, batchSize := range []int{1, 10, 100} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			stream := startFixture(b, fixtureOptions{Backend: discardingBackend{}}).openStream("")
			commit := &pb.CommitRequest{
				SessionId: "tenant/session-12345", CommitId: backend.NewCommitID(time.Now()),
				Payload: payload.Append(nil, generateMessages(5, 310)),
			}
			batch := new(pb.RequestBatch)
			for id := range uint64(batchSize) {
				batch.Requests = append(batch.Requests, &pb.Request{Id: id, Commit: commit})
			}
			startTime := getCPUTime()
			for b.Loop() {
				requireNoError(b, stream.Send(batch))
				_, err := stream.Recv()
				requireNoError(b, err)
			}
			b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N*batchSize), "cpu-ns/commit")
		})
	}
}

func (b discardingBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, b.SubmitWrites, b.Read)
}

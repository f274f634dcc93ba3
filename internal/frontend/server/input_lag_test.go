package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/frontend/framed"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// delayingBackend blocks the receiver in its first delayCount submissions, as a saturated processor would.
type delayingBackend struct {
	*memoryBackend
	delay      time.Duration
	delayCount atomic.Int64
}

func (b *delayingBackend) Submit(submissions ...backend.Submission) {
	if b.delayCount.Add(-1) >= 0 {
		time.Sleep(b.delay)
	}
	b.memoryBackend.Submit(submissions...)
}

func startDelayingFixture(t *testing.T, delay time.Duration, delayCount int64) *fixture {
	delaying := &delayingBackend{memoryBackend: newMemoryBackend(), delay: delay}
	delaying.delayCount.Store(delayCount)
	return startFixture(t, fixtureOptions{Backend: delaying})
}

// countEarlyRefusals sends one frame per commit at once. The first one moves the connection to its own goroutine.
func countEarlyRefusals(t *testing.T, f *fixture, commitCount int, timeoutMs uint32) (refusedCount int) {
	var frames []byte
	for id, size := uint64(0), framed.MaxInlineFrameSize; id < uint64(commitCount); id, size = id+1, 1 {
		request := newCommit(id, "a", make([]byte, size))
		request.TimeoutMs = timeoutMs
		frames = framing.AppendFrame(frames, &pb.RequestBatch{Requests: []*pb.Request{request}})
	}
	stream := f.openFramedStream("")
	_, err := stream.socket.Write(frames)
	requireNoError(t, err)
	for _, response := range receiveResponses(t, stream, commitCount) {
		if response.Error.GetRetryAfterMs() == earlyRetryAfterMs {
			refusedCount++
		}
	}
	return refusedCount
}

func TestRequestsThatAgeInOneSocketAreRefused(t *testing.T) {
	t.Parallel()
	const commitCount = 40
	f := startDelayingFixture(t, 100*time.Millisecond, commitCount)
	if count := countEarlyRefusals(t, f, commitCount, 1000); count < commitCount-10 {
		t.Errorf("%d commits were refused; expected all but the 10 that fit into their timeout", count)
	}
}

func TestOneStallOfTheReceiverRefusesNothing(t *testing.T) {
	t.Parallel()
	f := startDelayingFixture(t, 3*time.Second, 1)
	if count := countEarlyRefusals(t, f, 5, 5000); count > 0 {
		t.Errorf("%d commits were refused; expected none", count)
	}
}

func TestRequestsThatAgeInLongPassesAreRefused(t *testing.T) {
	t.Parallel()
	for passCount, expectedHint := range map[int64]uint32{1: retryAfterMs, 2: earlyRetryAfterMs} {
		f := startFixture(t, fixtureOptions{})
		held, _ := f.limiter.Leader.Execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
		// A gRPC stream starts no pass, so these are the last ones.
		for range passCount {
			f.server.Pipeline.StartPass()
			time.Sleep(time.Second)
			f.server.Pipeline.FinishPass()
		}
		f.server.Pipeline.StartPass()
		stream := f.openStream("")
		sendCommits(t, stream, "a", 1, 1, 200)
		if refusal := receiveResponses(t, stream, 1)[0].Error; refusal.GetRetryAfterMs() != expectedHint {
			t.Errorf("after %d long passes got %v; expected retry_after_ms %d", passCount, refusal, expectedHint)
		}
		held.Release()
	}
}

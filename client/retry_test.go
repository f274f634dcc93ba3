package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestFailoverAppliesOnceInOrder(t *testing.T) {
	for name, fail := range map[string]func(*fakecluster.Cluster, int){
		"kill":         (*fakecluster.Cluster).Kill,
		"pause":        (*fakecluster.Cluster).Pause,
		"stalled disk": func(*fakecluster.Cluster, int) {},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := startClient(t, 1, Options{})
			expected := generateNumbers(200)
			var oldLeaderCount atomic.Int64
			// The old leader applies the first half, and answers no commit.
			cluster.SetInterceptor(func(nodeIndex int, request *pb.Request, execute func() *pb.Response) *pb.Response {
				if nodeIndex != 0 || request.Commit == nil {
					return execute()
				}
				if oldLeaderCount.Add(1) <= 100 {
					execute()
				}
				return nil
			})
			results := make(chan error, len(expected))
			for _, message := range expected {
				c.CommitAsync(t.Context(), newCommit("s", message), func(_ *CommitResponse, err error) {
					results <- err
				})
			}
			waitUntil(t, "all commits have arrived", func() bool {
				return oldLeaderCount.Load() >= int64(len(expected))
			})
			fail(cluster, 0)
			cluster.SetLeader(2)
			for range expected {
				if err := <-results; err != nil {
					t.Fatal(err)
				}
			}
			if messages := readMessages(t, c, &ReadRequest{SessionId: "s"}); !slices.Equal(messages, expected) {
				t.Fatalf("messages = %q", messages)
			}
		})
	}
}

func TestFailOnBufferFull(t *testing.T) {
	cluster, c := startClient(t, 1, Options{FailOnBufferFull: true})
	const bufferFull, outcomeUnknown = pb.ErrorCode_ERROR_CODE_BUFFER_FULL, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	codes := []pb.ErrorCode{bufferFull, outcomeUnknown, bufferFull}
	count := interceptCommits(cluster, func(number int64, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		if int(number) > len(codes) {
			return execute()
		}
		return newErrorResponse(codes[number-1])
	})
	if _, err := c.Commit(t.Context(), newCommit("s")); !errors.Is(err, ErrBufferFull) || count.Load() != 1 {
		t.Errorf("error = %v after %d attempts; expected buffer_full after 1", err, count.Load())
	}
	mustCommit(t, c, newCommit("s")) // After an unknown outcome, only a retry can give a definite result.
}

func TestCommitsCompleteInCallOrderAfterReorderedResponses(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	mustCommit(t, c, newCommit("first"))
	responses := make(chan *pb.Response, 2)
	interceptCommits(cluster, func(_ int64, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		responses <- execute()
		return nil
	})
	versions := make(chan uint64, 2)
	for range 2 {
		c.CommitAsync(t.Context(), newCommit("s"), func(response *CommitResponse, _ error) {
			versions <- response.GetVersion()
		})
	}
	first, second := <-responses, <-responses
	cluster.SendResponse(second)
	select {
	case version := <-versions:
		t.Fatalf("version %d completed before the first commit had a response", version)
	case <-time.After(200 * time.Millisecond):
	}
	cluster.SendResponse(first)
	completed := []uint64{<-versions, <-versions}
	if !slices.Equal(completed, []uint64{first.Commit.Version, second.Commit.Version}) {
		t.Fatalf("completed versions = %v", completed)
	}
}

// TestCallOrderUnderRandomFaults checks that pipelined commits are applied exactly once and complete,
// both in call order, while attempts fail before and after they take effect.
func TestCallOrderUnderRandomFaults(t *testing.T) {
	const sessionCount, commitCount = 40, 6000
	cluster, c := startClient(t, 2, Options{MaxInFlightCount: 300})
	interceptCommits(cluster, func(_ int64, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		switch rand.N(200) {
		case 0, 1:
			execute()
			return newErrorResponse(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
		case 2, 3:
			return newErrorResponse(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
		case 4, 5:
			return newErrorResponse(pb.ErrorCode_ERROR_CODE_BUFFER_FULL)
		case 6:
			cluster.SetLeader(rand.N(fakecluster.NodeCount))
		}
		return execute()
	})
	called, completed := map[string][]string{}, map[string][]string{}
	var callbacks sync.WaitGroup
	for index, message := range generateNumbers(commitCount) {
		sessionID := fmt.Sprint(rand.N(1 + rand.N(sessionCount)))
		if index%200 == 0 {
			message = generateLargeMessage(message)
			cluster.SetPartitionCount(2 + index/1000)
		}
		called[sessionID] = append(called[sessionID], message)
		request := newCommit(sessionID, message)
		if index%3 > 0 {
			request.CommitId = fmt.Sprint(index)
		}
		callbacks.Add(1)
		c.CommitAsync(t.Context(), request, func(response *CommitResponse, err error) {
			defer callbacks.Done()
			if err != nil || response.FirstIndex != uint64(len(completed[sessionID])) {
				t.Errorf("completion %d of session %s is %v, %v", len(completed[sessionID]), sessionID, response, err)
			}
			completed[sessionID] = append(completed[sessionID], message)
		})
	}
	callbacks.Wait()
	for sessionID, expected := range completed {
		if !slices.Equal(called[sessionID], expected) {
			t.Errorf("the completions of session %s are not in call order", sessionID)
		}
		if !slices.Equal(readMessages(t, c, &ReadRequest{SessionId: sessionID}), expected) {
			t.Errorf("session %s differs from its completions", sessionID)
		}
	}
	waitUntil(t, "the client holds no request state", c.router.IsIdle)
}

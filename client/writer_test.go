package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func mustAcquireWriter(t testing.TB, c *Client, sessionID string, options WriterOptions) *Writer {
	t.Helper()
	writer, err := c.AcquireWriter(t.Context(), &CommitRequest{SessionId: sessionID}, options)
	if err != nil {
		t.Fatal(err)
	}
	return writer
}

func TestWriterStoresEachMessageOnceThroughFaults(t *testing.T) {
	for name, options := range map[string]Options{"default": {}, "saturated client": {MaxInFlightCount: 2}} {
		t.Run(name, func(t *testing.T) {
			cluster, c := startClient(t, 3, options)
			cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
				if request.Commit.GetSequence() == 0 {
					return execute()
				}
				switch rand.N(20) {
				case 0:
					execute()
					return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}}
				case 1:
					return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: 1}}
				}
				return execute()
			})
			var writers sync.WaitGroup
			messages := generateNumbers(300)
			for _, sessionID := range generateNumbers(4) {
				writer := mustAcquireWriter(t, c, sessionID, WriterOptions{MaxBufferedBytes: 1000})
				writers.Go(func() {
					var reported []string
					for _, message := range messages {
						callback := func(*CommitResponse, error) { reported = append(reported, message) }
						if err := writer.AppendAsync(t.Context(), callback, []byte(message)); err != nil {
							t.Error(err)
						}
					}
					if _, err := writer.CloseSession(t.Context()); err != nil || !slices.Equal(reported, messages) {
						t.Errorf("CloseSession returned %v after the callbacks %v, expected all", err, reported)
					}
				})
			}
			writers.Wait()
			for _, sessionID := range generateNumbers(4) {
				if stored := readMessages(t, c, &ReadRequest{SessionId: sessionID}); !slices.Equal(stored, messages) {
					t.Errorf("session %s has %v, expected each message once and in order", sessionID, stored)
				}
			}
		})
	}
}

func TestWriterBoundsItsBufferAndOutlivesCanceledWaits(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	writer := mustAcquireWriter(t, c, "s", WriterOptions{MaxBufferedBytes: 3 * 65, MaxInFlightCount: 1})
	release := make(chan struct{})
	cluster.SetInterceptor(func(_ int, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		<-release
		return execute()
	})
	for _, message := range []string{"a", "b", "c"} {
		if err := writer.Append(t.Context(), []byte(message)); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if err := writer.Append(ctx, []byte("d")); !errors.Is(err, ErrUnavailable) {
		t.Errorf("an append to the full buffer returned %v, expected unavailable", err)
	}
	if err := writer.Flush(ctx); !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("a canceled Flush returned %v, expected outcome_unknown", err)
	}
	close(release)
	if _, err := writer.Commit(t.Context(), &CommitRequest{CommitId: "id"}); !errors.Is(err, ErrInvalidArgument) {
		t.Errorf("a commit with a commit ID returned %v, expected invalid_argument", err)
	}
	if err := errors.Join(writer.Append(t.Context(), make([]byte, 1000)), writer.Close(t.Context())); err != nil {
		t.Fatal(err)
	}
	if err := writer.Append(t.Context(), nil); !errors.Is(err, ErrClosed) {
		t.Errorf("an append after Close returned %v, expected ErrClosed", err)
	}
	head, err := c.Stat(t.Context(), &StatRequest{SessionId: "s"})
	actual := fmt.Sprint(head.GetNextIndex(), head.GetSequence(), head.GetClosed(), err)
	if actual != "4 3 false <nil>" {
		t.Errorf("next_index, sequence, closed and the error are %s, expected 4 messages in 3 commits", actual)
	}
}

func TestCloseSessionThatWasNotBufferedCanBeRepeated(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	writer := mustAcquireWriter(t, c, "s", WriterOptions{})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := writer.CloseSession(canceled); !errors.Is(err, ErrUnavailable) {
		t.Errorf("a canceled CloseSession returned %v, expected unavailable", err)
	}
	if _, err := writer.CloseSession(t.Context(), make([]byte, 17<<20)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a CloseSession with 17 MiB returned %v, expected too_large", err)
	}
	if _, err := writer.CloseSession(t.Context(), []byte("a")); err != nil {
		t.Errorf("the valid CloseSession returned %v, expected a success", err)
	}
}

func TestWriterRetriesAnyNumberOfPipelinedCommits(t *testing.T) {
	const commitCount = 20
	cluster, c := startClient(t, 1, Options{})
	writer := mustAcquireWriter(t, c, "s", WriterOptions{MaxInFlightCount: commitCount})
	isLastApplied := make(chan struct{})
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if execute(); request.Commit.GetSequence() == commitCount {
			cluster.SetInterceptor(nil)
			close(isLastApplied)
		}
		return nil
	})
	messages := generateNumbers(commitCount)
	for _, message := range messages {
		if err := writer.Append(t.Context(), []byte(message)); err != nil {
			t.Fatal(err)
		}
	}
	<-isLastApplied
	cluster.CloseConnections(0)
	if err := writer.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	if stored := readMessages(t, c, &ReadRequest{SessionId: "s"}); !slices.Equal(stored, messages) {
		t.Errorf("the session has %v, expected each message once and in order", stored)
	}
}

func TestFencedRetryOfASequenceHasAnUnknownOutcome(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	writer := mustAcquireWriter(t, c, "s", WriterOptions{})
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if response := execute(); response.Error != nil {
			return response
		}
		request.Commit = &CommitRequest{SessionId: "s", AcquireWriter: true}
		execute()
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}}
	})
	_, err := writer.Commit(t.Context(), newCommit("s", "a"))
	if details, _ := errors.AsType[*Error](err); !errors.Is(err, ErrOutcomeUnknown) || !details.IsFenced {
		t.Errorf("the commit was applied before the fencing and returned %v, expected outcome_unknown", err)
	}
}

func TestClosingTheClientFailsAWriter(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	writer := mustAcquireWriter(t, c, "s", WriterOptions{MaxInFlightCount: 1})
	cluster.SetInterceptor(func(int, *pb.Request, func() *pb.Response) *pb.Response { return nil })
	var callbackErrors []error
	for range 3 {
		callback := func(_ *CommitResponse, err error) { callbackErrors = append(callbackErrors, err) }
		if err := writer.AppendAsync(t.Context(), callback, nil); err != nil {
			t.Fatal(err)
		}
	}
	c.Close()
	err := writer.Flush(t.Context())
	if !errors.Is(err, ErrClosed) || !slices.Equal(callbackErrors, []error{err, err, err}) {
		t.Errorf("Flush returned %v after the callbacks %v, expected ErrClosed in each", err, callbackErrors)
	}
}

func TestCommitsOfAnAcquisitionShareTheClientTimeout(t *testing.T) {
	const delay = 20 * time.Millisecond
	cluster, c := startClient(t, 1, Options{})
	cluster.RecordTraffic()
	cluster.HoldRequests(0)
	result := make(chan error, 1)
	go func() {
		_, err := c.AcquireWriter(t.Context(), &CommitRequest{SessionId: "s", CommitId: "job"}, WriterOptions{})
		result <- err
	}()
	waitUntil(t, "the first attempt", func() bool { return len(cluster.GetTraffic().Attempts) > 0 })
	time.Sleep(delay)
	cluster.ReleaseRequests(0)
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	attempts := cluster.GetTraffic().Attempts
	timeout := time.Duration(attempts[len(attempts)-1].Request.TimeoutMs) * time.Millisecond
	if timeout > DefaultTimeout-delay {
		t.Errorf("the second commit has a timeout of %v, expected at most %v", timeout, DefaultTimeout-delay)
	}
}

// BenchmarkWriterAppend and BenchmarkSmallCommitAsync include the fake nodes, which answer at once.
func BenchmarkWriterAppend(b *testing.B) {
	benchmarkDeltas(b, func(_ *Client, w *Writer, _ string, message []byte, callback func(*CommitResponse, error)) {
		if err := w.AppendAsync(b.Context(), callback, message); err != nil {
			b.Fatal(err)
		}
	})
}

func BenchmarkSmallCommitAsync(b *testing.B) {
	benchmarkDeltas(b, func(c *Client, _ *Writer, id string, message []byte, callback func(*CommitResponse, error)) {
		c.CommitAsync(b.Context(), &CommitRequest{SessionId: id, Messages: [][]byte{message}}, callback)
	})
}

func benchmarkDeltas(b *testing.B, send func(*Client, *Writer, string, []byte, func(*CommitResponse, error))) {
	cluster, c := startClient(b, 6, Options{})
	sessionIDs, message := generateNumbers(4096), []byte(`{"type":"text-delta","delta":" the next"}`)
	var writers []*Writer
	for _, sessionID := range sessionIDs {
		writers = append(writers, mustAcquireWriter(b, c, sessionID, WriterOptions{}))
	}
	cluster.SetInterceptor(func(int, *pb.Request, func() *pb.Response) *pb.Response {
		return &pb.Response{Commit: &CommitResponse{Version: 1}}
	})
	inFlight := make(chan struct{}, 1024)
	callback := func(*CommitResponse, error) { <-inFlight }
	b.ReportAllocs()
	for index := 0; b.Loop(); index = (index + 1) % len(writers) {
		inFlight <- struct{}{}
		send(c, writers[index], sessionIDs[index], message, callback)
	}
}

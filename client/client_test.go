package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func startClient(t testing.TB, partitionCount int, options Options) (*fakecluster.Cluster, *Client) {
	cluster := fakecluster.Start(t, partitionCount)
	options.Endpoints = cluster.Addresses
	return cluster, newClient(t, options)
}

func newClient(t testing.TB, options Options) *Client {
	c, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func newCommit(sessionID string, messages ...string) *CommitRequest {
	request := &CommitRequest{SessionId: sessionID}
	for _, message := range messages {
		request.Messages = append(request.Messages, []byte(message))
	}
	return request
}

func mustCommit(t *testing.T, c *Client, request *CommitRequest) *CommitResponse {
	t.Helper()
	response, err := c.Commit(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func readMessages(t *testing.T, c *Client, request *ReadRequest) (messages []string) {
	t.Helper()
	for page, err := range c.ReadPages(t.Context(), request) {
		if err != nil {
			t.Fatal(err)
		}
		for _, message := range page.Messages {
			messages = append(messages, string(message))
		}
	}
	return messages
}

func generateNumbers(count int) (numbers []string) {
	for index := range count {
		numbers = append(numbers, fmt.Sprintf("%05d", index))
	}
	return numbers
}

// generateLargeMessage returns an incompressible message for the largeWrites class.
func generateLargeMessage(prefix string) string {
	data := make([]byte, 64<<10) // This size selects the connection for large commits.
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return prefix + string(data)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// interceptCommits passes each commit, with its number from 1, to intercept.
func interceptCommits(
	cluster *fakecluster.Cluster,
	intercept func(number int64, request *pb.Request, execute func() *pb.Response) *pb.Response,
) *atomic.Int64 {
	count := new(atomic.Int64)
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if request.Commit == nil {
			return execute()
		}
		return intercept(count.Add(1), request, execute)
	})
	return count
}

func newErrorResponse(code pb.ErrorCode) *pb.Response { return &pb.Response{Error: &Error{Code: code}} }

func TestOperations(t *testing.T) {
	_, c := startClient(t, 4, Options{})
	ctx := t.Context()
	first := mustCommit(t, c, newCommit("s", "a", "", "c"))
	if head, err := c.Stat(ctx, &StatRequest{SessionId: "s"}); err != nil || head.Version != first.Version ||
		head.NextIndex != 3 {
		t.Fatalf("Stat = %v, %v", head, err)
	}
	_, err := c.Commit(ctx, &CommitRequest{SessionId: "s", ExpectedVersion: new(uint64(0))})
	details, _ := errors.AsType[*Error](err)
	if !errors.Is(err, ErrVersionConflict) || errors.Is(err, ErrNotFound) ||
		details.GetCurrentVersion() != first.Version {
		t.Fatalf("error = %v, expected a conflict with version %d", err, first.Version)
	}
	request := &CommitRequest{
		SessionId: "s", CommitId: "id", Messages: [][]byte{[]byte("d")}, TruncateFrom: new(uint64(2)),
		TrimBefore: new(uint64(1)),
	}
	if second, repeated := mustCommit(t, c, request), mustCommit(t, c, request); second.Version != repeated.Version {
		t.Fatalf("a repeated commit_id gave versions %d and %d", second.Version, repeated.Version)
	}
	if messages := readMessages(t, c, &ReadRequest{SessionId: "s"}); !slices.Equal(messages, []string{"", "d"}) {
		t.Fatalf("messages = %q", messages)
	}
	if response, err := c.Delete(ctx, &DeleteRequest{SessionId: "s"}); err != nil || !response.Deleted {
		t.Fatalf("Delete = %v, %v", response, err)
	}
	if _, err := c.Read(ctx, &ReadRequest{SessionId: "s"}); !errors.Is(err, ErrNotFound) {
		t.Fatalf("error = %v, expected ErrNotFound", err)
	}
}

func TestInvalidInput(t *testing.T) {
	for _, options := range []Options{
		{}, {Endpoints: []string{"localhost"}}, {Endpoints: []string{"http://localhost:1"}},
		{Endpoints: []string{"localhost:1"}, Timeout: -1},
	} {
		if _, err := New(options); err == nil {
			t.Errorf("New(%+v) succeeded", options)
		}
	}
	_, c := startClient(t, 1, Options{})
	for _, test := range []struct {
		request  *CommitRequest
		expected error
	}{
		{newCommit(""), ErrInvalidArgument},
		{newCommit("s", strings.Repeat("x", 16<<20+1)), ErrTooLarge},
		{newCommit("s", make([]string, 10_001)...), ErrTooLarge},
		{&CommitRequest{SessionId: "s", Payload: make([]byte, 40<<20)}, ErrTooLarge},
		{&CommitRequest{SessionId: "s", CommitId: strings.Repeat("x", 129)}, ErrTooLarge},
	} {
		if _, err := c.Commit(t.Context(), test.request); !errors.Is(err, test.expected) {
			t.Errorf("error = %v, expected %v", err, test.expected)
		}
	}
}

func TestGeneratedCommitID(t *testing.T) {
	before := fmt.Sprintf("qc1-%014x", time.Now().UnixMicro())
	first, second := NewCommitID(), NewCommitID()
	if !regexp.MustCompile(`^qc1-[0-9a-f]{14}-\w+$`).MatchString(first) || first < before || first[18:] == second[18:] {
		t.Fatalf("commit IDs %q and %q, created after %q", first, second, before)
	}
}

func TestToken(t *testing.T) {
	cluster, c := startClient(t, 1, Options{Token: "secret"})
	cluster.RequireToken("secret")
	mustCommit(t, c, newCommit("s"))
	for _, options := range []Options{{Endpoints: cluster.Addresses}, {GetRoutes: cluster.GetRoutes, Token: "wrong"}} {
		if _, err := newClient(t, options).Commit(t.Context(), newCommit("s")); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("error = %v, expected ErrUnauthenticated", err)
		}
	}
}

func TestUnreachableEndpoints(t *testing.T) {
	cluster, c := startClient(t, 1, Options{Timeout: time.Second})
	cluster.Kill(0)
	cluster.Kill(1)
	if err := newClient(t, Options{Endpoints: cluster.Addresses}).Connect(t.Context()); err != nil {
		t.Fatalf("Connect with one live endpoint: %v", err)
	}
	cluster.Kill(2)
	_, commitError := c.Commit(t.Context(), newCommit("s"))
	for _, err := range []error{c.Connect(t.Context()), commitError} {
		if !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), cluster.Addresses[0]) {
			t.Errorf("error = %v, expected ErrUnavailable with the address", err)
		}
	}
}

func TestInterruption(t *testing.T) {
	cluster, c := startClient(t, 1, Options{MaxInFlightCount: 2})
	count := interceptCommits(cluster, func(int64, *pb.Request, func() *pb.Response) *pb.Response { return nil })
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error, 2)
	c.CommitAsync(ctx, newCommit("a"), func(_ *CommitResponse, err error) { results <- err })
	c.CommitAsync(t.Context(), newCommit("b"), func(_ *CommitResponse, err error) { results <- err })
	waitUntil(t, "both commits have arrived", func() bool { return count.Load() == 2 })

	shortContext, cancelShort := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancelShort()
	if _, err := c.Commit(shortContext, newCommit("c")); !errors.Is(err, ErrUnavailable) ||
		!errors.Is(err, context.DeadlineExceeded) || count.Load() != 2 {
		t.Errorf("commit beyond MaxInFlightCount: error = %v, %d commits arrived", err, count.Load())
	}
	cancel()
	if err := <-results; !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) ||
		!strings.Contains(err.Error(), "qc1-") {
		t.Errorf("canceled commit: error = %v", err)
	}
	c.Close()
	if err := <-results; !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, ErrClosed) {
		t.Errorf("commit in flight at Close: error = %v", err)
	}
	if _, err := c.Commit(t.Context(), newCommit("d")); !errors.Is(err, ErrUnavailable) || !errors.Is(err, ErrClosed) {
		t.Errorf("commit after Close: error = %v", err)
	}
}

func TestCallOrderAcrossConnections(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	expected := generateNumbers(2000)
	var callbacks sync.WaitGroup
	var nextIndex uint64
	for index := range expected {
		if index%100 == 50 {
			expected[index] = generateLargeMessage(expected[index])
		}
		callbacks.Add(1)
		c.CommitAsync(t.Context(), newCommit("s", expected[index]), func(response *CommitResponse, err error) {
			defer callbacks.Done()
			if err != nil || response.FirstIndex != uint64(index) || nextIndex != uint64(index) {
				t.Errorf("call %d completed at position %d with %v, %v", index, nextIndex, response, err)
			}
			nextIndex++
		})
	}
	callbacks.Wait()
	if !slices.Equal(readMessages(t, c, &ReadRequest{SessionId: "s"}), expected) {
		t.Fatal("the stored messages differ from the committed ones")
	}
}

func TestLargeCommitAndReadDoNotBlockSmallCommit(t *testing.T) {
	cluster, c := startClient(t, 1, Options{})
	var blockedCount atomic.Int64
	release := make(chan struct{})
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if request.Read != nil || request.Commit.GetSessionId() == "large" {
			blockedCount.Add(1)
			<-release
		}
		return execute()
	})
	var calls sync.WaitGroup
	calls.Go(func() { _, _ = c.Commit(t.Context(), newCommit("large", generateLargeMessage(""))) })
	calls.Go(func() { _, _ = c.Read(t.Context(), &ReadRequest{SessionId: "large"}) })
	waitUntil(t, "both streams are blocked", func() bool { return blockedCount.Load() == 2 })
	mustCommit(t, c, newCommit("small", "x"))
	close(release)
	calls.Wait()
}

// The unanswered commits make the sender wait for a larger batch, which never arrives.
func TestCommitIsSentBehindManyUnansweredOnes(t *testing.T) {
	const unansweredCount = 500
	cluster, c := startClient(t, 1, Options{Timeout: time.Hour})
	receivedCount := interceptCommits(
		cluster, func(number int64, _ *pb.Request, execute func() *pb.Response) *pb.Response {
			if number <= unansweredCount {
				return nil
			}
			return execute()
		})
	for _, sessionID := range generateNumbers(unansweredCount) {
		c.CommitAsync(t.Context(), newCommit(sessionID, "x"), func(*CommitResponse, error) {})
	}
	waitUntil(t, "the node has the unanswered commits", func() bool { return receivedCount.Load() == unansweredCount })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.Commit(ctx, newCommit("last", "x")); err != nil {
		t.Fatal(err)
	}
}

func TestAppendToMessageLeavesNextUnchanged(t *testing.T) {
	_, c := startClient(t, 1, Options{})
	mustCommit(t, c, newCommit("s", "a", "b"))
	page, err := c.Read(t.Context(), &ReadRequest{SessionId: "s"})
	if err != nil {
		t.Fatal(err)
	}
	page.Messages[0] = append(page.Messages[0], "xxx"...)
	if string(page.Messages[1]) != "b" {
		t.Fatalf("messages = %q", page.Messages)
	}
}

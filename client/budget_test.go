package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var (
	overloadRefusal   = &Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, RetryAfterMs: 1}
	bufferFullRefusal = &Error{Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: 1}
)

// runBudgetInterval starts callCount calls, and returns the number of retries.
func runBudgetInterval(b *retryBudget, callCount int, getRefusal func() *Error) (retryCount int) {
	sendAttempt := func() {
		if refusal := getRefusal(); refusal != nil {
			b.addRefusal(refusal)
			b.waiting = append(b.waiting, nil)
		}
	}
	for index := 0; index <= callCount; index++ {
		if index > 0 {
			b.addCall()
			sendAttempt()
		}
		for ; len(b.waiting) > 0 && b.tokens >= 1; retryCount++ {
			b.waiting = b.waiting[1:]
			b.takeToken(nil)
			sendAttempt()
		}
	}
	b.endInterval(len(b.waiting), true)
	return retryCount
}

func TestRetriesAddAtMostAFifth(t *testing.T) {
	for _, callCount := range []int{10, 100, 5000} {
		for _, refusedShare := range []int{4, 10} {
			b, attemptCount, retryCount := newRetryBudget(), 0, 0
			for range 150 {
				retryCount += runBudgetInterval(&b, callCount, func() *Error {
					if attemptCount++; attemptCount%10 < refusedShare {
						return bufferFullRefusal
					}
					return nil
				})
			}
			if limit := 150*callCount/5 + maxSavedTokens; retryCount > limit || b.isShedding() {
				t.Errorf("%d retries, expected at most %d; isShedding = %v", retryCount, limit, b.isShedding())
			}
		}
	}
}

func TestBacklogIsRetriedSoonAfterRefusalsEnd(t *testing.T) {
	b := newRetryBudget()
	runBudgetInterval(&b, DefaultMaxInFlightCount, func() *Error { return overloadRefusal })
	for range 50 {
		if runBudgetInterval(&b, 0, func() *Error { return overloadRefusal }); b.isShedding() {
			t.Fatal("a backlog that does not grow started shedding")
		}
	}
	for range 2 * time.Second / budgetInterval {
		runBudgetInterval(&b, 0, func() *Error { return nil })
	}
	if len(b.waiting) > 0 {
		t.Fatalf("%d calls wait 2 s after the last refusal, expected 0", len(b.waiting))
	}
}

func TestRefusedBurstWaitsWithinBudgetAndKeepsOrder(t *testing.T) {
	for _, refusal := range []*Error{bufferFullRefusal, overloadRefusal} {
		t.Run(refusal.Code.Name(), func(t *testing.T) {
			t.Parallel()
			const sessionCount, sessionLength = 100, 5
			cluster, c := startClient(t, 1, Options{Timeout: time.Minute})
			mustCommit(t, c, newCommit("first"))
			var isAccepting atomic.Bool
			count := interceptCommits(cluster, func(_ int64, _ *pb.Request, execute func() *pb.Response) *pb.Response {
				if isAccepting.Load() {
					return execute()
				}
				return &pb.Response{Error: refusal}
			})
			var commits sync.WaitGroup
			startTime, expected := time.Now(), generateNumbers(sessionLength)
			for index := range sessionCount * sessionLength {
				commits.Add(1)
				request := newCommit(fmt.Sprint(index%sessionCount), expected[index/sessionCount])
				c.CommitAsync(t.Context(), request, func(_ *CommitResponse, err error) {
					if err != nil {
						t.Error(err)
					}
					commits.Done()
				})
			}
			time.Sleep(3 * budgetInterval)
			if attemptCount := count.Load(); attemptCount > sessionCount*sessionLength*6/5 {
				t.Errorf("%d attempts in %v, expected at most 20%% more than the calls", attemptCount, time.Since(startTime))
			}
			isAccepting.Store(true)
			commits.Wait()
			for index := range sessionCount {
				messages := readMessages(t, c, &ReadRequest{SessionId: fmt.Sprint(index)})
				if !slices.Equal(messages, expected) {
					t.Fatalf("session %d has %v, expected %v", index, messages, expected)
				}
			}
		})
	}
}

func TestSustainedOverloadFailsCallsBeforeTheirDeadline(t *testing.T) {
	t.Parallel()
	cluster, c := startClient(t, 1, Options{Timeout: time.Hour})
	bulkClient := newClient(t, Options{Endpoints: cluster.Addresses, Timeout: time.Hour, WaitOnOverload: true})
	interceptCommits(cluster, func(int64, *pb.Request, func() *pb.Response) *pb.Response {
		return &pb.Response{Error: overloadRefusal}
	})
	var shedCount, bulkShedCount atomic.Int64
	callCount := 0
	waitUntil(t, "calls are shed", func() bool {
		for sender, count := range map[*Client]*atomic.Int64{c: &shedCount, bulkClient: &bulkShedCount} {
			callCount++
			sender.CommitAsync(t.Context(), newCommit(fmt.Sprint(callCount)), func(_ *CommitResponse, err error) {
				if details, _ := errors.AsType[*Error](err); isOverload(details) {
					count.Add(1)
				}
			})
		}
		return shedCount.Load() > 1500
	})
	if count := bulkShedCount.Load(); count > 0 {
		t.Errorf("WaitOnOverload failed %d calls, expected 0", count)
	}
	cluster.SetInterceptor(nil)
	waitUntil(t, "shedding has ended", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return !c.budget.isShedding()
	})
	mustCommit(t, c, newCommit("after"))
}

func TestSheddingStreamSendsLittleMoreThanItsNodeAccepts(t *testing.T) {
	const capacity = 1000
	var filter sendFilter
	for interval := range 30 {
		for range 10 * capacity {
			if filter.shouldSend() && filter.sentCount > capacity {
				filter.addRefusal(overloadRefusal)
			}
		}
		if interval >= 5 && (filter.sentCount < capacity || filter.sentCount > 1.6*capacity) {
			t.Fatalf("interval %d sent %d attempts to a node that accepts %d", interval, filter.sentCount, capacity)
		}
		filter.endInterval()
	}
}

package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

var errSlowDown error = &smithy.GenericAPIError{Code: "SlowDown"}

func newSlowDownError(status int) error {
	response := &smithyhttp.Response{Response: &http.Response{StatusCode: status}}
	return &smithyhttp.ResponseError{Response: response, Err: errSlowDown}
}

// scriptedStore answers each GET and PUT after 30 ms, with the result of handleRequest.
type scriptedStore struct {
	objstore.Store
	handleRequest             func(key string) error
	requestCount, failedCount atomic.Int64
}

func (s *scriptedStore) Put(_ context.Context, key string, _ []byte) error {
	s.requestCount.Add(1)
	err := s.handleRequest(key)
	if err != nil {
		s.failedCount.Add(1)
	}
	time.Sleep(30 * time.Millisecond)
	return err
}

func (s *scriptedStore) Get(ctx context.Context, key string, _, _ int64) ([]byte, error) {
	return nil, s.Put(ctx, key, nil)
}

func newScriptedStore(handleRequest func(key string) error) (*scriptedStore, objstore.Store) {
	scripted := &scriptedStore{handleRequest: handleRequest}
	return scripted, objstore.NewLimitedStore(scripted, sched.NewSystemRuntime())
}

func throttleAbove(limiter *rate.Limiter) func(string) error {
	return func(string) error {
		if limiter.Allow() {
			return nil
		}
		return errSlowDown
	}
}

// repeatGets runs 64 callers of each priority for duration, and returns their successes by priority.
func repeatGets(t *testing.T, store objstore.Store, duration time.Duration) (counts []int64) {
	var callers sync.WaitGroup
	var successCounts [3]atomic.Int64
	deadline := time.Now().Add(duration)
	for index := range 3 * 64 {
		ctx := objstore.WithPriority(t.Context(), objstore.Priority(index%3))
		callers.Go(func() {
			for time.Now().Before(deadline) {
				if _, err := store.Get(ctx, "key", 0, 1); err != nil {
					t.Errorf("a GET has failed while the store accepts others: %v", err)
				} else if time.Now().Before(deadline) {
					successCounts[index%3].Add(1)
				}
			}
		})
	}
	callers.Wait()
	return []int64{successCounts[0].Load(), successCounts[1].Load(), successCounts[2].Load()}
}

func TestThrottledStoreIsSharedByPriorityAndFailsNoCall(t *testing.T) {
	for _, permittedRate := range []int64{20, 1000} {
		synctest.Test(t, func(t *testing.T) {
			limiter := rate.NewLimiter(rate.Limit(permittedRate), 1+int(permittedRate/10))
			scripted, store := newScriptedStore(throttleAbove(limiter))
			counts := repeatGets(t, store, time.Minute)
			total, throttledCount := counts[0]+counts[1]+counts[2], scripted.failedCount.Load()
			if total < 45*permittedRate || counts[0] < total/2 || counts[2] < total/16 || throttledCount > total {
				t.Errorf("at %d calls/s, the successes by priority are %v, and %d calls were throttled; expected 3/4 "+
					"of the permitted calls, half of them for flushes and 1/16 for the background, and fewer throttled",
					permittedRate, counts, throttledCount)
			}
			limiter.SetLimit(rate.Inf)
			repeatGets(t, store, 7*time.Second)
			if counts := repeatGets(t, store, 3*time.Second); counts[2] < 64*99 {
				t.Errorf("without throttling, the background has made %d calls, expected no waits", counts[2])
			}
		})
	}
}

func TestThrottlingThatDoesNotDependOnTheRateKeepsItHigh(t *testing.T) {
	for _, throttledShare := range []float64{0.2, 0.3} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			random := rand.New(rand.NewPCG(1, 2))
			scripted, store := newScriptedStore(func(string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if random.Float64() < throttledShare {
					return errSlowDown
				}
				return nil
			})
			var callers sync.WaitGroup
			deadline := time.Now().Add(30 * time.Second)
			for range 64 {
				callers.Go(func() {
					for time.Now().Before(deadline) {
						_, _ = store.Get(t.Context(), "key", 0, 1) // A rare call has 16 throttled attempts.
					}
				})
			}
			callers.Wait()
			acceptedRate := (scripted.requestCount.Load() - scripted.failedCount.Load()) / 30
			if acceptedRate < 300 {
				t.Errorf("with throttledShare %v, %d calls/s were accepted, expected at least 300",
					throttledShare, acceptedRate)
			}
		})
	}
}

func TestThrottledPrefixDoesNotDelayTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, store := newScriptedStore(func(key string) error {
			if strings.HasPrefix(key, "throttled/") {
				return errSlowDown
			}
			return nil
		})
		var callers sync.WaitGroup
		for index := range 1000 {
			callers.Go(func() { _, _ = store.Get(t.Context(), fmt.Sprint("throttled/", index), 0, 1) })
			startTime := time.Now()
			_, err := store.Get(t.Context(), fmt.Sprint("other/", index), 0, 1)
			if duration := time.Since(startTime); err != nil || duration > 100*time.Millisecond {
				t.Errorf("GET %d returned %v after %v of virtual time, expected nil within 100ms", index, err, duration)
				break
			}
		}
		callers.Wait()
		time.Sleep(time.Second) // The dispatcher ends.
	})
}

func TestCallsFailInBoundedTimeWhileAllAreThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, store := newScriptedStore(func(string) error { return errSlowDown })
		startTime := time.Now()
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() {
				if _, err := store.Get(t.Context(), "key", 0, 1); !errors.Is(err, errSlowDown) {
					t.Errorf("the error is %v, expected SlowDown", err)
				}
			})
		}
		callers.Wait()
		if duration := time.Since(startTime); duration > 7*time.Second {
			t.Errorf("the calls took %v of virtual time, expected at most 7 s", duration)
		}
		time.Sleep(time.Second) // The dispatcher ends.
	})
}

func TestRetryTimeoutBoundsTheRepetitionsOfAFailedCall(t *testing.T) {
	errOutage := errors.New("connection refused")
	for outage, expected := range map[time.Duration]error{50 * time.Second: nil, 2 * time.Minute: errOutage} {
		synctest.Test(t, func(t *testing.T) {
			endTime := time.Now().Add(outage)
			scripted, store := newScriptedStore(func(string) error {
				if time.Now().Before(endTime) {
					return errOutage
				}
				return nil
			})
			if err := store.Put(t.Context(), "key", nil); err == nil || scripted.requestCount.Load() != 1 {
				t.Errorf("a plain PUT has made %d requests and returned %v", scripted.requestCount.Load(), err)
			}
			policy := objstore.RetryPolicy{Timeout: time.Minute, OnRetry: func(int, error) {}}
			err := store.Put(objstore.WithRetryPolicy(t.Context(), policy), "key", nil)
			if !errors.Is(err, expected) {
				t.Errorf("in an outage of %v, the error is %v, expected %v", outage, err, expected)
			}
		})
	}
}

func TestWriteLimitOfOneKeyIsLearnedAndSlowsNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := throttleAbove(rate.NewLimiter(1, 3))
		scripted, store := newScriptedStore(func(key string) error {
			if key == "latest" && throttle(key) != nil {
				return newSlowDownError(http.StatusTooManyRequests)
			}
			return nil
		})
		for index := range 30 {
			startTime := time.Now()
			requireSuccess(t, store.Put(t.Context(), fmt.Sprint(index), nil))
			if duration := time.Since(startTime); duration != 30*time.Millisecond {
				t.Fatalf("the PUT of a new key took %v of virtual time, expected 30ms", duration)
			}
			requireSuccess(t, store.Put(t.Context(), "latest", nil))
		}
		if count := scripted.failedCount.Load(); count != 1 {
			t.Errorf("%d PUTs were throttled, expected 1", count)
		}
	})
}

func TestOneSlowDownOfS3SpacesTheWritesOfAKeyOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		_, store := newScriptedStore(func(string) error {
			if requestCount++; requestCount == 2 {
				return newSlowDownError(http.StatusServiceUnavailable)
			}
			return nil
		})
		startTime := time.Now()
		for range 30 {
			requireSuccess(t, store.Put(t.Context(), "latest", nil))
		}
		if duration := time.Since(startTime); duration > 7*time.Second {
			t.Errorf("30 PUTs of one key took %v of virtual time, expected at most 7 s", duration)
		}
	})
}

type putCounter struct {
	objstore.Store
	count int
}

func (s *putCounter) Put(ctx context.Context, key string, data []byte) error {
	s.count++
	return s.Store.Put(ctx, key, data)
}

func TestLimitedStoreMakesEachRetryOfAThrottledRequest(t *testing.T) {
	opened, requestCount := openMockStore(t, objstore.Options{},
		func(number int64, writer http.ResponseWriter, _ *http.Request) {
			if number <= 2 {
				writeStoreError(writer, http.StatusServiceUnavailable, "SlowDown")
			}
		})
	counter := &putCounter{Store: opened}
	requireSuccess(t, objstore.NewLimitedStore(counter, sched.NewSystemRuntime()).Put(t.Context(), "key", nil))
	if counter.count < 3 {
		t.Errorf("%d calls have made %d requests, expected a call for each retry", counter.count, requestCount.Load())
	}
}

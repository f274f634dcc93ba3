package objstore

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// A throttled call fails once the store has accepted no request of its direction for throttlingTimeout, or after
	// maxThrottledCount attempts, because a store can throttle a single key or prefix.
	throttlingTimeout = 4 * time.Second
	maxThrottledCount = 16
)

// errKeyLimited ends a call without a change of the rate.
var errKeyLimited error = permanentError{errors.New("the store limits the writes to the key")}

// Priority orders the calls that wait for a store from NewLimitedStore.
type Priority int

const (
	// FlushPriority is for the calls that release buffer space.
	FlushPriority Priority = iota
	// DefaultPriority applies to a context without WithPriority.
	DefaultPriority
	// BackgroundPriority is for merges, erasures, the collection and the scrub.
	BackgroundPriority
	priorityCount
)

type (
	priorityKey    struct{}
	retryPolicyKey struct{}
	limitedCallKey struct{}
)

// WithPriority returns a context whose calls have priority.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

func getPriority(ctx context.Context) Priority {
	if priority, hasPriority := ctx.Value(priorityKey{}).(Priority); hasPriority {
		return priority
	}
	return DefaultPriority
}

// RetryPolicy is for a job that would lose its progress with a failed call.
type RetryPolicy struct {
	// Timeout starts with the first failure of a call.
	Timeout time.Duration
	// OnRetry precedes each repetition. failureCount counts the failures of that call. Any task may call it.
	OnRetry func(failureCount int, err error)
}

// WithRetryPolicy returns a context in which a store from NewLimitedStore repeats failed calls. It repeats no refusal,
// nor an error of MayConcernOneObject.
func WithRetryPolicy(ctx context.Context, policy RetryPolicy) context.Context {
	return context.WithValue(ctx, retryPolicyKey{}, policy)
}

// limitedCall is in the context of each call that a limitedStore makes. Its store does not retry a throttled request.
type limitedCall struct {
	// recordFailure is nil, or counts the last throttled request as a failed operation.
	recordFailure func()
}

type limitedStore struct {
	store         Store
	runtime       sched.Runtime
	reads, writes *rateLimiter
	keys          keyLimiter
}

// NewLimitedStore returns a view of store that lowers its rate of calls while store throttles them. A throttled call
// waits for another turn, so throttling delays calls and does not fail them while store accepts any.
func NewLimitedStore(store Store, runtime sched.Runtime) Store {
	return &limitedStore{
		store: store, runtime: runtime, reads: newRateLimiter(runtime), writes: newRateLimiter(runtime),
		keys: keyLimiter{writableAt: map[string]time.Duration{}},
	}
}

// isAnswer reports whether err is the result of a request that the store has executed.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalidRange)
}

func (s *limitedStore) runCall(
	ctx context.Context, limiter *rateLimiter, key string, request func(context.Context) error,
) error {
	err := s.runUntilAccepted(ctx, limiter, key, request)
	policy, _ := ctx.Value(retryPolicyKey{}).(RetryPolicy)
	deadline := s.runtime.Elapsed() + policy.Timeout
	for failureCount := 1; !isAnswer(err) && s.runtime.Elapsed() < deadline && ctx.Err() == nil; failureCount++ {
		if !isRetryable(err) || MayConcernOneObject(err) {
			break
		}
		policy.OnRetry(failureCount, err)
		if sched.Sleep(ctx, s.runtime, min(maxBackoff, policy.Timeout/4)) != nil {
			return errors.Join(ctx.Err(), err)
		}
		err = s.runUntilAccepted(ctx, limiter, key, request)
	}
	return err
}

func (s *limitedStore) runUntilAccepted(
	ctx context.Context, limiter *rateLimiter, key string, request func(context.Context) error,
) error {
	var call limitedCall
	ctx = context.WithValue(ctx, limitedCallKey{}, &call)
	startTime, backoff := s.runtime.Elapsed(), minBackoff
	for attemptCount := 1; ; attemptCount++ {
		rate, err := limiter.waitForTurn(ctx, startTime, attemptCount > 1)
		if err == nil {
			err = request(ctx)
			limiter.recordResult(path.Dir(key), rate, err)
		}
		if err == nil || !isThrottling(err) {
			return err
		}
		if attemptCount == maxThrottledCount || limiter.getOutageError(startTime) != nil {
			if call.recordFailure != nil {
				call.recordFailure()
			}
			return err
		}
		jitter := time.Duration(s.runtime.Uint64() % uint64(backoff/2))
		if err := sched.Sleep(ctx, s.runtime, max(backoff/2+jitter, getRetryDelay(err))); err != nil {
			return err
		}
		backoff = min(2*backoff, maxBackoff)
	}
}

// Put implements Store.
func (s *limitedStore) Put(ctx context.Context, key string, data []byte) error {
	for {
		if delay := s.keys.getDelay(key, s.runtime.Elapsed()); delay > 0 && sched.Sleep(ctx, s.runtime, delay) != nil {
			return ctx.Err()
		}
		err := s.runCall(ctx, s.writes, key, func(ctx context.Context) error {
			startTime := s.runtime.Elapsed()
			err := s.store.Put(ctx, key, data)
			if s.keys.recordResult(key, startTime, s.runtime.Elapsed(), err) {
				return errKeyLimited
			}
			return err
		})
		if !errors.Is(err, errKeyLimited) {
			return err
		}
	}
}

// Get implements Store.
func (s *limitedStore) Get(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	err = s.runCall(ctx, s.reads, key, func(ctx context.Context) (err error) {
		data, err = s.store.Get(ctx, key, offset, length)
		return err
	})
	return data, err
}

// List implements Store.
func (s *limitedStore) List(
	ctx context.Context, prefix, startAfter string,
) (objects []ObjectInfo, hasMore bool, err error) {
	err = s.runCall(ctx, s.reads, prefix, func(ctx context.Context) (err error) {
		objects, hasMore, err = s.store.List(ctx, prefix, startAfter)
		return err
	})
	return objects, hasMore, err
}

// Delete implements Store. Each batch is a call of its own, so that a throttled one does not repeat the others.
func (s *limitedStore) Delete(ctx context.Context, keys []string) error {
	for batch := range slices.Chunk(keys, maxKeysPerDelete) {
		err := s.runCall(ctx, s.writes, batch[0], func(ctx context.Context) error { return s.store.Delete(ctx, batch) })
		if err != nil {
			return err
		}
	}
	return nil
}

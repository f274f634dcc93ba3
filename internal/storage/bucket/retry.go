package bucket

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// RetryingStore repeats failed GETs, LISTs and PUTs, so that a long export, verification or backup survives an
// outage. Until one call has succeeded it repeats none, because the URL or the credentials may be wrong. Until one
// PUT has succeeded it repeats no refused PUT, because the credentials may be read-only.
type RetryingStore struct {
	objstore.Store
	Runtime sched.Runtime
	// Timeout bounds the repetitions of one call.
	Timeout time.Duration
	// OnOutage receives the first error after each success. Any task may call it.
	OnOutage func(error)

	hasSucceeded, hasWritten, isFailing atomic.Bool
}

// Get implements objstore.Store.
func (s *RetryingStore) Get(ctx context.Context, key string, offset, length int64) (data []byte, err error) {
	err = s.retryCall(ctx, func() (err error) {
		data, err = s.Store.Get(ctx, key, offset, length)
		return err
	})
	return data, err
}

// List implements objstore.Store.
func (s *RetryingStore) List(
	ctx context.Context, prefix, startAfter string,
) (objects []objstore.ObjectInfo, hasMore bool, err error) {
	err = s.retryCall(ctx, func() (err error) {
		objects, hasMore, err = s.Store.List(ctx, prefix, startAfter)
		return err
	})
	return objects, hasMore, err
}

// Put implements objstore.Store.
func (s *RetryingStore) Put(ctx context.Context, key string, data []byte) error {
	var refusal error
	err := s.retryCall(ctx, func() error {
		err := s.Store.Put(ctx, key, data)
		if err == nil {
			s.hasWritten.Store(true)
		} else if objstore.IsRefusal(err) && !s.hasWritten.Load() {
			refusal, err = err, nil
		}
		return err
	})
	return cmp.Or(refusal, err)
}

func (s *RetryingStore) retryCall(ctx context.Context, call func() error) error {
	startedAt := s.Runtime.Elapsed()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := call()
		if err == nil || tree.IsObjectDamage(err) {
			s.hasSucceeded.Store(true)
			s.isFailing.Store(false)
			return err
		}
		if ctx.Err() != nil || !s.hasSucceeded.Load() {
			return err
		}
		if s.Runtime.Elapsed()-startedAt >= s.Timeout {
			return fmt.Errorf("the store has failed for %v: %w", s.Timeout, err)
		}
		if !s.isFailing.Swap(true) {
			s.OnOutage(err)
		}
		if err := sched.Sleep(ctx, s.Runtime, delay); err != nil {
			return err
		}
	}
}

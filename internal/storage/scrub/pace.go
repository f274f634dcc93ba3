package scrub

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// minCallCost is the least that one call counts as, so that a rate in bytes also bounds the calls.
const minCallCost = 256 << 10

// pacedStore delays GETs and LISTs so that they average at most rate bytes per second.
type pacedStore struct {
	objstore.Store
	runtime   sched.Runtime
	rate      int64
	readBytes prometheus.Counter

	mutex      sync.Mutex // guards nextCallAt
	nextCallAt time.Duration
}

func newPacedStore(options Options, rate int64, readBytes prometheus.Counter) *pacedStore {
	return &pacedStore{Store: options.Store, runtime: options.Runtime, rate: rate, readBytes: readBytes}
}

func (s *pacedStore) waitForBudget(ctx context.Context, size int64) error {
	s.mutex.Lock()
	now := s.runtime.Elapsed()
	startAt := max(now, s.nextCallAt)
	s.nextCallAt = startAt + time.Duration(max(size, minCallCost)*int64(time.Second)/s.rate)
	s.mutex.Unlock()
	return sched.Sleep(ctx, s.runtime, startAt-now)
}

// Get implements objstore.Store.
func (s *pacedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := s.waitForBudget(ctx, length); err != nil {
		return nil, err
	}
	schedule := pacing.NewSchedule(s.runtime, float64(2*s.rate), pacing.NoDeadline)
	data, err := s.Store.Get(pacing.WithSchedule(ctx, schedule), key, offset, length)
	s.readBytes.Add(float64(len(data)))
	return data, err
}

// List implements objstore.Store.
func (s *pacedStore) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	if err := s.waitForBudget(ctx, 0); err != nil {
		return nil, false, err
	}
	return s.Store.List(ctx, prefix, startAfter)
}

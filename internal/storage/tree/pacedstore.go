package tree

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// MinCallCost is the least that one call counts as, so that a rate in bytes also bounds the calls.
	MinCallCost = 256 << 10
	// A call yields for at most yieldFactor times its own duration, so a busy node keeps a third of the class's rate.
	yieldFactor = 2
)

// pacedStore delays GETs and LISTs until the node's scheduler admits them.
type pacedStore struct {
	objstore.Store
	runtime   sched.Runtime
	scheduler *pacing.Scheduler
	class     pacing.Class
	readBytes prometheus.Counter
}

// NewPacedStore returns a view of store whose GETs and LISTs are background work of class.
func NewPacedStore(
	store objstore.Store, runtime sched.Runtime, scheduler *pacing.Scheduler, class pacing.Class,
	readBytes prometheus.Counter,
) objstore.Store {
	return &pacedStore{store, runtime, scheduler, class, readBytes}
}

func (s *pacedStore) waitForBudget(ctx context.Context, size int64) error {
	size = max(size, MinCallCost)
	maxYield := yieldFactor * pacing.GetDuration(size, s.scheduler.GetRate(s.class))
	return s.scheduler.Acquire(ctx, s.class, size, maxYield)
}

// Get implements objstore.Store.
func (s *pacedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := s.waitForBudget(ctx, length); err != nil {
		return nil, err
	}
	schedule := pacing.NewSchedule(s.runtime, 2*s.scheduler.GetRate(s.class), pacing.NoDeadline)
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

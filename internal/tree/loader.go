package tree

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/cache"
	"github.com/qcommit/qcommit/internal/format"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/pacing"
	"github.com/qcommit/qcommit/internal/sched"
)

const (
	// A loader fetches when it has queued loadBatchSize bytes or loadBatchLength steps.
	loadBatchSize   = 16 << 20
	loadBatchLength = 1 << 16
	// A batch is fetched with up to loadCount parallel GETs of maxLoadSize.
	maxLoadSize = 2 << 20
	loadCount   = 16
)

// Loader runs a sequence of steps, some of which need an extent. It fetches the extents of many
// steps with few parallel range GETs, and then runs the steps in order.
type Loader struct {
	runtime       sched.Runtime
	store         objstore.Store
	prefetchCount int
	steps         []loadStep
	size          int64
	// fetching holds the batches whose steps have not run, oldest first.
	fetching []*sched.Future[[]loadStep]
}

type loadStep struct {
	// key is empty for a step without an extent.
	key    string
	extent format.Extent
	data   []byte
	damage error
	run    ExtentFunc
}

// ExtentFunc receives the unverified bytes of an extent, or the damage that has removed them: its
// object is missing or truncated.
type ExtentFunc func(data []byte, damage error) error

// NewLoader returns a Loader that fetches prefetchCount batches while it runs the steps of another.
// After an error it must not be used again.
func NewLoader(runtime sched.Runtime, store objstore.Store, prefetchCount int) *Loader {
	return &Loader{runtime: runtime, store: store, prefetchCount: prefetchCount}
}

// AddStep queues a step without an extent.
func (l *Loader) AddStep(run func() error) {
	l.steps = append(l.steps, loadStep{run: func([]byte, error) error { return run() }})
}

// AddExtent queues a step that receives the bytes of extent in the object key.
func (l *Loader) AddExtent(key string, extent format.Extent, run ExtentFunc) {
	l.steps, l.size = append(l.steps, loadStep{key: key, extent: extent, run: run}), l.size+extent.Length
}

// RunIfFull starts to fetch the queued steps if they fill a batch, and runs earlier batches.
func (l *Loader) RunIfFull(ctx context.Context) error {
	if l.size < loadBatchSize && len(l.steps) < loadBatchLength {
		return nil
	}
	return l.runBatches(ctx, l.prefetchCount)
}

// Run runs all remaining steps.
func (l *Loader) Run(ctx context.Context) error { return l.runBatches(ctx, 0) }

func (l *Loader) runBatches(ctx context.Context, remainingCount int) error {
	queued, result := l.steps, sched.NewFuture[[]loadStep](l.runtime)
	l.steps, l.size, l.fetching = nil, 0, append(l.fetching, result)
	l.runtime.Go(func() { result.Set(queued, l.fetchExtents(ctx, queued)) })
	for len(l.fetching) > remainingCount {
		steps, err := l.fetching[0].Wait(ctx, sched.NoTimeout)
		if err != nil {
			return err
		}
		l.fetching = slices.Delete(l.fetching, 0, 1)
		for _, step := range steps {
			if err := step.run(step.data, step.damage); err != nil && step.key != "" {
				return fmt.Errorf("object %s: %w", step.key, err)
			} else if err != nil {
				return err
			}
		}
		clear(steps)
		l.steps = steps[:0]
	}
	return ctx.Err()
}

func (l *Loader) fetchExtents(ctx context.Context, queued []loadStep) error {
	var extentSteps []*loadStep
	for index := range queued {
		if queued[index].key != "" {
			extentSteps = append(extentSteps, &queued[index])
		}
	}
	getRange := func(step *loadStep) cache.Range {
		return cache.Range{Key: step.key, Offset: step.extent.Offset, Length: step.extent.Length}
	}
	pacer := pacing.NewPacer(ctx)
	fetches := sched.NewGroup(l.runtime, loadCount)
	for covering, steps := range cache.CoalesceRanges(extentSteps, getRange, maxLoadSize) {
		if fetches.Err() != nil {
			break
		}
		fetches.Go(func() error { return l.fetchRange(ctx, covering, steps) })
		pacer.CountBytes(int(getNeededSize(steps)))
	}
	return fetches.Wait()
}

func getNeededSize(steps []*loadStep) (size int64) {
	for _, step := range steps {
		size += step.extent.Length
	}
	return size
}

// fetchRange sets the data or the damage of steps, whose extents are in covering.
func (l *Loader) fetchRange(ctx context.Context, covering cache.Range, steps []*loadStep) error {
	data, err := l.store.Get(ctx, covering.Key, covering.Offset, covering.Length)
	damage := err
	if errors.Is(err, objstore.ErrInvalidRange) {
		// A truncated object can still hold the first extents.
		data, err = l.store.Get(ctx, covering.Key, covering.Offset, objstore.WholeObject)
	}
	if IsObjectDamage(err) {
		damage = err
	} else if err != nil {
		return fmt.Errorf("fetch %s: %w", covering.Key, err)
	}
	neededSize := getNeededSize(steps)
	for _, step := range steps {
		start := step.extent.Offset - covering.Offset
		if start+step.extent.Length > int64(len(data)) {
			step.damage = damage
			continue
		}
		step.data = data[start:][:step.extent.Length]
		// A copy lets the garbage collector free the gaps of a sparse range.
		if 2*neededSize < covering.Length {
			step.data = slices.Clone(step.data)
		}
	}
	return nil
}

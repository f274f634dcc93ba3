package tree

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/mempool"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/cache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// A loader fetches when it has queued loadBatchSize bytes or loadBatchLength steps.
	loadBatchSize   = 16 << 20
	loadBatchLength = 1 << 16
	// A batch is fetched with up to loadCount parallel GETs of maxLoadSize.
	maxLoadSize = 2 << 20
	loadCount   = 16
	// Background work prefers fewer GETs to parallel ones. A merge needs one per input run and batch, so a node with
	// spare memory gives it larger batches. Only the used part of a buffer is resident.
	maxBackgroundLoadSize = 8 << 20
	largeLoadBatchSize    = 64 << 20
	loadBufferSize        = largeLoadBatchSize + maxBackgroundLoadSize
)

// Loader runs a sequence of steps, some of which need an extent. It fetches the extents of many
// steps with few parallel range GETs, and then runs the steps in order.
type Loader struct {
	runtime                sched.Runtime
	store                  objstore.Store
	prefetchCount          int
	batchSize, maxLoadSize int64
	// reusesMemory means that the bytes of an extent are valid only during its step.
	reusesMemory bool
	// queued is nil or the batch that receives steps.
	queued *loadBatch
	// fetching holds the batches whose steps have not run, oldest first.
	fetching []*loadBatch
}

type loadBatch struct {
	steps []loadStep
	// extentIndexes holds the indexes of the steps with an extent. size covers those extents and all metadata.
	extentIndexes []int32
	size          int64
	fetched       *sched.Future[struct{}]
	// buffer is nil or holds fetched ranges in its first usedSize bytes.
	buffer   *mempool.Buffer
	usedSize int64
}

var (
	loadBatches = mempool.New(func() *loadBatch { return &loadBatch{} })
	loadBuffers = mempool.NewBufferPool(loadBufferSize)
)

func (b *loadBatch) release() {
	clear(b.steps)
	loadBuffers.Release(b.buffer)
	*b = loadBatch{steps: b.steps[:0], extentIndexes: b.extentIndexes[:0]}
	loadBatches.Release(b)
}

// allocateBytes returns nil if the buffer would exceed maxSize.
func (b *loadBatch) allocateBytes(size, maxSize int64) []byte {
	if b.usedSize+size > maxSize {
		return nil
	}
	if b.buffer == nil {
		b.buffer = loadBuffers.Acquire()
	}
	b.usedSize += size
	return b.buffer.Data[b.usedSize-size : b.usedSize]
}

// loadStep has either runPlain, or the other fields.
type loadStep struct {
	runPlain func() error
	extent   cache.Range
	data     []byte
	damage   error
	run      ExtentFunc
}

func (s *loadStep) execute() error {
	if s.runPlain != nil {
		return s.runPlain()
	}
	if err := s.run(s.data, s.damage); err != nil {
		return fmt.Errorf("object %s: %w", s.extent.Key, err)
	}
	return nil
}

// ExtentFunc receives the unverified bytes of an extent, or the damage that has removed them: its
// object is missing, truncated or unreadable.
type ExtentFunc func(data []byte, damage error) error

// NewLoader returns a Loader that fetches prefetchCount batches while it runs the steps of another.
// After an error it must not be used again.
func NewLoader(runtime sched.Runtime, store objstore.Store, prefetchCount int) *Loader {
	return &Loader{
		runtime: runtime, store: store, prefetchCount: prefetchCount,
		batchSize: loadBatchSize, maxLoadSize: maxLoadSize,
	}
}

// NewBackgroundLoader is NewLoader with fewer GETs and no garbage. An extent's bytes last for its step.
func NewBackgroundLoader(runtime sched.Runtime, store objstore.Store, prefetchCount int) *Loader {
	l := NewLoader(runtime, store, prefetchCount)
	l.reusesMemory, l.maxLoadSize = true, maxBackgroundLoadSize
	return l
}

func (l *Loader) queueStep(step loadStep) {
	if l.queued == nil {
		l.queued = loadBatches.Acquire()
	}
	l.queued.steps = appendDoubling(l.queued.steps, step)
}

// AddStep queues a step without an extent.
func (l *Loader) AddStep(run func() error) { l.queueStep(loadStep{runPlain: run}) }

// AddHeadStep is AddStep for a step that retains head, whose metadata counts toward the size of the batch.
func (l *Loader) AddHeadStep(head format.Head, run func() error) {
	l.AddStep(run)
	l.queued.size += int64(len(head.Metadata))
}

// AddExtent queues a step that receives the bytes of extent in the object key.
func (l *Loader) AddExtent(key string, extent format.Extent, run ExtentFunc) {
	l.queueStep(loadStep{extent: cache.Range{Key: key, Offset: extent.Offset, Length: extent.Length}, run: run})
	l.queued.extentIndexes = append(l.queued.extentIndexes, int32(len(l.queued.steps)-1))
	l.queued.size += extent.Length
}

// RunIfFull starts to fetch the queued steps if they fill a batch, and runs earlier batches.
func (l *Loader) RunIfFull(ctx context.Context) error {
	if l.queued == nil || l.queued.size < l.batchSize && len(l.queued.steps) < loadBatchLength {
		return nil
	}
	return l.runBatches(ctx, l.prefetchCount)
}

// Run runs all remaining steps.
func (l *Loader) Run(ctx context.Context) error { return l.runBatches(ctx, 0) }

func (l *Loader) runBatches(ctx context.Context, remainingCount int) error {
	if queued := l.queued; queued != nil {
		queued.fetched = sched.NewFuture[struct{}](l.runtime)
		l.queued, l.fetching = nil, append(l.fetching, queued)
		l.runtime.Go(func() { queued.fetched.Set(struct{}{}, l.fetchExtents(ctx, queued)) })
	}
	for len(l.fetching) > remainingCount {
		oldest := l.fetching[0]
		if _, err := oldest.fetched.Wait(ctx, sched.NoTimeout); err != nil {
			return err
		}
		for index := range oldest.steps {
			if err := oldest.steps[index].execute(); err != nil {
				return err
			}
		}
		l.fetching = slices.Delete(l.fetching, 0, 1)
		oldest.release()
	}
	return ctx.Err()
}

// releaseBatches recycles the batches that an error has left, except those whose fetch is still running.
func (l *Loader) releaseBatches() {
	for _, batch := range l.fetching {
		if batch.fetched.IsSet() {
			batch.release()
		}
	}
	l.fetching = nil
}

func (l *Loader) fetchExtents(ctx context.Context, batch *loadBatch) error {
	pacer := pacing.NewPacer(ctx)
	getRange := func(index int32) cache.Range {
		pacer.CountBytes(comparisonCost / 8)
		return batch.steps[index].extent
	}
	fetches := sched.NewGroup(l.runtime, loadCount)
	for covering, indexes := range cache.CoalesceRanges(batch.extentIndexes, getRange, l.maxLoadSize) {
		if fetches.Err() != nil {
			break
		}
		var neededSize int64
		for _, index := range indexes {
			neededSize += batch.steps[index].extent.Length
		}
		isSparse := 2*neededSize < covering.Length
		fetchCtx := ctx
		if l.reusesMemory && !isSparse {
			fetchCtx = objstore.WithBuffer(ctx, batch.allocateBytes(covering.Length, l.batchSize+l.maxLoadSize))
		}
		fetches.Go(func() error { return l.fetchRange(fetchCtx, covering, batch, indexes, isSparse) })
		pacer.CountBytes(int(neededSize))
	}
	return fetches.Wait()
}

// fetchRange sets the data or the damage of the steps at indexes, whose extents are in covering.
func (l *Loader) fetchRange(
	ctx context.Context, covering cache.Range, batch *loadBatch, indexes []int32, isSparse bool,
) error {
	data, err := l.store.Get(ctx, covering.Key, covering.Offset, covering.Length)
	damage := err
	if errors.Is(err, objstore.ErrInvalidRange) {
		// A truncated object can still hold the first extents.
		data, err = l.store.Get(ctx, covering.Key, covering.Offset, objstore.WholeObject)
	}
	if IsObjectDamage(err) || errors.Is(err, ErrUnreadable) {
		damage = err
	} else if err != nil {
		return fmt.Errorf("fetch %s: %w", covering.Key, err)
	}
	for _, index := range indexes {
		step := &batch.steps[index]
		start := step.extent.Offset - covering.Offset
		if start+step.extent.Length > int64(len(data)) {
			step.damage = damage
			continue
		}
		step.data = data[start:][:step.extent.Length]
		// A copy lets the garbage collector free the gaps of a sparse range.
		if isSparse {
			step.data = slices.Clone(step.data)
		}
	}
	return nil
}

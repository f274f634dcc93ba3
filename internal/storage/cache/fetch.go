package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	// Ranges of one object share a GET if at most maxGapSize bytes lie between them.
	maxGapSize       = 128 << 10
	maxCoalescedSize = 4 << 20
	// A fetch counts as at least minFetchWeight of maxFetchBytes, so at most 256 run at once.
	maxFetchBytes  = 64 << 20
	minFetchWeight = 256 << 10
	// maxPrefetchBytes leaves the rest of maxFetchBytes to the reads that a caller waits for.
	maxPrefetchBytes = maxFetchBytes / 2
)

// fetch is one range GET, shared by every reader whose ranges it contains.
type fetch struct {
	Range
	result      *sched.Future[[]byte]
	cancel      context.CancelFunc
	readerCount int // 0 once canceled
}

// span is a contiguous range that contains some ranges of one Read.
type span struct {
	Range
	rangeIndexes []int
	fetch        *fetch
}

// Read returns the bytes of each range, which the caller must not modify. It fetches the ranges
// that are not cached in parallel. The error for a missing object wraps objstore.ErrNotFound.
func (c *Cache) Read(ctx context.Context, ranges []Range) ([][]byte, error) {
	for _, requested := range ranges {
		if !requested.isValid() {
			return nil, fmt.Errorf("read %q offset %d length %d: %w", requested.Key, requested.Offset, requested.Length,
				objstore.ErrInvalidRange)
		}
	}
	results := make([][]byte, len(ranges))
	for index, requested := range ranges {
		results[index], _ = c.ReadCached(requested)
	}
	spans := c.coalesceMissingRanges(ranges, results)
	defer c.leaveFetches(spans)
	for _, missing := range spans {
		c.metrics.storeReads.Add(float64(len(missing.rangeIndexes)))
		if err := c.joinOrStartFetch(ctx, missing, ranges); err != nil {
			return nil, err
		}
	}
	for _, missing := range spans {
		fetched := missing.fetch.Range
		data, err := missing.fetch.result.Wait(ctx, sched.NoTimeout)
		if errors.Is(err, objstore.ErrInvalidRange) && fetched != missing.Range {
			// A truncated object can hold this part of another reader's range.
			fetched = missing.Range
			data, err = c.options.Store.Get(ctx, fetched.Key, fetched.Offset, fetched.Length)
		}
		if err != nil {
			return nil, err
		}
		for _, index := range missing.rangeIndexes {
			results[index] = fetched.getPart(data, ranges[index])
		}
	}
	return results, nil
}

// getPart returns the bytes of part from data, which holds r.
func (r Range) getPart(data []byte, part Range) []byte {
	return data[part.Offset-r.Offset:][:part.Length:part.Length]
}

// Prefetch starts to cache ranges in the background, as far as maxPrefetchBytes and the memory size allow.
func (c *Cache) Prefetch(ranges []Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var missing []Range
	for _, requested := range ranges {
		if _, isCached := c.findCoveringExtentsLocked(requested); !isCached && c.findFetchLocked(requested) == nil {
			missing = append(missing, requested)
		}
	}
	limit := min(maxPrefetchBytes, int64(c.maxSlabCount*c.slabSize)/4)
	for covering, covered := range CoalesceRanges(missing, func(requested Range) Range { return requested },
		maxCoalescedSize) {
		weight := max(covering.Length, minFetchWeight)
		if c.ctx.Err() != nil || c.prefetchBytes+weight > limit {
			return
		}
		c.prefetchBytes += weight
		c.tasks.Go(func() error {
			_, _ = c.Read(c.ctx, covered) // The read that needs the bytes reports the error.
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.prefetchBytes -= weight
			return nil
		})
	}
}

// coalesceMissingRanges gives a range that a running fetch contains its own span, which joins that fetch.
func (c *Cache) coalesceMissingRanges(ranges []Range, results [][]byte) (spans []*span) {
	var indexes []int
	for index, result := range results {
		if result != nil || ranges[index].Length == 0 {
			continue
		}
		c.mutex.Lock()
		isRunning := c.findFetchLocked(ranges[index]) != nil
		c.mutex.Unlock()
		if isRunning {
			spans = append(spans, &span{Range: ranges[index], rangeIndexes: []int{index}})
		} else {
			indexes = append(indexes, index)
		}
	}
	for covering, covered := range CoalesceRanges(indexes, func(index int) Range { return ranges[index] },
		maxCoalescedSize) {
		spans = append(spans, &span{Range: covering, rangeIndexes: covered})
	}
	return spans
}

// CoalesceRanges sorts items by their ranges, and yields the range of each GET with the items that it
// covers. A GET exceeds maxSize only if a single range does.
func CoalesceRanges[T any](items []T, getRange func(T) Range, maxSize int64) iter.Seq2[Range, []T] {
	slices.SortFunc(items, func(a, b T) int {
		first, second := getRange(a), getRange(b)
		return cmp.Or(cmp.Compare(first.Key, second.Key), cmp.Compare(first.Offset, second.Offset))
	})
	return func(yield func(Range, []T) bool) {
		for start, end := 0, 0; start < len(items); start = end {
			covering := getRange(items[start])
			for end = start + 1; end < len(items); end++ {
				next := getRange(items[end])
				if next.Key != covering.Key || next.Offset-covering.getEnd() > maxGapSize ||
					next.getEnd()-covering.Offset > max(covering.Length, maxSize) {
					break
				}
				covering.Length = max(covering.Length, next.getEnd()-covering.Offset)
			}
			if !yield(covering, items[start:end:end]) {
				return
			}
		}
	}
}

// joinOrStartFetch sets missing.fetch. It blocks while the fetch limit is reached.
func (c *Cache) joinOrStartFetch(ctx context.Context, missing *span, ranges []Range) error {
	c.mutex.Lock()
	isJoined := c.joinFetchLocked(missing)
	c.mutex.Unlock()
	if isJoined {
		return nil
	}
	weight := max(missing.Length, minFetchWeight)
	if err := c.fetchSemaphore.Acquire(ctx, weight); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		c.fetchSemaphore.Release(weight)
		return ErrClosed
	}
	if c.joinFetchLocked(missing) {
		c.fetchSemaphore.Release(weight)
		return nil
	}
	fetchCtx, cancel := context.WithCancel(c.ctx)
	started := &fetch{
		Range: missing.Range, result: sched.NewFuture[[]byte](c.options.Runtime), cancel: cancel, readerCount: 1,
	}
	missing.fetch = started
	target := c.acquireObjectLocked(missing.Key)
	target.fetches = append(target.fetches, started)
	var parts []Range
	for _, index := range missing.rangeIndexes {
		parts = append(parts, ranges[index])
	}
	c.tasks.Go(func() error {
		defer c.fetchSemaphore.Release(weight)
		c.runFetch(fetchCtx, started, target, parts)
		return nil
	})
	return nil
}

func (c *Cache) joinFetchLocked(missing *span) bool {
	missing.fetch = c.findFetchLocked(missing.Range)
	if missing.fetch == nil {
		return false
	}
	missing.fetch.readerCount++
	c.metrics.sharedFetches.Inc()
	return true
}

// findFetchLocked returns a running fetch that contains requested, or nil.
func (c *Cache) findFetchLocked(requested Range) *fetch {
	if target := c.objects[requested.Key]; target != nil {
		for _, running := range target.fetches {
			if running.readerCount > 0 && running.Offset <= requested.Offset && requested.getEnd() <= running.getEnd() {
				return running
			}
		}
	}
	return nil
}

// leaveFetches cancels each fetch of spans that has no other reader.
func (c *Cache) leaveFetches(spans []*span) {
	for _, missing := range spans {
		if missing.fetch == nil {
			return
		}
		c.mutex.Lock()
		missing.fetch.readerCount--
		if missing.fetch.readerCount == 0 {
			missing.fetch.cancel()
		}
		c.mutex.Unlock()
	}
}

// runFetch caches parts, but not the gaps between them, and sets the result of running.
func (c *Cache) runFetch(ctx context.Context, running *fetch, target *object, parts []Range) {
	data, err := c.getHedged(ctx, running.Range)
	if err == nil {
		for _, part := range parts {
			c.insertRange(target, part.Offset, running.getPart(data, part))
		}
	} else if c.ctx.Err() != nil {
		err = ErrClosed
	}
	c.mutex.Lock()
	target.fetches = slices.DeleteFunc(target.fetches, func(other *fetch) bool { return other == running })
	c.releaseObjectLocked(target)
	c.mutex.Unlock()
	running.result.Set(data, err)
}

// getHedged returns the first result of one GET and, if that is slow, a second one.
func (c *Cache) getHedged(ctx context.Context, requested Range) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := sched.NewFuture[[]byte](c.options.Runtime)
	get := func() error {
		result.Set(c.options.Store.Get(ctx, requested.Key, requested.Offset, requested.Length))
		return nil
	}
	startTime := c.options.Runtime.Elapsed()
	c.metrics.primaryFetches.Inc()
	c.tasks.Go(get)
	data, err := result.Wait(ctx, c.hedging.getDelay(requested.Length))
	if errors.Is(err, sched.ErrTimeout) {
		if c.hedging.takeToken() {
			c.metrics.hedgedFetches.Inc()
			c.tasks.Go(get)
		}
		data, err = result.Wait(ctx, sched.NoTimeout)
	}
	if err == nil {
		c.hedging.recordLatency(c.options.Runtime.Elapsed()-startTime, requested.Length)
	}
	return data, err
}

package cache

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	maxFetchCount = 256
	// Each throttled GET lowers the window by 1 and each successful one raises it by throttledShare, so the store
	// throttles about that share of the calls at any rate and for any number of nodes. The checks of flushes and the
	// reads of merges have no window, and so succeed on their first or second attempt.
	throttledShare = 0.02
	// startingReadCount reads of a token take turns in starting their fetches, and twice as many of all tokens.
	startingReadCount = 16
)

// ErrBusy is returned by Cache.Read if earlier reads have used the store for half of the caller's timeout.
var ErrBusy = errors.New("too many reads are waiting for the object store")

// fetchWindow adapts the number of concurrent fetches to the store's throttling. It is safe for concurrent use.
// journal/cold-read-storms.md has the measurements.
type fetchWindow struct {
	runtime sched.Runtime
	// A read waits once for turns, and holds that until all its fetches have slots. It would otherwise wait behind all
	// other reads for each of them. The owners of turns are token names.
	turns *sched.FairSemaphore
	slots *sched.Semaphore

	mutex sync.Mutex // guards the fields below
	// size is from 1 to maxFetchCount. withheldCount slots are neither free nor used, and it approaches the difference.
	size          float64
	withheldCount int64
	throttledAt   time.Duration
}

func newFetchWindow(runtime sched.Runtime) *fetchWindow {
	return &fetchWindow{
		runtime: runtime, size: maxFetchCount,
		turns: sched.NewFairSemaphore(runtime, 2*startingReadCount, startingReadCount),
		slots: sched.NewSemaphore(runtime, maxFetchCount),
	}
}

// acquireTurn leaves the caller half of its timeout. An excess would otherwise make every read start too late.
func (w *fetchWindow) acquireTurn(ctx context.Context, tokenName string) error {
	if w.turns.TryAcquire(tokenName) {
		return nil
	}
	remainingTime, hasTimeout := sched.GetRemainingTime(ctx, w.runtime)
	if !hasTimeout {
		return w.turns.Acquire(ctx, tokenName)
	}
	waitCtx, cancel := sched.WithTimeout(ctx, w.runtime, remainingTime/2)
	defer cancel()
	if err := w.turns.Acquire(waitCtx, tokenName); err == nil || ctx.Err() != nil {
		return err
	}
	return ErrBusy
}

func (w *fetchWindow) recordThrottling() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.size, w.throttledAt = max(1, w.size-1), w.runtime.Elapsed()
	if w.withheldCount < w.getExcessLocked() && w.slots.TryAcquire(1) {
		w.withheldCount++
	}
}

func (w *fetchWindow) getExcessLocked() int64 { return maxFetchCount - int64(math.Round(w.size)) }

// releaseSlot ends a fetch.
func (w *fetchWindow) releaseSlot(isSuccess bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isThrottledLocked() {
		w.size = maxFetchCount
	} else if isSuccess {
		w.size = min(maxFetchCount, w.size+throttledShare)
	}
	releasedCount := max(0, w.withheldCount+1-w.getExcessLocked())
	w.withheldCount += 1 - releasedCount
	w.slots.Release(releasedCount)
}

func (w *fetchWindow) isThrottledLocked() bool {
	return w.size < maxFetchCount && w.runtime.Elapsed()-w.throttledAt < timeouts.ThrottlingMemory
}

// hasSpareCalls is false while hedges and prefetches would take the calls of other reads.
func (w *fetchWindow) hasSpareCalls() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.isThrottledLocked() || w.size > maxFetchCount/2
}

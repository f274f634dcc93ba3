package cache

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// throttlingStore repeats each attempt above its limit, as the S3 client does.
type throttlingStore struct {
	objstore.Store
	limiter        *rate.Limiter
	throttledCount atomic.Int64
}

func (s *throttlingStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	for !s.limiter.Allow() && ctx.Err() == nil {
		s.throttledCount.Add(1)
		objstore.ReportThrottling(ctx)
		time.Sleep(storeLatency)
	}
	return s.Store.Get(ctx, key, offset, length)
}

func TestStormOfReadsUsesTheRateOfTheStoreAndNeverTimesOut(t *testing.T) {
	const storeRate, readRate, seconds, rangesPerRead = 600, 600, 20, 3
	runWithCache(t, Options{}, func(f *fixture) {
		store := &throttlingStore{Store: f.store, limiter: rate.NewLimiter(storeRate, storeRate/10)}
		f.options.Store = store
		var readers sync.WaitGroup
		var successCount atomic.Int64
		for readIndex := range readRate * seconds {
			var ranges []Range
			for rangeIndex := range rangesPerRead {
				ranges = append(ranges, Range{fmt.Sprint(readIndex, "-", rangeIndex), 0, 10})
				f.putObject(ranges[rangeIndex].Key, 10)
			}
			readers.Go(func() {
				ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
				defer cancel()
				if _, err := f.Read(ctx, ranges); err == nil {
					successCount.Add(1)
				} else if !errors.Is(err, ErrBusy) {
					t.Errorf("read %d returned %v, expected success or ErrBusy", readIndex, err)
				}
			})
			time.Sleep(time.Second / readRate)
		}
		readers.Wait()
		if expected := int64(storeRate * seconds / rangesPerRead); successCount.Load() < expected*9/10 {
			t.Errorf("%d reads succeeded, expected about %d", successCount.Load(), expected)
		}
		if count := store.throttledCount.Load(); count > storeRate*seconds/10 {
			t.Errorf("the store throttled %d attempts, expected under a tenth of its rate", count)
		}

		store.limiter.SetLimit(rate.Inf)
		time.Sleep(timeouts.ThrottlingMemory)
		var ranges []Range
		for index := range maxFetchCount {
			ranges = append(ranges, Range{fmt.Sprint(index), 0, 10})
			f.putObject(ranges[index].Key, 10)
		}
		startTime := time.Now()
		f.checkRead(ranges...)
		if duration := time.Since(startTime); duration > 2*storeLatency {
			t.Errorf("%d ranges took %v after the throttling, expected two round trips", len(ranges), duration)
		}
	})
}

func TestBacklogOfOneTokenDoesNotDelayAnother(t *testing.T) {
	for _, rangesPerRead := range []int{1, 200} {
		runWithCache(t, Options{}, func(f *fixture) {
			var readers sync.WaitGroup
			for readIndex := range 20 * maxFetchCount / rangesPerRead {
				var ranges []Range
				for rangeIndex := range rangesPerRead {
					ranges = append(ranges, Range{fmt.Sprint(readIndex, "-", rangeIndex), 0, 10})
					f.putObject(ranges[rangeIndex].Key, 10)
				}
				readers.Go(func() {
					if _, err := f.Read(backend.WithTokenName(f.t.Context(), "busy"), ranges); err != nil {
						t.Errorf("read %d returned %v", readIndex, err)
					}
				})
			}
			f.putObject("quiet", 10)
			synctest.Wait()
			startTime := time.Now()
			_, err := f.Read(backend.WithTokenName(f.t.Context(), "quiet"), []Range{{"quiet", 0, 10}})
			if duration := time.Since(startTime); err != nil || duration > 2*storeLatency {
				t.Errorf("beside reads of %d ranges, another token's took %v with error %v; expected two round trips",
					rangesPerRead, duration, err)
			}
			readers.Wait()
		})
	}
}

package cache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// The tests run in synctest bubbles, so their sleeps take no time.
const (
	testMemorySize = 256 << 10
	objectSize     = 40_000
	storeLatency   = 30 * time.Millisecond
)

// slowStore delays each Get, the first ones by firstLatencies.
type slowStore struct {
	*memstore.Store
	firstLatencies         []time.Duration
	getCount, runningCount atomic.Int64
}

func (s *slowStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.runningCount.Add(1)
	defer s.runningCount.Add(-1)
	latency := storeLatency
	if index := int(s.getCount.Add(1)) - 1; index < len(s.firstLatencies) {
		latency = s.firstLatencies[index]
	}
	if err := sched.Sleep(ctx, sched.NewSystemRuntime(), latency); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key, offset, length)
}

type fixture struct {
	*Cache
	t       *testing.T
	store   *slowStore
	content map[string][]byte
}

func runWithCache(t *testing.T, options Options, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, store: &slowStore{Store: memstore.New()}, content: map[string][]byte{}}
		options.Runtime, options.Store = sched.NewSystemRuntime(), f.store
		options.MemorySize = cmp.Or(options.MemorySize, testMemorySize)
		var err error
		f.Cache, err = New(options)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		test(f)
	})
}

func (f *fixture) putObject(key string, size int) {
	var seed [32]byte
	copy(seed[:], key)
	f.content[key] = make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(f.content[key])
	if err := f.store.Put(f.t.Context(), key, f.content[key]); err != nil {
		f.t.Fatal(err)
	}
}

// insertObjects inserts count objects, 10 ms apart.
func (f *fixture) insertObjects(prefix string, count int) (keys []string) {
	for index := range count {
		key := fmt.Sprint(prefix, index)
		f.putObject(key, objectSize)
		f.Insert(context.Background(), key, f.content[key])
		keys = append(keys, key)
		time.Sleep(10 * time.Millisecond)
	}
	return keys
}

func (f *fixture) checkRead(ranges ...Range) {
	f.t.Helper()
	results, err := f.Read(f.t.Context(), ranges)
	if err != nil {
		f.t.Errorf("Read(%v): %v", ranges, err)
		return
	}
	for index, requested := range ranges {
		if !bytes.Equal(results[index], f.content[requested.Key][requested.Offset:requested.getEnd()]) {
			f.t.Errorf("range %v has wrong bytes", requested)
		}
	}
}

func (f *fixture) checkGetCount(expected int64) {
	f.t.Helper()
	if actual := f.store.getCount.Load(); actual != expected {
		f.t.Errorf("%d GETs, expected %d", actual, expected)
	}
}

func (f *fixture) isCached(key string) bool {
	_, isCached := f.ReadCached(Range{key, 0, objectSize})
	return isCached
}

func TestNewestInsertedObjectsAreServed(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		keys := f.insertObjects("a", 20)
		for _, key := range keys[15:] {
			f.checkRead(Range{key, 0, objectSize}, Range{key, 4095, 20_001}, Range{key, objectSize, 0})
		}
		f.checkGetCount(0)
		if f.isCached(keys[12]) {
			f.t.Errorf("%s is cached, although the newer objects exceed %d bytes", keys[12], testMemorySize)
		}
	})
}

func TestEvictRemovesOnlyItsObjects(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		keys := f.insertObjects("a", 3)
		f.Evict(keys[1:2])
		if f.isCached(keys[1]) {
			f.t.Errorf("%s remains after Evict", keys[1])
		}
		f.checkRead(Range{keys[0], 0, objectSize}, Range{keys[2], 0, objectSize})
		f.checkGetCount(0)
	})
}

func TestMaxAgeErasesOldObjects(t *testing.T) {
	runWithCache(t, Options{MaxAge: time.Minute}, func(f *fixture) {
		oldKeys := f.insertObjects("a", 3)
		time.Sleep(30 * time.Second)
		f.insertObjects("b", 3)
		time.Sleep(29 * time.Second)
		for _, key := range oldKeys {
			if f.isCached(key) {
				f.t.Errorf("%s remains at MaxAge", key)
			}
		}
		if !f.isCached("b1") {
			f.t.Error("b1 expired at half of MaxAge")
		}
		time.Sleep(31 * time.Second)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if len(f.objects) > 0 || len(f.slabs) > 0 {
			f.t.Errorf("%d objects and %d slabs remain", len(f.objects), len(f.slabs))
		}
	})
}

func TestReadCoalescesAndSharesFetches(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		f.putObject("a", 1<<20)
		f.putObject("b", 100)
		ranges := []Range{{"a", 900_000, 10}, {"b", 0, 100}, {"a", 5000, 100}, {"a", 0, 6000}, {"a", 100_000, 1}}
		startTime := time.Now()
		var readers sync.WaitGroup
		for range 10 {
			readers.Go(func() { f.checkRead(ranges...) })
		}
		readers.Wait()
		f.checkRead(ranges...)
		f.checkGetCount(3)
		if elapsed := time.Since(startTime); elapsed != storeLatency {
			f.t.Errorf("the reads took %v, expected one store latency", elapsed)
		}
	})
}

func TestReadJoinsPrefetches(t *testing.T) {
	runWithCache(t, Options{MemorySize: 8 * minFetchWeight}, func(f *fixture) {
		f.putObject("a", 300)
		f.putObject("b", 100)
		// The second call adds one range, and the third exceeds a quarter of the memory.
		for _, ranges := range [][]Range{{{"a", 0, 100}}, {{"a", 0, 100}, {"a", 100, 100}}, {{"b", 0, 100}}} {
			f.Prefetch(ranges)
			synctest.Wait()
		}
		f.checkRead(Range{"a", 0, 100}, Range{"a", 100, 100})
		f.checkGetCount(2)
		synctest.Wait()
		f.Prefetch([]Range{{"a", 0, 200}, {"b", 0, 100}})
		time.Sleep(2 * storeLatency)
		f.checkGetCount(3)
		f.checkRead(Range{"b", 0, 100})
		f.checkGetCount(3)
	})
}

func TestFetchConcurrencyIsBounded(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		var ranges []Range
		for index := range 600 {
			f.putObject(fmt.Sprint(index), 10)
			ranges = append(ranges, Range{fmt.Sprint(index), 0, 10})
		}
		var reader sync.WaitGroup
		reader.Go(func() { f.checkRead(ranges...) })
		synctest.Wait()
		f.checkGetCount(maxFetchBytes / minFetchWeight)
		reader.Wait()
	})
}

func TestSlowGetIsHedged(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		f.putObject("a", 10)
		f.store.firstLatencies = []time.Duration{time.Hour}
		startTime := time.Now()
		f.checkRead(Range{"a", 0, 10})
		synctest.Wait()
		elapsed, running := time.Since(startTime), f.store.runningCount.Load()
		if elapsed > 4*storeLatency || running > 0 {
			f.t.Errorf("the read took %v and left %d GETs running", elapsed, running)
		}
	})
}

func TestCanceledReaderLeavesASharedFetchRunning(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		f.putObject("a", 10)
		ctx, cancel := context.WithCancel(f.t.Context())
		time.AfterFunc(time.Millisecond, func() { f.checkRead(Range{"a", 0, 10}) })
		time.AfterFunc(2*time.Millisecond, cancel)
		if _, err := f.Read(ctx, []Range{{"a", 0, 10}}); !errors.Is(err, context.Canceled) {
			f.t.Errorf("error is %v, expected context.Canceled", err)
		}
		time.Sleep(time.Second)
		f.checkGetCount(1)
	})
}

func TestFetchDoesNotCacheAnEvictedObject(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		f.putObject("a", objectSize)
		time.AfterFunc(time.Millisecond, func() { f.Evict([]string{"a"}) })
		f.checkRead(Range{"a", 0, objectSize})
		if f.isCached("a") {
			f.t.Error("the evicted object is cached")
		}
	})
}

func TestReadErrors(t *testing.T) {
	runWithCache(t, Options{}, func(f *fixture) {
		checkError := func(requested Range, expected error) {
			if _, err := f.Read(f.t.Context(), []Range{requested}); !errors.Is(err, expected) {
				f.t.Errorf("range %v: error is %v, expected %v", requested, err, expected)
			}
		}
		f.insertObjects("a", 1)
		checkError(Range{"missing", 0, 1}, objstore.ErrNotFound)
		checkError(Range{"a0", 1, objectSize}, objstore.ErrInvalidRange)
		checkError(Range{"a0", 0, -1}, objstore.ErrInvalidRange)
		time.AfterFunc(time.Millisecond, f.Close)
		checkError(Range{"missing", 0, 1}, ErrClosed)
		checkError(Range{"missing", 0, 1}, ErrClosed)
		time.Sleep(time.Second)
	})
}

func TestConcurrentOperationsReturnTheStoredBytes(t *testing.T) {
	const keyCount, size = 12, 100_000
	runWithCache(t, Options{MaxAge: time.Second}, func(f *fixture) {
		for index := range keyCount {
			f.putObject(fmt.Sprint(index), size)
		}
		var workers sync.WaitGroup
		for seed := range uint64(8) {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 1500 {
					key, offset := fmt.Sprint(random.IntN(keyCount)), random.Int64N(size)
					switch random.IntN(10) {
					case 0:
						f.Insert(context.Background(), key, f.content[key])
					case 1:
						f.Evict([]string{key})
					default:
						f.checkRead(Range{key, offset, random.Int64N(size-offset) >> random.IntN(12)},
							Range{key, offset / 2, 100})
					}
					time.Sleep(time.Duration(random.IntN(3)) * time.Millisecond)
				}
			})
		}
		workers.Wait()
		time.Sleep(time.Second)
		if !f.IsEmpty() {
			f.t.Error("slabs remain after MaxAge")
		}
	})
}

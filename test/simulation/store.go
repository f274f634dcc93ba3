package simulation

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

var errStoreFault = errors.New("injected object store fault")

// storeFaults are the probabilities of each outcome of a call.
type storeFaults struct {
	failure, slowCall, lostResponse float64
	// lateEffect makes a call fail and take effect up to maxEffectDelay later.
	lateEffect float64
}

const maxEffectDelay = 15 * time.Second

// objectStore is the bucket. Its content changes only in scheduler callbacks, so a task that reads
// content without sleeping sees one instant.
type objectStore struct {
	// maxPutSizes holds, by address, the size above which the PUTs of a process fail.
	maxPutSizes map[string]int

	scheduler *simsched.Scheduler
	random    generator
	content   *memstore.Store

	latency     time.Duration
	faults      storeFaults
	outageCount int
	// uploadBytesPerSecond, unless 0, is shared equally by the uploadCount PUTs in progress.
	uploadBytesPerSecond float64
	uploadCount          int
	// readLimit and writeLimit throttle the calls of all processes together.
	readLimit, writeLimit callLimit
	// pendingCounts holds, by key, the calls that have yet to take effect.
	pendingCounts map[string]int
	// latePuts holds the PUTs that take effect after their failure, and when they do.
	latePuts map[string]time.Duration
	// wasStored holds the manifests whose PUT has taken effect.
	wasStored map[string]bool
	// unreadableKey is empty, or a key whose GETs fail with the status 500.
	unreadableKey string
	// intercept, unless nil, decides each call for which it returns a nonzero outcome.
	intercept func(call storeCall) storeOutcome
}

// storeOutcome is the fate of one call. A call that fails with an effectDelay still takes effect.
type storeOutcome struct {
	effectDelay, responseDelay time.Duration
	isFailure                  bool
}

type storeCall struct{ address, method, key string }

// storeClient is the objstore.Store of one process. A call outlives its cancellation and its process.
type storeClient struct {
	*objectStore
	runtime sched.Runtime
	address string
}

func (c *storeClient) runCall(ctx context.Context, method, key string, effect func(context.Context) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if c.getCallLimit(method).shouldThrottle(c.scheduler.Elapsed()) {
		return cmp.Or(sched.Sleep(ctx, c.runtime, c.latency), errSlowDown)
	}
	outcome, result := c.drawOutcome(storeCall{c.address, method, key}), sched.NewFuture[struct{}](c.runtime)
	var effectErr error
	if outcome.effectDelay > 0 {
		if method == "put" && outcome.effectDelay > outcome.responseDelay {
			c.latePuts[key] = c.scheduler.Elapsed() + outcome.effectDelay
		}
		c.pendingCounts[key]++
		c.scheduler.AfterFunc(outcome.effectDelay, func() {
			c.pendingCounts[key]--
			effectErr = effect(context.Background())
		})
	}
	c.scheduler.AfterFunc(outcome.responseDelay, func() {
		if outcome.isFailure {
			effectErr = errStoreFault
		}
		result.Set(struct{}{}, effectErr)
	})
	_, err := result.Wait(ctx, sched.NoTimeout)
	return err
}

func (s *objectStore) drawOutcome(call storeCall) storeOutcome {
	if s.intercept != nil {
		outcome := s.intercept(call)
		if outcome != (storeOutcome{}) {
			outcome.responseDelay = max(outcome.responseDelay, s.latency)
			return outcome
		}
	}
	outcome := storeOutcome{responseDelay: s.random.drawDuration(s.latency/2, 2*s.latency)}
	if s.random.drawChance(s.faults.slowCall) {
		outcome.responseDelay = s.random.drawDuration(100*time.Millisecond, 5*time.Second)
	}
	outcome.effectDelay = 1 + time.Duration(s.random.Int64N(int64(outcome.responseDelay)))
	switch {
	case s.outageCount > 0 || s.random.drawChance(s.faults.failure):
		return storeOutcome{responseDelay: s.random.drawDuration(10*time.Millisecond, time.Second), isFailure: true}
	case s.random.drawChance(s.faults.lostResponse):
		outcome.isFailure = true
	case s.random.drawChance(s.faults.lateEffect):
		outcome.isFailure, outcome.effectDelay = true, s.random.drawDuration(100*time.Millisecond, maxEffectDelay)
	}
	return outcome
}

func (c *storeClient) transferBytes(ctx context.Context, size int) (err error) {
	const chunkSize = 16 << 10
	c.uploadCount++
	defer func() { c.uploadCount-- }()
	for ; size > 0 && c.uploadBytesPerSecond > 0 && err == nil; size -= chunkSize {
		seconds := float64(min(size, chunkSize)*c.uploadCount) / c.uploadBytesPerSecond
		err = sched.Sleep(ctx, c.runtime, time.Duration(seconds*float64(time.Second)))
	}
	return err
}

// Put implements objstore.Store.
func (c *storeClient) Put(ctx context.Context, key string, data []byte) error {
	data = slices.Clone(data)
	if err := c.transferBytes(ctx, len(data)); err != nil {
		return err
	}
	if limit, isLimited := c.maxPutSizes[c.address]; isLimited && len(data) > limit {
		return c.runCall(ctx, "put", key, func(context.Context) error { return errStoreFault })
	}
	return c.runCall(ctx, "put", key, func(ctx context.Context) error {
		if _, isManifest := format.ParseManifestKey(key); isManifest {
			c.wasStored[key] = true
		}
		return c.content.Put(ctx, key, data)
	})
}

// Get implements objstore.Store.
func (c *storeClient) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	var data []byte
	if err := c.runCall(ctx, "get", key, func(ctx context.Context) (err error) {
		if key == c.unreadableKey {
			response := &http.Response{StatusCode: http.StatusInternalServerError}
			return &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: response}, Err: errStoreFault}
		}
		data, err = c.content.Get(ctx, key, offset, length)
		return err
	}); err != nil {
		return nil, err
	}
	return data, nil
}

// List implements objstore.Store.
func (c *storeClient) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	var objects []objstore.ObjectInfo
	var hasMore bool
	if err := c.runCall(ctx, "list", prefix, func(ctx context.Context) (err error) {
		objects, hasMore, err = c.content.List(ctx, prefix, startAfter)
		return err
	}); err != nil {
		return nil, false, err
	}
	return objects, hasMore, nil
}

// Delete implements objstore.Store. It makes up to two calls, so a failure can be partial.
func (c *storeClient) Delete(ctx context.Context, keys []string) error {
	calls := sched.NewGroup(c.runtime, 0)
	for batch := range slices.Chunk(slices.Clone(keys), len(keys)/2+1) {
		calls.Go(func() error {
			return c.runCall(ctx, "delete", batch[0], func(ctx context.Context) error {
				return c.content.Delete(ctx, batch)
			})
		})
	}
	return calls.Wait()
}

func (c storeCall) isPut(prefix string) bool {
	return c.method == "put" && strings.HasPrefix(c.key, prefix)
}

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// pollInterval separates the listings of the source.
const pollInterval = 200 * time.Millisecond

// replicator copies each PUT and DELETE after its own random delay, as the replication of a bucket does.
type replicator struct {
	source, target objstore.Store
	maxLag         time.Duration

	known     map[string]objstore.ObjectInfo
	transfers sync.WaitGroup

	mutex sync.Mutex // guards longestLag
	// longestLag is measured from the listing that preceded a call's discovery, so it is an upper bound.
	longestLag time.Duration
}

// replicate returns when ctx ends. The calls that have not arrived by then are lost.
func (r *replicator) replicate(ctx context.Context) {
	defer r.transfers.Wait()
	r.known = map[string]objstore.ObjectInfo{}
	for previousTime := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		listingTime, listed := time.Now(), map[string]objstore.ObjectInfo{}
		if objstore.ListAll(ctx, r.source, "", func(object objstore.ObjectInfo) error {
			listed[object.Key] = object
			return nil
		}) != nil {
			continue
		}
		for key, object := range listed {
			if r.known[key] != object {
				r.startTransfer(ctx, previousTime, func() func() error { return r.preparePut(ctx, key) })
			}
		}
		for key := range r.known {
			if _, exists := listed[key]; !exists {
				deleteKey := func() error { return r.target.Delete(ctx, []string{key}) }
				r.startTransfer(ctx, previousTime, func() func() error { return deleteKey })
			}
		}
		r.known, previousTime = listed, listingTime
	}
}

// preparePut reads key at once, because the cluster can delete it during the delay.
func (r *replicator) preparePut(ctx context.Context, key string) func() error {
	for {
		data, err := r.source.Get(ctx, key, 0, objstore.WholeObject)
		if err == nil {
			return func() error { return r.target.Put(ctx, key, data) }
		} else if errors.Is(err, objstore.ErrNotFound) || ctx.Err() != nil {
			return func() error { return nil }
		}
	}
}

func (r *replicator) startTransfer(ctx context.Context, startTime time.Time, prepare func() func() error) {
	r.transfers.Go(func() {
		apply := prepare()
		err := sched.Sleep(ctx, sched.NewSystemRuntime(), time.Until(startTime.Add(rand.N(r.maxLag))))
		for err == nil && apply() != nil {
			err = ctx.Err()
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.longestLag = max(r.longestLag, time.Since(startTime))
	})
}

// takeLongestLag returns the longest lag since its last call.
func (r *replicator) takeLongestLag() (lag time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lag, r.longestLag = r.longestLag, 0
	return lag
}

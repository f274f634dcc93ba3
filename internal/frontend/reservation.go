package frontend

import (
	"context"
	"errors"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

var errResponseMemoryExhausted = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
	"the memory for read responses is exhausted")

// reservation is the memory of one response, held until the response is sent. It implements
// backend.ReadReservation, and is not safe for concurrent use.
type reservation struct {
	caller    *Caller
	tokenName string
	// watchers is nil unless the response is a page of an event stream.
	watchers *watcherGroup
	// memory holds size bytes, or nothing.
	memory capacity.Grant
	size   int
	// pageSize is the largest reservation other than one for the records of commits.
	pageSize int
	// limit, if nonzero, is the size_limit of a read.
	limit    int
	waitTime time.Duration
	wasHeld  bool
	// needsStore is set from StartStoreWait until the response is loaded.
	needsStore bool
}

// storeReadGroup is the admission.Key.Group of a token's reads that wait for the object store. They stall together,
// whichever connections they come from, and must leave memory for the other reads.
type storeReadGroup struct{}

func (r *reservation) getKey() admission.Key {
	switch connection := r.caller.connection; {
	case r.needsStore:
		return admission.Key{Token: r.tokenName, Group: storeReadGroup{}, Client: connection}
	case r.watchers != nil:
		return admission.Key{Token: r.tokenName, Group: r.watchers, Client: connection}
	default:
		return admission.Key{Token: r.tokenName, Group: connection}
	}
}

// StartStoreWait implements backend.StoreWaitReservation.
func (r *reservation) StartStoreWait() error {
	r.needsStore = true
	if !r.memory.IsHeld() || r.memory.TryMoveToGroup(storeReadGroup{}) {
		return nil
	}
	r.wasHeld = false
	r.release()
	return errResponseMemoryExhausted
}

// endStoreWait charges the memory to the connection again, on which its release now depends.
func (r *reservation) endStoreWait() {
	neededStore := r.needsStore
	if r.needsStore = false; neededStore && r.memory.IsHeld() {
		r.memory.MoveToGroup(r.getKey().Group)
	}
}

// Reserve implements backend.ReadReservation. After errResponseMemoryExhausted it holds nothing, so that no
// request waits for memory while it holds some.
func (r *reservation) Reserve(size, minSize int) error {
	if r.limit > 0 && minSize > r.limit {
		err := backend.NewTooLargeError("the page", size, r.limit, "bytes")
		err.RequiredSize = uint32(size)
		return err
	}
	if minSize != 0 {
		r.pageSize = max(r.pageSize, size)
	}
	if r.memory.IsHeld() && size <= r.size {
		return nil
	}
	r.wasHeld = r.memory.IsHeld()
	r.release()
	r.size = addEncodingMargin(size)
	var isAcquired bool
	r.memory, isAcquired = r.getClass().TryAcquire(r.getKey(), r.size)
	if !isAcquired {
		return errResponseMemoryExhausted
	}
	return nil
}

// addEncodingMargin covers the encoding overhead of a typical page.
func addEncodingMargin(size int) int { return size + size/16 + 512 }

// releaseCommitRecords follows the load of a result, which a slow client can hold for long.
func (r *reservation) releaseCommitRecords() {
	if size := addEncodingMargin(r.pageSize); size+backend.MaxUnreservedOverhead < r.size {
		r.size = size
		r.memory.Shrink(size)
	}
}

func (r *reservation) getClass() *capacity.Pool { return r.caller.hop.Responses.GetClass(r.size) }

// waitForMemory acquires the size at which Reserve failed.
func (r *reservation) waitForMemory(ctx context.Context) (err error) {
	startTime := r.caller.pipeline.runtime.Elapsed()
	request := admission.Request{
		Key: r.getKey(), Cost: r.size, Size: capacity.WaitingRequestSize, IsResumed: r.wasHeld,
	}
	r.memory, err = r.getClass().Acquire(ctx, request)
	r.waitTime += r.caller.pipeline.runtime.Elapsed() - startTime
	return err
}

func (r *reservation) release() { r.memory.Release() }

// loadResult runs load, and returns the result with its memory reserved. Only load finds out
// the size, and waiting inside it would retain a snapshot. So load fails before it uses memory that is not
// available, and runs again once the memory is held.
func (r *reservation) loadResult(ctx context.Context, load func(context.Context) (message, error)) (message, error) {
	ctx = backend.WithReadReservation(ctx, r)
	defer r.endStoreWait()
	for {
		result, err := load(ctx)
		if err == nil {
			size := result.SizeVT()
			if err = r.Reserve(size, size); err == nil {
				r.releaseCommitRecords()
				return result, nil
			}
		}
		if errors.Is(err, errResponseMemoryExhausted) {
			err = r.waitForMemory(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
}

package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// smallSizeLimit is the largest size of the first class. This much of a request is received
	// before memory is reserved, so a client that only announces a large request reserves nothing.
	smallSizeLimit  = 256 << 10
	mediumSizeLimit = 2 << 20
	// maxWaiterCount bounds the queue of a class. A waiting request occupies smallSizeLimit and a
	// flow-control window.
	maxWaiterCount = 1024
)

// budget bounds a number of bytes. Each size class has its own capacity and FIFO queue, so that a
// small reservation never waits behind a large one.
type budget [3]budgetClass

type budgetClass struct {
	capacity    int
	available   *semaphore.Weighted
	waiterCount atomic.Int32
	// transfers has keys of type *transfer.
	transfers   sync.Map
	stallChecks rate.Sometimes
}

// budgets holds the node-wide budgets of one group of protocols.
type budgets struct {
	requests, responses *budget
}

func newNodeBudgets() budgets {
	return budgets{requests: newBudget(64<<20, 32<<20, 96<<20), responses: newBudget(32<<20, 32<<20, 96<<20)}
}

func newBudget(smallCapacity, mediumCapacity, largeCapacity int) *budget {
	b := new(budget)
	for index, capacity := range []int{smallCapacity, mediumCapacity, largeCapacity} {
		b[index].capacity, b[index].available = capacity, semaphore.NewWeighted(int64(capacity))
		b[index].stallChecks.Interval = stallCheckInterval / 2
	}
	return b
}

// getClass returns the class of size and the amount that size takes from it.
func (b *budget) getClass(size int) (*budgetClass, int64) {
	class := &b[2]
	if size <= smallSizeLimit {
		class = &b[0]
	} else if size <= mediumSizeLimit {
		class = &b[1]
	}
	return class, int64(min(size, class.capacity))
}

func (b *budget) tryAcquire(size int) bool {
	class, amount := b.getClass(size)
	return class.available.TryAcquire(amount)
}

// acquire waits for size bytes. It fails when ctx ends or the queue is full.
func (b *budget) acquire(ctx context.Context, size int) error {
	class, amount := b.getClass(size)
	defer class.waiterCount.Add(-1)
	if class.waiterCount.Add(1) > maxWaiterCount {
		return newOverloadError("requests that wait for memory", maxWaiterCount)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if class.available.TryAcquire(amount) {
		return nil
	}
	go class.closeStalledTransfers(ctx)
	return class.available.Acquire(ctx, amount)
}

func (b *budget) release(size int) {
	class, amount := b.getClass(size)
	class.available.Release(amount)
}

var errResponseMemoryExhausted = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the memory for read responses is exhausted")

// reservation is the memory of one response, held in each of budgets until the response is sent. It
// implements backend.ReadReservation, and is not safe for concurrent use.
type reservation struct {
	budgets []*budget
	// size is held in budgets[:heldCount].
	size, heldCount int
	// limit, if nonzero, is the size_limit of a read.
	limit int
}

// Reserve implements backend.ReadReservation. After errResponseMemoryExhausted it holds nothing.
func (r *reservation) Reserve(size int) error {
	if r.limit > 0 && size > r.limit {
		err := backend.NewTooLargeError("the page", size, r.limit, "bytes")
		err.RequiredSize = uint32(size)
		return err
	}
	if r.heldCount == len(r.budgets) && size <= r.size {
		return nil
	}
	r.release()
	r.size = size + size/16 + 512 // The margin covers the encoding overhead of a typical page.
	for _, b := range r.budgets {
		if !b.tryAcquire(r.size) {
			r.release()
			return errResponseMemoryExhausted
		}
		r.heldCount++
	}
	return nil
}

// waitForMemory acquires the size at which Reserve failed.
func (r *reservation) waitForMemory(ctx context.Context) error {
	for _, b := range r.budgets {
		if err := b.acquire(ctx, r.size); err != nil {
			return err
		}
		r.heldCount++
	}
	return nil
}

func (r *reservation) release() {
	for _, b := range r.budgets[:r.heldCount] {
		b.release(r.size)
	}
	r.heldCount = 0
}

// loadWithReservation runs load for request, and returns the result with its memory reserved. The size
// is known only once load has run, and waiting with the result in hand would defeat the bound. So a result that
// does not fit is dropped, and loaded again once the memory is held.
func loadWithReservation[R interface{ SizeVT() int }](ctx context.Context, request message, memory *reservation, load func(context.Context) (R, error)) (R, error) {
	if read, isRead := request.(*pb.ReadRequest); isRead {
		memory.limit = int(read.SizeLimit)
	}
	ctx = backend.WithReadReservation(ctx, memory)
	for {
		result, err := load(ctx)
		if err == nil {
			if err = memory.Reserve(result.SizeVT()); err == nil {
				return result, nil
			}
		}
		if errors.Is(err, errResponseMemoryExhausted) {
			err = memory.waitForMemory(ctx)
		}
		if err != nil {
			var zero R
			return zero, err
		}
	}
}

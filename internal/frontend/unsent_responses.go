package frontend

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// responseOverhead is the memory of a queued response without its error message and its query result.
	responseOverhead = 256
	// maxUnreservedResponseSize is what a stream may queue without a reservation, so that few streams need one.
	maxUnreservedResponseSize = 16 << 10
)

// unsentResponses reserves the memory of a stream's queued responses. Their size is known only once they exist, so
// the stream stops receiving until it is reserved. That wait also disconnects the clients that do not read.
type unsentResponses struct {
	caller       *Caller
	wakeReceiver sched.Signal
	isWaiting    atomic.Bool

	mutex              sync.Mutex // guards the fields below, and changes of isWaiting
	size, reservedSize int
	grants             []sizedGrant
	cancelWait         context.CancelFunc
}

type sizedGrant struct {
	capacity.Grant
	size int
}

func estimateQueuedSize(responses ...*pb.Response) (size int) {
	for _, response := range responses {
		size += responseOverhead + len(response.Error.GetMessage())
	}
	return size
}

// addSize does not block. sizeChange is negative for responses that are sent or discarded.
func (u *unsentResponses) addSize(sizeChange int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.size += sizeChange
	u.adjustReservationLocked()
}

func (u *unsentResponses) adjustReservationLocked() {
	for last := len(u.grants) - 1; last >= 0 && u.reservedSize-u.grants[last].size >= u.size; last-- {
		u.grants[last].Release()
		u.reservedSize -= u.grants[last].size
		u.grants = u.grants[:last]
	}
	missingSize := u.size - u.reservedSize
	switch {
	case u.isWaiting.Load():
		if missingSize <= maxUnreservedResponseSize {
			u.cancelWait()
		}
	case missingSize > maxUnreservedResponseSize:
		request := admission.Request{
			Key: u.caller.GetConnectionKey(), Cost: missingSize, Size: capacity.WaitingRequestSize,
		}
		if memory, isAcquired := u.caller.hop.UnsentResponses.TryAcquire(request.Key, request.Cost); isAcquired {
			u.addGrantLocked(memory, missingSize)
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		u.cancelWait = cancel
		u.isWaiting.Store(true)
		u.caller.pipeline.runtime.Go(func() { u.waitForMemory(ctx, request) })
	}
}

func (u *unsentResponses) addGrantLocked(memory capacity.Grant, size int) {
	u.grants = append(u.grants, sizedGrant{memory, size})
	u.reservedSize += size
}

func (u *unsentResponses) waitForMemory(ctx context.Context, request admission.Request) {
	memory, err := u.caller.hop.UnsentResponses.Acquire(ctx, request)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if err == nil {
		u.addGrantLocked(memory, request.Cost)
	}
	u.cancelWait()
	u.isWaiting.Store(false)
	u.adjustReservationLocked()
	u.wakeReceiver.Notify()
}

package capacity

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// MaxRoundLength bounds the requests that the dispatcher takes from a pool at once.
const MaxRoundLength = 64

// ResumeFunction receives the result of a wait, and must not block. admitted holds nothing if err is set.
type ResumeFunction func(admitted Grant, waitTime time.Duration, err *pb.Error)

// MemoryHolder is implemented by an admission.Key.Group whose capacity is released only if a client makes progress.
type MemoryHolder interface {
	// ReclaimMemory frees what the client holds if it has made no progress for stallTimeout. It does not block.
	ReclaimMemory(stallTimeout time.Duration)
}

// Events is a set of events for which the admission of waiting requests can pause.
type Events uint32

// The members of Events.
const (
	EventLoopIteration Events = 1 << iota
	EventPassEnd
)

// Pool is one bounded resource, and the fair queue of the requests that wait for it.
type Pool struct {
	// Refusal is the error of a request that expires or finds the queue full, and EarlyRefusal that of one that is
	// predicted to expire.
	Refusal, EarlyRefusal *pb.Error

	limiter *Limiter
	runtime sched.Runtime
	// These fields change only under mutex. hasWaiters stays set until the dispatcher finds the queue empty.
	hasWaiters    atomic.Bool
	awaitedEvents atomic.Uint32

	mutex                     sync.Mutex // guards the fields below
	queue                     *admission.Queue[ResumeFunction]
	lastToken                 string
	sharedUntil, pauseEndTime time.Duration
}

func (l *Limiter) addPool(resource string, capacity, maxQueueSize int) *Pool {
	refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is overloaded: no capacity for %s", resource)
	p := &Pool{
		Refusal: refusal, EarlyRefusal: refusal.CloneVT(), limiter: l, runtime: l.options.Runtime,
		queue: admission.NewQueue[ResumeFunction](capacity, maxQueueSize),
	}
	p.Refusal.RetryAfterMs = uint32(timeouts.OverloadRetryDelay.Milliseconds())
	p.EarlyRefusal.RetryAfterMs = uint32(timeouts.EarlyOverloadRetryDelay.Milliseconds())
	l.pools = append(l.pools, p)
	return p
}

// TryAcquire admits a request without a wait, or not at all.
func (p *Pool) TryAcquire(key admission.Key, cost int) (_ Grant, isAdmitted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordTokenLocked(key.Token)
	admitted, isAdmitted := p.queue.TryAcquire(key, cost)
	return Grant{admitted, p}, isAdmitted
}

func (p *Pool) recordTokenLocked(token string) {
	if token != p.lastToken && p.lastToken != "" {
		p.sharedUntil = p.runtime.Elapsed() + timeouts.CapacitySharing
	}
	p.lastToken = token
}

// IsShared reports whether more than one token has recently used the pool.
func (p *Pool) IsShared() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.runtime.Elapsed() < p.sharedUntil
}

// CheckQueue returns nil if request may wait, and otherwise its refusal.
func (p *Pool) CheckQueue(request admission.Request) *pb.Error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.queue.CheckQueueSize(request)
	// The dispatcher is one task among many receivers. If they added requests faster than it removes expired ones, it
	// would admit none, and refuse each after its caller has left.
	isDispatcherLate := p.queue.HasOverdueRequest(request.Key, p.runtime.Elapsed()-2*timeouts.AdmissionCheckInterval)
	switch {
	case isDispatcherLate || errors.Is(err, admission.ErrWaitTooLong):
		return p.EarlyRefusal
	case err != nil:
		return p.Refusal
	}
	return nil
}

// Enqueue follows CheckQueue, and does not block. The dispatcher calls resume once.
func (p *Pool) Enqueue(request admission.Request, resume ResumeFunction) *admission.Waiter[ResumeFunction] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordTokenLocked(request.Token)
	waiter := p.queue.Enqueue(p.runtime.Elapsed(), request, resume)
	if hadWaiters := p.hasWaiters.Swap(true); !hadWaiters || p.queue.CanAdmit() {
		p.limiter.wakeDispatcher.Notify()
	}
	return waiter
}

// WaitForGrant follows CheckQueue, and blocks until request is admitted, it expires, or ctx ends.
func (p *Pool) WaitForGrant(ctx context.Context, request admission.Request) (Grant, error) {
	result := sched.NewFuture[Grant](p.runtime)
	waiter := p.Enqueue(request, func(admitted Grant, _ time.Duration, _ *pb.Error) { result.Set(admitted, nil) })
	admitted, err := result.Wait(ctx, sched.NoTimeout)
	if err != nil && !p.removeWaiter(waiter) {
		// The request is in the dispatcher's current round.
		admitted, err = result.Wait(context.Background(), sched.NoTimeout)
	}
	if err == nil && !admitted.IsHeld() {
		err = p.Refusal
	}
	return admitted, err
}

// Acquire blocks until request is admitted. It takes the request's timeout from ctx.
func (p *Pool) Acquire(ctx context.Context, request admission.Request) (Grant, error) {
	if admitted, isAdmitted := p.TryAcquire(request.Key, request.Cost); isAdmitted {
		return admitted, nil
	}
	request.Timeout = timeouts.MaxRequest
	if remainingTime, hasTimeout := sched.GetRemainingTime(ctx, p.runtime); hasTimeout {
		request.Timeout = remainingTime
	}
	if refusal := p.CheckQueue(request); refusal != nil {
		return Grant{}, refusal
	}
	return p.WaitForGrant(ctx, request)
}

func (p *Pool) removeWaiter(waiter *admission.Waiter[ResumeFunction]) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.Remove(waiter)
}

// GetHeldCost returns the capacity that admitted requests hold.
func (p *Pool) GetHeldCost() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.GetHeldCost()
}

// CountWaiters returns the number of waiting requests.
func (p *Pool) CountWaiters() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.queue.CountWaiters()
}

// PauseUntil delays the pool's next round until each of events is reported, but for at most
// timeouts.AdmissionCheckInterval. The dispatcher serves the other pools meanwhile.
func (p *Pool) PauseUntil(events Events) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.awaitedEvents.Store(uint32(events))
	p.pauseEndTime = p.runtime.Elapsed() + timeouts.AdmissionCheckInterval
}

// ReportEvent ends the wait of PauseUntil for event.
func (p *Pool) ReportEvent(event Events) {
	if Events(p.awaitedEvents.Load())&event == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.awaitedEvents.And(uint32(^event))
	p.wakeDispatcherLocked()
}

// wakeDispatcherLocked follows a change after which a waiting request may be admitted.
func (p *Pool) wakeDispatcherLocked() {
	if p.hasWaiters.Load() && p.awaitedEvents.Load() == 0 {
		p.limiter.wakeDispatcher.Notify()
	}
}

// dispatchRound returns 0 unless the pool is paused.
func (p *Pool) dispatchRound() (pauseEndTime time.Duration) {
	round, pauseEndTime := p.dequeueRound()
	for _, waiter := range round {
		var err *pb.Error
		if !waiter.Grant.IsHeld() {
			err = cmp.Or(backend.ConvertError(waiter.Cause), p.Refusal)
		}
		waiter.Value(Grant{waiter.Grant, p}, waiter.WaitTime, err)
	}
	if len(round) > 0 {
		p.limiter.options.FinishRound(p)
		p.limiter.wakeDispatcher.Notify()
	}
	return pauseEndTime
}

func (p *Pool) dequeueRound() (round []*admission.Waiter[ResumeFunction], pauseEndTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.runtime.Elapsed()
	if p.awaitedEvents.Load() != 0 && now < p.pauseEndTime {
		return nil, p.pauseEndTime
	}
	p.awaitedEvents.Store(0)
	for len(round) < MaxRoundLength {
		waiter := p.queue.Dequeue(now)
		if waiter == nil {
			break
		}
		round = append(round, waiter)
	}
	p.hasWaiters.Store(p.queue.CountWaiters() > 0)
	return round, 0
}

// reclaimStalledMemory reclaims everything that a stalled client holds while another client waits for it.
// A busy client also pauses, so it gets half of the time that the most urgent waiting request has left.
func (p *Pool) reclaimStalledMemory() {
	p.mutex.Lock()
	groups := p.queue.GetBlockingGroups()
	remainingTime := p.queue.GetNextExpiry() - p.runtime.Elapsed()
	p.mutex.Unlock()
	timeout := min(max(remainingTime/2, timeouts.MinContendedClientStall), timeouts.MaxContendedClientStall)
	for _, group := range groups {
		if holder, isHolder := group.(MemoryHolder); isHolder {
			holder.ReclaimMemory(timeout)
		}
	}
}

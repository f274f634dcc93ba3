package server

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// waiterCheckInterval is the period of the checks for expired requests and stalled clients.
	waiterCheckInterval = 50 * time.Millisecond
	// These bound the timeout that replaces Options.StallTimeout while others wait for a client's memory.
	minContendedStallTimeout = 500 * time.Millisecond
	maxContendedStallTimeout = 2 * time.Second
	// maxRoundLength bounds the requests that a limiter dequeues at once.
	maxRoundLength = 64
	// A limiter is shared for sharingDuration after requests of two tokens have followed each other.
	sharingDuration = 2 * time.Second
	// retryAfterMs is the retry hint of a refusal. A refusal means that the backlog is seconds long, so an
	// earlier retry would only add load.
	retryAfterMs = 1000
	// earlyRetryAfterMs replaces it after admission.ErrWaitTooLong. The caller then has all of its timeout left,
	// and even one with a timeout of 2 s would retry, which doubles the excess load.
	earlyRetryAfterMs = 2 * retryAfterMs
)

// resumeFunction receives the result of a wait, and must not block. admitted holds nothing if err is set.
type resumeFunction func(admitted grant, waitTime time.Duration, err *pb.Error)

// limiter adds a mutex, the clock and a dispatcher to an admission.Queue. The dispatcher is a goroutine that
// exists only while requests wait, and makes all calls of their resumeFunctions.
type limiter struct {
	// refusal is the error of a request that expires or finds the backlog full, and earlyRefusal that of one
	// that is predicted to expire.
	refusal, earlyRefusal *pb.Error
	// finishRound runs on the dispatcher after each series of resumeFunctions.
	finishRound    func()
	wakeDispatcher chan struct{}

	mutex         sync.Mutex // guards the fields below
	queue         *admission.Queue[resumeFunction]
	hasDispatcher bool
	lastToken     string
	sharedUntil   time.Duration
}

// grant is capacity of a limiter. The zero value holds nothing.
type grant struct {
	admission.Grant
	limiter *limiter
}

// newLimiter returns a limiter whose refusals name resource.
func newLimiter(resource string, capacity, maxBacklogSize int) *limiter {
	refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the node is overloaded: no capacity for %s", resource)
	refusal.RetryAfterMs = retryAfterMs
	earlyRefusal := refusal.CloneVT()
	earlyRefusal.RetryAfterMs = earlyRetryAfterMs
	return &limiter{
		refusal:        refusal,
		earlyRefusal:   earlyRefusal,
		finishRound:    func() {},
		wakeDispatcher: make(chan struct{}, 1),
		queue:          admission.NewQueue[resumeFunction](capacity, maxBacklogSize),
	}
}

func (l *limiter) tryAcquire(key admission.Key, cost int) (_ grant, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordTokenLocked(key.Token)
	admitted, isAdmitted := l.queue.TryAcquire(key, cost)
	return grant{admitted, l}, isAdmitted
}

func (l *limiter) recordTokenLocked(token string) {
	if token != l.lastToken && l.lastToken != "" {
		l.sharedUntil = time.Since(clockOrigin) + sharingDuration
	}
	l.lastToken = token
}

func (l *limiter) isShared() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(clockOrigin) < l.sharedUntil
}

// checkBacklog returns nil if request may be enqueued, and otherwise its refusal.
func (l *limiter) checkBacklog(request admission.Request) *pb.Error {
	l.mutex.Lock()
	err := l.queue.CheckBacklog(request)
	// The dispatcher is one goroutine among many receivers. If they added requests faster than it removes expired ones,
	// it would admit none, and refuse each after its caller has left.
	if l.queue.HasOverdueRequest(request.Key, time.Since(clockOrigin)-2*waiterCheckInterval) {
		err = admission.ErrWaitTooLong
	}
	l.mutex.Unlock()
	switch {
	case err == nil:
		return nil
	case errors.Is(err, admission.ErrWaitTooLong):
		return l.earlyRefusal
	default:
		return l.refusal
	}
}

// enqueue follows checkBacklog. The dispatcher calls resume once.
func (l *limiter) enqueue(request admission.Request, resume resumeFunction) *admission.Waiter[resumeFunction] {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordTokenLocked(request.Token)
	if !l.hasDispatcher {
		l.hasDispatcher = true
		go l.runDispatcher()
	}
	waiter := l.queue.Enqueue(time.Since(clockOrigin), request, resume)
	if l.queue.CanAdmit() {
		signal(l.wakeDispatcher)
	}
	return waiter
}

// acquire blocks until request is admitted. It takes the request's timeout from ctx.
func (l *limiter) acquire(ctx context.Context, request admission.Request) (grant, error) {
	admitted, isAdmitted := l.tryAcquire(request.Key, request.Cost)
	if isAdmitted {
		return admitted, nil
	}
	request.Timeout = maxRequestTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		request.Timeout = time.Until(deadline)
	}
	if refusal := l.checkBacklog(request); refusal != nil {
		return grant{}, refusal
	}
	result := make(chan grant, 1)
	waiter := l.enqueue(request, func(admitted grant, _ time.Duration, _ *pb.Error) { result <- admitted })
	select {
	case admitted = <-result:
	case <-ctx.Done():
		if l.removeWaiter(waiter) {
			return grant{}, ctx.Err()
		}
		admitted = <-result
	}
	if !admitted.IsHeld() {
		return grant{}, l.refusal
	}
	return admitted, nil
}

func (l *limiter) removeWaiter(waiter *admission.Waiter[resumeFunction]) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queue.Remove(waiter)
}

// refuseWaiters answers the requests that wait in the group of g with err.
func (g *grant) refuseWaiters(err *pb.Error) {
	g.limiter.mutex.Lock()
	defer g.limiter.mutex.Unlock()
	g.limiter.queue.ExpireGroup(g.Grant, err)
}

// moveToGroup charges g, which is held, to another admission.Key.Group of its token.
func (g *grant) moveToGroup(group any) {
	g.limiter.mutex.Lock()
	defer g.limiter.mutex.Unlock()
	g.moveToGroupLocked(group)
}

// tryMoveToGroup is moveToGroup, unless group has exhausted its part of the capacity.
func (g *grant) tryMoveToGroup(group any) (isMoved bool) {
	g.limiter.mutex.Lock()
	defer g.limiter.mutex.Unlock()
	if !g.limiter.queue.CanMove(g.Grant, group) {
		return false
	}
	g.moveToGroupLocked(group)
	return true
}

func (g *grant) moveToGroupLocked(group any) {
	g.Grant = g.limiter.queue.Move(g.Grant, group)
	if g.limiter.hasDispatcher {
		signal(g.limiter.wakeDispatcher)
	}
}

// release resets g, so a second call does nothing.
func (g *grant) release() {
	if !g.IsHeld() {
		return
	}
	l := g.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.Release(g.Grant)
	*g = grant{}
	if l.hasDispatcher {
		signal(l.wakeDispatcher)
	}
}

func (l *limiter) runDispatcher() {
	ticker := time.NewTicker(waiterCheckInterval)
	defer ticker.Stop()
	for {
		round, isFinished := l.dequeueRound()
		if isFinished {
			return
		}
		for _, waiter := range round {
			var err *pb.Error
			if !waiter.Grant.IsHeld() {
				err = cmp.Or(backend.ConvertError(waiter.Cause), l.refusal)
			}
			waiter.Value(grant{waiter.Grant, l}, waiter.WaitTime, err)
		}
		if len(round) > 0 {
			l.finishRound()
			signal(l.wakeDispatcher)
		}
		select {
		case <-l.wakeDispatcher:
		case <-ticker.C:
			l.reclaimStalledMemory()
		}
	}
}

// dequeueRound ends the calling dispatcher, and returns true, if no request waits.
func (l *limiter) dequeueRound() (round []*admission.Waiter[resumeFunction], isFinished bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.CountWaiters() == 0 {
		l.hasDispatcher = false
		return nil, true
	}
	now := time.Since(clockOrigin)
	for len(round) < maxRoundLength {
		waiter := l.queue.Dequeue(now)
		if waiter == nil {
			break
		}
		round = append(round, waiter)
	}
	return round, false
}

// reclaimStalledMemory reclaims everything that a stalled client holds while another client waits for it.
// A busy client also pauses, so it gets half of the time that the most urgent waiting request has left.
func (l *limiter) reclaimStalledMemory() {
	l.mutex.Lock()
	groups := l.queue.GetBlockingGroups()
	remainingTime := l.queue.GetNextExpiry() - time.Since(clockOrigin)
	l.mutex.Unlock()
	timeout := min(max(remainingTime/2, minContendedStallTimeout), maxContendedStallTimeout)
	for _, group := range groups {
		if connection, isConnection := group.(*trackedConnection); isConnection {
			connection.reclaimMemory(timeout)
		}
	}
}

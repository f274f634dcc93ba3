package client

import (
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// Each new call earns tokensPerCall, up to maxSavedTokens. A retry after backpressure costs 1.
	tokensPerCall  = 0.1
	maxSavedTokens = 10
	// Every budgetInterval the tokens are raised to the grant, which is multiplied by grantFactor after
	// an interval without a refusal and otherwise divided by it.
	budgetInterval = 200 * time.Millisecond
	grantFactor    = 4
	maxGrant       = 1 << 16
	// sheddingIntervalCount intervals of overload with a growing backlog start shedding.
	sheddingIntervalCount = 5
)

// retryBudget limits the retries of calls that a node refused with backpressure. A retry after a leader
// change is free. journal/overload.md has the reasons.
type retryBudget struct {
	tokens, grant float64
	// waiting holds the queues whose next call needs a token, in arrival order.
	waiting         []*queue
	isTickScheduled bool
	// These count the events of the current interval. refusalCount includes overloadCount.
	refusalCount, overloadCount int
	// growthIntervalCount rises with each interval of overload that raises highestCallCount, and otherwise falls.
	highestCallCount    int
	growthIntervalCount int
}

func newRetryBudget() retryBudget { return retryBudget{tokens: maxSavedTokens, grant: 1} }

// isOverload reports whether a node refused a request, without effect, because it has too much work.
func isOverload(details *Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_UNAVAILABLE) && details.RetryAfterMs > 0
}

func isBackpressure(details *Error) bool {
	return hasCode(details, pb.ErrorCode_ERROR_CODE_BUFFER_FULL) || isOverload(details)
}

// isShedding reports whether a call that is refused for overload fails instead of waiting.
func (b *retryBudget) isShedding() bool { return b.growthIntervalCount >= sheddingIntervalCount }

func (b *retryBudget) addCall() {
	if b.tokens < maxSavedTokens {
		b.tokens += tokensPerCall
	}
}

func (b *retryBudget) addRefusal(details *Error) {
	b.refusalCount++
	b.tokens = min(b.tokens, maxSavedTokens)
	if isOverload(details) {
		b.overloadCount++
	}
}

func (b *retryBudget) addWaiter(q *queue) { q.isThrottled, b.waiting = true, append(b.waiting, q) }

// takeToken returns true, or adds q to the waiting queues.
func (b *retryBudget) takeToken(q *queue) bool {
	if b.tokens < 1 {
		b.addWaiter(q)
		return false
	}
	b.tokens--
	return true
}

// addSuccess refunds a retry after overload, so that the backlog of a burst or a failover drains at full speed.
func (b *retryBudget) addSuccess(call *call) {
	if call.lastError != nil && isOverload(call.lastError) {
		b.tokens++
	}
}

// endInterval takes the number of incomplete calls.
func (b *retryBudget) endInterval(callCount int, mayShed bool) {
	if b.refusalCount > 0 {
		b.grant = max(b.grant/grantFactor, 1)
	} else {
		b.grant = min(b.grant*grantFactor, maxGrant)
	}
	b.tokens = max(b.tokens, b.grant)
	// A caller with bounded concurrency never sheds.
	switch {
	case mayShed && b.overloadCount > 0 && callCount > b.highestCallCount:
		b.growthIntervalCount++
	case !b.isShedding():
		b.growthIntervalCount = max(b.growthIntervalCount-1, 0)
	case b.overloadCount == 0:
		b.growthIntervalCount = 0
	}
	b.highestCallCount = max(b.highestCallCount, callCount)
	b.refusalCount, b.overloadCount = 0, 0
}

// mayRetryLocked charges the retry of call, which backpressure refused. After false, q is resumed by the
// budget or by the call's deadline.
func (c *Client) mayRetryLocked(q *queue, call *call, now time.Time) bool {
	if !call.isOutcomeUnknown && call.deadline.Sub(now) < minAttemptDuration {
		return false
	}
	if !c.budget.takeToken(q) {
		c.scheduleBudgetTickLocked()
		return false
	}
	call.needsRetryToken, c.pending.dueTimes[call.slot] = false, time.Time{}
	return true
}

func (c *Client) scheduleBudgetTickLocked() {
	if !c.budget.isTickScheduled {
		c.budget.isTickScheduled = true
		c.runAfter(budgetInterval, c.tickBudgetLocked)
	}
}

func (c *Client) tickBudgetLocked() {
	b := &c.budget
	if b.isShedding() && c.updateFiltersLocked() {
		b.overloadCount++
	}
	b.endInterval(c.pending.getCount(), !c.options.WaitOnOverload)
	if len(b.waiting) == 0 && !b.isShedding() {
		*b = retryBudget{tokens: min(b.tokens, maxSavedTokens), grant: 1}
		return
	}
	if b.isShedding() {
		for _, q := range b.waiting {
			if isOverload(q.lastError) {
				c.shedLocked(q, q.lastError)
			}
		}
	}
	c.resumeThrottledLocked()
	c.runAfter(budgetInterval, c.tickBudgetLocked)
}

// resumeThrottledLocked spends the tokens on the waiting queues, so that no later retry overtakes them.
func (c *Client) resumeThrottledLocked() {
	for b := &c.budget; len(b.waiting) > 0 && b.tokens >= 1; {
		q := b.waiting[0]
		b.waiting[0], b.waiting = nil, b.waiting[1:]
		q.isThrottled = false
		c.advanceLocked(q)
	}
}

// handleBackpressureLocked retries or fails call, which a node has refused with reason.
func (c *Client) handleBackpressureLocked(call *call, reason *Error) {
	q := call.queue
	q.lastError = reason
	c.budget.addRefusal(reason)
	switch {
	case !call.isOutcomeUnknown && !isOverload(reason) && c.options.FailOnBufferFull:
		c.failLocked(call, newRequestError(reason))
	case !call.isOutcomeUnknown && isOverload(reason) && c.budget.isShedding():
		call.attempt.stream.filter.addRefusal(reason)
		q.startRecovery()
		c.shedLocked(q, reason)
	default:
		call.needsRetryToken = true
		if call.callback == nil || call.ctx.Done() == nil {
			c.pending.dueTimes[call.slot] = call.deadline // The sweep need not watch its context.
		}
		if len(c.budget.waiting) > 0 && !q.isSuspended() {
			c.budget.addWaiter(q) // This saves a timer, because the wait for a token is usually the longer one.
		}
		c.retryLocked(call, reason)
	}
}

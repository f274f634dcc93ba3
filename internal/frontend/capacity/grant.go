package capacity

import (
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Grant is capacity of a Pool. The zero value holds nothing.
type Grant struct {
	admission.Grant
	pool *Pool
}

// GetPool returns the pool of a grant that is held.
func (g *Grant) GetPool() *Pool { return g.pool }

// RefuseWaiters answers the requests that wait in the group of g with err.
func (g *Grant) RefuseWaiters(err *pb.Error) {
	g.pool.mutex.Lock()
	defer g.pool.mutex.Unlock()
	g.pool.queue.ExpireGroup(g.Grant, err)
}

// Shrink releases what g holds beyond cost, which is positive.
func (g *Grant) Shrink(cost int) {
	g.pool.mutex.Lock()
	defer g.pool.mutex.Unlock()
	g.Grant = g.pool.queue.Shrink(g.Grant, cost)
	g.pool.wakeDispatcherLocked()
}

// MoveToGroup charges g, which is held, to another admission.Key.Group of its token.
func (g *Grant) MoveToGroup(group any) {
	g.pool.mutex.Lock()
	defer g.pool.mutex.Unlock()
	g.moveToGroupLocked(group)
}

// TryMoveToGroup is MoveToGroup, unless group has exhausted its part of the capacity.
func (g *Grant) TryMoveToGroup(group any) (isMoved bool) {
	g.pool.mutex.Lock()
	defer g.pool.mutex.Unlock()
	if !g.pool.queue.CanMove(g.Grant, group) {
		return false
	}
	g.moveToGroupLocked(group)
	return true
}

func (g *Grant) moveToGroupLocked(group any) {
	g.Grant = g.pool.queue.Move(g.Grant, group)
	g.pool.wakeDispatcherLocked()
}

// ReleaseWrite is Release for a complete write that arrived with timeout. It returns Response.withholds_credit.
func (g *Grant) ReleaseWrite(client any, timeout time.Duration) (withholdsCredit bool) {
	if !g.IsHeld() {
		return false
	}
	p := g.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	withholdsCredit = p.queue.ShouldWithholdCredit(g.Grant, client,
		min(admission.Request{Timeout: timeout}.GetMaxWaitTime(), timeouts.MaxUncreditedWait),
		min(timeout/4, timeouts.CreditedWait))
	g.releaseLocked()
	return withholdsCredit
}

// Release resets g, so a second call does nothing.
func (g *Grant) Release() {
	if !g.IsHeld() {
		return
	}
	p := g.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	g.releaseLocked()
}

func (g *Grant) releaseLocked() {
	g.pool.queue.Release(g.Grant)
	g.pool.wakeDispatcherLocked()
	*g = Grant{}
}

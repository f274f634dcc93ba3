package sched

import (
	"container/list"
	"context"
	"sync"
)

// FairSemaphore is a counting semaphore that serves its waiters round-robin by owner, and those of one owner in arrival
// order. So the backlog of one owner does not delay another.
type FairSemaphore struct {
	runtime                 Runtime
	capacity, ownerCapacity int

	mutex     sync.Mutex // guards the fields below
	usedCount int
	// owners has those that hold or await a unit.
	owners map[string]*semaphoreOwner
	// readyOwners has those that await a unit and hold fewer than ownerCapacity. The front is next.
	readyOwners list.List
}

type semaphoreOwner struct {
	name         string
	usedCount    int
	waiters      list.List
	readyElement *list.Element
}

// NewFairSemaphore returns a FairSemaphore with capacity units, of which one owner can hold ownerCapacity.
func NewFairSemaphore(runtime Runtime, capacity, ownerCapacity int) *FairSemaphore {
	return &FairSemaphore{
		runtime: runtime, capacity: capacity, ownerCapacity: ownerCapacity, owners: map[string]*semaphoreOwner{},
	}
}

// TryAcquire takes a unit if Acquire would not block, and reports whether it did.
func (s *FairSemaphore) TryAcquire(ownerName string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.getOwnerLocked(ownerName)
	isAvailable := s.usedCount < s.capacity && owner.usedCount < s.ownerCapacity
	if isAvailable {
		s.usedCount++
		owner.usedCount++
	}
	s.updateOwnerLocked(owner)
	return isAvailable
}

// Acquire blocks until a unit is available to ownerName or ctx is canceled.
func (s *FairSemaphore) Acquire(ctx context.Context, ownerName string) error {
	waiter := &semaphoreWaiter{signal: s.runtime.NewSignal()}
	s.mutex.Lock()
	owner := s.getOwnerLocked(ownerName)
	element := owner.waiters.PushBack(waiter)
	s.updateOwnerLocked(owner)
	s.grantLocked()
	s.mutex.Unlock()
	waiter.signal.Wait(ctx, NoTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if waiter.isGranted {
		return nil
	}
	owner.waiters.Remove(element)
	s.updateOwnerLocked(owner)
	return ctx.Err()
}

// Release returns a unit that ownerName holds.
func (s *FairSemaphore) Release(ownerName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := s.owners[ownerName]
	s.usedCount--
	owner.usedCount--
	s.updateOwnerLocked(owner)
	s.grantLocked()
}

func (s *FairSemaphore) getOwnerLocked(name string) *semaphoreOwner {
	if s.owners[name] == nil {
		s.owners[name] = &semaphoreOwner{name: name}
	}
	return s.owners[name]
}

// updateOwnerLocked restores the invariants of s.owners and s.readyOwners after a change of owner.
func (s *FairSemaphore) updateOwnerLocked(owner *semaphoreOwner) {
	isReady := owner.waiters.Len() > 0 && owner.usedCount < s.ownerCapacity
	if isReady && owner.readyElement == nil {
		owner.readyElement = s.readyOwners.PushBack(owner)
	} else if !isReady && owner.readyElement != nil {
		s.readyOwners.Remove(owner.readyElement)
		owner.readyElement = nil
	}
	if owner.usedCount == 0 && owner.waiters.Len() == 0 {
		delete(s.owners, owner.name)
	}
}

func (s *FairSemaphore) grantLocked() {
	for s.usedCount < s.capacity && s.readyOwners.Len() > 0 {
		owner := s.readyOwners.Front().Value.(*semaphoreOwner)
		waiter := owner.waiters.Remove(owner.waiters.Front()).(*semaphoreWaiter)
		s.usedCount++
		owner.usedCount++
		s.readyOwners.MoveToBack(owner.readyElement)
		s.updateOwnerLocked(owner)
		waiter.isGranted = true
		waiter.signal.Notify()
	}
}

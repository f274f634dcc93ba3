package backend

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// Leaderships holds the hash ranges that a node leads. The event loop writes it, and the request pipeline reads it.
type Leaderships struct {
	hasGained   sched.Signal
	changeQueue atomic.Pointer[ResultQueue]

	mutex      sync.Mutex // guards lastHashes, whose key is a partition's first hash
	lastHashes map[uint64]uint64
}

// NewLeaderships returns an empty set.
func NewLeaderships(runtime sched.Runtime) *Leaderships {
	return &Leaderships{hasGained: runtime.NewSignal(), lastHashes: map[uint64]uint64{}}
}

// SetLeading records whether the node leads the partition from firstHash to lastHash, inclusive. It does not block.
func (l *Leaderships) SetLeading(firstHash, lastHash uint64, isLeading bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !isLeading {
		delete(l.lastHashes, firstHash)
		return
	}
	l.lastHashes[firstHash] = lastHash
	l.hasGained.Notify()
}

// SetChangeQueue precedes the first request with push_credit. The leaders publish the events of package session there.
func (l *Leaderships) SetChangeQueue(queue *ResultQueue) { l.changeQueue.Store(queue) }

// GetChangeQueue returns the argument of SetChangeQueue.
func (l *Leaderships) GetChangeQueue() *ResultQueue { return l.changeQueue.Load() }

// IsLeading reports whether the node leads the partition that contains hash.
func (l *Leaderships) IsLeading(hash uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for firstHash, lastHash := range l.lastHashes {
		if hash >= firstHash && hash <= lastHash {
			return true
		}
	}
	return false
}

// WaitForGain returns after the node has gained a leadership, after timeout, or when ctx ends. One task may call it.
func (l *Leaderships) WaitForGain(ctx context.Context, timeout time.Duration) {
	l.hasGained.Wait(ctx, timeout)
}

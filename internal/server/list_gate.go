package server

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// maxListDelay bounds the wait of a list for its turn.
	maxListDelay = 2 * time.Second
	// maxWaitingListCount bounds the waiting lists of one token.
	maxWaitingListCount = 4096
)

// listGate bounds the lists that run at once, because each scans the unflushed sessions of a partition.
// Waiting lists take turns by token, and within a token by connection.
type listGate struct {
	// mutex guards the fields below.
	mutex     sync.Mutex
	freeCount int
	root      turnQueue
}

// turnQueue is a tree that serves its children in rotation. A leaf is one waiting list.
type turnQueue struct {
	key         any
	parent      *turnQueue
	element     *list.Element
	children    map[any]*turnQueue
	order       list.List
	waiterCount int
}

// addLeaf returns a new leaf below the nodes of path, whose last key must be new.
func (q *turnQueue) addLeaf(path ...any) *turnQueue {
	q.waiterCount++
	if len(path) == 0 {
		return q
	}
	child := q.children[path[0]]
	if child == nil {
		if q.children == nil {
			q.children = map[any]*turnQueue{}
		}
		child = &turnQueue{key: path[0], parent: q}
		child.element = q.order.PushBack(child)
		q.children[child.key] = child
	}
	return child.addLeaf(path[1:]...)
}

// removeLeaf removes q, and ends the turn of each of its ancestors.
func (q *turnQueue) removeLeaf() {
	q.waiterCount--
	if q.parent == nil {
		return
	}
	if q.waiterCount == 0 {
		q.parent.order.Remove(q.element)
		delete(q.parent.children, q.key)
	} else {
		q.parent.order.MoveToBack(q.element)
	}
	q.parent.removeLeaf()
}

func (q *turnQueue) getNextLeaf() *turnQueue {
	for q.order.Len() > 0 {
		q = q.order.Front().Value.(*turnQueue)
	}
	return q
}

// enter waits for a turn. After nil the caller must call leave.
func (g *listGate) enter(ctx context.Context, token, connection any, timeout time.Duration) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.freeCount > 0 {
		g.freeCount--
		return nil
	}
	if waiting := g.root.children[token]; waiting != nil && waiting.waiterCount >= maxWaitingListCount {
		return newOverloadError("waiting lists", maxWaitingListCount)
	}
	turn := make(chan struct{})
	leaf := g.root.addLeaf(token, connection, turn)
	g.mutex.Unlock()
	select {
	case <-turn:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	g.mutex.Lock()
	if leaf.waiterCount == 0 {
		return nil
	}
	leaf.removeLeaf()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return newOverloadError("milliseconds of waiting for other lists", int(timeout.Milliseconds()))
}

func (g *listGate) leave() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.root.waiterCount == 0 {
		g.freeCount++
		return
	}
	leaf := g.root.getNextLeaf()
	leaf.removeLeaf()
	close(leaf.key.(chan struct{}))
}

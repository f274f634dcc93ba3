package shard

import (
	"sync"

	"github.com/qcommit/qcommit/internal/replication"
)

// handoverQueue holds the callbacks that load the children of splits on other shards than their parents'. Unlike a
// Queue, it is emptied before a callback of Set.Post and after the last iteration too, so that those see every replica
// that the log has.
type handoverQueue struct {
	// outgoing is from this loop's splits, and belongs to it.
	outgoing []handover

	mutex     sync.Mutex // guards callbacks
	callbacks []func(*replication.GroupSet)
}

type handover struct {
	target   *Loop
	callback func(*replication.GroupSet)
}

// RunOnShard implements replication.Host.
func (l *Loop) RunOnShard(shardIndex int, callback func(*replication.GroupSet)) {
	if target := l.set.loops[shardIndex]; target != l {
		l.handovers.outgoing = append(l.handovers.outgoing, handover{target, callback})
	} else {
		callback(l.groups)
	}
}

// finishIteration publishes the results first. A subscriber must see the last changes of a parent before any of its
// child.
func (l *Loop) finishIteration() {
	l.application.FinishIteration()
	for _, outgoing := range l.handovers.outgoing {
		queue := &outgoing.target.handovers
		queue.mutex.Lock()
		queue.callbacks = append(queue.callbacks, outgoing.callback)
		queue.mutex.Unlock()
		outgoing.target.signal.Notify()
	}
	l.handovers.outgoing = nil
}

// completeHandovers requires that no loop runs.
func (s *Set) completeHandovers() {
	for _, l := range s.loops {
		if len(l.handovers.outgoing) > 0 {
			l.finishIteration()
		}
	}
	for _, l := range s.loops {
		l.runHandovers()
	}
}

func (l *Loop) runHandovers() {
	l.handovers.mutex.Lock()
	callbacks := l.handovers.callbacks
	l.handovers.callbacks = nil
	l.handovers.mutex.Unlock()
	for _, callback := range callbacks {
		callback(l.groups)
	}
}

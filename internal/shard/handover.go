package shard

import (
	"sync"

	"github.com/qcommit/qcommit/internal/replication"
)

// handoverQueue holds the callbacks that load the children of other shards' splits. Unlike a Queue, it is emptied
// before a callback of Set.Post and after the last iteration too, so that those see every replica that the log has.
type handoverQueue struct {
	mutex     sync.Mutex // guards callbacks
	callbacks []func(*replication.GroupSet)
}

// RunOnShard implements replication.Host.
func (l *Loop) RunOnShard(shardIndex int, callback func(*replication.GroupSet)) {
	target := l.set.loops[shardIndex]
	if target == l {
		callback(l.groups)
		return
	}
	target.handovers.mutex.Lock()
	target.handovers.callbacks = append(target.handovers.callbacks, callback)
	target.handovers.mutex.Unlock()
	target.signal.Notify()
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

package clustersettings

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Current holds the settings that apply on one node. It is safe for concurrent use.
type Current struct {
	provisional Values
	record      atomic.Pointer[pb.ClusterSettings]

	mutex    sync.Mutex // guards watchers
	watchers []watcher
}

type watcher struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// NewCurrent returns the settings of a node that has not received the cluster's. Until it does, its flags
// apply only where they are safer than the defaults, so no session expires.
func NewCurrent(flags Values) *Current {
	return &Current{provisional: ChooseSafest(flags, GetDefaults())}
}

// Get returns the values that apply now. It takes no lock.
func (c *Current) Get() Values {
	if record := c.record.Load(); record != nil {
		return FromProto(record)
	}
	return c.provisional
}

// GetRecord returns the argument of the last Set, or nil. The caller must not modify it.
func (c *Current) GetRecord() *pb.ClusterSettings { return c.record.Load() }

// Set applies record, and cancels the contexts that Watch has returned.
func (c *Current) Set(record *pb.ClusterSettings) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.record.Store(record)
	for _, w := range c.watchers {
		w.cancel()
	}
	c.watchers = nil
}

// Watch returns the current values, and a child of parent that the next Set cancels.
func (c *Current) Watch(parent context.Context) (context.Context, Values) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.watchers = slices.DeleteFunc(c.watchers, func(w watcher) bool { return w.ctx.Err() != nil })
	ctx, cancel := context.WithCancel(parent)
	c.watchers = append(c.watchers, watcher{ctx: ctx, cancel: cancel})
	return ctx, c.Get()
}

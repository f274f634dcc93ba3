// Package routing selects the partition map that a node gives to a client, and announces its changes.
//
// Gateways bound the connections in a large cluster. A client gets a partition map that names a few nodes, and those
// forward every request of its connections, over connections that all their clients share.
package routing

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Options configure a Directory. All except Mode and CoreCount are required.
type Options struct {
	Runtime sched.Runtime
	Mode    Mode
	// GetRoutes returns the node's partition map, which is nil or empty before initialization.
	GetRoutes   func() *pb.Routes
	Leaderships *backend.Leaderships
	CoreCount   int
}

// Directory tells clients which node to use for each partition.
type Directory struct {
	options Options
	layout  atomic.Pointer[gatewayLayout]

	mutex    sync.Mutex // guards watchers, whose elements are *Watcher
	watchers list.List
}

// gatewayLayout caches what follows from the node count of routes.
type gatewayLayout struct {
	routes      *pb.Routes
	sectorCount int
}

// NewDirectory returns a Directory that answers route watches while a task is in Run.
func NewDirectory(options Options) *Directory {
	d := &Directory{options: options}
	d.layout.Store(&gatewayLayout{})
	return d
}

func (d *Directory) getLayout() *gatewayLayout {
	layout := d.layout.Load()
	if routes := d.options.GetRoutes(); routes != layout.routes {
		layout = &gatewayLayout{routes, getSectorCount(d.options.Mode, routes.CountNodes())}
		d.layout.Store(layout)
	}
	return layout
}

// UsesGateways reports whether the client with seed reaches the leaders through gateways.
func (d *Directory) UsesGateways(seed uint32) bool { return seed != 0 && d.getLayout().sectorCount > 0 }

// SelectRoutes returns the partition map for the client with seed.
func (d *Directory) SelectRoutes(seed uint32) *pb.Routes {
	layout := d.getLayout()
	if seed == 0 || layout.sectorCount == 0 {
		return layout.routes
	}
	return newGatewayRoutes(layout, seed)
}

// Run answers the route watches of all streams until ctx ends. docs/sdk-rules.md describes how clients use them.
func (d *Directory) Run(ctx context.Context) {
	for ctx.Err() == nil {
		d.answerAllWatchers()
		d.options.Leaderships.WaitForGain(ctx, timeouts.RouteWatchInterval)
	}
}

// answerAllWatchers uses every core, because after an election each connection needs a system call, and its client
// waits for that.
func (d *Directory) answerAllWatchers() {
	d.mutex.Lock()
	watchers := make([]*Watcher, 0, d.watchers.Len())
	for element := d.watchers.Front(); element != nil; element = element.Next() {
		watchers = append(watchers, element.Value.(*Watcher))
	}
	d.mutex.Unlock()
	tasks := sched.NewGroup(d.options.Runtime, 0)
	for chunk := range slices.Chunk(watchers, len(watchers)/max(d.options.CoreCount, 1)+1) {
		tasks.Go(func() error {
			for _, watcher := range chunk {
				watcher.AnswerWatches()
			}
			return nil
		})
	}
	_ = tasks.Wait() // No task fails.
}

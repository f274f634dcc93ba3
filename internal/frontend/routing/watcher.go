package routing

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// MaxWatchCount bounds the watches of one stream. The node ignores further ones. A gateway's sector has 250
// partitions in a cluster of 1,000 nodes with 4 each.
const MaxWatchCount = 1024

// routeWatch is a route as a client knows it.
type routeWatch struct {
	lastHash      uint64
	addressHashes []uint64
	hasGateways   bool
}

// Client describes the stream of a Watcher.
type Client struct {
	// SendRoutes queues the answers to watches, and does not block.
	SendRoutes func([]*pb.Route)
	// Forwarder is nil unless this node is the client's gateway.
	Forwarder   *router.Router
	GatewaySeed uint32
}

// Watcher holds the unanswered route watches of one stream.
type Watcher struct {
	directory *Directory
	client    Client

	mutex sync.Mutex // guards the fields below; acquired before Directory.mutex
	// watches has a route's first hash as its key.
	watches map[uint64]routeWatch
	// element is in Directory.watchers from the first watch until Close.
	element  *list.Element
	isClosed bool
}

// NewWatcher returns a Watcher without watches. The caller must call Close.
func (d *Directory) NewWatcher(client Client) *Watcher { return &Watcher{directory: d, client: client} }

// Close discards the watches, and ignores later ones.
func (w *Watcher) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.element != nil {
		w.directory.mutex.Lock()
		w.directory.watchers.Remove(w.element)
		w.directory.mutex.Unlock()
	}
	w.watches, w.element, w.isClosed = nil, nil, true
}

// AddWatch records a route as the client knows it. It does not retain route.
func (w *Watcher) AddWatch(route *pb.Route, hasGateways bool) {
	watch := routeWatch{lastHash: route.LastHash, hasGateways: hasGateways && w.client.Forwarder != nil}
	for _, address := range route.Addresses {
		watch.addressHashes = append(watch.addressHashes, xxhash.Sum64String(address))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return
	}
	if w.element == nil {
		w.directory.mutex.Lock()
		w.watches, w.element = map[uint64]routeWatch{}, w.directory.watchers.PushBack(w)
		w.directory.mutex.Unlock()
	}
	if len(w.watches) < MaxWatchCount {
		w.watches[route.FirstHash] = watch
	}
}

// AnswerWatches sends one batch for all watches that have an answer, and removes them.
func (w *Watcher) AnswerWatches() {
	var announced []*pb.Route
	layout := w.directory.getLayout()
	selector := gatewaySelector{layout: layout, seed: w.client.GatewaySeed}
	w.mutex.Lock()
	maps.DeleteFunc(w.watches, func(firstHash uint64, watch routeWatch) bool {
		route := w.findAnswer(&selector, firstHash, watch)
		if route != nil {
			announced = append(announced, route)
		}
		return route != nil
	})
	w.mutex.Unlock()
	if len(announced) > 0 {
		slices.SortFunc(announced, func(a, b *pb.Route) int { return cmp.Compare(a.FirstHash, b.FirstHash) })
		w.client.SendRoutes(announced)
	}
}

// findAnswer returns nil while the node has nothing to tell.
func (w *Watcher) findAnswer(selector *gatewaySelector, firstHash uint64, watch routeWatch) *pb.Route {
	route := selector.layout.routes.FindRoute(firstHash)
	if route == nil {
		return nil
	}
	leaderships := w.directory.options.Leaderships
	addresses, isLeading := route.Addresses, leaderships.IsLeading(firstHash)
	if watch.hasGateways && selector.layout.sectorCount > 0 {
		gateways := selector.selectPartition(route)
		addresses = gateways.Addresses
		// A gateway that cannot reach the leader must not take its clients back from an alternative.
		isLeading = leaderships.IsLeading(gateways.FirstHash) && !w.client.Forwarder.IsFailing(firstHash)
	}
	hasNewAddress := slices.ContainsFunc(addresses, func(address string) bool {
		return !slices.Contains(watch.addressHashes, xxhash.Sum64String(address))
	})
	if !isLeading && !hasNewAddress && route.LastHash >= watch.lastHash {
		return nil
	}
	return &pb.Route{
		FirstHash: firstHash, LastHash: min(route.LastHash, watch.lastHash), Addresses: addresses,
		IsSenderLeading: isLeading,
	}
}

package server

import (
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxWatchCount bounds the watches of one connection. The node ignores further ones. A gateway's sector has 250
	// partitions in a cluster of 1,000 nodes with 4 each.
	maxWatchCount = 1024
	// maxWatchedRouteSize bounds the encoding of a watched route, and maxWatchedAddressCount its addresses.
	maxWatchedRouteSize    = 4 << 10
	maxWatchedAddressCount = 16
)

// Field numbers of sessions.proto.
const (
	batchWatchedRoutesField protowire.Number = 3
	routesRoutesField       protowire.Number = 1
	routesHasGatewaysField  protowire.Number = 2
)

// routeWatch is a route as a client knows it.
type routeWatch struct {
	lastHash      uint64
	addressHashes []uint64
	hasGateways   bool
}

// routeWatcher holds the unanswered watches of one stream.
type routeWatcher struct {
	stream *stream

	mutex   sync.Mutex // guards watches, whose key is a route's first hash
	watches map[uint64]routeWatch
}

// watchRoutes adds the watches of an encoded Routes, and answers those that it already can. It decodes one route at a
// time, so its memory does not depend on the size of data.
func (s *stream) watchRoutes(data []byte) error {
	if s.watcher == nil {
		s.watcher = &routeWatcher{stream: s, watches: map[uint64]routeWatch{}}
		s.server.announcer.addWatcher(s.ctx, s.watcher)
	}
	hasGateways := s.forwarder != nil && getBooleanField(data, routesHasGatewaysField)
	for field := range iterateFields(data) {
		if field.number > routesRoutesField {
			continue
		}
		var route pb.Route
		if field.number == 0 || len(field.value) > maxWatchedRouteSize || route.UnmarshalVTUnsafe(field.value) != nil ||
			len(route.Addresses) > maxWatchedAddressCount || route.FirstHash > route.LastHash {
			return backend.NewInvalidArgumentError(
				"watched_routes has an invalid route; "+
					"expected first_hash <= last_hash, at most %d addresses and %d bytes",
				maxWatchedAddressCount, maxWatchedRouteSize)
		}
		s.watcher.addWatch(&route, hasGateways)
	}
	s.watcher.answerWatches()
	return nil
}

func getBooleanField(data []byte, number protowire.Number) bool {
	var value uint64
	for field := range iterateFields(data) {
		if field.number == number {
			value, _ = protowire.ConsumeVarint(field.value)
		}
	}
	return value != 0
}

func (w *routeWatcher) addWatch(route *pb.Route, hasGateways bool) {
	watch := routeWatch{lastHash: route.LastHash, hasGateways: hasGateways}
	for _, address := range route.Addresses {
		watch.addressHashes = append(watch.addressHashes, xxhash.Sum64String(address))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.watches) < maxWatchCount {
		w.watches[route.FirstHash] = watch
	}
}

// answerWatches sends one batch for all watches that have an answer, and removes them.
func (w *routeWatcher) answerWatches() {
	var announced []*pb.Route
	layout := w.stream.server.gateway.getLayout()
	selector := gatewaySelector{layout: layout, seed: w.stream.gatewaySeed}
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
		w.stream.outbox.addAnnouncements(announced)
	}
}

// findAnswer returns nil while the node has nothing to tell.
func (w *routeWatcher) findAnswer(selector *gatewaySelector, firstHash uint64, watch routeWatch) *pb.Route {
	route := selector.layout.routes.FindRoute(firstHash)
	if route == nil {
		return nil
	}
	leaderships := w.stream.server.options.Leaderships
	addresses, isLeading := route.Addresses, leaderships.IsLeading(firstHash)
	if watch.hasGateways && selector.layout.sectorCount > 0 {
		gateways := selector.selectPartition(route)
		addresses = gateways.Addresses
		// A gateway that cannot reach the leader must not take its clients back from an alternative.
		isLeading = leaderships.IsLeading(gateways.FirstHash) && !w.stream.forwarder.IsFailing(firstHash)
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

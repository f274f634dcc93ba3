package router

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// discoveredAddressCount is how many discovered nodes a refresh may ask besides the endpoints.
const discoveredAddressCount = 3

// clusterIdentity is the cluster to which a client is bound. It is zero until a partition map has named one.
type clusterIdentity struct{ id, originID uint64 }

// isForeign is false for a map of Options.GetRoutes that names no cluster.
func (i clusterIdentity) isForeign(routes *pb.Routes) bool {
	return i.id != 0 && routes.GetClusterId() != 0 && routes.ClusterId != i.id
}

// mapRefresher fetches the partition map, and binds the client to its cluster.
type mapRefresher struct {
	dispatcher *dispatcher
	// cluster and hasGateways are those of the last partition map.
	cluster      clusterIdentity
	hasGateways  bool
	isRefreshing bool
	refreshTime  time.Duration
}

// refreshNow returns when the partition map is applied.
func (m *mapRefresher) refreshNow(ctx context.Context) error {
	d := m.dispatcher
	cluster := m.getCluster()
	routes, failure := d.dialer.fetchRoutes(ctx, cluster, nil)
	if failure != nil {
		return &requestError{details: failure, cause: ctx.Err()}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	m.recordRefreshLocked()
	m.applyMapLocked(routes, cluster)
	return nil
}

func (m *mapRefresher) getCluster() clusterIdentity {
	d := m.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return m.cluster
}

func (m *mapRefresher) recordRefreshLocked() {
	d := m.dispatcher
	m.refreshTime = d.runtime.Elapsed()
	d.runAfter(timeouts.MinMapRefreshInterval, m.retryUnroutedCallsLocked)
}

// refreshRoutesLocked starts a refresh unless one is running or ended within minInterval.
func (m *mapRefresher) refreshRoutesLocked(now time.Duration, minInterval time.Duration) {
	d := m.dispatcher
	if d.isClosed || m.isRefreshing || now-m.refreshTime < minInterval {
		return
	}
	m.isRefreshing = true
	var discovered []string
	for range discoveredAddressCount {
		if addresses := d.partitions[d.random.IntN(len(d.partitions))].addresses; len(addresses) > 0 {
			discovered = append(discovered, addresses[d.random.IntN(len(addresses))])
		}
	}
	d.startTask(func() {
		cluster := m.getCluster()
		routes, failure := d.dialer.fetchRoutes(d.lifetime, cluster, discovered)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		m.isRefreshing = false
		m.recordRefreshLocked()
		if failure == nil {
			m.applyMapLocked(routes, cluster)
		} else {
			m.handleRefreshFailureLocked(failure)
		}
	})
}

// applyMapLocked applies routes, which fetchRoutes has returned for checkedCluster.
func (m *mapRefresher) applyMapLocked(routes *pb.Routes, checkedCluster clusterIdentity) {
	d := m.dispatcher
	if m.cluster != checkedCluster && m.cluster.isForeign(routes) {
		return // A concurrent fetch has bound the client to another cluster.
	}
	m.hasGateways = routes.HasGateways
	var obsoleteStreams []*stream
	if m.cluster.isForeign(routes) {
		obsoleteStreams = slices.Clone(d.streams.ordered)
		d.streams.removeStreamsLocked(func(*stream) bool { return true })
		for _, target := range d.partitions {
			target.leader, target.sendAllowance = "", 0
			target.backoffID++
		}
	}
	if routes.ClusterId != 0 {
		m.cluster = clusterIdentity{routes.ClusterId, routes.OriginId}
	}
	d.applyRoutesLocked(routes.Routes...)
	for _, s := range obsoleteStreams {
		d.failStreamLocked(s, newUnavailableError("%s: the cluster was replaced by a restore", s.address))
	}
}

// retryUnroutedCallsLocked makes the calls that still have no route start another refresh.
func (m *mapRefresher) retryUnroutedCallsLocked() {
	d := m.dispatcher
	for _, target := range d.partitions {
		if target.leader == "" {
			d.resumeLocked(target, 0)
		}
	}
}

// handleRefreshFailureLocked informs the calls that have no route at all.
func (m *mapRefresher) handleRefreshFailureLocked(failure *pb.Error) {
	d := m.dispatcher
	for _, target := range d.partitions {
		if len(target.addresses) == 0 {
			target.lastError = failure
		}
	}
	if isAccessError(failure) {
		for _, call := range d.pending.filter(func(call *call) bool {
			return len(d.partitions.findPartition(call.hash).addresses) == 0
		}) {
			d.failLocked(call, NewRequestError(failure))
		}
	}
}

package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	minRefreshInterval = 200 * time.Millisecond
	// discoveredAddressCount is how many discovered nodes a refresh may ask besides the endpoints.
	discoveredAddressCount = 3
)

// clusterIdentity is the cluster to which a client is bound. It is zero until a partition map has named one.
type clusterIdentity struct{ id, originID uint64 }

// isForeign is false for the map of a node whose release does not name its cluster.
func (i clusterIdentity) isForeign(routes *pb.Routes) bool {
	return i.id != 0 && routes.GetClusterId() != 0 && routes.ClusterId != i.id
}

// Connect fetches the partition map, and fails within 3 s if no endpoint supplies it. It is
// optional: requests fetch the map themselves, and keep trying until their deadline.
func (c *Client) Connect(ctx context.Context) error {
	cluster := c.getCluster()
	routes, failure := c.dialer.fetchRoutes(ctx, cluster, nil)
	if failure != nil {
		return &requestError{details: failure, cause: ctx.Err()}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordRefreshLocked()
	c.applyMapLocked(routes, cluster)
	return nil
}

func (c *Client) getCluster() clusterIdentity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cluster
}

func (c *Client) recordRefreshLocked() {
	c.refreshTime = time.Now()
	c.runAfter(minRefreshInterval, c.retryUnroutedCallsLocked)
}

// refreshRoutesLocked starts a refresh unless one is running or ended within minInterval.
func (c *Client) refreshRoutesLocked(now time.Time, minInterval time.Duration) {
	if c.isClosed || c.isRefreshing || now.Sub(c.refreshTime) < minInterval {
		return
	}
	c.isRefreshing = true
	var discovered []string
	for range discoveredAddressCount {
		if addresses := c.partitions[rand.N(len(c.partitions))].addresses; len(addresses) > 0 {
			discovered = append(discovered, addresses[rand.N(len(addresses))])
		}
	}
	c.goroutines.Go(func() {
		cluster := c.getCluster()
		routes, failure := c.dialer.fetchRoutes(c.lifetime, cluster, discovered)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isRefreshing = false
		c.recordRefreshLocked()
		if failure == nil {
			c.applyMapLocked(routes, cluster)
		} else {
			c.handleRefreshFailureLocked(failure)
		}
	})
}

// applyMapLocked applies routes, which fetchRoutes has returned for checkedCluster.
func (c *Client) applyMapLocked(routes *pb.Routes, checkedCluster clusterIdentity) {
	if c.cluster != checkedCluster && c.cluster.isForeign(routes) {
		return // A concurrent fetch has bound the client to another cluster.
	}
	c.hasGateways = routes.HasGateways
	var obsoleteStreams []*stream
	if c.cluster.isForeign(routes) {
		obsoleteStreams = slices.Collect(maps.Values(c.streams))
		clear(c.streams)
		for _, target := range c.partitions {
			target.leader, target.sendAllowance = "", 0
			target.backoffID++
		}
	}
	if routes.ClusterId != 0 {
		c.cluster = clusterIdentity{routes.ClusterId, routes.OriginId}
	}
	c.applyRoutesLocked(routes.Routes...)
	for _, s := range obsoleteStreams {
		c.failStreamLocked(s, newUnavailableError("%s: the cluster was replaced by a restore", s.address))
	}
}

// retryUnroutedCallsLocked makes the calls that still have no route start another refresh.
func (c *Client) retryUnroutedCallsLocked() {
	for _, target := range c.partitions {
		if target.leader == "" {
			c.resumeLocked(target, 0)
		}
	}
}

// handleRefreshFailureLocked informs the calls that have no route at all.
func (c *Client) handleRefreshFailureLocked(failure *Error) {
	for _, target := range c.partitions {
		if len(target.addresses) == 0 {
			target.lastError = failure
		}
	}
	if isAccessError(failure) {
		for _, call := range c.pending.filter(func(call *call) bool {
			return len(c.partitions.findPartition(call.hash).addresses) == 0
		}) {
			c.failLocked(call, newRequestError(failure))
		}
	}
}

package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	minRefreshInterval = 200 * time.Millisecond
	// refreshHedgeDelay is how long a node has to return the routes before the next is asked too.
	refreshHedgeDelay = 100 * time.Millisecond
	refreshTimeout    = 3 * time.Second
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
	routes, failure := c.fetchRoutes(ctx, nil)
	if failure != nil {
		return &requestError{details: failure, cause: ctx.Err()}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordRefreshLocked()
	c.applyMapLocked(routes)
	return nil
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
		routes, failure := c.fetchRoutes(c.lifetime, discovered)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isRefreshing = false
		c.recordRefreshLocked()
		if failure == nil {
			c.applyMapLocked(routes)
		} else {
			c.handleRefreshFailureLocked(failure)
		}
	})
}

func (c *Client) applyMapLocked(routes *pb.Routes) {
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
			return len(c.findPartitionLocked(call.hash).addresses) == 0
		}) {
			c.failLocked(call, newRequestError(failure))
		}
	}
}

type routesResult struct {
	address string
	routes  *pb.Routes
	failure *Error
}

// fetchRoutes returns the first partition map of the client's cluster that an endpoint or a discovered node supplies.
// If there is none, it accepts a restore of that cluster at an endpoint.
func (c *Client) fetchRoutes(ctx context.Context, discovered []string) (*pb.Routes, *Error) {
	if c.options.GetRoutes != nil {
		return checkRoutes("the route source", c.options.GetRoutes())
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.options.Endpoints, discovered))))
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	results := make(chan routesResult, len(addresses))
	c.mutex.Lock()
	cluster := c.cluster
	c.mutex.Unlock()
	var messages []string
	var restoredRoutes *pb.Routes
	for startedCount := 0; len(messages) < len(addresses); {
		var hedge <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			startedCount++
			hedge = time.After(refreshHedgeDelay)
			go func() {
				routes, failure := c.requestRoutes(ctx, address)
				results <- routesResult{address, routes, failure}
			}()
		}
		select {
		case <-hedge:
		case result := <-results:
			if cluster.isForeign(result.routes) {
				result.failure = newUnavailableError("%s belongs to cluster %016x, expected %016x",
					result.address, result.routes.ClusterId, cluster.id)
				if result.routes.OriginId == cluster.originID && slices.Contains(c.options.Endpoints, result.address) {
					restoredRoutes = result.routes
				}
			}
			// A client that has a cluster continues after an access error, which may come from another cluster.
			if result.failure == nil || cluster.id == 0 && isAccessError(result.failure) {
				return result.routes, result.failure
			}
			messages = append(messages, result.failure.Message)
		}
	}
	if restoredRoutes != nil {
		return restoredRoutes, nil
	}
	const maxMessageCount = 5
	return nil, newUnavailableError("no endpoint returned the partition map: %s",
		strings.Join(messages[:min(len(messages), maxMessageCount)], "; "))
}

func (c *Client) requestRoutes(ctx context.Context, address string) (*pb.Routes, *Error) {
	routes, err := c.loadRoutes(ctx, address)
	if err != nil {
		return nil, convertConnectionError(address, err)
	}
	return checkRoutes(address, routes)
}

func checkRoutes(source string, routes *pb.Routes) (*pb.Routes, *Error) {
	if len(routes.GetRoutes()) == 0 {
		return nil, newUnavailableError("%s has no partitions: the node is starting, or `qcommit init` has not run",
			source)
	}
	return routes, nil
}

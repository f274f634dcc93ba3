package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// refreshHedgeDelay is how long a node has to return the routes before the next is asked too.
	refreshHedgeDelay = 100 * time.Millisecond
)

// dialer opens connections and fetches partition maps. It is constant while in use, and needs no mutex.
type dialer struct {
	// hello starts each connection of the framed protocol.
	hello     *pb.Hello
	tlsConfig *tls.Config
	endpoints []string
	getRoutes func() *pb.Routes
}

// connect returns a connection that closes when ctx ends. Only a node of the cluster with clusterID accepts it.
func (d *dialer) connect(ctx context.Context, key streamKey, clusterID uint64) (*connection, error) {
	hello := d.hello.CloneVT()
	hello.ClusterId, hello.Address = clusterID, key.address
	socket, err := d.dialNode(ctx, key.address, hello)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	established := &connection{socket: socket, startTime: time.Now()}
	established.reader = bufio.NewReaderSize(established, readBufferSizes[key.class])
	established.hasNewInput.Store(true)
	return established, nil
}

// loadRoutes returns the partition map of the node at address, whichever cluster it belongs to.
func (d *dialer) loadRoutes(ctx context.Context, address string) (*pb.Routes, error) {
	hello := d.hello.CloneVT()
	hello.RequestsRoutes = true
	socket, helloResponse, err := framing.Dial(ctx, address, d.tlsConfig, hello)
	if err != nil {
		return nil, err
	}
	socket.Close()
	return helloResponse.Routes, nil
}

type routesResult struct {
	address string
	routes  *pb.Routes
	failure *Error
}

// fetchRoutes returns the first partition map of cluster that an endpoint or a discovered node supplies.
// If there is none, it accepts a restore of that cluster at an endpoint.
func (d *dialer) fetchRoutes(ctx context.Context, cluster clusterIdentity, discovered []string) (*pb.Routes, *Error) {
	if d.getRoutes != nil {
		return checkRoutes("the route source", d.getRoutes())
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.endpoints, discovered))))
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan routesResult, len(addresses))
	var messages []string
	var restoredRoutes *pb.Routes
	for startedCount := 0; len(messages) < len(addresses); {
		var hedge <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			startedCount++
			hedge = time.After(refreshHedgeDelay)
			go func() {
				routes, failure := d.requestRoutes(ctx, address)
				results <- routesResult{address, routes, failure}
			}()
		}
		select {
		case <-hedge:
		case result := <-results:
			if cluster.isForeign(result.routes) {
				result.failure = newUnavailableError("%s belongs to cluster %016x, expected %016x",
					result.address, result.routes.ClusterId, cluster.id)
				if result.routes.OriginId == cluster.originID && slices.Contains(d.endpoints, result.address) {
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

func (d *dialer) requestRoutes(ctx context.Context, address string) (*pb.Routes, *Error) {
	routes, err := d.loadRoutes(ctx, address)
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

package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// readBufferSizes lets one system call receive a typical response of each class.
var readBufferSizes = [...]int{smallWrites: 2 << 10, largeWrites: 256, reads: 8 << 10}

// dialer opens connections and fetches partition maps. It is constant while in use, and needs no mutex.
type dialer struct {
	options *Options
	random  *rand.Rand
	// hello starts each connection.
	hello *pb.Hello
}

// connect returns a connection that only the node with key.address in the cluster with clusterID accepts.
func (d *dialer) connect(ctx context.Context, key streamKey, clusterID uint64) (Connection, error) {
	request := DialRequest{Address: key.address, Hello: d.hello.CloneVT(), ReadBufferSize: readBufferSizes[key.class]}
	request.Hello.ClusterId, request.Hello.Address = clusterID, key.address
	if d.options.GetRoutes != nil {
		return d.dialWithRelays(ctx, request)
	}
	connection, _, err := d.options.Transport.Dial(ctx, request)
	return connection, err
}

// fetchRoutes returns the first partition map of cluster that an endpoint or a discovered node supplies.
// If there is none, it accepts a restore of that cluster at an endpoint.
func (d *dialer) fetchRoutes(
	ctx context.Context, cluster clusterIdentity, discovered []string,
) (*pb.Routes, *pb.Error) {
	if d.options.GetRoutes != nil {
		return checkRoutes("the route source", d.options.GetRoutes())
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.options.Endpoints, discovered))))
	d.random.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	routes, failures := make([]*pb.Routes, len(addresses)), make([]*pb.Error, len(addresses))
	if index := sched.RunHedged(ctx, d.options.Runtime, len(addresses), timeouts.MapHedgeDelay,
		func(ctx context.Context, index int) bool {
			routes[index], failures[index] = d.requestRoutes(ctx, addresses[index])
			if cluster.isForeign(routes[index]) {
				failures[index] = newUnavailableError("%s belongs to cluster %016x, expected %016x",
					addresses[index], routes[index].ClusterId, cluster.id)
			}
			// A client that has a cluster continues after an access error, which may come from another cluster.
			return failures[index] == nil || cluster.id == 0 && isAccessError(failures[index])
		}); index >= 0 {
		return routes[index], failures[index]
	}
	const maxMessageCount = 5
	var messages []string
	for index, address := range addresses {
		isRestore := cluster.isForeign(routes[index]) && routes[index].OriginId == cluster.originID
		// After a cancellation, a node of the bound cluster may not have had the time to answer.
		if isRestore && slices.Contains(d.options.Endpoints, address) && ctx.Err() == nil {
			return routes[index], nil
		}
		if failures[index] != nil && len(messages) < maxMessageCount {
			messages = append(messages, failures[index].Message)
		}
	}
	return nil, newUnavailableError("no endpoint returned the partition map: %s", strings.Join(messages, "; "))
}

// requestRoutes returns the partition map of the node at address, whichever cluster it belongs to.
func (d *dialer) requestRoutes(ctx context.Context, address string) (*pb.Routes, *pb.Error) {
	request := DialRequest{Address: address, Hello: d.hello.CloneVT()}
	request.Hello.RequestsRoutes = true
	connection, routes, err := d.options.Transport.Dial(ctx, request)
	if err != nil {
		return nil, convertConnectionError(address, err)
	}
	connection.Close()
	// Such a node would acknowledge a commit without storing its metadata.
	if len(routes.GetRoutes()) > 0 && routes.ClusterId == 0 {
		return nil, newUnavailableError("the partition map of %s has no cluster_id; upgrade the nodes before the SDK",
			address)
	}
	return checkRoutes(address, routes)
}

func checkRoutes(source string, routes *pb.Routes) (*pb.Routes, *pb.Error) {
	if len(routes.GetRoutes()) == 0 {
		return nil, newUnavailableError("%s has no partitions: the node is starting, or `qcommit init` has not run",
			source)
	}
	return routes, nil
}

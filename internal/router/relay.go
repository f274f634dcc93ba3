package router

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxRelayCount allows for one relay that is this node itself.
const maxRelayCount = 2

// dialWithRelays is for a node that forwards requests. It also tries the nodes that share a partition with the target
// as relays: one failed link changes no leadership, so no failover would avoid it.
func (d *dialer) dialWithRelays(ctx context.Context, request DialRequest) (Connection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var directError error
	connection := d.dialHedged(ctx, 2, timeouts.RelayHedgeDelay, func(ctx context.Context, index int) Connection {
		if index > 0 {
			return d.dialRelays(ctx, request)
		}
		// The check needs the direct link too, so the relays start while it waits. A relay checks the target itself.
		if checkPeer := d.options.CheckPeer; checkPeer != nil {
			if directError = checkPeer(ctx, request.Address); directError != nil {
				cancel()
				return nil
			}
		}
		var direct Connection
		if direct, _, directError = d.options.Transport.Dial(ctx, request); directError != nil {
			sched.AfterFunc(d.options.Runtime, timeouts.RelayFallback, cancel)
		}
		return direct
	})
	if connection == nil {
		return nil, directError
	}
	return connection, nil
}

// dialRelays returns nil if no relay connects to request.Address.
func (d *dialer) dialRelays(ctx context.Context, request DialRequest) Connection {
	var addresses []string
	if routes := d.options.GetRoutes(); !routes.GetHasGateways() { // Another gateway replaces an unreachable one.
		for _, route := range routes.GetRoutes() {
			if index := slices.Index(route.Addresses, request.Address); index >= 0 {
				addresses = slices.Concat(addresses, route.Addresses[:index], route.Addresses[index+1:])
			}
		}
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	order := d.random.Perm(len(addresses))
	return d.dialHedged(ctx, min(len(addresses), maxRelayCount), 0, func(ctx context.Context, index int) Connection {
		relayed := request
		relayed.RelayAddress = addresses[order[index]]
		connection, _, _ := d.options.Transport.Dial(ctx, relayed) // The caller reports the direct connection's error.
		if connection == nil {
			return nil
		}
		return relayedConnection{connection}
	})
}

// relayedConnection may lead to a node of release 0.2, because a relay of 0.4 does not check its target.
type relayedConnection struct{ Connection }

// SendBatch makes such a node refuse a commit whose metadata it would ignore.
func (c relayedConnection) SendBatch(batch *pb.RequestBatch) error {
	for _, request := range batch.Requests {
		if request.Commit.GetMetadata() != nil {
			request.CommitV2, request.Commit = request.Commit, nil
		}
	}
	return c.Connection.SendBatch(batch)
}

// dialHedged returns the first connection that a call of dial returns, or nil. It closes the others.
func (d *dialer) dialHedged(
	ctx context.Context, count int, hedgeDelay time.Duration, dial func(ctx context.Context, index int) Connection,
) (selected Connection) {
	connections := make([]Connection, count)
	selectedIndex := sched.RunHedged(ctx, d.options.Runtime, count, hedgeDelay,
		func(ctx context.Context, index int) bool {
			connections[index] = dial(ctx, index)
			return connections[index] != nil
		})
	for index, connection := range connections {
		if index == selectedIndex {
			selected = connection
		} else if connection != nil {
			connection.Close()
		}
	}
	return selected
}

package client

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/framing"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// relayHedgeDelay is how long a node waits for a direct connection before it also tries the relays.
	relayHedgeDelay = leaderSearchTimeout / 2
	// relayFallbackTimeout bounds the delay that the relays add to a failed connection, and thus to a failover.
	relayFallbackTimeout = 100 * time.Millisecond
	// maxRelayCount allows for one relay that is this node itself.
	maxRelayCount = 2
)

type dialResult struct {
	socket   net.Conn
	err      error
	isDirect bool
}

// dialNode connects to address. A node that forwards requests also tries the nodes that share a partition with
// address as relays: one failed link changes no leadership, so no failover would avoid it.
func (d *dialer) dialNode(ctx context.Context, address string, hello *pb.Hello) (net.Conn, error) {
	if d.getRoutes == nil {
		socket, _, err := framing.Dial(ctx, address, d.tlsConfig, hello)
		return socket, err
	}
	ctx, cancel := context.WithCancel(ctx)
	results, pendingCount := make(chan dialResult, 1+maxRelayCount), 1
	defer func() {
		cancel()
		for range pendingCount {
			if result := <-results; result.err == nil {
				result.socket.Close()
			}
		}
	}()
	go func() {
		socket, _, err := framing.Dial(ctx, address, d.tlsConfig, hello)
		results <- dialResult{socket, err, true}
	}()
	var directError error
	for hedge := time.After(relayHedgeDelay); pendingCount > 0; {
		select {
		case <-hedge:
		case result := <-results:
			if pendingCount--; result.err == nil {
				return result.socket, nil
			} else if result.isDirect {
				directError = result.err
				time.AfterFunc(relayFallbackTimeout, cancel)
			}
		}
		if hedge != nil {
			hedge = nil
			pendingCount += d.startRelayDials(ctx, address, hello, results)
		}
	}
	return nil, directError
}

// startRelayDials returns the number of results that it will send.
func (d *dialer) startRelayDials(ctx context.Context, address string, hello *pb.Hello, results chan<- dialResult) int {
	var relayAddresses []string
	if routes := d.getRoutes(); !routes.GetHasGateways() { // Another gateway replaces an unreachable one.
		for _, route := range routes.GetRoutes() {
			if index := slices.Index(route.Addresses, address); index >= 0 {
				relayAddresses = slices.Concat(relayAddresses, route.Addresses[:index], route.Addresses[index+1:])
			}
		}
	}
	slices.Sort(relayAddresses)
	relayAddresses = slices.Compact(relayAddresses)
	indexes := rand.Perm(len(relayAddresses))[:min(len(relayAddresses), maxRelayCount)]
	for _, index := range indexes {
		go func() {
			socket, err := framing.DialRelay(ctx, relayAddresses[index], address, d.tlsConfig, hello)
			results <- dialResult{socket: socket, err: err}
		}()
	}
	return len(indexes)
}

package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// namedNodes has the node that advertises a name at 127.0.0.1, and another node on the same port of 127.0.0.2.
type namedNodes struct {
	source, named, other testNode
	ips                  atomic.Value
	lookupDelay          time.Duration
}

func startNamedNodes(t *testing.T, ips ...string) *namedNodes {
	n := &namedNodes{}
	n.ips.Store(ips)
	listener := startListener(t, "127.0.0.1:0")
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	n.named = startNode(t, TCPOptions{Listener: listener, Address: "named.test:" + port})
	n.named.address = "named.test:" + port
	n.other = startNode(t, TCPOptions{Listener: startListener(t, "127.0.0.2:"+port), Address: "other.test:" + port})
	n.source = startNode(t, TCPOptions{LookupHost: func(ctx context.Context, _ string) ([]string, error) {
		time.Sleep(n.lookupDelay)
		if ips := n.ips.Load().([]string); len(ips) > 0 && ctx.Err() == nil {
			return ips, nil
		}
		return nil, errors.New("the name server is down")
	}})
	return n
}

func (n *namedNodes) sendUntilDelivered(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); len(n.named.messages) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the named node has no message, and the other has %d", len(n.other.messages))
		}
		n.source.Send(Replication, n.named.address, rawMessage("message"))
	}
}

func TestStaleAddressIsResolvedAgain(t *testing.T) {
	t.Parallel()
	n := startNamedNodes(t, "127.0.0.2")
	n.source.Send(Replication, n.named.address, rawMessage("message"))
	receiveValue(t, n.other.messages)
	n.ips.Store([]string{"127.0.0.1"})
	n.sendUntilDelivered(t)
}

func TestWrongIPDoesNotHideTheRightOne(t *testing.T) {
	t.Parallel()
	startNamedNodes(t, "127.0.0.3", "127.0.0.2", "127.0.0.1").sendUntilDelivered(t)
}

func TestLookupMayOutlastTheDialTimeout(t *testing.T) {
	t.Parallel()
	n := startNamedNodes(t, "127.0.0.1")
	n.lookupDelay = dialTimeout * 3 / 2
	requireDelivery(t, n.source, n.named, "message")
}

func TestReconnectionNeedsNoResolver(t *testing.T) {
	for _, laterIPs := range [][]string{{}, {"127.0.0.2"}} {
		n := startNamedNodes(t, "127.0.0.1")
		requireDelivery(t, n.source, n.named, "message")
		n.ips.Store(laterIPs)
		for _, incoming := range n.named.incomingLinks.Range {
			incoming.(*link).cancel(nil)
		}
		receiveValue(t, n.source.disconnects)
		requireDelivery(t, n.source, n.named, "message")
	}
}

func TestAliasLosesNoMessageAndReportsNoDisconnect(t *testing.T) {
	t.Parallel()
	n := startNamedNodes(t, "127.0.0.2")
	n.other.address = n.named.address
	for start := time.Now(); time.Since(start) < probeInterval*3/2; {
		requireDelivery(t, n.source, n.other, "message")
	}
	if len(n.source.disconnects) > 0 {
		t.Error("the replacement of a misdirected connection was reported as a disconnect")
	}
}

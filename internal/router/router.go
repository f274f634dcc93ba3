// Package router sends requests to the leaders of their partitions, by the rules of docs/sdk-rules.md. It serves the Go
// SDK and the nodes that forward requests. It follows the rules of package sched, so the simulation runs it too.
//
// A request passes through these files:
//
//	operations.go validates it, and fanout.go divides it among partitions
//	call.go       gives it a deadline, and capacity.go admits it
//	queue.go      orders it among the writes to its session
//	routing.go    finds its partition
//	stream.go     sends it and receives the response
//	retry.go      decides on another attempt; failover.go and route_watch.go select its node
//	results.go    runs its callback
//
// subscription.go receives the pushes that follow a response. watch.go and prefix_feed.go are built on it.
package router

import (
	"cmp"
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The defaults of the Options fields, and the highest MaxInFlightCount.
const (
	DefaultMaxInFlightCount = 1 << 16
	DefaultMaxInFlightBytes = 256 << 20
	InFlightCountLimit      = 1 << (slotBits - 2)
)

// Options configures a Router. Runtime, Transport, and either Endpoints or GetRoutes are required.
type Options struct {
	Runtime   sched.Runtime
	Transport Transport
	// CheckPeer, if set, requires GetRoutes. It precedes each direct connection for requests, which its error fails.
	CheckPeer func(ctx context.Context, address string) error
	// IgnoresCredits is for a node. It forwards the requests of many tokens, and its pools bound those of each.
	IgnoresCredits bool

	// client.Options describes the fields below.
	Endpoints        []string
	GetRoutes        func() *pb.Routes
	Token            string
	Timeout          time.Duration
	MaxInFlightCount int
	MaxInFlightBytes int64
	FailOnBufferFull bool
	DisableGateways  bool
}

// Router turns the operations of the API into calls to partitions. It is safe for concurrent use.
type Router struct{ dispatcher *dispatcher }

// New returns a Router, which connects on first use.
func New(options Options) *Router {
	options.Timeout = cmp.Or(options.Timeout, timeouts.ClientCall)
	options.MaxInFlightCount = cmp.Or(options.MaxInFlightCount, DefaultMaxInFlightCount)
	options.MaxInFlightBytes = cmp.Or(options.MaxInFlightBytes, DefaultMaxInFlightBytes)
	return &Router{newDispatcher(options)}
}

// Connect implements client.Client.Connect.
func (r *Router) Connect(ctx context.Context) error { return r.dispatcher.refresher.refreshNow(ctx) }

// IsIdle reports whether the router holds no state of any call or subscription.
func (r *Router) IsIdle() bool {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	return len(r.dispatcher.writeQueues) == 0 && r.dispatcher.pending.isEmpty() &&
		!r.dispatcher.hasSubscriptionsLocked()
}

// Close fails the incomplete calls, waits for their callbacks and closes all connections. No callback may call it.
func (r *Router) Close() { r.dispatcher.close() }

// Package client is the Go SDK of qcommit.
//
// A Client sends each request to the leader of its session's partition, coalesces concurrent
// requests per node, and retries across failovers with one commit ID, so that a commit is applied
// at most once. A process needs only one Client, which is safe for concurrent use.
//
// A request passes through these files:
//
//	call.go       gives it a deadline, and capacity.go admits it
//	queue.go      orders it among the writes to its session
//	routing.go    finds its partition
//	stream.go     sends it and receives the response
//	retry.go      decides on another attempt; failover.go and route_watch.go select its node
//	results.go    runs its callback
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The defaults of the Options fields.
const (
	DefaultTimeout          = timeouts.ClientCall // 30 seconds
	DefaultMaxInFlightCount = 1 << 16
	DefaultMaxInFlightBytes = 256 << 20
)

// Options configures a Client. Endpoints or GetRoutes is required.
type Options struct {
	// Endpoints holds the gRPC addresses (host:port) of some nodes. The others are discovered.
	Endpoints []string
	// Token is the bearer token, if the cluster requires one.
	Token string
	// TLS is nil for plain connections.
	TLS *tls.Config
	// Timeout bounds a request, with all its retries, when its context has no deadline.
	Timeout time.Duration
	// MaxInFlightCount and MaxInFlightBytes bound the incomplete requests. At a bound, a new
	// request blocks until others complete.
	MaxInFlightCount int
	MaxInFlightBytes int64
	// FailOnBufferFull returns ErrBufferFull at once instead of retrying until the deadline.
	FailOnBufferFull bool
	// DisableGateways connects to every leader also in a large cluster. That saves a network hop, and
	// suits a few processes with high rates.
	DisableGateways bool
	// GetRoutes, if set, supplies the partition map instead of Endpoints. It may return nil.
	GetRoutes func() *pb.Routes
	// DialFallback is for nodes. If set, it is called after a failed handshake, and returns a connection that carries
	// frames until ctx ends.
	DialFallback func(ctx context.Context, address string) (net.Conn, error)
}

// Client is a connection to a cluster.
type Client struct {
	options     Options
	dialer      dialer
	capacity    *capacity
	isForwarder bool
	// lifetime is canceled by Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	goroutines  sync.WaitGroup
	inbox       inbox

	// mutex guards the fields below, and every call, queue, partition and stream that they reference.
	mutex    sync.Mutex
	isClosed bool
	// drained is swapped with the inbox's slice, so that draining allocates nothing.
	drained []*call
	// While isPosting, the first stream that gets work becomes postedStream, and its sender is not woken.
	isPosting    bool
	postedStream *stream
	pending      callTable
	results      resultReporter
	writeQueues  map[string]*queue
	// freeQueues avoids allocation, and with it garbage collection work, while the mutex is held.
	freeQueues []*queue
	partitions partitionTable
	streams    map[streamKey]*stream

	// cluster and hasGateways are those of the last partition map.
	cluster     clusterIdentity
	hasGateways bool

	// sweepTimer runs while there are pending calls.
	sweepTimer   *time.Timer
	isRefreshing bool
	refreshTime  time.Time
}

// New returns a Client. It connects on first use; Connect checks the endpoints at once.
func New(options Options) (*Client, error) {
	if err := validateOptions(options); err != nil {
		return nil, err
	}
	return buildClient(options), nil
}

func buildClient(options Options) *Client {
	options.Endpoints = slices.Clone(options.Endpoints)
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.MaxInFlightCount = cmp.Or(options.MaxInFlightCount, DefaultMaxInFlightCount)
	options.MaxInFlightBytes = cmp.Or(options.MaxInFlightBytes, DefaultMaxInFlightBytes)
	c := &Client{
		options: options,
		dialer: dialer{
			hello: &pb.Hello{Token: options.Token}, tlsConfig: options.TLS,
			endpoints: options.Endpoints, getRoutes: options.GetRoutes,
		},
		capacity:    newCapacity(options.MaxInFlightCount, options.MaxInFlightBytes),
		writeQueues: map[string]*queue{},
		partitions:  partitionTable{{lastHash: math.MaxUint64}},
		streams:     map[streamKey]*stream{},
	}
	c.results = resultReporter{capacity: c.capacity, goroutines: &c.goroutines, mutex: &c.mutex}
	if !options.DisableGateways {
		c.dialer.hello.GatewaySeed = rand.Uint32() | 1
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.sweepTimer = c.runAfter(time.Hour, c.sweepLocked)
	c.sweepTimer.Stop()
	return c
}

func validateOptions(options Options) error {
	if len(options.Endpoints) == 0 && options.GetRoutes == nil {
		return errors.New("endpoints is empty; expected at least one host:port")
	}
	for _, endpoint := range options.Endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" || strings.Contains(endpoint, "/") {
			return fmt.Errorf("endpoint %q is invalid; expected host:port, such as 127.0.0.1:7400", endpoint)
		}
	}
	if options.Timeout < 0 || options.MaxInFlightCount < 0 || options.MaxInFlightBytes < 0 {
		return fmt.Errorf("options Timeout (%v), MaxInFlightCount (%d) and MaxInFlightBytes (%d) must not be negative",
			options.Timeout, options.MaxInFlightCount, options.MaxInFlightBytes)
	}
	if limit := 1 << (slotBits - 2); options.MaxInFlightCount > limit {
		return fmt.Errorf("option MaxInFlightCount is %d; the limit is %d", options.MaxInFlightCount, limit)
	}
	return nil
}

// Close fails the incomplete requests, waits for their callbacks and closes all connections.
// It must not be called from a callback.
func (c *Client) Close() error {
	c.inbox.close()
	c.mutex.Lock()
	c.isClosed = true
	c.drainInboxLocked()
	for _, call := range c.pending.filter(func(*call) bool { return true }) {
		c.abortLocked(call, ErrClosed)
	}
	c.mutex.Unlock()
	c.endLifetime()
	c.goroutines.Wait()
	return nil
}

// notify wakes the goroutine that receives from a channel of capacity 1.
func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// runAfter calls function with the mutex held after delay, unless the client is closed by then.
func (c *Client) runAfter(delay time.Duration, function func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.isClosed {
			function()
		}
	})
}

// Package client is the Go SDK of qcommit.
//
// A Client sends each request to the leader of its session's partition, coalesces concurrent
// requests per node, and retries across failovers with one commit ID, so that a commit is applied
// at most once. A process needs only one Client, which is safe for concurrent use.
package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/router"
	"github.com/qcommit/qcommit/internal/router/tcp"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The defaults of the Options fields.
const (
	DefaultTimeout          = timeouts.ClientCall            // 30 seconds
	DefaultMaxInFlightCount = router.DefaultMaxInFlightCount // 65,536
	DefaultMaxInFlightBytes = router.DefaultMaxInFlightBytes // 256 MiB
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
}

// Client is a connection to a cluster.
type Client struct {
	router *router.Router
}

var systemRuntime = sched.NewSystemRuntime()

// New returns a Client. It connects on first use; Connect checks the endpoints at once.
func New(options Options) (*Client, error) {
	if err := validateOptions(options); err != nil {
		return nil, err
	}
	return &Client{router: router.New(router.Options{
		Runtime: systemRuntime, Transport: tcp.NewTransport(options.TLS),
		Endpoints: slices.Clone(options.Endpoints), GetRoutes: options.GetRoutes, Token: options.Token,
		Timeout: options.Timeout, FailOnBufferFull: options.FailOnBufferFull, DisableGateways: options.DisableGateways,
		MaxInFlightCount: options.MaxInFlightCount, MaxInFlightBytes: options.MaxInFlightBytes,
	})}, nil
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
	if limit := router.InFlightCountLimit; options.MaxInFlightCount > limit {
		return fmt.Errorf("option MaxInFlightCount is %d; the limit is %d", options.MaxInFlightCount, limit)
	}
	return nil
}

// Close fails the incomplete requests, waits for their callbacks and closes all connections.
// It must not be called from a callback.
func (c *Client) Close() error {
	c.router.Close()
	return nil
}

// Package server serves a node's gRPC and HTTP APIs on top of a backend.Backend.
//
// A stream passes requests to the backend, unless the node is its gateway (gateway.go). The unary gRPC methods
// and package httpapi share the functions in operations.go, which try the backend and then forward
// through the Go SDK. Requests of all protocols wait for execution and for memory in the fair queues
// of resources.go, and a client that holds memory without making progress is disconnected.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/network/portshare"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	"github.com/qcommit/qcommit/internal/server/httpapi"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// DefaultMaxConnections is the default of Options.MaxConnections.
	DefaultMaxConnections = 8192
	// framedConnectionFactor multiplies the limit for the framed protocol, whose connections are small.
	framedConnectionFactor = 8

	defaultStallTimeout = 20 * time.Second

	// transferChunkSize is the amount that a client must send or receive within the stall timeout.
	transferChunkSize = 1 << 20
)

// Options configures a Server. Only Backend and GetRoutes are required.
type Options struct {
	Backend backend.Backend
	// GetRoutes returns the node's partition map, which is nil or empty before initialization.
	GetRoutes func() *pb.Routes
	// Address is the address of this node in the partition map. If it is empty, Hello.address is not checked.
	Address string
	// Leaderships has the partitions that Backend leads.
	Leaderships *backend.Leaderships
	Admin       pb.AdminServer
	// GetStatus answers GET /v1/status. The status page shows a *pb.ClusterStatus.
	GetStatus func(ctx context.Context) (proto.Message, error)
	// GetReadiness returns why the node is not ready, or nil.
	GetReadiness func() error
	// HasOldReleasePeer, if set, reports whether another node is known to run release 0.3.0 or earlier.
	HasOldReleasePeer func() bool
	// IsCursorFormatEnabled, if set, reports whether every node accepts the cursors that release 0.3.0 refuses.
	IsCursorFormatEnabled func() bool
	// MayHaveFirstReleaseNode, if set, reports whether a leader may lack the framed protocol.
	MayHaveFirstReleaseNode func() bool
	// Security is nil to serve without TLS and tokens.
	Security   *security.Config
	Registerer prometheus.Registerer
	Gatherer   prometheus.Gatherer
	// FaultHandler is mounted at /debug/faults.
	FaultHandler http.Handler
	Logger       *slog.Logger

	ClientRouting Routing
	// CoreCount bounds the goroutines that read and write small frames at once, and the concurrent lists.
	CoreCount int
	// MaxConnections bounds the client connections of each listener.
	MaxConnections int
	// StallTimeout is how long a client may pause while it sends a request or receives a response.
	StallTimeout time.Duration
	// RequestTimeout is the timeout of an HTTP request, and of a unary one without a deadline. Reads and flushes
	// get a multiple of it.
	RequestTimeout time.Duration
	// CreateSpoolFile returns an empty, unlinked file for the body of a client that pauses while others wait for its
	// memory. If it is nil or fails, that client is disconnected.
	CreateSpoolFile func() (*os.File, error)
}

// Server is the client-facing side of a node.
type Server struct {
	options   Options
	metrics   *metrics
	forwarder *client.Client
	gateway   *gateway
	announcer *announcer
	spool     *spool
	grpc      *grpc.Server
	http      *httpapi.Server

	slowLog, auditLog       *requestLog
	anonymousDenialLogLimit *rate.Limiter

	streamResources, gatewayResources, unaryResources *resources
	prefixDeletes, eventStreams, controlCalls         *limiter
	sessionCalls, unreadInput                         *limiter

	grpcConnections, httpConnections, framedConnections *connectionSet

	framedTLS     *tls.Config
	requestPoller *requestPoller

	// draining is canceled when Shutdown starts.
	draining      context.Context
	startDraining context.CancelFunc
}

// New returns a Server that is not yet serving. The caller must call Shutdown.
func New(options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.StallTimeout = cmp.Or(options.StallTimeout, defaultStallTimeout)
	options.RequestTimeout = cmp.Or(options.RequestTimeout, timeouts.ServerRequest)
	options.Leaderships = cmp.Or(options.Leaderships, backend.NewLeaderships(sched.NewSystemRuntime()))
	gateway := newGateway(options)
	gatewaySeed := rand.Uint32() | 1
	forwarder, err := client.New(client.Options{
		GetRoutes:        func() *pb.Routes { return gateway.selectRoutes(gatewaySeed) },
		TLS:              options.Security.NewPeerClientTLS(),
		FailOnBufferFull: true,
		DialFallback:     options.dialFirstRelease,
		// The limiters bound each token's requests. All tokens would share a bound of the client, so none is reachable.
		MaxInFlightCount: 4 * callCapacity, MaxInFlightBytes: 1 << 44,
	})
	if err != nil {
		return nil, fmt.Errorf("create the forwarding client: %w", err)
	}
	s := &Server{
		options:   options,
		metrics:   newMetrics(options.Registerer, options.Security),
		forwarder: forwarder,
		gateway:   gateway,
		announcer: newAnnouncer(options),
		spool:     &spool{options.CreateSpoolFile, newLimiter("paused uploads", SpoolCapacity, 0)},
	}
	listCount := max(1, options.CoreCount/coresPerList)
	s.streamResources = s.newResources(listCount)
	s.gatewayResources = s.newResources(listCount)
	s.unaryResources = s.newResources(clusterListFactor * listCount)
	pool := &connectionPool{limit: portshare.GetClientConnectionLimit()}
	s.prefixDeletes = newLimiter("prefix deletes", prefixDeleteCapacity, maxBacklogSize)
	s.eventStreams = newLimiter("event streams", min(options.MaxConnections, pool.limit), 0)
	s.controlCalls = newLimiter("admin, health and reflection calls", controlCallCapacity, 0)
	s.sessionCalls = newLimiter("gRPC calls", callCapacity, 0)
	s.unreadInput = newLimiter("unread input of gRPC streams", unreadInputCapacity, 0)
	s.grpcConnections = pool.addSet(options.MaxConnections, options.Logger, s.metrics, protocolGRPC)
	s.httpConnections = pool.addSet(options.MaxConnections, options.Logger, s.metrics, protocolHTTP)
	framedLimit := framedConnectionFactor * options.MaxConnections
	s.framedConnections = pool.addSet(framedLimit, options.Logger, s.metrics, protocolStream)
	s.draining, s.startDraining = context.WithCancel(context.Background())
	s.framedTLS = options.Security.NewGRPCServerTLS()
	s.requestPoller, err = startRequestPoller(options.Backend, options.CoreCount)
	if err != nil {
		return nil, errors.Join(err, forwarder.Close())
	}
	s.slowLog = startRequestLog("slow", options.Logger, s.metrics)
	s.auditLog = startRequestLog("audit", options.Logger, s.metrics)
	s.anonymousDenialLogLimit = newLogLimit(denialLogRate)
	s.grpc = s.newGRPCServer()
	s.http = s.newHTTPServer()
	return s, nil
}

// Serve serves both listeners and closes them. It returns nil after Shutdown, or the first error of a
// listener.
func (s *Server) Serve(grpcListener, httpListener net.Listener) error {
	group, ctx := errgroup.WithContext(s.draining)
	group.Go(func() error {
		s.options.Security.Watch(ctx, s.options.Logger)
		return nil
	})
	group.Go(func() error {
		s.announcer.run(ctx)
		return nil
	})
	sharedListener := portshare.NewListener(grpcListener)
	group.Go(func() error {
		sharedListener.Run(ctx, framing.Magic[0], s.acceptFramedConnection, s.options.Logger)
		return nil
	})
	group.Go(func() error {
		listener := grpcConnectionListener{s.grpcConnections.wrapListener(sharedListener), s.options.StallTimeout}
		if err := s.grpc.Serve(listener); err != nil && s.draining.Err() == nil {
			return errors.Join(fmt.Errorf("serve gRPC on %s: %w", grpcListener.Addr(), err), s.http.Close())
		}
		return nil
	})
	group.Go(func() error {
		err := s.http.Serve(s.httpConnections.wrapListener(httpListener))
		if !errors.Is(err, http.ErrServerClosed) && s.draining.Err() == nil {
			s.grpc.Stop()
			return fmt.Errorf("serve HTTP on %s: %w", httpListener.Addr(), err)
		}
		return nil
	})
	return group.Wait()
}

// Shutdown stops accepting requests, ends long polls, and waits for the responses to the writes in
// flight, so the backend must still be running. When ctx ends it closes the remaining connections.
func (s *Server) Shutdown(ctx context.Context) error {
	s.startDraining()
	defer s.slowLog.close(ctx)
	defer s.auditLog.close(ctx)
	defer s.forwarder.Close()
	defer s.gateway.close()
	defer s.requestPoller.stop()
	defer context.AfterFunc(ctx, func() {
		s.grpcConnections.closeAll()
		s.httpConnections.closeAll()
		s.framedConnections.closeAll()
	})()
	var group errgroup.Group
	group.Go(func() error { return s.http.Shutdown(ctx) })
	group.Go(func() error {
		s.grpc.GracefulStop()
		s.framedConnections.waitUntilEmpty()
		return nil
	})
	return group.Wait()
}

// getReadiness returns why the node should receive no new clients, or nil.
func (s *Server) getReadiness() error {
	if s.draining.Err() != nil {
		return errDraining
	}
	if s.options.GetReadiness == nil {
		return nil
	}
	return s.options.GetReadiness()
}

// Package httpapi serves a node's HTTP listener: the JSON API, event streams, probes, metrics and the status page.
//
// It owns routing, authentication, the refusal of cross-site requests, and the JSON encoding. Admission,
// authorization and execution of an operation are those of unary gRPC, and are reached through Executor.
package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
)

// Executor is the part of the node's server that all protocols share. Each connection that it gets is one that
// the listener of Serve returned.
type Executor interface {
	// CountRequests adds delta to the requests in progress on connection, which is idle while it has none.
	CountRequests(connection net.Conn, delta int32)
	// StartCall starts an operation that is charged to principal and connection.
	StartCall(connection net.Conn, principal *security.Principal) Call
	// AcquireEventStream admits a watch of sessionID, or fails at once.
	AcquireEventStream(principal *security.Principal, sessionID string) (release func(), err error)
	// ReportFailure records the error of a request. principal is nil unless the caller is authenticated.
	ReportFailure(principal *security.Principal, address, path string, err error)
}

// Call is one operation on sessions, and the memory that it holds.
type Call interface {
	// ReceiveBody returns body in a request buffer, for which it waits within ctx. After an error it holds none.
	ReceiveBody(ctx context.Context, body Body) ([]byte, error)
	// ReleaseRequestBuffer invalidates every slice and string that aliases the buffer.
	ReleaseRequestBuffer()
	// Execute admits, authorizes and runs request, and reserves the memory of the response until ReleaseResponse.
	Execute(ctx context.Context, request backend.Message) (backend.Message, error)
	ReleaseResponse()
	// GetOutput returns the sending direction of the connection.
	GetOutput() TransferTracker
}

// Body is a request body of which Head has been received. It ends with Rest, or after MaxSize bytes in total.
type Body struct {
	Head            []byte
	Rest            io.Reader
	MaxSize         int
	SetReadDeadline func(time.Time) error
}

// TransferTracker records when a call holds memory while it waits for the client, so that a stalled client can be
// disconnected.
type TransferTracker interface {
	StartTransfer()
	EndTransfer()
}

// Options configures a Server. GetReadiness, Logger and all of Limits are required.
type Options struct {
	Limits
	// GetReadiness returns why the node should receive no new clients, or nil.
	GetReadiness func() error
	// HasOldReleasePeer, if set, reports whether another node is known to run release 0.3.0 or earlier.
	HasOldReleasePeer func() bool
	// GetStatus answers GET /v1/status, and Gatherer GET /metrics. The status page needs both.
	GetStatus func(ctx context.Context) (proto.Message, error)
	Gatherer  prometheus.Gatherer
	// FaultHandler is mounted at /debug/faults.
	FaultHandler http.Handler
	// Security is nil to serve without TLS and tokens.
	Security *security.Config
	Logger   *slog.Logger
}

// Limits are the bounds that HTTP shares with the node's other protocols.
type Limits struct {
	// A client must send or receive TransferChunkSize bytes within StallTimeout.
	TransferChunkSize int
	StallTimeout      time.Duration
	IdleTimeout       time.Duration
	MaxHeaderSize     int
	// HeadSize is the part of a body that is received before its memory is reserved.
	HeadSize int
	// SmallBodySize is the limit of the smallest class of request memory.
	SmallBodySize int
}

// Server serves one HTTP listener.
type Server struct {
	options  Options
	executor Executor
	routes   map[string]httpRoute
	activity *activityMeter
	http     *http.Server
}

// New returns a Server that is not yet serving.
func New(executor Executor, options Options) *Server {
	s := &Server{options: options, executor: executor, activity: newActivityMeter(time.Now())}
	s.routes = s.newHTTPRoutes()
	s.http = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			connection := getConnection(request.Context())
			executor.CountRequests(connection, 1)
			defer executor.CountRequests(connection, -1)
			s.routeRequest(writer, request)
		}),
		ConnContext:       withConnection,
		ReadHeaderTimeout: options.StallTimeout / 2,
		ReadTimeout:       options.StallTimeout,
		WriteTimeout:      options.StallTimeout,
		IdleTimeout:       options.IdleTimeout,
		MaxHeaderBytes:    options.MaxHeaderSize,
		// Failed TLS handshakes are logged here, and any remote host can cause them.
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve serves listener and closes it. It returns http.ErrServerClosed after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	isLoopback := security.IsLoopback(listener.Addr().String())
	s.http.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.Background(), loopbackListenerKey{}, isLoopback)
	}
	if config := s.options.Security.NewHTTPServerTLS(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	return s.http.Serve(listener)
}

// Shutdown closes the listener and waits for the requests in progress, or until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.Shutdown(ctx) }

// Close closes the listener and all connections.
func (s *Server) Close() error { return s.http.Close() }

// connectionKey is the context key of the connection of a request, without TLS.
type connectionKey struct{}

func withConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) net.Conn { return ctx.Value(connectionKey{}).(net.Conn) }

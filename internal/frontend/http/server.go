// Package http serves a node's HTTP listener: the JSON API, event streams, probes, metrics and the status page.
//
// It owns routing, authentication, the rules for cross-origin requests, and the encodings. Each operation on
// sessions is a frontend.Call.
package http

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
)

// Options configures the endpoints that are not operations on sessions. Every field is optional.
type Options struct {
	// GetStatus answers GET /v1/status, and Gatherer GET /metrics. The status page needs both, and shows a
	// *pb.ClusterStatus.
	GetStatus func(ctx context.Context) (proto.Message, error)
	Gatherer  prometheus.Gatherer
	// FaultHandler is mounted at /debug/faults.
	FaultHandler http.Handler
	// AllowedOrigins is empty to refuse every cross-origin request.
	AllowedOrigins Origins
}

// Server serves one HTTP listener.
type Server struct {
	options     Options
	pipeline    *frontend.Pipeline
	connections *sockets.Set
	routes      map[string]httpRoute
	activity    *activityMeter
	pushWorkers pushWorkers
	http        *http.Server
}

// NewServer returns a Server that is not yet serving.
func NewServer(pipeline *frontend.Pipeline, connections *sockets.Set, options Options) *Server {
	s := &Server{options: options, pipeline: pipeline, connections: connections, activity: newActivityMeter(time.Now())}
	s.routes, s.pushWorkers.maxCount = s.newHTTPRoutes(), max(1, pipeline.Options.CoreCount/2)
	for path, route := range s.routes {
		if route.access != accessPublic && route.access != accessWatch {
			route.handle = limitCalls(route.handle, route.access == accessSessions)
			s.routes[path] = route
		}
	}
	s.http = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if connections.IsNearlyFull() {
				writer.Header().Set("Connection", "close") // Busy clients would otherwise keep every connection.
			}
			s.routeRequest(writer, request)
		}),
		ConnContext:       withConnection,
		ReadHeaderTimeout: pipeline.Options.StallTimeout / 2,
		ReadTimeout:       pipeline.Options.StallTimeout,
		WriteTimeout:      pipeline.Options.StallTimeout,
		IdleTimeout:       timeouts.IdleClientConnection,
		MaxHeaderBytes:    sockets.MaxHeaderSize,
		// Failed TLS handshakes are logged here, and any remote host can cause them.
		ErrorLog: slog.NewLogLogger(pipeline.Options.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// limitCalls keeps the connection from being replaced during handle. Only an authenticated request does that, so
// callers without a token cannot occupy the connections. If isBounded is set, it also leaves some to the probes.
func limitCalls(handle httpHandler, isBounded bool) httpHandler {
	return func(writer http.ResponseWriter, request *http.Request, principal *security.Principal) error {
		connection := getConnection(request.Context())
		if isBounded {
			if refusal := connection.StartCall(principal.Name); refusal != nil {
				return refusal
			}
			defer connection.EndCall(principal.Name)
		}
		connection.CountRequests(1)
		defer connection.CountRequests(-1)
		return handle(writer, request, principal)
	}
}

// Serve serves listener and closes it. It returns nil after Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	isLoopback := security.IsLoopback(listener.Addr().String())
	s.http.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.Background(), loopbackListenerKey{}, isLoopback)
	}
	listener = s.connections.WrapListener(listener)
	if config := s.pipeline.Options.Security.NewHTTPServerTLS(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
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
	connection.(*sockets.Connection).IgnoreTraffic()
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(ctx context.Context) *sockets.Connection {
	return ctx.Value(connectionKey{}).(*sockets.Connection)
}

// recordFailure records the error of request for the route of path. principal is nil unless the caller is
// authenticated.
func (s *Server) recordFailure(principal *security.Principal, request *http.Request, path string, err error) {
	s.pipeline.Reporter.RecordFailure(report.Call{
		Principal: principal, Address: request.RemoteAddr, Protocol: report.ProtocolHTTP, Operation: path,
	}, err)
}

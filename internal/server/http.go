package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	jsonContentType = "application/json"
	statusTimeout   = 5 * time.Second
	// maxDiscardedSize bounds how much of a refused body is read before the connection is closed.
	maxDiscardedSize = 8 * backend.MaxRequestSize
)

// httpAccess selects who may use a route.
type httpAccess int

const (
	accessPublic httpAccess = iota
	// accessSessions requires a token, which the operation then authorizes.
	accessSessions
	accessMetrics
	accessStatus
	accessDebug
)

// httpHandler either writes a response or returns an error.
type httpHandler func(http.ResponseWriter, *http.Request, *security.Principal) error

type httpRoute struct {
	// method is empty to allow any.
	method string
	access httpAccess
	handle httpHandler
}

func adaptHandler(handler http.Handler) httpHandler {
	return func(writer http.ResponseWriter, request *http.Request, _ *security.Principal) error {
		handler.ServeHTTP(writer, request)
		return nil
	}
}

// newHTTPRoutes returns the routes by path. The route "/debug/" serves every path with that prefix.
func (s *Server) newHTTPRoutes() map[string]httpRoute {
	debug := http.NewServeMux()
	debug.HandleFunc("/debug/", func(writer http.ResponseWriter, request *http.Request) {
		s.writeError(writer, request, newUnknownPathError(request), 0)
	})
	debug.HandleFunc("/debug/pprof/", pprof.Index)
	debug.HandleFunc("/debug/pprof/profile", pprof.Profile)
	debug.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	debug.HandleFunc("/debug/pprof/trace", pprof.Trace)
	if s.options.FaultHandler != nil {
		debug.Handle("/debug/faults", s.options.FaultHandler)
		debug.Handle("/debug/faults/", s.options.FaultHandler)
	}
	routes := map[string]httpRoute{
		"/healthz": {http.MethodGet, accessPublic, s.newProbeHandler(func() error { return nil })},
		"/readyz":  {http.MethodGet, accessPublic, s.newProbeHandler(s.getReadiness)},
		"/debug/":  {"", accessDebug, adaptHandler(debug)},
	}
	for name, decode := range requestDecoders {
		routes["/v1/"+name] = httpRoute{http.MethodPost, accessSessions, s.newOperationHandler(decode)}
	}
	if s.options.GetStatus != nil {
		routes["/v1/status"] = httpRoute{http.MethodGet, accessStatus, s.serveStatus}
	}
	if s.options.Gatherer != nil {
		handler := promhttp.HandlerFor(s.options.Gatherer, promhttp.HandlerOpts{})
		routes["/metrics"] = httpRoute{http.MethodGet, accessMetrics, adaptHandler(handler)}
	}
	if s.options.GetStatus != nil && s.options.Gatherer != nil {
		routes[statusPagePath] = httpRoute{http.MethodGet, accessStatus, s.serveStatusPage}
	}
	return routes
}

func (s *Server) newHTTPServer() *http.Server {
	routes := s.newHTTPRoutes()
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			connection := getConnection(request.Context())
			connection.requestCount.Add(1)
			defer connection.requestCount.Add(-1)
			s.routeRequest(routes, writer, request)
		}),
		ConnContext:       withConnection,
		ReadHeaderTimeout: s.options.StallTimeout / 2,
		ReadTimeout:       s.options.StallTimeout,
		WriteTimeout:      s.options.StallTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		// Failed TLS handshakes are logged here, and any remote host can cause them.
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
}

func (s *Server) serveHTTP(listener net.Listener) error {
	isLoopback := security.IsLoopback(listener.Addr().String())
	s.http.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.Background(), loopbackListenerKey{}, isLoopback)
	}
	listener = s.httpConnections.wrapListener(listener)
	if config := s.options.Security.NewHTTPServerTLS(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	return s.http.Serve(listener)
}

func newUnknownPathError(request *http.Request) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "path %.200q does not exist; the operations are "+
		"POST /v1/commit, /v1/read, /v1/stat, /v1/delete, /v1/list and /v1/flush", request.URL.Path)
}

func (s *Server) routeRequest(routes map[string]httpRoute, writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	path := request.URL.Path
	if strings.HasPrefix(path, "/debug/") {
		path = "/debug/"
	}
	route, isFound := routes[path]
	if !isFound {
		s.writeError(writer, request, newUnknownPathError(request), 0)
		return
	}
	isHead := route.method == http.MethodGet && request.Method == http.MethodHead
	if route.method != "" && route.method != request.Method && !isHead {
		writer.Header().Set("Allow", route.method)
		err := backend.NewInvalidArgumentError("method is %.20s; %s requires %s", request.Method, path, route.method)
		s.writeError(writer, request, err, http.StatusMethodNotAllowed)
		return
	}
	principal, denial := s.authorizeHTTP(request, route.access)
	var err error = denial
	if denial == nil {
		err = route.handle(writer, request, principal)
	}
	if apiError := convertError(err); apiError != nil {
		if route.access != accessPublic {
			s.reportFailure(callReport{principal, request.RemoteAddr, protocolHTTP, path}, err)
		}
		s.writeError(writer, request, apiError, 0)
	}
}

func (s *Server) newProbeHandler(check func() error) httpHandler {
	return func(writer http.ResponseWriter, _ *http.Request, _ *security.Principal) error {
		if err := check(); err != nil {
			return err
		}
		s.writeBody(writer, http.StatusOK, jsonContentType, []byte(`{"status":"ok"}`+"\n"))
		return nil
	}
}

func (s *Server) serveStatus(writer http.ResponseWriter, request *http.Request, _ *security.Principal) error {
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	status, err := s.options.GetStatus(ctx)
	if err != nil {
		return err
	}
	body, err := json.Marshal(messagetext.ConvertProtobuf(status))
	if err != nil {
		return err
	}
	s.writeBody(writer, http.StatusOK, jsonContentType, append(body, '\n'))
	return nil
}

// writeError uses the status of the error's code if httpStatus is 0.
func (s *Server) writeError(writer http.ResponseWriter, request *http.Request, err *pb.Error, httpStatus int) {
	if err.RetryAfterMs > 0 || err.Code == pb.ErrorCode_ERROR_CODE_BUFFER_FULL {
		writer.Header().Set("Retry-After", strconv.Itoa(max(1, (int(err.RetryAfterMs)+999)/1000)))
	}
	if err.Code == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
		writer.Header().Set("WWW-Authenticate", getChallenge(request))
	}
	// Many clients read the response only after they have sent the whole body, and would see a reset
	// connection instead of the error.
	controller := http.NewResponseController(writer)
	isLarge := (request.ContentLength < 0 || request.ContentLength > smallSizeLimit) &&
		controller.EnableFullDuplex() == nil
	if isLarge {
		writer.Header().Set("Connection", "close")
	}
	s.writeBody(writer, cmp.Or(httpStatus, errorStatuses[err.Code].http, http.StatusInternalServerError),
		jsonContentType, encodeError(err))
	if isLarge && controller.Flush() == nil {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedSize)
	}
}

// writeBody gives up on a client that does not read transferChunkSize bytes within the stall timeout.
func (s *Server) writeBody(writer http.ResponseWriter, httpStatus int, contentType string, body []byte) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(httpStatus)
	controller := http.NewResponseController(writer)
	for chunk := range slices.Chunk(body, transferChunkSize) {
		_ = controller.SetWriteDeadline(time.Now().Add(s.options.StallTimeout))
		if _, err := writer.Write(chunk); err != nil {
			return
		}
	}
}

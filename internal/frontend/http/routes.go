package http

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	jsonContentType = "application/json"
	// maxDiscardedSize bounds how much of a refused body is read before the connection is closed.
	maxDiscardedSize = 8 * backend.MaxRequestSize
)

// httpAccess selects who may use a route.
type httpAccess int

const (
	accessPublic httpAccess = iota
	// accessSessions requires a token, which the operation then authorizes.
	accessSessions
	// accessWatch leaves authentication to the handler, which also accepts a ticket and repeats it for each event.
	accessWatch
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
		"/healthz":  {http.MethodGet, accessPublic, s.newProbeHandler(func() error { return nil })},
		"/readyz":   {http.MethodGet, accessPublic, s.newProbeHandler(s.pipeline.GetReadiness)},
		"/v1/watch": {http.MethodGet, accessWatch, s.serveWatch},
		"/v1/ping":  {http.MethodGet, accessWatch, s.servePing},
		"/debug/":   {"", accessDebug, adaptHandler(debug)},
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

func newUnknownPathError(request *http.Request) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "path %.200q does not exist; the operations are "+
		"POST /v1/commit, /v1/read, /v1/stat, /v1/delete, /v1/delete_prefix, /v1/list, /v1/flush and "+
		"/v1/watch_ticket, and GET /v1/watch", request.URL.Path)
}

func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	path := request.URL.Path
	if strings.HasPrefix(path, "/debug/") {
		path = "/debug/"
	}
	route, isFound := s.routes[path]
	if !isFound {
		s.writeError(writer, request, newUnknownPathError(request), 0)
		return
	}
	if s.isOriginAllowed(request, route.access) {
		shareResponse(writer, request)
		if request.Method == http.MethodOptions {
			answerPreflight(writer, request, route.method)
			return
		}
	}
	isHead := route.method == http.MethodGet && request.Method == http.MethodHead
	if route.method != "" && route.method != request.Method && !isHead {
		writer.Header().Set("Allow", route.method)
		err := backend.NewInvalidArgumentError("method is %.20s; %s requires %s", request.Method, path, route.method)
		s.writeError(writer, request, err, http.StatusMethodNotAllowed)
		return
	}
	if route.access == accessSessions || route.access == accessWatch {
		if err := s.checkCluster(writer, request); err != nil {
			s.writeError(writer, request, err, 0)
			return
		}
	}
	principal, denial := s.authorizeHTTP(request, route.access)
	var err error = denial
	if denial == nil {
		err = route.handle(writer, request, principal)
	}
	if apiError := backend.ConvertError(err); apiError != nil {
		if route.access != accessPublic {
			s.recordFailure(principal, request, path, err)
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

// servePing lets a client check its URL, its origin and its token. A client of only tickets has no token.
func (s *Server) servePing(writer http.ResponseWriter, request *http.Request, _ *security.Principal) error {
	if authorization := request.Header.Get("Authorization"); authorization != "" {
		credential := security.ParseCredential(authorization, nil)
		if _, err := s.pipeline.Options.Security.Authenticate(credential); err != nil {
			return err
		}
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", protobufContentType)
	return nil
}

func (s *Server) serveStatus(writer http.ResponseWriter, request *http.Request, _ *security.Principal) error {
	ctx, cancel := context.WithTimeout(request.Context(), timeouts.HTTPStatus)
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

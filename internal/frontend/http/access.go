package http

import (
	"net"
	"net/http"

	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// statusPagePath is the only path that accepts a link from another site.
const statusPagePath = "/"

// acceptsBasicAuthentication is true for the status page and its links. A browser attaches such
// credentials by itself, so they must give access to no session.
func acceptsBasicAuthentication(request *http.Request) bool {
	path := request.URL.Path
	return path == statusPagePath || path == "/v1/status" || path == "/metrics"
}

// loopbackListenerKey is the context key of whether the HTTP listener is bound to a loopback address.
type loopbackListenerKey struct{}

func newPermissionError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, format, arguments...)
}

// authorizeHTTP returns the caller, which is nil for accessPublic and accessWatch.
func (s *Server) authorizeHTTP(request *http.Request, access httpAccess) (*security.Principal, *pb.Error) {
	if err := s.refuseWebPages(request, access); err != nil || access == accessPublic || access == accessWatch {
		return nil, err
	}
	authorization := request.Header.Get("Authorization")
	if _, token, isBasic := request.BasicAuth(); isBasic && acceptsBasicAuthentication(request) {
		authorization = "Bearer " + token
	}
	principal, err := s.pipeline.Options.Security.Authenticate(security.ParseCredential(authorization, nil))
	switch {
	case err != nil:
	case access == accessMetrics:
		err = principal.AuthorizeCluster(security.RoleMetrics)
	case access == accessStatus:
		err = principal.AuthorizeCluster(security.RoleReadOnly)
	case access == accessDebug && s.pipeline.Options.Security == nil &&
		request.Context().Value(loopbackListenerKey{}) != true:
		err = newPermissionError("%.200q requires an admin token or a loopback listen address; "+
			"the node runs with --insecure", request.URL.Path)
	case access == accessDebug:
		err = principal.AuthorizeCluster(security.RoleAdmin)
	}
	return principal, err
}

// refuseWebPages refuses a request that a browser sent for another site, unless that has an allowed origin.
func (s *Server) refuseWebPages(request *http.Request, access httpAccess) *pb.Error {
	if s.isOriginAllowed(request, access) {
		return nil
	}
	// After DNS rebinding a page is same-origin with the node, but its Host is the page's own name.
	// With TLS the handshake fails instead. A browser always sends Host, but a load balancer's probe may not.
	localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if s.pipeline.Options.Security == nil && localAddress != nil && security.IsLoopback(localAddress.String()) &&
		request.Host != "" && !security.IsLoopback(request.Host) {
		return newPermissionError("Host is %.200q; on loopback without credentials it must be localhost or a "+
			"loopback IP address", request.Host)
	}
	origin := request.Header.Get("Origin")
	if origin != "" && origin != "http://"+request.Host && origin != "https://"+request.Host {
		return newPermissionError("Origin is %.200q; cross-origin requests are refused, except for operations "+
			"on sessions from the node's --allowed-origins", origin)
	}
	site := request.Header.Get("Sec-Fetch-Site")
	if site != "" && site != "none" && site != "same-origin" && request.URL.Path != statusPagePath {
		return newPermissionError("Sec-Fetch-Site is %.200q; cross-origin requests are refused", site)
	}
	return nil
}

// getChallenge returns the WWW-Authenticate value. Basic makes a browser prompt for the token.
func getChallenge(request *http.Request) string {
	isNavigation := request.Header.Get("Sec-Fetch-Mode") == "navigate"
	if request.URL.Path == statusPagePath || isNavigation && acceptsBasicAuthentication(request) {
		return `Basic realm="qcommit: any user name, and a token as the password"`
	}
	return "Bearer"
}

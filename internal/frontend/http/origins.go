package http

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// Origins lists the origins whose web pages may call the operations on sessions and open event streams. It is a
// command-line flag.
type Origins []string

// String implements pflag.Value.
func (o *Origins) String() string { return strings.Join(*o, ",") }

// Type implements pflag.Value.
func (*Origins) Type() string { return "origins" }

// Set adds the origins of a comma-separated list.
func (o *Origins) Set(list string) error {
	for text := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' }) {
		origin, err := parseOrigin(strings.TrimSpace(text))
		if err != nil {
			return err
		}
		*o = append(*o, origin)
	}
	return nil
}

// parseOrigin returns the form of text that a browser sends: in lower case, and without a default port.
func parseOrigin(text string) (string, error) {
	origin := strings.ToLower(strings.TrimSuffix(text, "/"))
	parsed, err := url.Parse(origin)
	if err != nil || parsed.Hostname() == "" || origin != parsed.Scheme+"://"+parsed.Host ||
		strings.ContainsFunc(origin, func(character rune) bool { return character == '*' || character > '~' }) {
		return "", fmt.Errorf("origin is %q; expected a scheme, an ASCII host without wildcards, and an optional "+
			"port, such as https://app.example.com", text)
	}
	if port := parsed.Port(); port == map[string]string{"http": "80", "https": "443"}[parsed.Scheme] {
		origin = strings.TrimSuffix(origin, ":"+port)
	}
	return origin, nil
}

// isOriginAllowed reports whether request comes from a page of a configured origin, for a route that such pages may
// use. The status, the metrics and the profiles are never among those.
func (s *Server) isOriginAllowed(request *http.Request, access httpAccess) bool {
	return (access == accessSessions || access == accessWatch) &&
		slices.Contains(s.options.AllowedOrigins, request.Header.Get("Origin"))
}

// shareResponse lets the page that has sent request read the response. It never allows credentials, so a browser
// attaches no cookie, password or client certificate by itself.
func shareResponse(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", request.Header.Get("Origin"))
	writer.Header().Set("Access-Control-Expose-Headers", "Retry-After, "+clusterHeader)
	writer.Header().Set("Vary", "Origin")
}

// answerPreflight allows every header that the page asks for, because tracing libraries and polyfills add their own.
func answerPreflight(writer http.ResponseWriter, request *http.Request, method string) {
	writer.Header().Set("Access-Control-Allow-Methods", method)
	writer.Header().Set("Access-Control-Allow-Headers", request.Header.Get("Access-Control-Request-Headers"))
	// This is the longest time that Chromium accepts. A cached answer grants nothing: the node checks each request.
	writer.Header().Set("Access-Control-Max-Age", "7200")
	writer.WriteHeader(http.StatusNoContent)
}

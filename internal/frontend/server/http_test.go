package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestHTTPOperations(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	const messages = `{"b": 1.50e+3,  "b":"\u00e9<\ud800"},null,12345678901234567890123,[ ]`
	const epoch = `"1970-01-01T00:00:00.000000Z"`
	for _, step := range []struct{ operation, request, expected string }{
		{
			"commit", `{"session_id":"a/../é","messages":[ ` + messages + ` ],"commit_id":null}`,
			`{"version":1,"first_index":0,"next_index":4,"commit_time":` + epoch + `}`,
		},
		{
			"read", `{"session_id":"a\/../\u00e9"}`, `{"messages":[` + messages +
				`],"first_index":0,"next_index":4,"version":1,"has_more":false,"rewrite_version":0}`,
		},
		{
			"stat", `{"session_id":"a/../é"}`,
			`{"version":1,"first_index":0,"next_index":4,"update_time":` + epoch + `,"flushed":false}`,
		},
		{"commit", `{"messages":["MQ==","","\/\/8="],"encoding":"base64","session_id":"b"}`, `"next_index":3`},
		{"read", `{"session_id":"b","encoding":"base64"}`, `{"messages":["MQ==","","//8="],`},
		{"list", `{"prefix":"b"}`, `{"sessions":[{"session_id":"b","version":1,"update_time":` + epoch + `}]}`},
		{"list", `{"limit":1}`, `],"cursor":"`},
		{"list", `{"prefix":"c"}`, `{"sessions":[]}`},
		{"flush", ``, `{}`},
		{"delete", `{"session_id":"missing"}`, `{"deleted":false}`},
	} {
		f.post(step.operation, step.request).expect(t, 200, step.expected)
	}
	f.post("read", `{"session_id":"b"}`).expect(t, 400, `index 1 is not JSON; read it with "encoding": "base64"`)
	f.post("read", `{"session_id":"missing"}`).expect(t, 404, `"code":"not_found"`)
	f.post("commit", `{"session_id":"b","expected_version":0}`).expect(t, 409,
		`"retry_after_ms":0,"current_version":1}`)
	f.backend.update(func() {
		f.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: 1001}
	})
	result := f.post("commit", `{"session_id":"b"}`)
	result.expect(t, 429, `"retry_after_ms":1001`)
	if actual := result.header.Get("Retry-After"); actual != "2" {
		t.Errorf("Retry-After is %q, expected 2", actual)
	}
	f.waitUntilReleased(t)
}

func TestHTTPInvalidRequests(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	for _, test := range []struct{ operation, request, expected string }{
		{"commit", `{"session_id":"a","Messages":[]}`, `field "Messages" is unknown`},
		{"commit", `{"session_id":"a","payload":"AA=="}`, `field "payload" is unknown`},
		{"commit", `{"session_id":"a","session\u005fid":"b"}`, `field "session_id" occurs more than once`},
		{"commit", `{"session_id":7}`, `session_id is 7; expected a string`},
		{"commit", `{"messages":[]}`, `session_id is missing`},
		{"commit", `{"session_id":"a\ud800"}`, `lone surrogates`},
		{"commit", "{\"session_id\":\"a\xff\"}", `valid UTF-8`},
		{"commit", `{"session_id":"a\u0085"}`, `control character U+0085`},
		{"commit", `{"session_id":"a","commit_id":"\udc00"}`, `commit_id is`},
		{"commit", `{"session_id":"a","messages":{}}`, `messages is {}; expected an array`},
		{"commit", "{\"session_id\":\"a\",\"messages\":[1,\"\xff\"]}", `messages[1] has invalid UTF-8`},
		{
			"commit", `{"session_id":"a","messages":[1],"encoding":"base64"}`,
			`messages[0] is 1; expected a base64 string`,
		},
		{"commit", `{"session_id":"a","messages":["A"],"encoding":"base64"}`, `messages[0] is not standard base64`},
		{"commit", `{"session_id":"a","encoding":"hex"}`, `encoding is "hex"`},
		{
			"commit", `{"session_id":"a","expected_version":-1}`,
			`expected_version is -1; expected a non-negative integer`,
		},
		{"commit", `{"session_id":"a","trim_before":1.5}`, `trim_before is 1.5;`},
		{"commit", `{"session_id":"a","truncate_from":"1"}`, `truncate_from is "1";`},
		{"commit", `{"session_id":"a","trim_before":18446744073709551616}`, `at most 18446744073709551615`},
		{"commit", `{"session_id":"a","messages":[1,]}`, `not valid JSON at byte`},
		{"commit", `{"session_id":"a",}`, `not valid JSON`},
		{"commit", `{"session_id":"a"`, `not valid JSON`},
		{"commit", `{"session_id":"a"}{}`, `data after the object`},
		{"commit", `{"session_id":"a","messages":[` + strings.Repeat("[", 20000), `not valid JSON`},
		{"commit", `[]`, `expected an object`},
		{"read", `{"session_id":"a","from_index":1,"last_count":2}`, `mutually exclusive`},
		{"read", `{"session_id":"a","after_version":1,"wait_ms":60001}`, `wait_ms is 60001; the limit is 60000`},
		{"read", `{"session_id":"a","after_version":1,"wait_ms":4294967297}`, `wait_ms is 4294967297`},
		{"list", `{"limit":10001}`, `limit is 10001`},
		{"flush", `{"session_id":""}`, `session_id is missing or empty`},
	} {
		f.post(test.operation, test.request).expect(t, 400, test.expected)
	}
	f.post("list", `{}`).expect(t, 200, `{"sessions":[]}`)
	f.post("unknown", `{}`).expect(t, 404, `path "/v1/unknown" does not exist`)
	f.request("GET", "/debug/faults", nil).expect(t, 404, `does not exist`)
	f.request("GET", "/v1/commit", nil).expect(t, 405, `requires POST`)
	f.post("list", `{}`, "Content-Encoding", "gzip").expect(t, 400, `Content-Encoding`)
	f.waitUntilReleased(t)
}

func TestHTTPLimits(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	for excess, status := range []int{200, 413} {
		for field, test := range map[string]struct {
			limit  int
			format func(size int) string
		}{
			"session_id has 1025 bytes": {backend.MaxSessionIDSize, func(size int) string {
				return `{"session_id":"` + strings.Repeat("a", size) + `"}`
			}},
			"commit_id has 129 bytes": {backend.MaxCommitIDSize, func(size int) string {
				return `{"session_id":"a","commit_id":"` + strings.Repeat("a", size) + `"}`
			}},
			"messages has 10001 elements": {backend.MaxMessageCount, func(size int) string {
				return `{"session_id":"a","messages":[` + strings.Repeat("0,", size-1) + `0]}`
			}},
			"messages has 16777217 bytes": {backend.MaxCommitSize, func(size int) string {
				return `{"session_id":"a","messages":["` + strings.Repeat("a", size-2) + `"]}`
			}},
			"body has 33554433 bytes": {backend.MaxRequestSize, func(size int) string {
				return `{"session_id":"a"}` + strings.Repeat(" ", size-18)
			}},
		} {
			expected := []string{"version", fmt.Sprintf("%s; the limit is %d", field, test.limit)}[excess]
			body := test.format(test.limit + excess)
			f.post("commit", body).expect(t, status, expected)
			if test.limit == backend.MaxRequestSize { // A MultiReader has no length, so the body is chunked.
				f.request("POST", "/v1/commit", io.MultiReader(strings.NewReader(body))).expect(t, status, expected)
			}
		}
	}
	f.waitUntilReleased(t)
}

func TestHTTPRefusesWebPages(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	const body = `{"session_id":"a"}`
	f.post("commit", body, "Content-Type", "text/plain").expect(t, 400, "Content-Type")
	f.post("commit", body, "Host", "rebound.example:7401").expect(t, 403, "Host")
	f.post("commit", body, "Origin", "http://other.example").expect(t, 403, "Origin")
	f.post("commit", body, "Origin", "null").expect(t, 403, "Origin")
	f.request("GET", "/debug/pprof/", nil, "Sec-Fetch-Site", "cross-site").expect(t, 403, "Sec-Fetch-Site")
	f.request("OPTIONS", "/v1/commit", nil).expect(t, 405, "POST")
	f.post("stat", body, "Host", "localhost:1", "Content-Type", "application/json; charset=utf-8").expect(t, 404,
		"not_found")
	f.request("GET", "/debug/pprof/", nil).expect(t, 200, "goroutine")
}

// HAProxy's health check is such a request.
func TestHTTPAcceptsProbeWithoutHost(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.httpURL, "http://"))
	requireNoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET /readyz HTTP/1.0\r\n\r\n")
	requireNoError(t, err)
	if response, err := io.ReadAll(connection); !strings.HasPrefix(string(response), "HTTP/1.0 200") {
		t.Errorf("the response is %q with the error %v; expected status 200", response, err)
	}
}

func TestHTTPStatusEndpoints(t *testing.T) {
	f := startFixture(t, fixtureOptions{
		GetReadiness: func() error { return errors.New("no leader") },
		GetStatus: func(context.Context) (proto.Message, error) {
			return &pb.ClusterStatus{
				Problems: []*pb.Problem{{Message: "<script>"}}, Total: &pb.PartitionUsage{BufferedBytes: 1536},
				Nodes: []*pb.NodeStatus{{State: "dead"}}, Partitions: []*pb.PartitionStatus{
					{}, {LeaderAddress: "a", Addresses: []string{"b"}},
				},
			}, nil
		},
	})
	f.post("stat", `{"session_id":"a"}`).expect(t, 404, "")
	f.request("GET", "/healthz", nil).expect(t, 200, "ok")
	f.request("GET", "/readyz", nil).expect(t, 503, "no leader")
	f.request("GET", "/v1/status", nil).expect(t, 200, `"is_healthy"`)
	f.request("GET", "/metrics", nil).expect(t, 200, `qcommit_request_errors_total{code="not_found"} 1`)
	page := f.request("GET", "/", nil)
	for _, fragment := range []string{
		"has problems", "&lt;script&gt;", "1.5 KiB", "request: stat, http", "request errors: not_found", "no leader",
		"replica down",
	} {
		page.expect(t, 200, fragment)
	}
}

func dialRaw(t *testing.T, address, data string) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(address, "http://"))
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	requireNoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = io.WriteString(connection, data)
	requireNoError(t, err)
	return connection
}

func TestStalledConnectionsAreClosed(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: 400 * time.Millisecond})
	const header = "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: " +
		"30000000\r\n\r\n"
	for _, connection := range []net.Conn{
		dialRaw(t, f.grpcAddress, "PRI"), dialRaw(t, f.httpURL, header[:30]), dialRaw(t, f.httpURL, header),
		dialRaw(t, f.httpURL, header+strings.Repeat(" ", 2*capacity.SmallSizeLimit)),
	} {
		_, err := io.ReadAll(connection)
		requireNoError(t, err)
	}
	f.waitUntilReleased(t)
}

func TestLongPollOutlastsStallTimeout(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: 400 * time.Millisecond})
	f.post("commit", `{"session_id":"a"}`).expect(t, 200, "")
	f.post("read", `{"session_id":"a","after_version":1,"wait_ms":1000}`).expect(t, 200, `"version":1`)
}

func TestConnectionLimit(t *testing.T) {
	f := startFixture(t, fixtureOptions{MaxConnections: 1})
	const body = `{"session_id":"a","after_version":0,"wait_ms":60000}`
	first := dialRaw(t, f.httpURL, fmt.Sprintf(rawRequestFormat, "read", len(body), body))
	f.backend.waitUntil(t, "the long poll has started", func() bool { return f.backend.pollCount == 1 })
	if _, err := dialRaw(t, f.httpURL, "").Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the second connection got %v, expected EOF", err)
	}
	first.Close()
	waitUntil(t, "a connection is accepted", func() bool {
		response, err := f.httpClient.Get(f.httpURL + "/healthz")
		return err == nil && response.Body.Close() == nil
	})
}

func TestHTTPOperationWithQueryStringHasNoEffect(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.post("commit", `{"session_id":"a"}`).expect(t, 200, "version")
	f.post("delete_prefix?dry_run=true", `{"prefix":"a"}`).expect(t, 400, "query string")
	f.post("delete?expected_version=9", `{"session_id":"a"}`).expect(t, 400, "query string")
	f.post("stat", `{"session_id":"a"}`).expect(t, 200, "version")
}

func TestRecentCursorHasMarker(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.post("commit", `{"session_id":"a","messages":[1]}`).expect(t, 200, "version")
	f.post("commit", `{"session_id":"b","messages":[1]}`).expect(t, 200, "version")
	f.post("list", `{"order":"recent","limit":1}`).expect(t, 200, `"cursor":"\u0001a"`)
}

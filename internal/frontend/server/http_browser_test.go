package server

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	httpapi "github.com/qcommit/qcommit/internal/frontend/http"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestAllowedOriginsAreNormalized(t *testing.T) {
	var origins httpapi.Origins
	requireNoError(t, origins.Set("https://App.example:443/, http://localhost:5173,http://[::1]:80,tauri://localhost"))
	expected := httpapi.Origins{"https://app.example", "http://localhost:5173", "http://[::1]", "tauri://localhost"}
	if !slices.Equal(origins, expected) {
		t.Errorf("origins = %q; expected %q", origins, expected)
	}
	for _, text := range []string{"*", "null", "app.example", "https://", "https://*.example", "https://a.example/path",
		"https://user@a.example", "https://a.example?x", "https://bücher.example", " "} {
		if origins.Set(text) == nil {
			t.Errorf("origin %q was accepted", text)
		}
	}
}

func TestOnlyAllowedOriginsGetResponses(t *testing.T) {
	const allowed, body = "https://app.example", `{"session_id":"a"}`
	f := startSecuredFixtureWith(t, fixtureOptions{AllowedOrigins: httpapi.Origins{allowed}})
	send := func(method, path, origin, token string, status int, expectedOrigin string) http.Header {
		t.Helper()
		result := f.request(method, path, bytes.NewBufferString(body), "Origin", origin, "Sec-Fetch-Site", "cross-site",
			"Authorization", "Bearer "+f.tokens[token], "Access-Control-Request-Headers", "authorization,traceparent")
		sharedOrigin := result.header.Get("Access-Control-Allow-Origin")
		if result.status != status || sharedOrigin != expectedOrigin ||
			result.header.Get("Access-Control-Allow-Credentials") != "" {
			t.Errorf("%s %s from %q has status %d and headers %v; expected %d and the origin %q",
				method, path, origin, result.status, result.header, status, expectedOrigin)
		}
		return result.header
	}
	for _, origin := range []string{"https://other.example", "http://app.example", allowed + ".other", "null", ""} {
		send("OPTIONS", "/v1/commit", origin, "", 405, "")
		send("POST", "/v1/commit", origin, "writer", 403, "")
		send("HEAD", "/v1/watch?session_id=a", origin, "reader", 403, "")
		send("GET", "/v1/ping", origin, "reader", 403, "")
	}
	send("POST", "/v1/stat", allowed, "reader", 404, allowed)
	header := send("OPTIONS", "/v1/commit", allowed, "", 204, allowed)
	if headers := header.Get("Access-Control-Allow-Headers"); headers != "authorization,traceparent" {
		t.Errorf("Access-Control-Allow-Headers = %q", headers)
	}
	send("POST", "/v1/commit", allowed, "unknown", 401, allowed)
	send("POST", "/v1/commit", allowed, "reader", 403, allowed)
	send("POST", "/v1/commit", allowed, "writer", 200, allowed)
	send("HEAD", "/v1/watch?session_id=a", allowed, "reader", 200, allowed)
	send("GET", "/v1/ping", allowed, "reader", 200, allowed)
	send("GET", "/v1/ping", allowed, "unknown", 401, allowed)
	for _, path := range []string{"/", "/v1/status", "/metrics", "/healthz", "/debug/pprof/"} {
		send("GET", path, allowed, "operator", 403, "")
	}
}

func TestHTTPAcceptsProtobuf(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	post := func(operation string, request proto.Message, suffix []byte, status int, response proto.Message) {
		t.Helper()
		body, err := proto.Marshal(request)
		requireNoError(t, err)
		result := f.post(operation, string(append(body, suffix...)), "Content-Type", "application/protobuf")
		if result.status != status || result.header.Get("Content-Type") != "application/protobuf" {
			t.Fatalf("%s = %+v; expected status %d and protobuf", operation, result, status)
		}
		requireNoError(t, proto.Unmarshal([]byte(result.body), response))
	}
	commit, failure := &pb.CommitRequest{SessionId: "a", Messages: [][]byte{{0xff, 0}}}, new(pb.Error)
	for message, suffix := range map[string][]byte{
		"field 999 of CommitRequest is unknown": append(protowire.AppendTag(nil, 999, protowire.VarintType), 1),
		"not valid protobuf":                    {0x12, 9},
	} {
		post("commit", commit, suffix, 400, failure)
		if !bytes.Contains([]byte(failure.Message), []byte(message)) {
			t.Errorf("error = %v; expected %q", failure, message)
		}
	}
	post("read", &pb.ReadRequest{SessionId: "a"}, nil, 404, failure)
	if failure.Code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
		t.Errorf("error = %v; expected not_found", failure)
	}
	post("commit", commit, nil, 200, new(pb.CommitResponse))
	page := new(pb.ReadResponse)
	post("read", &pb.ReadRequest{SessionId: "a"}, nil, 200, page)
	if !slices.EqualFunc(page.Messages, commit.Messages, bytes.Equal) {
		t.Errorf("messages = %q; expected %q", page.Messages, commit.Messages)
	}
}

func TestRequestForAnotherClusterIsRefused(t *testing.T) {
	const ownCluster = "0000000000000005-0000000000000007"
	f := startFixture(t, fixtureOptions{GetRoutes: func() *pb.Routes { return &pb.Routes{ClusterId: 7, OriginId: 5} }})
	for cluster, expectedStatus := range map[string]int{
		"": 200, ownCluster: 200, "0000000000000005-0000000000000008": 503,
	} {
		for path, method := range map[string]string{
			"/v1/commit": "POST", "/v1/ping": "GET", "/v1/watch?session_id=a": "HEAD",
		} {
			result := f.request(method, path, bytes.NewBufferString(`{"session_id":"a"}`), "Qcommit-Cluster", cluster)
			if result.status != expectedStatus || result.header.Get("Qcommit-Cluster") != ownCluster {
				t.Errorf("%s for cluster %q has status %d and headers %v; expected %d and the node's cluster",
					path, cluster, result.status, result.header, expectedStatus)
			}
		}
	}
}

package server

import (
	"context"
	"encoding/base64"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

type acceptingAdmin struct{ pb.UnimplementedAdminServer }

func (acceptingAdmin) Split(context.Context, *pb.SplitRequest) (*pb.SplitResponse, error) {
	return &pb.SplitResponse{}, nil
}

type securedFixture struct {
	*fixture
	directory string
	// tokens is keyed by name.
	tokens map[string]string
}

func startSecuredFixture(t *testing.T) securedFixture {
	return startSecuredFixtureWith(t, fixtureOptions{})
}

func startSecuredFixtureWith(t *testing.T, options fixtureOptions) securedFixture {
	directory := filepath.Join(t.TempDir(), "credentials")
	requireNoError(t, security.Generate(directory, security.NodeCertificateOptions{Validity: time.Hour}))
	tokens := map[string]string{"unknown": "qct_unknown"}
	for _, principal := range []security.Principal{
		{Name: "operator", Role: security.RoleAdmin}, {Name: "reader", Role: security.RoleReadOnly},
		{Name: "writer", Role: security.RoleReadWrite}, {Name: "tenant", Role: security.RoleReadWrite, Prefix: "t/"},
	} {
		token, err := security.AddToken(directory, principal)
		requireNoError(t, err)
		tokens[principal.Name] = token
	}
	config, err := security.Load(directory)
	requireNoError(t, err)
	faults := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	options.Security, options.Admin, options.FaultHandler = config, acceptingAdmin{}, faults
	return securedFixture{startFixture(t, options), directory, tokens}
}

func TestHTTPAuthorization(t *testing.T) {
	f := startSecuredFixture(t)
	names := [...]string{"missing", "unknown", "tenant", "reader", "writer", "operator"}
	for _, test := range []struct {
		method, path, body string
		expected           [len(names)]int
	}{
		{"POST", "/v1/commit", `{"session_id":"t/a"}`, [...]int{401, 401, 200, 403, 200, 200}},
		{"POST", "/v1/commit", `{"session_id":"t"}`, [...]int{401, 401, 403, 403, 200, 200}},
		{"POST", "/v1/delete", `{"session_id":"u/t/"}`, [...]int{401, 401, 403, 403, 200, 200}},
		{"POST", "/v1/read", `{"session_id":"t/a"}`, [...]int{401, 401, 200, 200, 200, 200}},
		{"POST", "/v1/read", `{"session_id":"t"}`, [...]int{401, 401, 403, 200, 200, 200}},
		{"POST", "/v1/stat", `{"session_id":"u"}`, [...]int{401, 401, 403, 404, 404, 404}},
		{"POST", "/v1/list", `{"prefix":"t/"}`, [...]int{401, 401, 200, 200, 200, 200}},
		{"POST", "/v1/list", `{}`, [...]int{401, 401, 403, 200, 200, 200}},
		{"POST", "/v1/flush", `{"session_id":"t/a"}`, [...]int{401, 401, 200, 403, 200, 200}},
		{"POST", "/v1/flush", `{}`, [...]int{401, 401, 403, 403, 200, 200}},
		{"POST", "/v1/delete_prefix", `{"prefix":"t/"}`, [...]int{401, 401, 200, 403, 200, 200}},
		{"POST", "/v1/delete_prefix", `{"prefix":"t"}`, [...]int{401, 401, 403, 403, 200, 200}},
		{"POST", "/v1/delete_prefix", `{}`, [...]int{401, 401, 400, 400, 400, 400}},
		{"POST", "/v1/watch_ticket", `{"session_id":"t/a"}`, [...]int{401, 401, 200, 200, 200, 200}},
		{"POST", "/v1/watch_ticket", `{"session_id":"u"}`, [...]int{401, 401, 403, 200, 200, 200}},
		{"HEAD", "/v1/watch?session_id=t/a", "", [...]int{401, 401, 200, 200, 200, 200}},
		{"HEAD", "/v1/watch?session_id=u", "", [...]int{401, 401, 403, 200, 200, 200}},
		{"GET", "/v1/status", "", [...]int{401, 401, 403, 200, 200, 200}},
		{"GET", "/metrics", "", [...]int{401, 401, 403, 200, 200, 200}},
		{"GET", "/", "", [...]int{401, 401, 403, 200, 200, 200}},
		{"GET", "/debug/pprof/heap", "", [...]int{401, 401, 403, 403, 403, 200}},
		{"POST", "/debug/faults", "", [...]int{401, 401, 403, 403, 403, 200}},
		{"GET", "/readyz", "", [...]int{200, 200, 200, 200, 200, 200}},
	} {
		for index, name := range names {
			var headers []string
			if token := f.tokens[name]; token != "" {
				headers = []string{"Authorization", "Bearer " + token}
			}
			result := f.request(test.method, test.path, strings.NewReader(test.body), headers...)
			if result.status != test.expected[index] {
				t.Errorf("%s %s with token %s: got %d %.200s, expected %d",
					test.path, test.body, name, result.status, result.body, test.expected[index])
			}
		}
	}
	basic := "Basic " + base64.StdEncoding.EncodeToString([]byte(":"+f.tokens["operator"]))
	f.request("GET", "/", nil, "Authorization", basic).expect(t, 200, "is healthy")
	f.post("commit", `{"session_id":"a"}`, "Authorization", basic).expect(t, 401, "unauthenticated")
}

func TestGRPCAuthorization(t *testing.T) {
	f := startSecuredFixture(t)
	unauthenticated, denied := pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	expectGRPCError(t, receiveUntilError(f.openStream("")), unauthenticated)
	_, err := pb.NewSessionsClient(f.dial("")).GetRoutes(t.Context(), &pb.GetRoutesRequest{})
	expectGRPCError(t, err, unauthenticated)
	_, err = grpc_health_v1.NewHealthClient(f.dial("")).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	requireNoError(t, err)
	_, err = pb.NewAdminClient(f.dial(f.tokens["writer"])).Split(t.Context(), &pb.SplitRequest{})
	expectGRPCError(t, err, denied)
	_, err = pb.NewAdminClient(f.dial(f.tokens["tenant"])).GetStatus(t.Context(), &pb.GetStatusRequest{})
	expectGRPCError(t, err, denied)
	_, err = pb.NewAdminClient(f.dial(f.tokens["operator"])).Split(t.Context(), &pb.SplitRequest{})
	requireNoError(t, err)

	stream := f.openStream(f.tokens["tenant"])
	sendRequests(t, stream, newCommit(0, "t/a"), newCommit(1, "u"),
		&pb.Request{Id: 2, Delete: &pb.DeleteRequest{SessionId: "u"}},
		&pb.Request{
			Id: 3, Read: &pb.ReadRequest{SessionId: "u"},
		}, &pb.Request{Id: 4, Stat: &pb.StatRequest{SessionId: "u"}},
		&pb.Request{Id: 5, ListPartition: &pb.ListPartitionRequest{Prefix: "t"}})
	for id, response := range receiveResponses(t, stream, 6) {
		if isDenied := response.Error.GetCode() == denied; isDenied != (id > 0) {
			t.Errorf("request %d got %v", id, response)
		}
	}
}

func TestRevocationEndsOpenStream(t *testing.T) {
	f := startSecuredFixture(t)
	stream := f.openStream(f.tokens["writer"])
	sendRequests(t, stream, newCommit(1, "a"))
	receiveResponses(t, stream, 1)
	requireNoError(t, security.RevokeToken(f.directory, "writer"))
	waitUntil(t, "the token file is reloaded", func() bool {
		return f.post("list", "{}", "Authorization", "Bearer "+f.tokens["writer"]).status == http.StatusUnauthorized
	})
	sendRequests(t, stream, newCommit(2, "b"))
	expectGRPCError(t, receiveUntilError(stream), pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED)
	f.post("stat", `{"session_id":"b"}`, "Authorization", "Bearer "+f.tokens["reader"]).expect(t, 404, "not_found")
}

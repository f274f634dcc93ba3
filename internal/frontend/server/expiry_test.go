package server

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (f securedFixture) expireToken(name string) {
	path := filepath.Join(f.directory, security.TokensFileName)
	content, err := os.ReadFile(path)
	requireNoError(f.t, err)
	field := `"name": "` + name + `",`
	changed := strings.Replace(string(content), field, field+`"expiry_time": "2020-01-01T00:00:00Z",`, 1)
	requireNoError(f.t, os.WriteFile(path, []byte(changed), 0o600))
	requireNoError(f.t, f.server.Pipeline.Options.Security.Reload())
}

func TestExpiryEndsOpenStreams(t *testing.T) {
	f := startSecuredFixture(t)
	token := f.tokens["writer"]
	streams := []pb.Sessions_StreamClient{f.openStream(token), f.openFramedStream(token)}
	for _, stream := range streams {
		sendRequests(t, stream, newCommit(1, "a"))
		receiveResponses(t, stream, 1)
	}
	f.expireToken("writer")
	for _, stream := range streams {
		sendRequests(t, stream, newCommit(2, "b"))
		expectGRPCError(t, receiveUntilError(stream), pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED)
	}
	f.post("list", "{}", "Authorization", "Bearer "+token).expect(t, 401, "expired at 2020-01-01")
	f.post("stat", `{"session_id":"b"}`, "Authorization", "Bearer "+f.tokens["reader"]).expect(t, 404, "not_found")
}

// hookedBackend calls beforeRead in each read, which then does not wait.
type hookedBackend struct {
	*memoryBackend
	beforeRead chan func()
}

func (b hookedBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, b.SubmitWrites, b.Read)
}

func (b hookedBackend) Read(ctx context.Context, _ *pb.ReadRequest) (*pb.ReadResponse, error) {
	(<-b.beforeRead)()
	return &pb.ReadResponse{Messages: [][]byte{[]byte("1")}, NextIndex: 1}, ctx.Err()
}

func TestLongPollReturnsNothingAfterExpiry(t *testing.T) {
	f := startSecuredFixture(t)
	config, err := security.Load(f.directory)
	requireNoError(t, err)
	hooked := hookedBackend{newMemoryBackend(), make(chan func(), 1)}
	f.fixture = startFixture(t, fixtureOptions{Security: config, Backend: hooked})

	hooked.beforeRead <- func() { f.expireToken("reader") }
	f.post("read", `{"session_id":"a","after_version":0,"wait_ms":9}`, "Authorization", "Bearer "+f.tokens["reader"]).
		expect(t, http.StatusUnauthorized, "expired")

	hooked.beforeRead <- func() { f.expireToken("writer") }
	stream := f.openStream(f.tokens["writer"])
	sendRequests(t, stream, &pb.Request{Read: &pb.ReadRequest{SessionId: "a", AfterVersion: new(uint64), WaitMs: 9}})
	if response := receiveResponses(t, stream, 1)[0]; !strings.Contains(response.Error.GetMessage(), "expired") {
		t.Errorf("the long poll returned %v; expected an expired token", response)
	}
}

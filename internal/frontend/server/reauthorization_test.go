package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestHTTPBodyAfterExpiryIsRefused(t *testing.T) {
	for operation, body := range map[string]string{
		"commit": `{"session_id":"a"}`, "read": `{"session_id":"a"}`, "delete_prefix": `{"prefix":"a"}`,
	} {
		f := startSecuredFixture(t)
		socket, err := tls.Dial("tcp", strings.TrimPrefix(f.httpURL, "https://"), f.tls)
		requireNoError(t, err)
		defer socket.Close()
		reader := bufio.NewReader(socket)
		expectStatus := func(input string, expected int) {
			_, err := io.WriteString(socket, input)
			requireNoError(t, err)
			response, err := http.ReadResponse(reader, nil)
			requireNoError(t, err)
			defer response.Body.Close()
			if response.StatusCode != expected {
				t.Errorf("%s returned status %d, expected %d", operation, response.StatusCode, expected)
			}
		}
		expectStatus(fmt.Sprintf("POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"+
			"Authorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
			operation, f.tokens["writer"], len(body)), http.StatusContinue)
		f.expireToken("writer")
		expectStatus(body, http.StatusUnauthorized)
	}
}

func TestAdminRequestAfterExpiryIsRefused(t *testing.T) {
	f := startSecuredFixture(t)
	call := startCall(t, f.dial(f.tokens["operator"]), pb.Admin_Split_FullMethodName)
	waitUntil(t, "the call is admitted", func() bool { return f.limiter.ControlCalls.GetHeldCost() > 0 })
	f.expireToken("operator")
	requireNoError(t, call.SendMsg(&pb.SplitRequest{}))
	requireNoError(t, call.CloseSend())
	expectGRPCError(t, call.RecvMsg(new(pb.SplitResponse)), pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED)
}

func TestLongPollReturnsNothingOutsideANarrowedPrefix(t *testing.T) {
	hooked := hookedBackend{newMemoryBackend(), make(chan func(), 1)}
	f := startSecuredFixtureWith(t, fixtureOptions{Backend: hooked})
	extendPrefix := func() {
		path := filepath.Join(f.directory, security.TokensFileName)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), `"t/`, `"t/x/`, 1)), 0o600))
		requireNoError(t, f.server.Pipeline.Options.Security.Reload())
	}

	hooked.beforeRead <- extendPrefix
	f.post("read", `{"session_id":"t/a","after_version":0,"wait_ms":9}`, "Authorization", "Bearer "+f.tokens["tenant"]).
		expect(t, http.StatusForbidden, "limited to the prefix")

	hooked.beforeRead <- extendPrefix
	poll := &pb.Request{Read: &pb.ReadRequest{SessionId: "t/x/a", AfterVersion: new(uint64), WaitMs: 9}}
	requireResponseCode(t, executeRequest(t, f.openFramedStream(f.tokens["tenant"]), poll),
		pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
}

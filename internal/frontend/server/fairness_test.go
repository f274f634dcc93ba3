package server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// exhaustToken takes the whole part of pool that the token gets.
func exhaustToken(pool *capacity.Pool, tokenName string) {
	for group, isAdmitted := 0, true; isAdmitted; group++ {
		_, isAdmitted = pool.TryAcquire(admission.Key{Token: tokenName, Group: group}, max(1, pool.GetHeldCost()/16))
	}
}

// expectFirstEvent requires that the event stream at path starts with a page.
func (f *fixture) expectFirstEvent(path, token string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, f.httpURL+path, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := f.httpClient.Do(request)
	requireNoError(f.t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() && lines.Text() == ":" {
	}
	if !strings.HasPrefix(lines.Text(), "id: ") {
		f.t.Errorf("%s starts with %q, %v; expected a page", path, lines.Text(), lines.Err())
	}
}

// A node's connections belong to the token "node", so a request that names no token would find no capacity.
func TestEveryForwardedRequestTakesTheCapacityOfItsToken(t *testing.T) {
	store := endlessChanges{newMemoryBackend()}
	store.sessions["t/a"] = &pb.ReadResponse{Version: 1, RewriteVersion: 1}
	leader := startSecuredFixtureWith(t, fixtureOptions{Backend: store})
	config, err := security.Load(leader.directory)
	requireNoError(t, err)
	entry := startFixture(t, fixtureOptions{Security: config, GetRoutes: leader.getRoutes})
	entry.backend.update(func() { entry.backend.refusal = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER} })
	hop := leader.limiter.Leader
	for _, pool := range []*capacity.Pool{
		hop.Execution, hop.Lists, hop.Calls, hop.Responses[0], leader.limiter.Subscriptions, leader.limiter.Validations,
	} {
		exhaustToken(pool, "node")
	}
	entry.expectFirstEvent("/v1/watch?session_id=t/a", leader.tokens["tenant"])
	entry.expectFirstEvent("/v1/watch?prefix=t/", leader.tokens["tenant"])
	for _, call := range [][2]string{
		{"commit", `{"session_id":"t/b","messages":["` + strings.Repeat("a", 1<<20) + `"]}`},
		{"commit", `{"session_id":"t/c"}`}, {"read", `{"session_id":"t/c"}`}, {"stat", `{"session_id":"t/c"}`},
		{"flush", `{"session_id":"t/c"}`}, {"list", `{"prefix":"t/"}`}, {"delete", `{"session_id":"t/c"}`},
		{"delete_prefix", `{"prefix":"t/"}`},
	} {
		t.Run(call[0], func(t *testing.T) {
			entry.post(call[0], call[1], "Authorization", "Bearer "+leader.tokens["tenant"]).expect(t, 200, "")
		})
	}
}

func TestWatchStartsBesideWatchesThatWaitForTheStore(t *testing.T) {
	const coldCount = 300
	store := stalledStore{newMemoryBackend()}
	store.sessions["live"] = &pb.ReadResponse{Version: 1, RewriteVersion: 1}
	f := startFixture(t, fixtureOptions{Backend: store, RequestTimeout: time.Hour})
	for index := range coldCount {
		f.openEventStream(fmt.Sprint("/v1/watch?session_id=cold", index))
	}
	store.waitUntil(t, "the leader has every watch", func() bool { return store.pollCount >= coldCount })
	f.expectFirstEvent("/v1/watch?session_id=live", "")
}

func TestEventStreamsOfOneSessionShareItsResponseMemory(t *testing.T) {
	const pageSize = 12 << 20
	f := startFixture(t, fixtureOptions{StallTimeout: time.Hour, RequestTimeout: time.Hour})
	f.backend.update(func() {
		f.backend.sessions["a"] = &pb.ReadResponse{
			Messages: [][]byte{make([]byte, pageSize)}, Version: 1, RewriteVersion: 1, NextIndex: 1,
		}
	})
	pool := f.limiter.Entry.Responses[2]
	// A token gets 64 MiB and a group 32 MiB, which three pages exceed.
	for range 4 {
		f.openEventStream("/v1/watch?session_id=a&encoding=base64")
	}
	waitUntil(t, "a stream waits for memory", func() bool { return pool.CountWaiters() > 0 })
	if heldSize := pool.GetHeldCost(); heldSize >= 4*pageSize {
		t.Errorf("the streams hold %d bytes; expected at most three pages", heldSize)
	}
	waitUntil(t, "the stalled streams yield their memory", func() bool { return pool.CountWaiters() == 0 })
}

func TestRevocationEndsEventStreamInsideItsPage(t *testing.T) {
	for _, messageCount := range []int{1, 1024} {
		f := startSecuredFixtureWith(t, fixtureOptions{StallTimeout: time.Hour})
		// The page exceeds the buffers of the socket.
		page := &pb.ReadResponse{Version: 1, RewriteVersion: 1, NextIndex: uint64(messageCount)}
		for range messageCount {
			page.Messages = append(page.Messages, make([]byte, 15<<20/messageCount))
		}
		f.backend.update(func() { f.backend.sessions["t/a"] = page })
		stream := f.openEventStream(f.getWatchPath("t/a", 0) + "&encoding=base64")
		_, err := io.ReadFull(stream, make([]byte, 1024))
		requireNoError(t, err)
		requireNoError(t, security.RevokeToken(f.directory, "tenant"))
		requireNoError(t, f.server.Pipeline.Options.Security.Reload())
		rest, err := io.ReadAll(io.LimitReader(stream, 15<<20))
		hasFailure := bytes.Contains(rest, []byte("\n\nevent: failure\n"))
		if len(rest) == 15<<20 || hasFailure != (messageCount > 1) || hasFailure != (err == nil) {
			t.Errorf("%d messages: %d bytes, failure event: %t, error: %v; expected a failure after a whole event, "+
				"or a broken connection", messageCount, len(rest), hasFailure, err)
		}
	}
}

// waitUntilHealthy probes on new connections.
func (f *fixture) waitUntilHealthy(t *testing.T) {
	waitUntil(t, "a probe is answered", func() bool {
		f.httpClient.CloseIdleConnections()
		response, err := f.httpClient.Get(f.httpURL + "/healthz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func TestUploadsWithoutTokenOccupyNoConnection(t *testing.T) {
	f := startSecuredFixtureWith(t, fixtureOptions{MaxConnections: 4, StallTimeout: time.Hour})
	for range 4 {
		socket, err := tls.Dial("tcp", strings.TrimPrefix(f.httpURL, "https://"), f.tls)
		requireNoError(t, err)
		defer socket.Close()
		_, err = fmt.Fprintf(socket, rawRequestFormat, "commit", 1<<20, "")
		requireNoError(t, err)
		_, err = socket.Read(make([]byte, 1))
		requireNoError(t, err)
		go func() {
			for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
				_, err = socket.Write([]byte(" "))
			}
		}()
	}
	f.waitUntilHealthy(t)
}

func TestWaitingCallsLeaveConnectionsToProbes(t *testing.T) {
	const limit, admittedCount, body = 16, 13, `{"session_id":"a","after_version":0,"wait_ms":60000}`
	f := startFixture(t, fixtureOptions{MaxConnections: limit})
	for index := range limit {
		socket := dialRaw(t, f.httpURL, fmt.Sprintf(rawRequestFormat, "read", len(body), body))
		if index < admittedCount {
			f.backend.waitUntil(t, "the call waits", func() bool { return f.backend.pollCount == index+1 })
			continue
		}
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		requireNoError(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("call %d has the status %d; expected 503", index, response.StatusCode)
		}
	}
	f.waitUntilHealthy(t)
}

package server

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	grpcapi "github.com/qcommit/qcommit/internal/frontend/grpc"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// getWatchPath returns a path with a ticket of the token "tenant".
func (f securedFixture) getWatchPath(sessionID string, lifetimeMs int) string {
	result := f.post("watch_ticket", fmt.Sprintf(`{"session_id":%q,"expires_in_ms":%d}`, sessionID, lifetimeMs),
		"Authorization", "Bearer "+f.tokens["tenant"])
	var response struct{ Ticket string }
	requireNoError(f.t, json.Unmarshal([]byte(result.body), &response))
	return "/v1/watch?session_id=" + sessionID + "&ticket=" + response.Ticket
}

func (f *fixture) openEventStream(path string) io.ReadCloser {
	response, err := f.httpClient.Get(f.httpURL + path)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return response.Body
}

func TestTicketOnlyWatchesItsSession(t *testing.T) {
	f, waitForLog := startLoggingFixture(t)
	path := f.getWatchPath("t/private", 0)
	_, ticket, _ := strings.Cut(path, "ticket=")
	fields := strings.Split(ticket, ".")
	tenant := []string{"Authorization", "Bearer " + f.tokens["tenant"]}
	f.request("HEAD", path, nil).expect(t, 200, "")
	if status := f.request("HEAD", strings.Replace(path, "private", "private2", 1), nil).status; status != 401 {
		t.Errorf("the ticket gets status %d for another session; expected 401", status)
	}
	f.request("GET", strings.Replace(path, fields[2], fields[2]+"0", 1), nil).expect(t, 401, "malformed")
	f.request("GET", strings.Replace(path, ticket, f.tokens["tenant"], 1), nil).expect(t, 401, "malformed")
	f.post("read", `{"session_id":"t/private"}`, "Authorization", "Bearer "+ticket).expect(t, 401, "unknown")
	f.post("commit?ticket="+ticket, `{"session_id":"t/private"}`).expect(t, 401, "no token")
	f.request("GET", path, nil, "Origin", "https://other.example").expect(t, 403, "cross-origin")
	f.request("GET", path, nil, "Sec-Fetch-Site", "same-site").expect(t, 403, "cross-origin")
	f.post("watch_ticket", `{"session_id":"t/a","expires_in_ms":3600001}`, tenant...).expect(t, 400, "expires_in_ms")
	f.request("GET", "/v1/watch?session_id=private", nil, tenant...).expect(t, 403, "does not allow")
	log := waitForLog(`token=tenant .*operation=/v1/watch .*does not allow`)
	if strings.Contains(log, fields[3]) || strings.Contains(log, "qct_") || strings.Contains(log, "private") {
		t.Errorf("the log has a ticket, a token or a session ID:\n%s", log)
	}
}

func TestInvalidWatchIsRefused(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	for query, expected := range map[string]string{
		"":                                 "session_id is missing",
		"session_id=a%0Ab":                 "control character",
		"session_id=%zz":                   "malformed",
		"session_id=a&session_id=b":        "more than once",
		"session_id=a&token=x":             `"token" is unknown`,
		"session_id=a&last_count=-1":       "last_count",
		"session_id=a&encoding=text":       "encoding",
		"session_id=a&with_commit_times=1": "with_commit_times",
		"session_id=a&cursor=5":            "cursor",
	} {
		f.request("GET", "/v1/watch?"+query, nil).expect(t, 400, expected)
	}
}

func TestRevocationEndsEventStream(t *testing.T) {
	f := startSecuredFixtureWith(t, fixtureOptions{StallTimeout: 4 * time.Second})
	path := f.getWatchPath("t/a", 0)
	stream := f.openEventStream(path)
	requireNoError(t, security.RevokeToken(f.directory, "tenant"))
	requireNoError(t, f.server.Pipeline.Options.Security.Reload())
	f.post("commit", `{"session_id":"t/a","messages":["secret"]}`, "Authorization", "Bearer "+f.tokens["writer"]).
		expect(t, 200, "version")
	events, err := io.ReadAll(stream)
	const expected = "event: failure\ndata: {\"error\":{\"code\":\"unauthenticated\""
	if err != nil || !strings.Contains(string(events), expected) || strings.Contains(string(events), "secret") {
		t.Errorf("the stream has %q, %v; expected %q and no message", events, err, expected)
	}
	f.request("GET", path, nil).expect(t, http.StatusUnauthorized, "revoked")
	f.waitUntilReleased(t)
}

func TestTicketExpiryEndsEventStream(t *testing.T) {
	f := startSecuredFixtureWith(t, fixtureOptions{StallTimeout: 4 * time.Second})
	path := f.getWatchPath("t/a", 1000)
	if result := f.request("GET", path, nil); !strings.Contains(result.body, "the ticket expired") {
		t.Errorf("the stream has %q; expected the expiry", result.body)
	}
	f.request("GET", path, nil).expect(t, http.StatusUnauthorized, "the ticket expired")
}

func TestStalledEventStreamsDoNotBlockReads(t *testing.T) {
	f := startSecuredFixtureWith(t, fixtureOptions{StallTimeout: time.Hour})
	// Six of these pages exceed the socket buffers, and the token's share of the response memory.
	large := []byte(`"` + strings.Repeat("a", 15<<20) + `"`)
	f.backend.update(func() { f.backend.sessions["t/a"] = &pb.ReadResponse{Messages: [][]byte{large}} })
	var streams []io.Closer
	for range 6 {
		streams = append(streams, f.openEventStream(f.getWatchPath("t/a", 0)))
	}
	waitUntil(t, "a stream holds response memory", func() bool {
		return f.limiter.Entry.Responses.GetClass(len(large)).GetHeldCost() >= len(large)
	})
	for _, name := range []string{"tenant", "reader"} {
		f.post("read", `{"session_id":"t/a"}`, "Authorization", "Bearer "+f.tokens[name]).expect(t, 200, "aaa")
	}
	for _, stream := range streams {
		stream.Close()
	}
	f.waitUntilReleased(t)
}

func TestEventStreamsOfOneSessionLeaveConnectionsForOthers(t *testing.T) {
	const connectionLimit = 16
	f := startSecuredFixtureWith(t, fixtureOptions{MaxConnections: connectionLimit, StallTimeout: time.Minute})
	path := f.getWatchPath("t/a", 0)
	for range connectionLimit / 4 {
		f.openEventStream(path)
	}
	f.request("GET", path, nil).expect(t, 200, "no capacity for event streams")
	f.openEventStream(f.getWatchPath("t/b", 0))
	if count := f.limiter.EventStreams.GetHeldCost(); count != connectionLimit/4+1 {
		t.Errorf("%d streams are open; expected %d", count, connectionLimit/4+1)
	}
}

func TestInterruptedReadOnAFollowerIsUnavailable(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f := startFixture(t, fixtureOptions{Backend: followerReads{newMemoryBackend()}})
	principal, _ := f.server.Pipeline.Options.Security.Authenticate(security.Credential{})
	call := f.server.Pipeline.StartCall(report.ProtocolHTTP, nil, principal)
	defer call.Close()
	_, err := call.Execute(ctx, &pb.ReadRequest{SessionId: "a"})
	expectGRPCError(t, grpcapi.ConvertError(err), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestEventStreamOfMissingSessionHasCursor(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: time.Minute})
	const expected = ":\nid: w1-d24ec4f1a98c6e5b-0-0\ndata: {\"messages\":[],"
	stream := bufio.NewReader(f.openEventStream("/v1/watch?session_id=a&last_count=1"))
	for offset := range len(expected) {
		if actual, err := stream.ReadByte(); actual != expected[offset] {
			t.Fatalf("the stream has %q, %v after %q; expected %q", actual, err, expected[:offset], expected)
		}
	}
}

func TestLongHistoryIsSentInShortLines(t *testing.T) {
	const firstIndex, messageCount = 5, 3000
	const commitLength = 7
	commitTimes := make([]int64, messageCount)
	for index := range commitTimes {
		commitTimes[index] = int64(index / commitLength)
	}
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() {
		f.backend.sessions["a"] = &pb.ReadResponse{
			Messages:    slices.Repeat([][]byte{[]byte(strings.Repeat("1", 100))}, messageCount),
			CommitTimes: commitTimes, FirstIndex: firstIndex, NextIndex: firstIndex + messageCount,
			Version: 9, RewriteVersion: 7,
		}
	})
	for _, query := range []string{"with_commit_times=true", "with_commit_times=true&encoding=base64", ""} {
		lines := bufio.NewScanner(f.openEventStream("/v1/watch?session_id=a&" + query))
		for nextIndex, previousLine := firstIndex, ""; nextIndex < firstIndex+messageCount; {
			if previousLine = lines.Text(); !lines.Scan() {
				t.Fatalf("the stream ends at index %d with %v", nextIndex, lines.Err())
			}
			data, isData := strings.CutPrefix(lines.Text(), "data: ")
			if !isData {
				continue
			}
			var page struct {
				Messages    []json.RawMessage
				CommitTimes []string `json:"commit_times"`
			}
			requireNoError(t, json.Unmarshal([]byte(data), &page))
			endIndex := nextIndex + len(page.Messages)
			expected := fmt.Sprintf(`"first_index":%d,"next_index":%d,"version":9,"has_more":%t`,
				nextIndex, endIndex, endIndex < firstIndex+messageCount)
			if endIndex < firstIndex+messageCount && len(page.Messages)%commitLength != 0 {
				t.Fatalf("the event with %q ends inside a commit", previousLine)
			}
			expectedTimeCount := len(page.Messages) * strings.Count(query, "with_commit_times")
			if !strings.Contains(data, expected) || len(page.CommitTimes) != expectedTimeCount ||
				!strings.HasSuffix(previousLine, fmt.Sprint("-7-", endIndex)) {
				t.Fatalf("the event with %q lacks %s, its cursor or its commit times", previousLine, expected)
			}
			nextIndex = endIndex
		}
	}
}

// Python's HTTP clients decode a text without a charset as Latin-1, and end a line at each of these characters.
func TestEventHasCharsetAndNoUnicodeLineBreak(t *testing.T) {
	const text = "é\u0085\u2028\u2029"
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() {
		f.backend.sessions["a"] = &pb.ReadResponse{
			Messages: [][]byte{[]byte(`"` + text + `"`)}, NextIndex: 1, Version: 1, RewriteVersion: 1,
		}
	})
	response, err := f.httpClient.Get(f.httpURL + "/v1/watch?session_id=a")
	requireNoError(t, err)
	defer response.Body.Close()
	if contentType := response.Header.Get("Content-Type"); contentType != "text/event-stream; charset=utf-8" {
		t.Errorf("Content-Type is %q, expected a charset", contentType)
	}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "data: ") {
	}
	var page struct{ Messages []string }
	requireNoError(t, json.Unmarshal([]byte(strings.TrimPrefix(lines.Text(), "data: ")), &page))
	if strings.ContainsAny(lines.Text(), text[len("é"):]) || !slices.Equal(page.Messages, []string{text}) {
		t.Errorf("the event is %q, expected the message %q with escaped line breaks", lines.Text(), text)
	}
}

func TestEscapesCountTowardTheLineLimit(t *testing.T) {
	const messageCount = 200
	f := startFixture(t, fixtureOptions{})
	f.backend.update(func() {
		f.backend.sessions["a"] = &pb.ReadResponse{
			Messages:  slices.Repeat([][]byte{[]byte(`"` + strings.Repeat("\u0085\u2028", 200) + `"`)}, messageCount),
			NextIndex: messageCount, Version: 1, RewriteVersion: 1,
		}
	})
	lines := bufio.NewScanner(f.openEventStream("/v1/watch?session_id=a"))
	for !strings.Contains(lines.Text(), `"has_more":false`) {
		if !lines.Scan() {
			t.Fatalf("the stream ends with %v", lines.Err())
		}
	}
}

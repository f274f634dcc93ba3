package audit

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
)

// requireResponse calls an operation over HTTP. In expectedPattern, "*" matches any text.
func (c *cluster) requireResponse(t *testing.T, kind, body string, expectedStatus int, expectedPattern string) string {
	t.Helper()
	response, content, err := sendHTTP(context.Background(), http.MethodPost,
		"http://"+c.Nodes[0].HTTPAddress+"/v1/"+kind, body)
	requireNoError(t, err)
	if response.StatusCode != expectedStatus || !matchesPattern(expectedPattern, content) {
		t.Errorf("%s %.200s: %d %.400s, expected %d %s", kind, body, response.StatusCode, content, expectedStatus,
			expectedPattern)
	}
	return string(content)
}

func matchesPattern(pattern string, content []byte) bool {
	return regexp.MustCompile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, `.*`) + `\n?$`).Match(
		content)
}

func TestInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for name, check := range map[string]func(*testing.T, *cluster){
		"operations": checkOperations, "long poll": checkLongPoll, "list": checkList, "paging": checkPaging,
		"malformed": checkMalformedRequests, "gRPC": checkMalformedGRPCRequests, "payloads": checkMutatedPayloads,
		"limits": checkLimits, "stalled connections": checkStalledConnections,
	} {
		t.Run(name, func(t *testing.T) { check(t, c) })
	}
}

func checkOperations(t *testing.T, c *cluster) {
	const session, commit = `{"session_id":"a/../ b"`, `,"commit_id":"1","messages":[{"a" : 1.0},"\u00e9<"]}`
	first := c.requireResponse(t, "commit", session+commit, 200,
		`{"version":*,"first_index":0,"next_index":2,"commit_time":"*Z"}`)
	c.requireResponse(t, "read", session+`}`, 200,
		`{"messages":[{"a" : 1.0},"\u00e9<"],"first_index":0,"next_index":2,"version":*,"has_more":false*`)
	c.requireResponse(t, "commit", session+`,"commit_id":"1"}`, 409, `{"error":{"code":"commit_id_reused"*`)
	c.requireResponse(t, "commit", session+`,"expected_version":0}`, 409,
		`{"error":{"code":"version_conflict"*"current_version":*`)
	c.requireResponse(t, "commit", session+`,"trim_before":1,"encoding":"base64","messages":["","/w=="]}`, 200,
		`*"first_index":2,"next_index":4*`)
	c.requireResponse(t, "read", session+`}`, 400, `*index 2*base64*`)
	c.requireResponse(t, "read", session+`,"encoding":"base64","last_count":2,"limit":1}`, 200,
		`{"messages":[""],"first_index":2,"next_index":3*"has_more":true*`)
	c.requireResponse(t, "flush", session+`}`, 200, `{}`)
	stat := c.requireResponse(t, "stat", session+`}`, 200,
		`{"version":*,"first_index":1,"next_index":4,"update_time":"*Z","flushed":true*}`)
	// The size is unknown if another test has flushed the trimmed message before its trim.
	if _, size, _ := strings.Cut(stat, `"flushed":true`); size != "}\n" && size != `,"size_bytes":10}`+"\n" {
		t.Errorf("stat is %s, expected 10 bytes or no size", stat)
	}
	output, err := c.runCommand("export", "--store", c.Store.URL, "--prefix", "a/")
	const expectedExport = session +
		`,"version":*,"first_index":1,"commit_time":"*Z","encoding":"json","messages":["\u00e9<"]}` + "\n" +
		session + `,"version":*,"first_index":2,"commit_time":"*Z","encoding":"base64","messages":["","/w=="]}`
	if err != nil || !matchesPattern(expectedExport, output) {
		t.Errorf("export: %s (%v), expected %s", output, err, expectedExport)
	}
	c.requireResponse(t, "delete", session+`,"commit_id":"2"}`, 200, `{"deleted":true}`)
	c.requireResponse(t, "delete", session+`,"commit_id":"2"}`, 200, `{"deleted":true}`)
	c.requireResponse(t, "commit", session+commit, 200, first)
	c.requireResponse(t, "delete", session+`}`, 200, `{"deleted":false}`)
	c.requireResponse(t, "read", session+`}`, 404, `{"error":{"code":"not_found","message":"*","retry_after_ms":0}}`)
}

func checkLongPoll(t *testing.T, c *cluster) {
	startTime := time.Now()
	c.requireResponse(t, "read", `{"session_id":"poll","after_version":0,"wait_ms":200}`, 404, `*not_found*`)
	if elapsed := time.Since(startTime); elapsed < 200*time.Millisecond {
		t.Errorf("a long poll with wait_ms 200 returned after %v", elapsed)
	}
	sdk := c.newClient(client.Options{})
	sdk.CommitAsync(t.Context(), &client.CommitRequest{SessionId: "poll", Messages: [][]byte{[]byte("1")}},
		func(*client.CommitResponse, error) {})
	c.requireResponse(t, "read", `{"session_id":"poll","after_version":0,"wait_ms":60000}`, 200, `{"messages":[1]*`)
}

func checkList(t *testing.T, c *cluster) {
	var expectedIDs, listedIDs []string
	for index := range 40 {
		expectedIDs = append(expectedIDs, fmt.Sprint("list/", string([]rune("aZ é\uffff😀")[index%6]), index))
		c.requireResponse(t, "commit", encodeJSON(request{SessionID: expectedIDs[index]}), 200, `*`)
		if index == 20 {
			c.requireResponse(t, "flush", `{}`, 200, `{}`)
		}
	}
	for query := map[string]any{"prefix": "list/", "limit": 8}; query["cursor"] != ""; {
		var page struct {
			Sessions []result
			Cursor   string
		}
		requireNoError(t,
			json.Unmarshal([]byte(c.requireResponse(t, "list", encodeJSON(query), 200,
				`{"sessions":[{"session_id":*,"version":*,"update_time":*`)), &page))
		for _, session := range page.Sessions {
			listedIDs = append(listedIDs, session.SessionID)
		}
		query["cursor"] = page.Cursor
	}
	slices.Sort(expectedIDs)
	if !slices.Equal(listedIDs, expectedIDs) {
		t.Errorf("listed %q, expected %q", listedIDs, expectedIDs)
	}
}

func checkPaging(t *testing.T, c *cluster) {
	sdk, message := c.newClient(client.Options{}), make([]byte, 1<<20)
	for range 4 {
		_, err := sdk.Commit(t.Context(), &client.CommitRequest{
			SessionId: "paging", Messages: [][]byte{message, message, message},
		})
		requireNoError(t, err)
	}
	var lastError error
	for page, err := range sdk.ReadPages(t.Context(), &client.ReadRequest{SessionId: "paging"}) {
		lastError = err
		if err != nil {
			break
		}
		if page.NextIndex%3 != 0 || !page.HasMore {
			t.Errorf("next_index = %d and has_more = %v, expected a commit boundary and true",
				page.NextIndex, page.HasMore)
		}
		_, err := sdk.Commit(t.Context(), &client.CommitRequest{SessionId: "paging", TruncateFrom: new(uint64(11))})
		requireNoError(t, err)
	}
	if !errors.Is(lastError, client.ErrHistoryChanged) {
		t.Errorf("after a truncation between pages: %v, expected ErrHistoryChanged", lastError)
	}
}

func checkMalformedRequests(t *testing.T, c *cluster) {
	for _, body := range []string{
		``, `[]`, `{`, `{}x`, `{"session_id":1}`, `{"session_id":"\u0085"}`, `{"session_id":"\ud800"}`,
		"{\"session_id\":\"\xff\"}",
	} {
		c.requireResponse(t, "commit", body, 400, `{"error":{"code":"invalid_argument"*`)
	}
	for field, value := range map[string]string{
		"unknown": `1`, "session_id": `"again"`, "messages": `{}`, "encoding": `"hex"`, "expected_version": `-1`,
		"truncate_from": `18446744073709551615`, "trim_before": `1`, "commit_id": `"qc1-ffffffffffffff-a"`,
	} {
		c.requireResponse(t, "commit", fmt.Sprintf(`{"session_id":"malformed",%q:%s}`, field, value), 400,
			`*invalid_argument*`+field+`*`)
	}
	c.requireResponse(t, "stat", `{"session_id":"malformed"}`, 404, `*`)
}

func checkLimits(t *testing.T, c *cluster) {
	repeat := strings.Repeat
	for _, test := range []struct {
		kind          string
		limit, status int
		buildBody     func(size int) string
	}{
		{"commit", 1024, 413, func(n int) string { return encodeJSON(request{SessionID: repeat("l", n)}) }},
		{"commit", 128, 413, func(n int) string {
			return encodeJSON(request{SessionID: "limit", CommitID: repeat("c", n)})
		}},
		{"commit", 10000, 413, func(n int) string {
			return encodeJSON(request{SessionID: "limit", Messages: make([]string, n)})
		}},
		{"commit", 16 << 20, 413, func(n int) string {
			return `{"session_id":"limit","encoding":"base64","messages":["` +
				base64.StdEncoding.EncodeToString(make([]byte, n)) + `"]}`
		}},
		{"list", 32 << 20, 413, func(n int) string { return "{}" + repeat(" ", n-2) }},
		{"list", 1024, 413, func(n int) string { return encodeJSON(request{Prefix: repeat("p", n)}) }},
		{"list", 10000, 400, func(n int) string { return encodeJSON(request{Limit: uint64(n)}) }},
		{"read", 60000, 400, func(n int) string {
			return fmt.Sprintf(`{"session_id":"limit","last_count":0,"after_version":0,"wait_ms":%d}`, n)
		}},
	} {
		c.requireResponse(t, test.kind, test.buildBody(test.limit), 200, `{*`)
		c.requireResponse(t, test.kind, test.buildBody(test.limit+1), test.status,
			fmt.Sprintf(`*%d*limit is %d*`, test.limit+1, test.limit))
	}
	sdk := c.newClient(client.Options{})
	for _, test := range []struct {
		messages      [][]byte
		expectedError error
	}{
		{make([][]byte, 10000), nil}, {make([][]byte, 10001), client.ErrTooLarge},
		{[][]byte{make([]byte, 16<<20)}, nil}, {[][]byte{make([]byte, 16<<20), {0}}, client.ErrTooLarge},
	} {
		_, err := sdk.Commit(t.Context(), &client.CommitRequest{SessionId: "limit", Messages: test.messages})
		if !errors.Is(err, test.expectedError) {
			t.Errorf("SDK commit of %d messages: %v, expected %v", len(test.messages), err, test.expectedError)
		}
	}
	c.requireResponse(t, "stat", `{"session_id":"limit"}`, 200, `*"next_index":20002,*`)
}

// An expired SDK commit ID is never applied again, also after its log entry is released and all nodes restart.
func TestExpiredCommitIDIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "--dedup-window", "1s", "--flush-interval", "200ms")
	r := &recorder{transports: []transport{newHTTPTransport(c), newSDKTransport(c.newClient(client.Options{}))}}
	q := request{SessionID: "s", CommitID: client.NewCommitID(), Messages: []string{"once"}}
	first := c.requireResponse(t, "commit", encodeJSON(q), 200, `*`)
	waitUntil(t, time.Minute, func() error {
		c.requireResponse(t, "commit", `{"session_id":"s"}`, 200, `*"next_index":1,*`)
		if retry := r.callOnce("commit", q, time.Minute); retry.Error.Code != codeOutcomeUnknown {
			return fmt.Errorf("the retry of %s returns %s", first, encodeJSON(retry))
		}
		return nil
	})
	c.requireResponse(t, "flush", `{}`, 200, `{}`)
	restartNodes(c, syscall.SIGKILL, c.Nodes...)
	c.waitUntilHealthy()
	c.requireResponse(t, "commit", encodeJSON(q), 504, `*outcome_unknown*`)
	c.requireResponse(t, "read", `{"session_id":"s"}`, 200, `{"messages":["once"],*`)
}

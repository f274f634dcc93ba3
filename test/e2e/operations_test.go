package e2e

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

func TestEditsSurviveFlushAndRestart(t *testing.T) {
	f := startFixture(t)
	const id = "user 1/../chat"
	first := f.commitMessages(id, "a", "", "c")
	f.flushAll()
	second := f.commitMessages(id, "d", "e")
	if first.FirstIndex != 0 || second.FirstIndex != 3 || second.NextIndex != 5 || second.Version <= first.Version {
		t.Fatalf("responses = %v and %v", first, second)
	}
	f.commitMessages("deleted", "x")
	f.commitRequest(&client.CommitRequest{SessionId: "empty"})
	edit := &client.CommitRequest{
		SessionId: id, Messages: convertMessages("f"), CommitId: "edit",
		ExpectedVersion: &second.Version, TruncateFrom: new(uint64(4)), TrimBefore: new(uint64(1)),
	}
	edited := f.commitRequest(edit)
	f.deleteSession("deleted")
	for _, step := range []func(){func() {}, f.restartAllNodes, f.flushAll, f.restartAllNodes} {
		step()
		if repeated := f.commitRequest(edit); !proto.Equal(repeated, edited) {
			t.Fatalf("repeated commit = %v; expected %v", repeated, edited)
		}
		f.requireMessages(id, "", "c", "d", "f")
		f.requireRead(&client.ReadRequest{SessionId: id, LastCount: new(uint64(2))}, "d", "f")
		f.requireRead(&client.ReadRequest{SessionId: id, FromIndex: new(uint64(2)), Limit: 2}, "c", "d")
		f.requireMessages("empty")
		f.requireMissing("deleted")
	}
	state, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: id})
	if err != nil || state.Version != edited.Version || state.FirstIndex != 1 || state.NextIndex != 5 ||
		!state.Flushed {
		t.Fatalf("stat = %v, %v", state, err)
	}
	f.deleteSession(id)
	if recreated := f.commitMessages(id, "g"); recreated.Version <= edited.Version || recreated.FirstIndex != 0 {
		t.Fatalf("commit after delete = %v; expected index 0 and a version above %d", recreated, edited.Version)
	}
}

func TestRejectedCommitsChangeNothing(t *testing.T) {
	f := startFixture(t)
	version := f.commitRequest(&client.CommitRequest{
		SessionId: "s", Messages: convertMessages("a"), CommitId: "1",
	}).Version
	for expected, request := range map[error]*client.CommitRequest{
		client.ErrVersionConflict: {ExpectedVersion: new(uint64(0))},
		client.ErrCommitIDReused:  {CommitId: "1"},
		client.ErrInvalidArgument: {TruncateFrom: new(uint64(2))},
	} {
		request.SessionId, request.Messages = "s", convertMessages("b")
		_, err := f.client.Commit(f.ctx, request)
		requireError(t, err, expected)
		details, _ := errors.AsType[*client.Error](err)
		if errors.Is(err, client.ErrVersionConflict) && details.CurrentVersion != version {
			t.Errorf("current version = %d; expected %d", details.CurrentVersion, version)
		}
	}
	f.requireMessages("s", "a")
}

func newRandomText(size int) string {
	content := make([]byte, size)
	_, _ = rand.Read(content) // It never fails.
	return string(content)
}

func TestLargestCommits(t *testing.T) {
	f := startFixture(t)
	messages := append(slices.Repeat([]string{"m"}, 10_000), newRandomText(16<<20))
	f.commitMessages("s", messages[:10_000]...)
	f.commitMessages("s", messages[10_000])
	f.requireMessages("s", messages...)
	f.flushAll()
	f.restartAllNodes()
	f.requireMessages("s", messages...)
}

func TestListAndLongPoll(t *testing.T) {
	f := startFixture(t)
	var expected, actual []string
	for index := range 30 {
		expected = append(expected, fmt.Sprintf("list/%02d", index))
		f.commitMessages(expected[index], "m")
		if index == 15 {
			f.flushAll()
		}
	}
	version := f.commitMessages("other", "a").Version
	f.deleteSession(expected[0])
	for request := (&client.ListRequest{Prefix: "list/", Limit: 7}); ; {
		page, err := f.client.List(f.ctx, request)
		requireNoError(t, err)
		for _, session := range page.Sessions {
			actual = append(actual, session.SessionId)
		}
		request.Cursor = page.Cursor
		if page.Cursor == "" {
			break
		}
	}
	if !slices.Equal(actual, expected[1:]) {
		t.Fatalf("listed %v; expected %v", actual, expected[1:])
	}
	f.client.CommitAsync(f.ctx, &client.CommitRequest{SessionId: "other", Messages: convertMessages("b")},
		func(*client.CommitResponse, error) {})
	f.requireRead(&client.ReadRequest{
		SessionId: "other", FromIndex: new(uint64(1)), AfterVersion: &version, WaitMs: 60_000,
	}, "b")
}

func requireHTTP(t *testing.T, node *devcluster.Node, operation, body string, expectedStatus int, expectedText string) {
	t.Helper()
	response, err := http.Post("http://"+node.HTTPAddress+"/v1/"+operation, "application/json", strings.NewReader(body))
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus || !strings.Contains(string(content), expectedText) {
		t.Fatalf("%s %s = %d %s, %v; expected %d with %s", operation, body, response.StatusCode, content, err,
			expectedStatus, expectedText)
	}
}

func TestEveryNodeServesHTTPAndExportMatches(t *testing.T) {
	f := startFixture(t)
	for index, node := range f.Nodes {
		requireHTTP(t, node, "commit", `{"session_id":"s","messages":[{"a": 1}]}`, 200,
			fmt.Sprintf(`"next_index":%d`, index+1))
		requireHTTP(t, node, "read", `{"session_id":"s","last_count":1}`, 200, `[{"a": 1}]`)
		requireHTTP(t, node, "list", `{}`, 200, `"session_id":"s"`)
		requireHTTP(t, node, "flush", `{}`, 200, `{`)
		requireHTTP(t, node, "stat", `{"session_id":"s"}`, 200, `"flushed":true`)
		requireHTTP(t, node, "delete", `{"session_id":"s","expected_version":0}`, 409, `version_conflict`)
		requireHTTP(t, node, "read", `{"session_id":"missing"}`, 404, `not_found`)
	}
	output, err := f.RunCommand(f.ctx, "export", "--store", f.StoreURL)
	requireNoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	for index, line := range lines {
		var commit struct {
			SessionID  string `json:"session_id"`
			FirstIndex int    `json:"first_index"`
			Messages   []json.RawMessage
		}
		err := json.Unmarshal([]byte(line), &commit)
		if err != nil || len(lines) != len(f.Nodes) || commit.SessionID != "s" || commit.FirstIndex != index ||
			len(commit.Messages) != 1 || string(commit.Messages[0]) != `{"a": 1}` {
			t.Fatalf("export = %s, %v; expected the 3 commits with their exact bytes", output, err)
		}
	}
}

func TestShortReadOfLargeMessage(t *testing.T) {
	f := startFixture(t)
	large := strings.Repeat("x", 1<<20)
	f.commitMessages("s", "a", large)
	f.requireRead(&client.ReadRequest{SessionId: "s", LastCount: new(uint64(1))}, large)
}

package e2e

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (f *fixture) commitMetadata(sessionID, metadata string, texts ...string) *client.CommitResponse {
	f.t.Helper()
	return f.commitRequest(&client.CommitRequest{
		SessionId: sessionID, Metadata: []byte(metadata), Messages: convertMessages(texts...),
	})
}

// requireMetadata compares stat and both orders of list with expected, whose keys lack prefix.
func (f *fixture) requireMetadata(prefix string, expected map[string]string) {
	f.t.Helper()
	byID, err := f.client.List(f.ctx, &client.ListRequest{Prefix: prefix})
	if err != nil || len(byID.Sessions) != len(expected) {
		f.t.Fatalf("list = %v, %v; expected %d sessions", byID, err, len(expected))
	}
	for _, session := range byID.Sessions {
		stat, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: session.SessionId})
		metadata := expected[strings.TrimPrefix(session.SessionId, prefix)]
		if err != nil || string(stat.Metadata) != metadata || string(session.Metadata) != metadata {
			f.t.Fatalf("list has {%v} and stat = %v, %v; expected the metadata %q", session, stat, err, metadata)
		}
	}
	var recent []*client.SessionSummary
	request := &client.ListRequest{Prefix: prefix, Order: client.OrderRecent, Limit: 1}
	for hasMore := true; hasMore; request.Limit *= 3 {
		page, err := f.client.List(f.ctx, request)
		requireNoError(f.t, err)
		recent, request.Cursor, hasMore = append(recent, page.Sessions...), page.Cursor, page.Cursor != ""
	}
	slices.SortStableFunc(byID.Sessions, func(a, b *client.SessionSummary) int {
		return cmp.Compare(b.UpdateTime, a.UpdateTime)
	})
	if !slices.EqualFunc(recent, byID.Sessions, func(a, b *client.SessionSummary) bool {
		return a.SessionId == b.SessionId && string(a.Metadata) == string(b.Metadata)
	}) {
		f.t.Fatalf("the list by recency is %v; expected %v", recent, byID.Sessions)
	}
}

// createTitledSessions returns the metadata of each session under "user/". Some changes are not flushed.
func (f *fixture) createTitledSessions() map[string]string {
	expected := map[string]string{}
	setMetadata := func(name, metadata string, texts ...string) {
		f.commitMetadata("user/"+name, metadata, texts...)
		expected[name] = metadata
	}
	for index := range 60 {
		setMetadata(fmt.Sprint(index), fmt.Sprintf(`{"title": "<é> %d", "messages": []}`, index), "{}")
	}
	f.flushAll()
	f.commitMessages("user/0", "\xff")
	setMetadata("1", `"renamed"`)
	setMetadata("2", "")
	f.deleteSession("user/3")
	f.commitMessages("user/3", "recreated")
	expected["3"] = ""
	f.commitRequest(&client.CommitRequest{SessionId: "user/4", TrimBefore: new(uint64(1))})
	setMetadata("5", `"fragmented"`, newRandomText(1<<20))
	f.commitMessages("user/5")
	longestName := strings.Repeat("x", backend.MaxSessionIDSize-len("copy/user/"))
	setMetadata(longestName, strings.Repeat("1", backend.MaxMetadataSize))
	return expected
}

func TestMetadataSurvivesEveryCopy(t *testing.T) {
	f := startFixture(t, "--client-routing=gateway")
	endpoints := "--endpoints=" + strings.Join(f.GetEndpoints(), ",")
	expected := f.createTitledSessions()
	f.requireMetadata("user/", expected)
	f.runCommand("split", endpoints, "--session=user/1")
	f.restartAllNodes()
	f.requireMetadata("user/", expected)
	f.flushAll()
	f.runCommand("verify", "--store", f.StoreURL)

	repositoryURL, restoredURL := getSiblingStoreURL(f.StoreURL, "backups"), getSiblingStoreURL(f.StoreURL, "restored")
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	exportPath := filepath.Join(t.TempDir(), "export.jsonl")
	requireNoError(t, os.WriteFile(exportPath, f.runCommand("export", "--store", f.StoreURL), 0o644))
	for range 2 {
		f.runCommand("import", endpoints, "--prefix=copy/", exportPath)
		f.requireMetadata("copy/user/", expected)
	}
	f.runCommand("backup", "restore", "--from", repositoryURL, "--backup=latest", "--to", restoredURL)
	restored := startCluster(t, devcluster.Options{StoreURL: restoredURL, InitArguments: []string{"--restore"}})
	restored.commitMessages("user/6", "{}")
	restored.requireMetadata("user/", expected)

	f.deleteSession("user/1")
	expected["7"] = `"newer than the backup"`
	f.commitMetadata("user/7", expected["7"])
	f.runCommand("backup", "restore-sessions", endpoints, "--from", repositoryURL, "--backup=latest", "--prefix=user/")
	f.requireMetadata("user/", expected)
}

func TestExtractSavesUnflushedMetadata(t *testing.T) {
	old := startFixture(t, "--flush-interval=1h")
	old.commitMessages("titled", "a")
	for _, sessionID := range []string{"cleared", "continued", "renamed"} {
		old.commitMetadata(sessionID, "1", "a")
	}
	old.flushAll()
	old.Store.Pause() // No flush releases the commits.
	old.commitMetadata("cleared", "")
	old.commitMessages("continued", "b")
	old.commitMetadata("renamed", "2")
	old.commitMetadata("titled", "3", "b")
	old.KillNodes()
	old.Store.Resume()
	lines := old.runCommand("extract", "--store", old.StoreURL, old.Nodes[0].DataDirectory, old.Nodes[1].DataDirectory)
	f := startCluster(t, devcluster.Options{StoreURL: old.StoreURL, InitArguments: []string{"--restore", "--force"}})
	requireNoError(t, f.importExtraction(lines))
	f.requireMetadata("", map[string]string{"cleared": "", "continued": "1", "renamed": "2", "titled": "3"})
}

func TestRetentionErasesMetadata(t *testing.T) {
	f := startFixture(t, "--erase-deadline=10s", "--flush-interval=500ms")
	title := rand.Text()
	f.commitMetadata("idle", strconv.Quote(title))
	f.flushAll()
	f.waitForCopies(title)
	f.runCommand("settings", "set", "--endpoints="+f.GetEndpoints()[0], "--retention=1s", "--yes")
	waitUntil(f.ctx, t, func() error {
		if paths := f.findFiles(title); len(paths) > 0 {
			return fmt.Errorf("the metadata remains in %v", paths)
		}
		return nil
	})
}

func TestSidebarOverHTTP(t *testing.T) {
	f := startFixture(t)
	formatTime := func(commit *client.CommitResponse) []byte { return messagetext.AppendTime(nil, commit.CommitTime) }
	first, second := f.commitMessages("times", "1", "2"), f.commitMessages("times", "3", "4")
	for index, step := range []struct {
		operation, body string
		expectedStatus  int
		expectedText    string
	}{
		{"commit", "{\"session_id\":\"u/a\",\"commit_id\":\"c\",\"metadata\":{\r\n\"n\": 1.0\n}}", 200, "version"},
		{"commit", `{"session_id":"u/a","commit_id":"c","metadata":{"n": 2}}`, 409, "commit_id_reused"},
		{"commit", `{"session_id":"u/a","commit_id":"c"}`, 409, "commit_id_reused"},
		{"commit", `{"session_id":"u/a","expected_version":0,"metadata":3}`, 409, "version_conflict"},
		{"commit", `{"session_id":"u/a","messages":[1],"metadata":null}`, 200, "version"},
		{"commit", `{"session_id":"u/a","metadata":"\ud83d"}`, 400, "lone surrogate"},
		{"commit", "{\"session_id\":\"u/a\",\"metadata\":\"\xff\"}", 400, "invalid UTF-8"},
		{"commit", `{"session_id":"u/a","metadata":` + strings.Repeat("1", 1025) + `}`, 413, "the limit is 1024"},
		{"commit", `{"session_id":"u/a","metadata":1,"clear_metadata":true}`, 400, "mutually exclusive"},
		{"commit", `{"session_id":"u/a","clear_metadata":1}`, 400, "expected true or false"},
		{"stat", `{"session_id":"u/a"}`, 200, `,"metadata":{"n": 1.0}}`},
		{"list", `{"prefix":"u/","order":"recent"}`, 200, `Z","metadata":{"n": 1.0}}]}`},
		{"list", `{"order":"recent","limit":1}`, 200, `{"sessions":[{"session_id":"u/a"`},
		{"list", `{"order":"newest"}`, 400, `order is \"newest\"`},
		{"list", `{"order":"recent","cursor":"u/a"}`, 400, "with this order"},
		{"list", `{"prefix":"u/","cursor":"7ff99b7054e13814u/a"}`, 400, "with this order"},
		{"commit", `{"session_id":"u/a","clear_metadata":true}`, 200, "version"},
		{"list", `{"prefix":"u/"}`, 200, `Z"}]}`},
		{
			"read", `{"session_id":"times","from_index":1,"limit":2,"with_commit_times":true}`, 200,
			fmt.Sprintf(`"commit_times":["%s","%s"]}`, formatTime(first), formatTime(second)),
		},
	} {
		requireHTTP(t, f.Nodes[index%len(f.Nodes)], step.operation, step.body, step.expectedStatus, step.expectedText)
	}
}

func TestSidebarOverGRPCAndCommandLine(t *testing.T) {
	f := startFixture(t)
	for _, node := range f.Nodes {
		connection, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		for _, metadata := range []string{`"title"`, ""} {
			request := &pb.CommitRequest{SessionId: "a", Metadata: []byte(metadata)}
			_, err := pb.NewSessionsClient(connection).Commit(f.ctx, request)
			requireNoError(t, err)
			f.requireMetadata("", map[string]string{"a": metadata})
		}
	}
	endpoints := "--endpoints=" + f.Nodes[0].GRPCAddress
	f.runCommand("commit", endpoints, "b", "hello", `--metadata={"title":"Oslo"}`)
	for metadata, expectedText := range map[string]string{"Oslo": "not a JSON value", "null": "is null", "": "empty"} {
		_, err := f.RunCommand(f.ctx, "commit", endpoints, "b", "--empty", "--metadata="+metadata)
		requireErrorText(t, err, expectedText)
	}
	for arguments, pattern := range map[string]string{
		"stat b":                            `metadata +{"title":"Oslo"}\n$`,
		"stat b --json":                     `"metadata": ?{\s*"title": ?"Oslo"`,
		"list --order=recent":               `^b\t\d+\t\S+\t{"title":"Oslo"}\na\t\d+\t\S+\n$`,
		"list --order=recent --json":        `"metadata":{"title":"Oslo"}},{"session_id":"a"`,
		"read b --with-commit-times":        `^20\S+Z\thello\n$`,
		"read b --with-commit-times --json": `"commit_times": ?\[\s*"20`,
	} {
		output := f.runCommand(append(strings.Fields(arguments), endpoints)...)
		requireNoError(t, matchPattern(string(output), pattern))
		if strings.HasSuffix(arguments, "--json") && !json.Valid(output) {
			t.Errorf("%s printed invalid JSON: %s", arguments, output)
		}
	}
	f.runCommand("commit", endpoints, "b", "--empty", "--clear-metadata")
	f.requireMetadata("", map[string]string{"a": "", "b": ""})
}

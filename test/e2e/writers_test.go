package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

func (f *fixture) acquireWriter(sessionID string) *client.Writer {
	f.t.Helper()
	writer, err := f.client.AcquireWriter(f.ctx, &client.CommitRequest{SessionId: sessionID}, client.WriterOptions{})
	requireNoError(f.t, err)
	return writer
}

func TestWriterContinuesThroughGatewaysSplitAndKill(t *testing.T) {
	f := startFixture(t, "--client-routing=gateway")
	stalled, writer := f.acquireWriter("turn"), f.acquireWriter("turn")
	var expected []string
	appendMessages := func() {
		for index := range 500 {
			message := strconv.Itoa(len(expected))
			if index == 250 {
				message = newRandomText(300 << 10)
			}
			expected = append(expected, message)
			requireNoError(t, writer.Append(f.ctx, []byte(message)))
		}
	}
	appendMessages()
	f.runCommand("split", "--endpoints="+strings.Join(f.GetEndpoints(), ","), "--session=turn")
	leader := f.Nodes[f.findLeaderIndex("turn")]
	appendMessages()
	leader.Kill()
	appendMessages()
	_, err := writer.CloseSession(f.ctx, []byte("last"))
	requireNoError(t, err)
	f.requireMessages("turn", append(expected, "last")...)

	f.deleteSession("turn")
	requireNoError(t, stalled.Append(f.ctx, []byte("late")))
	requireError(t, stalled.Flush(f.ctx), client.ErrWriterFenced)
	f.requireMissing("turn")
}

func TestWritersOverHTTPAndOnTheCommandLine(t *testing.T) {
	f := startFixture(t)
	endpoints := "--endpoints=" + f.GetEndpoints()[0]
	var acquisition struct {
		WriterEpoch uint64 `json:"writer_epoch"`
	}
	output := f.runCommand("commit", endpoints, "s", "--empty", "--acquire-writer", "--ttl=1h", "--json")
	requireNoError(t, json.Unmarshal(output, &acquisition))
	epoch := fmt.Sprint(acquisition.WriterEpoch)
	for index, step := range []struct{ operation, fields, expectedText string }{
		{"commit", `"writer_epoch":EPOCH,"sequence":2`, `"retry_after_ms":0,"expected_sequence":1}`},
		{"commit", `"writer_epoch":EPOCH,"sequence":1,"messages":[1]`, `"first_index":0,"next_index":1`},
		{"commit", `"writer_epoch":EPOCH,"sequence":1,"messages":[1]`, `"duplicate":true`},
		{"commit", `"writer_epoch":EPOCH,"sequence":1,"messages":[2]`, "commit_id_reused"},
		{"commit", `"writer_epoch":0`, "writer_epoch is 0; expected a positive integer"},
		{"commit", `"sequence":2`, "writer_epoch is missing"},
		{"commit", `"writer_epoch":EPOCH,"sequence":2,"commit_id":"c"`, "mutually exclusive"},
		{"commit", `"ttl_ms":18446744073709551615`, "10 years"},
		{"delete", `"writer_epoch":1`, "writer_fenced"},
		{"commit", `"close":true,"commit_id":"c"`, `"next_index":1`},
		{"commit", `"commit_id":"c"`, "commit_id_reused"},
		{"commit", `"writer_epoch":EPOCH,"sequence":2,"messages":[2]`, "session_closed"},
		{"commit", `"original_time":"yesterday"`, "expected an RFC 3339 time"},
		{"commit", `"original_time":"2020-01-01T01:00:00+01:00"`, `"commit_time":"2020-01-01T00:00:00.000000Z"`},
		{"read", `"from_index":0`, `"closed":true`},
		{"stat", `"session_id":"s"`, `"closed":true,"ttl_ms":3600000,"writer_epoch":EPOCH,"sequence":1,"size_bytes":1`},
	} {
		body := strings.ReplaceAll(step.fields, "EPOCH", epoch)
		if step.operation != "stat" {
			body += `,"session_id":"s"`
		}
		// Each node in turn receives a request, so some are forwarded.
		response := f.fetchHTTPText(f.Nodes[index%len(f.Nodes)], "POST", "/v1/"+step.operation, "{"+body+"}")
		requireSubstring(t, response, strings.ReplaceAll(step.expectedText, "EPOCH", epoch))
	}
	requireSubstring(t, string(f.runCommand("stat", endpoints, "s")), "closed       true\nttl_ms       3600000")
	for otherEpoch, expectedText := range map[string]string{"1": "writer_fenced", "0": "--writer-epoch is 0"} {
		_, err := f.RunCommand(f.ctx, "delete", endpoints, "s", "--writer-epoch="+otherEpoch)
		requireErrorText(t, err, expectedText)
	}
	f.runCommand("delete", endpoints, "s", "--writer-epoch="+epoch)
	f.requireMissing("s")
}

// describeSessions returns what a copy must keep of the sessions with prefix, from the newest to the oldest.
func (f *fixture) describeSessions(prefix string) (description string) {
	f.t.Helper()
	page, err := f.client.List(f.ctx, &client.ListRequest{Prefix: prefix, Order: client.OrderRecent})
	requireNoError(f.t, err)
	for _, session := range page.Sessions {
		head, err := f.client.Stat(f.ctx, &client.StatRequest{SessionId: session.SessionId})
		requireNoError(f.t, err)
		read, err := f.client.Read(f.ctx, &client.ReadRequest{SessionId: session.SessionId, WithCommitTimes: true})
		requireNoError(f.t, err)
		description += fmt.Sprintln(strings.TrimPrefix(session.SessionId, prefix), session.UpdateTime, head.UpdateTime,
			read.CommitTimes, "closed", head.Closed, "ttl_ms", head.TtlMs, "size_bytes", head.GetSizeBytes())
	}
	return description
}

func TestClosingTTLSizeAndTimesSurviveEveryCopy(t *testing.T) {
	f := startFixture(t)
	endpoints := "--endpoints=" + strings.Join(f.GetEndpoints(), ",")
	writer := f.acquireWriter("user/written")
	for index := range 6 {
		f.commitMessages("user/plain", strconv.Itoa(index), "10")
		requireNoError(t, writer.Append(f.ctx, []byte("1")), writer.Flush(f.ctx))
	}
	f.commitRequest(&client.CommitRequest{
		SessionId: "user/trimmed", Messages: convertMessages("1", "22", "333"), TrimBefore: new(uint64(1)),
	})
	f.commitMessages("user/trimmed", "4444")
	f.commitRequest(&client.CommitRequest{
		SessionId: "user/closed", Messages: convertMessages("1"), TtlMs: new(uint64(1e9)),
	})
	f.commitMessages("user/empty")
	f.commitRequest(&client.CommitRequest{SessionId: "user/closed", Close: true})
	expected := f.describeSessions("user/")
	for _, text := range []string{"closed true ttl_ms 1000000000 size_bytes 1\n", "size_bytes 9\n", "size_bytes 18\n"} {
		requireSubstring(t, expected, text)
	}
	requireCopy := func(target *fixture, prefix string) {
		t.Helper()
		if actual := target.describeSessions(prefix); actual != expected {
			t.Fatalf("the sessions with the prefix %q are\n%sexpected\n%s", prefix, actual, expected)
		}
	}
	f.flushAll()
	repositoryURL, restoredURL := getSiblingStoreURL(f.StoreURL, "backups"), getSiblingStoreURL(f.StoreURL, "restored")
	f.runCommand("backup", "--store", f.StoreURL, "--to", repositoryURL)
	exportPath := filepath.Join(t.TempDir(), "export.jsonl")
	requireNoError(t, os.WriteFile(exportPath, f.runCommand("export", "--store", f.StoreURL), 0o644))
	feedDirectory := t.TempDir()
	f.runCommand("export", "--store", f.StoreURL, "--output-dir", feedDirectory,
		"--cursor-file", filepath.Join(t.TempDir(), "cursor"))
	feed, err := os.ReadFile(filepath.Join(feedDirectory, "000000000001.jsonl"))
	requireNoError(t, err)
	requireSubstring(t, string(feed), `"messages":[],"closed":true,"ttl_ms":1000000000}`)

	imported := startCluster(t, devcluster.Options{})
	for range 2 {
		imported.runCommand("import", "--endpoints="+imported.GetEndpoints()[0], exportPath)
		requireCopy(imported, "user/")
		imported.flushAll()
		imported.restartAllNodes()
	}
	f.runCommand("backup", "restore", "--from", repositoryURL, "--backup=latest", "--to", restoredURL)
	restored := startCluster(t, devcluster.Options{StoreURL: restoredURL, InitArguments: []string{"--restore"}})
	requireCopy(restored, "user/")
	for _, target := range []*fixture{imported, restored} {
		_, err := target.client.Commit(f.ctx,
			&client.CommitRequest{SessionId: "user/written", WriterEpoch: writer.Epoch()})
		requireError(t, err, client.ErrWriterFenced)
		// The versions of the imported cluster are as low as those of the original.
		epoch := target.acquireWriter("user/written").Epoch()
		if max(epoch, writer.Epoch())-min(epoch, writer.Epoch()) < 100 {
			t.Errorf("the copy has given out epoch %d, expected one far from the original's %d", epoch, writer.Epoch())
		}
	}
	_, err = f.client.DeletePrefix(f.ctx, &client.DeletePrefixRequest{Prefix: "user/"})
	requireNoError(t, err)
	f.runCommand("backup", "restore-sessions", endpoints, "--from", repositoryURL, "--backup=latest", "--prefix=user/")
	requireCopy(f, "user/")
}

func TestExpiredSessionIsDeletedEverywhereAndErased(t *testing.T) {
	f := startFixture(t, "--erase-deadline=10s", "--flush-interval=500ms")
	marker, startTime := rand.Text(), time.Now()
	const ttl = 3 * time.Second
	// An old original time must not advance the expiry.
	committed := f.commitRequest(&client.CommitRequest{
		SessionId: "turn", Messages: convertMessages(marker), TtlMs: new(uint64(ttl.Milliseconds())), OriginalTime: 1,
	})
	_, err := f.client.Read(f.ctx,
		&client.ReadRequest{SessionId: "turn", AfterVersion: &committed.Version, WaitMs: 60_000})
	requireError(t, err, client.ErrNotFound)
	if age := time.Since(startTime); age < ttl || committed.CommitTime != 1 {
		t.Errorf("the session with the time %d was deleted after %v, expected at least %v",
			committed.CommitTime, age, ttl)
	}
	if description := f.describeSessions(""); description != "" {
		t.Errorf("the list has %s, expected no session", description)
	}
	waitUntil(f.ctx, t, func() error {
		if paths := f.findFiles(marker); len(paths) > 0 {
			return fmt.Errorf("the message remains in %v", paths)
		}
		return nil
	})
}

package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/client"
)

func (f *fixture) openWatch(query string) *eventReader {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet,
		"http://"+f.Nodes[0].HTTPAddress+"/v1/watch?"+query, nil)
	requireNoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return &eventReader{t: f.t, lines: bufio.NewScanner(response.Body)}
}

func TestWatchOfWholeTurnAndOfPrefix(t *testing.T) {
	f := startFixture(t)
	f.watchWholeTurn()
	f.watchLargePrefix()
}

func (f *fixture) watchWholeTurn() {
	const query = "session_id=chat&with_metadata=true&with_truncations=true"
	f.commitMessages("chat", "1", "2")
	events := f.openWatch(query)
	events.requireEvent(`"metadata":null`)
	f.commitMetadata("chat", `"title"`, "3")
	events.requireEvent(`"metadata":"title"`)
	cursor := events.lastEventID
	f.commitRequest(&client.CommitRequest{
		SessionId: "chat", TruncateFrom: new(uint64(2)), Messages: convertMessages("4"), Close: true,
	})
	f.flushAll()
	for _, reader := range []*eventReader{events, f.openWatch(query + "&lastEventId=" + cursor)} {
		reader.requireEvent(`{"messages":[4],"first_index":2,`)
		reader.requireEvent("event: closed")
	}
	output := f.runCommand("watch", "chat", "--json", "--with-truncations", "--cursor", cursor,
		"--endpoints", strings.Join(f.GetEndpoints(), ","))
	if !strings.Contains(strings.ReplaceAll(string(output), " ", ""), `"truncated":true`) {
		f.t.Errorf("output = %s; expected a truncation", output)
	}
}

// watchLargePrefix resumes after every page.
func (f *fixture) watchLargePrefix() {
	const sessionCount = 1500
	f.createNumberedSessions("t/", sessionCount)
	f.flushAll()
	events := f.openWatch("prefix=t/&skip_existing=true")
	events.requireEvent(`"changes":[]`)
	request, isReported := &client.WatchPrefixRequest{Prefix: "t/"}, map[string]bool{}
	for len(isReported) < sessionCount {
		for page, err := range f.client.WatchPrefix(f.ctx, request) {
			requireNoError(f.t, err)
			for _, change := range page.Changes {
				if isReported[change.SessionId] || page.DeletesMissing {
					f.t.Fatalf("session %q is reported twice, or deletes are missing", change.SessionId)
				}
				isReported[change.SessionId] = true
			}
			request.Cursor = page.Cursor
			break
		}
	}
	version := f.commitMessages("t/new", "1").Version
	events.requireEvent(fmt.Sprintf(`[{"session_id":"t/new","version":%d,`, version))
	f.commitMessages("other", "1")
	f.deleteSession("t/new")
	events.requireEvent(`"deleted":true}]`)
	f.openWatch("prefix=t/&cursor=" + request.Cursor).requireEvent(`"deleted":true}]`)
}

package e2e

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/security"
)

// eventReader reads the server-sent events of the session "chat".
type eventReader struct {
	t           *testing.T
	lines       *bufio.Scanner
	lastEventID string
}

func (f *fixture) openEventStream(node *devcluster.Node, lastEventID string) *eventReader {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet,
		"http://"+node.HTTPAddress+"/v1/watch?session_id=chat&last_count=0", nil)
	requireNoError(f.t, err)
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := http.DefaultClient.Do(request)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return &eventReader{t: f.t, lines: bufio.NewScanner(response.Body), lastEventID: lastEventID}
}

// requireEvent requires that the next event contains expectedText.
func (r *eventReader) requireEvent(expectedText string) {
	r.t.Helper()
	var event string
	for !strings.Contains(event, "data: ") && r.lines.Scan() {
		event += r.lines.Text() + "\n"
		if id, isID := strings.CutPrefix(r.lines.Text(), "id: "); isID {
			r.lastEventID = id
		}
	}
	if !strings.Contains(event, expectedText) {
		r.t.Fatalf("event = %q, %v; expected %q", event, r.lines.Err(), expectedText)
	}
}

// findLeaderIndex returns the index of the node that leads the partition of sessionID.
func (f *fixture) findLeaderIndex(sessionID string) (index int) {
	waitUntil(f.ctx, f.t, func() error {
		socket, routes := f.dialNode(f.Nodes[0].GRPCAddress)
		socket.Close()
		index = slices.Index(f.GetEndpoints(),
			routes.FindRoute(uint64(keyspace.HashSessionID(sessionID))).GetLeaderAddress())
		if index < 0 {
			return fmt.Errorf("session %q has no leader", sessionID)
		}
		return nil
	})
	return index
}

func TestEventStreamContinuesThroughLeaderChange(t *testing.T) {
	for name, stopLeader := range map[string]func(*devcluster.Node){
		"kill": (*devcluster.Node).Kill, "pause": (*devcluster.Node).Pause,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.commitMessages("chat", `"earlier"`)
			leaderIndex := f.findLeaderIndex("chat")
			events := f.openEventStream(f.Nodes[(leaderIndex+1)%len(f.Nodes)], "")
			events.requireEvent(`"messages":[]`)
			for index := range 20 {
				if index == 10 {
					stopLeader(f.Nodes[leaderIndex])
				}
				f.commitMessages("chat", fmt.Sprint(index))
				events.requireEvent(fmt.Sprintf(`"messages":[%d]`, index))
			}
		})
	}
}

func TestCursorResumesInEveryInterface(t *testing.T) {
	f := startFixture(t)
	f.commitMessages("chat", "1")
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	cursor := client.FormatCursor("chat", f.readPage("chat"))
	requireNoError(t, os.WriteFile(cursorPath, []byte("\ufeff"+cursor+"\r\n"), 0o600))
	f.commitMessages("chat", "2", "3")
	watch := []string{"watch", "chat", "--endpoints", f.Nodes[1].GRPCAddress, "--limit=1"}
	if output := f.runCommand(append(watch, "--cursor-file", cursorPath)...); string(output) != "2\n" {
		t.Fatalf("watch has printed %q; expected message 2", output)
	}
	savedCursor, err := os.ReadFile(cursorPath)
	requireNoError(t, err)
	events := f.openEventStream(f.Nodes[0], strings.TrimSpace(string(savedCursor)))
	events.requireEvent(`"messages":[3]`)

	requireNoError(t, f.Nodes[0].Stop())
	events.requireEvent("event: failure\n" + `data: {"error":{"code":"unavailable"`)
	f.commitMessages("chat", "4")
	events = f.openEventStream(f.Nodes[1], events.lastEventID)
	events.requireEvent(`"messages":[4]`)
	f.commitMessages("chat", "not JSON")
	events.requireEvent("index 4 is not JSON")

	f.deleteSession("chat")
	f.openEventStream(f.Nodes[2], events.lastEventID).requireEvent("event: history_changed")
	f.commitMessages("chat", "1", "2", "3", "4", "5")
	f.openEventStream(f.Nodes[2], events.lastEventID).requireEvent("event: history_changed")
	_, err = f.RunCommand(f.ctx, append(watch, "--cursor", events.lastEventID)...)
	requireErrorText(t, err, "history changed")
}

// startWebApplication serves the browser example of the documentation, and forwards its requests to upstream.
func (f *fixture) startWebApplication(upstream *atomic.Pointer[devcluster.Node]) *httptest.Server {
	manual, manualError := os.ReadFile("../../docs/watch.md")
	token, tokenError := os.ReadFile(filepath.Join(f.CredentialsDirectory, security.AdminTokenFileName))
	authority, authorityError := os.ReadFile(filepath.Join(f.CredentialsDirectory, security.AuthorityFileName))
	requireNoError(f.t, manualError, tokenError, authorityError)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	proxy := &httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}},
		ErrorLog:  log.New(io.Discard, "", 0),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "https", Host: upstream.Load().HTTPAddress})
		},
	}
	routes := http.NewServeMux()
	routes.Handle("/v1/watch", proxy)
	routes.HandleFunc("/ticket", func(writer http.ResponseWriter, _ *http.Request) {
		request := httptest.NewRequest(http.MethodPost, "/v1/watch_ticket", strings.NewReader(`{"session_id":"chat"}`))
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
		proxy.ServeHTTP(writer, request)
	})
	routes.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!DOCTYPE html><script>%s
			let messages = [];
			watchSession("chat", page => messages.push(...page), () => messages = []);</script>`,
			regexp.MustCompile("(?s)```js\n(.*?)```").FindSubmatch(manual)[1])
	})
	application := httptest.NewServer(routes)
	f.t.Cleanup(application.Close)
	return application
}

func TestWatchInBrowser(t *testing.T) {
	executablePath, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	t.Parallel()
	f := startCluster(t, devcluster.Options{IsSecure: true})
	var upstream atomic.Pointer[devcluster.Node]
	upstream.Store(f.Nodes[0])
	application := f.startWebApplication(&upstream)
	b := startBrowser(f.ctx, t, executablePath)
	requireNoError(t, chromedp.Do(b.ctx, chromedp.Navigate(application.URL)))
	var expected []string
	commitAndWait := func(message string, flags ...string) {
		t.Helper()
		f.runCommand(append([]string{"commit", "chat", message, "--endpoints", f.Nodes[2].GRPCAddress}, flags...)...)
		expected = append(expected, message)
		source, err := json.Marshal("[" + strings.Join(expected, ",") + "]")
		requireNoError(t, err)
		b.waitForCondition(fmt.Sprintf("JSON.stringify(messages) === JSON.stringify(JSON.parse(%s))", source))
	}
	commitAndWait(`"first"`)
	commitAndWait("{\r\"text\":\n\n\"</script>\u2028é\\n\\nevent: history_changed\\ndata: 1\\nid: 2\\n\\n\"\r\n}")

	// The EventSource reconnects by itself, with Last-Event-ID and a ticket of another node.
	upstream.Store(f.Nodes[1])
	f.Nodes[0].Kill()
	commitAndWait(`"after a kill"`)

	// After the proxy's error the EventSource stays closed, and the example opens another one from its cursor.
	b.evaluateScript(`(() => {
		const original = fetch;
		window.fetch = url => (window.hasRequestedTicket = true, original(url));
	})()`)
	upstream.Store(f.Nodes[0])
	application.CloseClientConnections()
	b.waitForCondition("window.hasRequestedTicket === true")
	upstream.Store(f.Nodes[2])
	commitAndWait(`"after an HTTP error"`)

	expected = expected[:1]
	commitAndWait(`"replacement"`, "--truncate-from=1")
}

package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// findObject returns the last object with suffix that contains text, because the earlier ones can belong to flushes
// that an election has interrupted.
func (f *fixture) findObject(store objstore.Store, suffix, text string) (key string, content []byte) {
	f.t.Helper()
	requireNoError(f.t, objstore.ListAll(f.ctx, store, format.ObjectPrefix, func(object objstore.ObjectInfo) error {
		data, _ := store.Get(f.ctx, object.Key, 0, objstore.WholeObject) // It may have been collected.
		if strings.HasSuffix(object.Key, suffix) && bytes.Contains(data, []byte(text)) {
			key, content = object.Key, data
		}
		return nil
	}))
	if key == "" {
		f.t.Fatalf("no object with the suffix %s contains %.40q", suffix, text)
	}
	return key, content
}

func (f *fixture) waitForStatusText(text string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		output, err := f.RunStatusCommand(f.ctx, "--endpoints", f.Nodes[0].GRPCAddress)
		if err == nil && !strings.Contains(string(output), text) {
			return fmt.Errorf("the status lacks %q:\n%s", text, output)
		}
		return err
	})
}

func requireSubstring(t *testing.T, actual any, expected string) {
	t.Helper()
	if text := fmt.Sprintf("%s", actual); !strings.Contains(text, expected) {
		t.Fatalf("%.2000q lacks %q", text, expected)
	}
}

func (f *fixture) fetchHTTPText(node *devcluster.Node, method, path, requestBody string) string {
	f.t.Helper()
	address := "http://" + node.HTTPAddress + path
	request, err := http.NewRequestWithContext(f.ctx, method, address, strings.NewReader(requestBody))
	requireNoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	requireNoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(f.t, err)
	return response.Status + "\n" + string(body)
}

// waitForEmptyBuffers returns when every replica has the index files, and no log has the messages.
func (f *fixture) waitForEmptyBuffers() {
	f.t.Helper()
	for _, node := range f.Nodes {
		waitUntil(f.ctx, f.t, func() error {
			metrics := f.fetchHTTPText(node, http.MethodGet, "/metrics", "")
			if !strings.Contains(metrics, "qcommit_buffered_bytes 0\n") ||
				strings.Contains(metrics, "qcommit_index_bytes 0\n") {
				return fmt.Errorf("%s has not opened the flushed data", node.GRPCAddress)
			}
			return nil
		})
	}
}

func (f *fixture) requireDataLossInEveryInterface(sessionID string) {
	f.t.Helper()
	_, err := f.client.Read(f.ctx, &client.ReadRequest{SessionId: sessionID})
	requireError(f.t, err, client.ErrDataLoss)
	_, err = f.RunCommand(f.ctx, "read", sessionID, "--endpoints", f.Nodes[0].GRPCAddress)
	requireSubstring(f.t, err, "data_loss")
	for _, node := range f.Nodes {
		response := f.fetchHTTPText(node, http.MethodPost, "/v1/read", fmt.Sprintf(`{"session_id":%q}`, sessionID))
		requireSubstring(f.t, response, "500 ")
		requireSubstring(f.t, response, `"data_loss"`)
		connection, err := grpcwire.Dial(node.GRPCAddress, nil, "")
		requireNoError(f.t, err)
		_, err = pb.NewSessionsClient(connection).Read(f.ctx, &pb.ReadRequest{SessionId: sessionID})
		requireNoError(f.t, connection.Close())
		if status.Code(err) != codes.DataLoss {
			f.t.Fatalf("the gRPC error is %v; expected DATA_LOSS", err)
		}
	}
}

func TestFlippedBitAffectsOneSessionUntilItsObjectIsRestored(t *testing.T) {
	f := startFixture(t, "--disk-cache=0") // The disk cache would serve the intact commit.
	store, err := f.OpenStore(f.ctx)
	requireNoError(t, err)
	text := newRandomText(500)
	f.commitMessages("damaged", text)
	for index := range 20 {
		f.commitMessages(fmt.Sprint("neighbor", index), "intact")
	}
	f.flushAll()
	f.waitForEmptyBuffers()
	f.commitMessages("damaged", "later")
	f.flushAll()
	f.waitForEmptyBuffers()
	f.restartAllNodes()
	key, original := f.findObject(store, ".data", text)
	damaged := slices.Clone(original)
	damaged[bytes.Index(damaged, []byte(text))] ^= 1
	requireNoError(t, store.Put(f.ctx, key, damaged))

	f.requireDataLossInEveryInterface("damaged")
	f.requireRead(&client.ReadRequest{SessionId: "damaged", FromIndex: new(uint64(1))}, "later")
	f.waitForStatusText(fmt.Sprintf(`1 session ("damaged"), 1 object (%q)`, key))
	waitUntil(f.ctx, t, func() error {
		for _, node := range f.Nodes {
			if strings.Contains(f.fetchHTTPText(node, http.MethodGet, "/metrics", ""), "qcommit_damaged_sessions 1\n") {
				return nil
			}
		}
		return fmt.Errorf("none of %d nodes counts the damaged session", len(f.Nodes))
	})
	output, err := f.RunCommand(f.ctx, "export", "--store", f.StoreURL)
	requireSubstring(t, err, `skipped session "damaged": messages 0 to 0 in `+key)
	if lineCount := bytes.Count(output, []byte("\n")); lineCount != 20 || bytes.Contains(output, []byte("damaged")) {
		t.Fatalf("the export has %d lines; expected the 20 intact sessions:\n%s", lineCount, output)
	}
	output, err = f.RunCommand(f.ctx, "verify", "--store", f.StoreURL)
	requireSubstring(t, err, "exit status 1")
	requireSubstring(t, output, `damaged session "damaged"`)

	requireNoError(t, store.Put(f.ctx, key, original))
	f.requireMessages("damaged", text, "later")
	_, err = f.RunCommand(f.ctx, "verify", "--store", f.StoreURL)
	requireNoError(t, err)
}

func TestRebuildSurvivesAndRepairsAMissingIndexFile(t *testing.T) {
	f := startFixture(t)
	store, err := f.OpenStore(f.ctx)
	requireNoError(t, err)
	f.commitMessages("indexed", "a")
	f.flushAll()
	f.waitForEmptyBuffers()
	key, _ := f.findObject(store, ".index0", "indexed")
	requireNoError(t, store.Delete(f.ctx, []string{key}))
	for _, node := range f.Nodes {
		requireNoError(t, node.RemoveData(), node.Start(), devcluster.WaitUntilRepaired(f.ctx, f.Nodes))
	}
	f.requireMessages("indexed", "a")
	waitUntil(f.ctx, t, func() error {
		_, err := f.RunCommand(f.ctx, "verify", "--store", f.StoreURL)
		return err
	})
}

func TestStatusReportsRefusedDeletes(t *testing.T) {
	f := startFixture(t, "--erase-deadline=20s")
	setFailureRate := func(rate float64) {
		requireNoError(t, f.Store.UpdateFaults(f.ctx, func(faults *fakestore.Faults) {
			faults.DeleteKeyFailureRate = rate
		}))
	}
	setFailureRate(1)
	f.commitMessages("s", "a")
	f.flushAll()
	f.waitForStatusText("collection_failing")
	setFailureRate(0)
	f.waitForStatusText("No problems")
}

func TestExportOutlastsAStoreOutageAndResumes(t *testing.T) {
	f := startFixture(t)
	for index := range 20 {
		f.commitMessages(fmt.Sprint("session", index), `"a"`)
	}
	f.flushAll()
	f.KillNodes()
	target, err := url.Parse(f.Store.Endpoint)
	requireNoError(t, err)
	var hasRecovered atomic.Bool
	gateway := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		isFirstPartition := strings.Contains(request.URL.Path, format.ObjectPrefix+"0000")
		if strings.HasSuffix(request.URL.Path, ".data") && !isFirstPartition && !hasRecovered.Load() {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
	}))
	defer gateway.Close()
	storeURL := strings.Replace(f.StoreURL, f.Store.Endpoint, gateway.URL, 1)
	firstPart, err := f.RunCommand(f.ctx, "export", "--store", storeURL, "--outage-timeout=0")
	requireSubstring(t, err, "--resume ")
	token := regexp.MustCompile(`--resume (\S+)`).FindStringSubmatch(err.Error())[1]
	_, err = f.RunCommand(f.ctx, "export", "--store", storeURL, "--resume", token[:len(token)-4])
	requireSubstring(t, err, "--resume: expected the complete cursor")
	_, err = f.RunCommand(f.ctx, "export", "--store", storeURL, "--resume", token, "--prefix=other")
	requireSubstring(t, err, `the interrupted export had ""`)

	command := exec.CommandContext(f.ctx, executable, "export", "--store", storeURL, "--resume", token)
	var output strings.Builder
	command.Stdout = &output
	standardError, err := command.StderrPipe()
	requireNoError(t, err, command.Start())
	for lines := bufio.NewScanner(standardError); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "retrying") {
			hasRecovered.Store(true)
		}
	}
	requireNoError(t, command.Wait())
	expected, err := f.RunCommand(f.ctx, "export", "--store", f.StoreURL)
	if actual := string(firstPart) + output.String(); err != nil || actual != string(expected) {
		t.Fatalf("both parts are %s; expected %s, error %v", actual, expected, err)
	}
}

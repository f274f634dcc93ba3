package fakestore

import (
	"encoding/base64"
	"errors"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startServer(t *testing.T, options Options) *Server {
	server, err := Start(options)
	requireSuccess(t, err)
	t.Cleanup(server.Close)
	return server
}

func setFaults(t *testing.T, server *Server, expected Faults) {
	requireSuccess(t, server.UpdateFaults(func(faults *Faults) { *faults = expected }))
}

// sendRequest returns the status and body, or 0 and the error. headers alternates names and values.
func sendRequest(server *Server, method, path, body string, headers ...string) (int, string) {
	request, err := http.NewRequest(method, server.Endpoint()+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(data)
}

func requireResponse(
	t *testing.T, server *Server, expectedStatus int, expectedText, method, path, body string, headers ...string,
) {
	t.Helper()
	status, text := sendRequest(server, method, path, body, headers...)
	if status != expectedStatus || !strings.Contains(text, expectedText) {
		t.Fatalf("%s %s = %d %.600q, expected %d with %.100q", method, path, status, text, expectedStatus, expectedText)
	}
}

func computeChecksum(data string) string {
	hash := crc32.New(castagnoliTable)
	hash.Write([]byte(data))
	return base64.StdEncoding.EncodeToString(hash.Sum(nil))
}

func TestProtocol(t *testing.T) {
	server := startServer(t, Options{})
	requireResponse(t, server, 400, "BadDigest", "PUT", "/qcommit/a", "x", checksumHeader, computeChecksum("y"))
	requireResponse(t, server, 400, "BadDigest", "PUT", "/qcommit/a", "x", "Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA==")
	requireResponse(t, server, 404, "NoSuchKey", "GET", "/qcommit/a", "")
	for _, key := range []string{"a", "b/1", "b/2", "c//d"} {
		requireResponse(t, server, 200, "", "PUT", "/qcommit/"+key, key, "If-None-Match", "*")
	}
	requireResponse(t, server, 412, "PreconditionFailed", "PUT", "/qcommit/a", "x", "If-None-Match", "*")
	requireResponse(t, server, 200, "", "PUT", "/qcommit/d", "", "X-Amz-Copy-Source", "/qcommit/c//d")
	requireResponse(t, server, 206, "/d", "GET", "/qcommit/d", "", "Range", "bytes=-2")
	requireResponse(t, server, 200, "<NextMarker>b/<", "GET", "/qcommit?delimiter=/&max-keys=2", "")
	requireResponse(t, server, 200, "<KeyCount>2<", "GET", "/qcommit?list-type=2&delimiter=/&start-after=b/", "")
	requireResponse(t, server, 409, "BucketNotEmpty", "DELETE", "/qcommit", "")
	requireResponse(t, server, 200, "", "PUT", "/second", "")
	requireResponse(t, server, 200, "second", "GET", "/", "")
	requireResponse(t, server, 204, "", "DELETE", "/second", "")
	requireResponse(t, server, 204, "", "DELETE", "/qcommit/a", "")
	stats, err := NewClient(server.Endpoint()).GetStats(t.Context())
	if err != nil || stats.StoredBytes != 14 || stats.ObjectCount != 4 || stats.Calls["PutObject"] != 7 ||
		stats.UploadedBytes != 14 {
		t.Fatalf("GetStats = %+v, %v", stats, err)
	}
}

func TestFaultUpdatesArePartialAndValidated(t *testing.T) {
	server := startServer(t, Options{Faults: DefaultFaults()})
	for body, expected := range map[string]string{
		`{"down": true, "hang_rate": 2}`: "hang_rate is 2", `{"latency_ms": -1}`: "latency_ms is -1",
		`{"other": 1}`: "other", `{} x`: "follow",
	} {
		requireResponse(t, server, 400, expected, "PUT", faultsPath, body)
	}
	requireResponse(t, server, 200, `"latency_ms":30`, "PUT", faultsPath, `{"hang_rate": 0.5}`)
	requireSuccess(t, NewClient(server.Endpoint()).UpdateFaults(t.Context(), func(faults *Faults) {
		faults.TotalBytesPerS = 30_000_000
	}))
	expected := DefaultFaults()
	expected.HangRate, expected.TotalBytesPerS = 0.5, 30_000_000
	if actual := server.GetFaults(); actual != expected {
		t.Fatalf("faults are %+v, expected %+v", actual, expected)
	}
}

func TestEffectOfFailedPut(t *testing.T) {
	for name, test := range map[string]struct {
		faults               Faults
		putStatus, getStatus int
	}{
		"failure":       {Faults{FailureRate: 1}, 500, 404},
		"down":          {Faults{Down: true}, 0, 404},
		"lost_response": {Faults{LostResponseRate: 1}, 0, 200},
		"late_put":      {Faults{LatePutRate: 1, LatePutDelayMs: 3_600_000}, 500, 404},
	} {
		server := startServer(t, Options{Faults: test.faults})
		requireResponse(t, server, test.putStatus, "", "PUT", "/qcommit/a", "x", checksumHeader, computeChecksum("x"))
		setFaults(t, server, Faults{})
		requireResponse(t, server, test.getStatus, "", "GET", "/qcommit/a", "")
		if injected := server.GetStats().InjectedFaults; injected[name] != 1 {
			t.Errorf("injected faults are %v, expected one %s", injected, name)
		}
	}
}

func TestLatePutTakesEffect(t *testing.T) {
	server := startServer(t, Options{Faults: Faults{LatePutRate: 1, LatePutDelayMs: 50}})
	requireResponse(t, server, 500, "", "PUT", "/qcommit/a", "late", checksumHeader, computeChecksum("late"))
	for deadline := time.Now().Add(20 * time.Second); server.GetStats().ObjectCount == 0 &&
		time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
	}
	requireResponse(t, server, 200, "late", "GET", "/qcommit/a", "")
}

func TestBurstIsThrottled(t *testing.T) {
	server := startServer(t, Options{Faults: Faults{WritesPerS: 0.001}})
	requireResponse(t, server, 200, "", "PUT", "/qcommit/a", "x")
	requireResponse(t, server, 503, "SlowDown", "PUT", "/qcommit/a", "y")
	requireResponse(t, server, 200, "x", "GET", "/qcommit/a", "")
}

func TestLimitsDelayCalls(t *testing.T) {
	body := strings.Repeat("x", 1_000_000)
	for _, faults := range []Faults{{LatencyMs: 400}, {ConnectionBytesPerS: 2_500_000}, {TotalBytesPerS: 10_000_000}} {
		server := startServer(t, Options{Faults: faults})
		startTime := time.Now()
		var uploads sync.WaitGroup
		for range 4 {
			uploads.Go(func() { sendRequest(server, "PUT", "/qcommit/a", body) })
		}
		uploads.Wait()
		elapsed, stats := time.Since(startTime), server.GetStats()
		if elapsed < 300*time.Millisecond || stats.UploadedBytes != 4_000_000 {
			t.Errorf("%+v: uploaded %d bytes in %v, expected 4 MB in 300 ms or more",
				faults, stats.UploadedBytes, elapsed)
		}
	}
}

func TestDirectorySurvivesRestart(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	server := startServer(t, options)
	large := strings.Repeat("0123456", 100_000)
	for _, request := range [][3]string{
		{"PUT", "a", "old"}, {"PUT", "a", large}, {"PUT", "b", "b"}, {"DELETE", "b"}, {"PUT", "empty"},
	} {
		sendRequest(server, request[0], "/qcommit/"+request[1], request[2])
	}
	if _, err := Start(options); err == nil {
		t.Fatal("a second server opened the same directory")
	}
	server.Close()
	incomplete := filepath.Join(options.Directory, bucketsDirectory, DefaultBucket, "incomplete")
	requireSuccess(t, os.WriteFile(incomplete, []byte(large), 0o600))

	server = startServer(t, options)
	requireResponse(t, server, 200, large, "GET", "/qcommit/a", "")
	requireResponse(t, server, 206, large[5000:600_001], "GET", "/qcommit/a", "", "Range", "bytes=5000-600000")
	if stats := server.GetStats(); stats.ObjectCount != 2 || stats.StoredBytes != int64(len(large)) {
		t.Errorf("stats are %+v, expected the objects a and empty", stats)
	}
	if _, err := os.Stat(incomplete); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the incomplete upload remains: %v", err)
	}
}

func TestOpenObjectSurvivesOverwrite(t *testing.T) {
	for _, directory := range []string{"", t.TempDir()} {
		server := startServer(t, Options{Directory: directory})
		expected := strings.Repeat("a", 2*chunkSize)
		requireResponse(t, server, 200, "", "PUT", "/qcommit/key", expected)
		opened, err := server.backend.GetObject(DefaultBucket, "key", nil)
		requireSuccess(t, err)
		for range 2 {
			requireResponse(t, server, 200, "", "PUT", "/qcommit/key", strings.Repeat("b", 2*chunkSize))
		}
		if actual, err := io.ReadAll(opened.Contents); err != nil || string(actual) != expected {
			t.Errorf("directory %q: read %.10q and error %v, expected the old content", directory, actual, err)
		}
		requireSuccess(t, opened.Contents.Close())
	}
}

package objstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

const checksumHeader = "X-Amz-Checksum-Crc32c"

// openMockStore returns a store whose request number n, from 1, is served by handle. The response
// already has the headers of S3.
func openMockStore(
	t *testing.T, options objstore.Options, handle func(int64, http.ResponseWriter, *http.Request),
) (objstore.Store, *atomic.Int64) {
	s3test.SetCredentials(t)
	requestCount := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"mock"`)
		writer.Header().Set("Content-Type", "application/xml")
		writer.Header()[checksumHeader] = request.Header[checksumHeader]
		handle(requestCount.Add(1), writer, request)
	}))
	t.Cleanup(server.Close)
	return openStore(t, "s3://bucket?endpoint="+server.URL, options), requestCount
}

func TestInvalidURLNamesTheCause(t *testing.T) {
	s3test.SetCredentials(t)
	for url, expected := range map[string]string{
		"":                                       "scheme",
		"http://bucket":                          `scheme is "http"`,
		"s3://":                                  `bucket ""`,
		"s3://Bucket/x":                          `bucket "Bucket"`,
		"s3://127.0.0.1:9000/x":                  `bucket "127.0.0.1:9000"`,
		"s3://user:secret@bucket":                "credentials",
		"s3://bucket/a/../b":                     `component ".."`,
		"s3://bucket/a//b":                       `component ""`,
		"s3://bucket/%zz":                        "escape",
		"s3://bucket#x":                          "fragment",
		"s3://bucket?key=secret":                 `unknown parameter "key"`,
		"s3://bucket?region=":                    `region ""`,
		"s3://bucket?region=a&region=b":          "2 times",
		"s3://bucket?endpoint=localhost:9000":    `endpoint "localhost:9000"`,
		"s3://bucket?endpoint=http://a:secret@b": "credentials",
	} {
		_, err := objstore.Open(t.Context(), url, objstore.Options{})
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("URL %q: error is %v, expected %q and no secret", url, err, expected)
		}
	}
}

func TestMissingBucketIsNoMissingKey(t *testing.T) {
	server := startFakeStore(t, fakestore.Options{})
	store := openStore(t, "s3://other?endpoint="+server.Endpoint(), objstore.Options{})
	_, getError := store.Get(t.Context(), "key", 0, 1)
	_, _, listError := store.List(t.Context(), "", "")
	for _, err := range []error{
		getError, listError, store.Put(t.Context(), "key", nil), store.Delete(t.Context(), []string{"key"}),
	} {
		if !errors.Is(err, objstore.ErrBucketNotFound) || errors.Is(err, objstore.ErrNotFound) {
			t.Errorf("error is %v, expected only ErrBucketNotFound", err)
		}
	}
	if calls := server.GetStats().Calls; calls["GetObject"] != 1 || calls["PutObject"] != 1 {
		t.Errorf("calls are %v, expected no retry", calls)
	}
}

func TestMissingCredentialsAreNotRetried(t *testing.T) {
	server := startFakeStore(t, fakestore.Options{})
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	err := openStore(t, server.URL(), objstore.Options{}).Put(t.Context(), "key", nil)
	requireErrorText(t, err, "no AWS credentials")
	requireErrorText(t, err, "attempt 1:")
}

func TestPersistentFaultEndsWithItsCause(t *testing.T) {
	s3test.SetCredentials(t)
	get := func(store objstore.Store) error {
		_, err := store.Get(t.Context(), "key", 0, objstore.WholeObject)
		return err
	}
	put := func(store objstore.Store) error { return store.Put(t.Context(), "key", generateBytes(1<<20)) }
	remove := func(store objstore.Store) error { return store.Delete(t.Context(), []string{"key"}) }
	for name, test := range map[string]struct {
		faults   fakestore.Faults
		call     func(objstore.Store) error
		expected string
	}{
		"failure":       {fakestore.Faults{FailureRate: 1}, put, "InternalError"},
		"down":          {fakestore.Faults{Down: true}, put, "attempt 8"},
		"truncated":     {fakestore.Faults{TruncatedGetRate: 1}, get, "unexpected EOF"},
		"key of delete": {fakestore.Faults{DeleteKeyFailureRate: 1}, remove, `key "key": InternalError`},
	} {
		server := startFakeStore(t, fakestore.Options{})
		store := openStore(t, server.URL(), objstore.Options{})
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSuccess(t, put(store))
			requireSuccess(t, server.UpdateFaults(func(faults *fakestore.Faults) { *faults = test.faults }))
			requireErrorText(t, test.call(store), test.expected)
			requireSuccess(t, server.UpdateFaults(func(faults *fakestore.Faults) { *faults = fakestore.Faults{} }))
			requireSuccess(t, test.call(store))
		})
	}
}

func TestHungCallEndsAfterThreeTimeouts(t *testing.T) {
	server := startFakeStore(t, fakestore.Options{Faults: fakestore.Faults{HangRate: 1}})
	store := openStore(t, server.URL(), objstore.Options{StallTimeout: 50 * time.Millisecond})
	requireErrorText(t, store.Put(t.Context(), "key", []byte("value")), "attempt 3: timeout")
}

func TestStalledBodyIsRetried(t *testing.T) {
	store, requestCount := openMockStore(t, objstore.Options{StallTimeout: 300 * time.Millisecond},
		func(number int64, writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Length", "4")
			fmt.Fprint(writer, "ab")
			if number == 1 {
				writer.(http.Flusher).Flush()
				<-request.Context().Done()
			}
			fmt.Fprint(writer, "cd")
		})
	data, err := store.Get(t.Context(), "key", 0, 4)
	if err != nil || string(data) != "abcd" || requestCount.Load() < 2 {
		t.Fatalf("Get = %q, %v after %d requests", data, err, requestCount.Load())
	}
}

func TestTruncatedErrorBodyIsRetried(t *testing.T) {
	const body = "<Error><Code>NoSuchKey</Code></Error>"
	store, _ := openMockStore(t, objstore.Options{}, func(number int64, writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
		writer.WriteHeader(http.StatusNotFound)
		fmt.Fprint(writer, body[:min(len(body), 20*int(number))])
	})
	if _, err := store.Get(t.Context(), "key", 0, 1); !errors.Is(err, objstore.ErrNotFound) {
		t.Fatalf("error is %v, expected ErrNotFound", err)
	}
}

func TestSlowTransferWithProgressIsNotRetried(t *testing.T) {
	server := startFakeStore(t, fakestore.Options{})
	store := openStore(t, server.URL(), objstore.Options{StallTimeout: time.Second})
	expected := generateBytes(5 << 20)
	requireSuccess(t, store.Put(t.Context(), "key", expected))
	requireSuccess(t, server.UpdateFaults(func(faults *fakestore.Faults) { faults.ConnectionBytesPerS = 2 << 20 }))
	actual, err := store.Get(t.Context(), "key", 0, objstore.WholeObject)
	if calls := server.GetStats().Calls; err != nil || !bytes.Equal(actual, expected) || calls["GetObject"] != 1 {
		t.Fatalf("got %d bytes and error %v with calls %v", len(actual), err, calls)
	}
}

func TestUploadHasOnlyACRC32CAndRetriesSlowDown(t *testing.T) {
	registry := prometheus.NewRegistry()
	store, _ := openMockStore(t,
		objstore.Options{Registerer: registry}, func(number int64, writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			header := request.Header
			if string(body) != "123456789" || header.Get("X-Amz-Content-Sha256") != "UNSIGNED-PAYLOAD" ||
				header.Get("X-Amz-Checksum-Crc32c") != "4waSgw==" || header.Get("Content-MD5") != "" ||
				!strings.Contains(header.Get("Authorization"), "x-amz-checksum-crc32c") ||
				!strings.Contains(header.Get("Authorization"), "/us-east-1/") {
				t.Errorf("unexpected body %q or header %v", body, header)
			}
			if number < 3 {
				http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			}
		})
	requireSuccess(t, store.Put(t.Context(), "key", []byte("123456789")))
	families, err := registry.Gather()
	requireSuccess(t, err)
	counters := map[string]float64{}
	for _, family := range families {
		for _, series := range family.GetMetric() {
			counters[family.GetName()] += series.GetCounter().GetValue()
		}
	}
	if counters["qcommit_store_calls_total"] != 3 || counters["qcommit_store_errors_total"] != 2 ||
		counters["qcommit_store_bytes_total"] != 9 {
		t.Errorf("counters are %v, expected 3 calls, 2 errors and 9 bytes", counters)
	}
}

func TestWrongGetResponseIsAPermanentError(t *testing.T) {
	for expected, status := range map[string]int{
		"Content-Range": http.StatusOK, "404": http.StatusNotFound, "403": http.StatusForbidden,
	} {
		store, requestCount := openMockStore(t,
			objstore.Options{}, func(_ int64, writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(status)
				fmt.Fprint(writer, "<a/>")
			})
		_, err := store.Get(t.Context(), "key", 2, 4)
		requireErrorText(t, err, expected)
		if errors.Is(err, objstore.ErrNotFound) || requestCount.Load() != 1 {
			t.Errorf("status %d: error %v after %d requests, expected one request and no ErrNotFound",
				status, err, requestCount.Load())
		}
	}
}

func TestListHandlesIrregularPages(t *testing.T) {
	const lastPage = "<ListBucketResult><IsTruncated>false</IsTruncated>" +
		"<Contents><Key>a</Key></Contents><Contents><Key>%s</Key></Contents></ListBucketResult>"
	pages := []string{
		"",
		"<ListBucketResult><IsTruncated>false</IsTruncated>" +
			"<Contents><Key>a</Key></Contents>",
		"<ListBucketResult><IsTruncated>true</IsTruncated>" +
			"<NextContinuationToken>next</NextContinuationToken></ListBucketResult>",
		fmt.Sprintf(lastPage, "b"),
		fmt.Sprintf(lastPage, "A"),
	}
	store, _ := openMockStore(t,
		objstore.Options{}, func(number int64, writer http.ResponseWriter, request *http.Request) {
			if token := request.URL.Query().Get("continuation-token"); (token == "next") != (number == 4) {
				t.Errorf("request %d has the continuation token %q", number, token)
			}
			fmt.Fprint(writer, pages[number-1])
		})
	if keys := listKeys(t, store, ""); !slices.Equal(keys, []string{"a", "b"}) {
		t.Fatalf("keys are %v, expected a and b", keys)
	}
	_, _, err := store.List(t.Context(), "", "")
	requireErrorText(t, err, "ascending order")
}

// BenchmarkPut measures client and server in one process.
func BenchmarkPut(b *testing.B) {
	data := generateBytes(16 << 20)
	for name, directory := range map[string]string{"memory": "", "disk": b.TempDir()} {
		b.Run(name, func(b *testing.B) {
			store := openStore(b, startFakeStore(b, fakestore.Options{Directory: directory}).URL(), objstore.Options{})
			b.SetBytes(int64(len(data)))
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					if err := store.Put(b.Context(), "key", data); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

// Each store stands for a node. An upload takes several times its initial timeout.
func TestCongestedLinkCarriesMostlyUsefulBytes(t *testing.T) {
	const storeCount, uploadCount, size = 4, 2, 3 << 20
	server := startFakeStore(t, fakestore.Options{Faults: fakestore.Faults{TotalBytesPerS: 6 << 20}})
	data := generateBytes(size)
	var uploads errgroup.Group
	for storeIndex := range storeCount {
		store := openStore(t, server.URL(), objstore.Options{StallTimeout: 200 * time.Millisecond})
		for uploadIndex := range uploadCount {
			uploads.Go(func() error { return store.Put(t.Context(), fmt.Sprint(storeIndex, "-", uploadIndex), data) })
		}
	}
	requireSuccess(t, uploads.Wait())
	if stats := server.GetStats(); stats.UploadedBytes > 2*stats.StoredBytes {
		t.Fatalf("uploaded %d bytes to store %d, expected at most twice as many",
			stats.UploadedBytes, stats.StoredBytes)
	}
}

// The first connection accepts 640 KiB/s, so that it never stalls and would need 50 s.
func TestUploadLeavesAConnectionThatIsMuchSlowerThanOthers(t *testing.T) {
	isStarted, isFinished := make(chan struct{}), new(atomic.Bool)
	store, requestCount := openMockStore(t, objstore.Options{StallTimeout: 300 * time.Millisecond},
		func(number int64, _ http.ResponseWriter, request *http.Request) {
			if number == 1 {
				close(isStarted)
			}
			for {
				if _, err := io.CopyN(io.Discard, request.Body, 64<<10); err != nil || isFinished.Load() {
					return
				}
				if number == 1 {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	data := generateBytes(32 << 20)
	var uploads errgroup.Group
	uploads.Go(func() error { return store.Put(t.Context(), "slow", data) })
	<-isStarted
	requireSuccess(t, store.Put(t.Context(), "fast", data))
	requireSuccess(t, uploads.Wait())
	isFinished.Store(true)
	if requestCount.Load() < 3 {
		t.Fatalf("got %d requests, expected a second attempt of the slow upload", requestCount.Load())
	}
}

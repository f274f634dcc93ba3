package contract_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/contract"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
)

// interceptor may change a request or add response headers, and returns true if it has answered.
type interceptor func(http.ResponseWriter, *http.Request) bool

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runChecks returns the statuses other than passed, after it has verified that a cluster's object is the only one left.
func runChecks(ctx context.Context, t *testing.T, intercept interceptor) (map[string]string, error) {
	server, err := fakestore.Start(fakestore.Options{})
	requireSuccess(t, err)
	defer server.Close()
	target, err := url.Parse(server.Endpoint())
	requireSuccess(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && !strings.HasPrefix(request.URL.Path, "/qcommit/a/check-store/") {
			t.Errorf("PUT %s is outside the scratch prefix", request.URL.Path)
		}
		if !intercept(writer, request) {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	store, err := objstore.Open(t.Context(), "s3://qcommit/a?endpoint="+server.Endpoint(), objstore.Options{})
	requireSuccess(t, err)
	requireSuccess(t, store.Put(t.Context(), "cluster.json", []byte("{}")))
	statuses := map[string]string{}
	checkError := contract.CheckBucket(ctx, contract.Options{
		StoreURL: "s3://qcommit/a/?endpoint=" + proxy.URL,
		Report: func(result contract.Result) {
			if result.Status != contract.Passed {
				t.Log(result)
				statuses[result.Name] = result.Status
			}
		},
	})
	objects, _, err := store.List(t.Context(), "", "")
	requireSuccess(t, err)
	_, err = store.Get(t.Context(), "cluster.json", 0, objstore.WholeObject)
	if err != nil || len(objects) > 1 && statuses["cleanup"] == "" {
		t.Errorf("%d objects are left, expected only cluster.json", len(objects))
	}
	return statuses, checkError
}

func addHeader(method, name, value string) interceptor {
	return func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == method {
			writer.Header().Set(name, value)
		}
		return false
	}
}

// answerIf answers the requests whose method and URL contain pattern.
func answerIf(pattern string, status int, body string) interceptor {
	return func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.Contains(request.URL.String()+" "+request.Method, pattern) {
			return false
		}
		writer.Header().Set("Content-Type", "application/xml")
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
		return true
	}
}

func answerWithRule(filter, action string) interceptor {
	return answerIf("?lifecycle", 200, "<LifecycleConfiguration><Rule><ID>rule</ID><Status>Enabled</Status><Filter>"+
		filter+"</Filter>"+action+"</Rule></LifecycleConfiguration>")
}

// newOverwriteDropper acknowledges every PUT, but keeps the first content of each key.
func newOverwriteDropper() interceptor {
	var paths sync.Map
	return func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodPut || !strings.Contains(request.URL.Path, "/data/") {
			return false
		}
		_, isOverwrite := paths.LoadOrStore(request.URL.Path, true)
		if isOverwrite {
			writer.Header().Set("X-Amz-Checksum-Crc32c", request.Header.Get("X-Amz-Checksum-Crc32c"))
		}
		return isOverwrite
	}
}

func TestEachDeviationIsReportedByItsCheck(t *testing.T) {
	s3test.SetCredentials(t)
	const expiration, denial = "<Expiration><Days>30</Days></Expiration>", "<Error><Code>AccessDenied</Code></Error>"
	for name, test := range map[string]struct {
		intercept interceptor
		expected  string
	}{
		"version ID of R2":    {addHeader("PUT", "X-Amz-Version-Id", "1"), ""},
		"rule of a neighbor":  {answerWithRule("<Prefix>ab/</Prefix>", expiration), ""},
		"versioning":          {addHeader("GET", "X-Amz-Version-Id", "1"), "versioning=failed"},
		"soft delete":         {addHeader("GET", "X-Goog-Generation", "1"), "soft_delete=warning"},
		"expiration header":   {addHeader("GET", "X-Amz-Expiration", `rule-id="rule"`), "lifecycle=failed"},
		"rule inside":         {answerWithRule("<Prefix>a/objects/</Prefix>", expiration), "lifecycle=failed"},
		"unreadable rules":    {answerIf("?lifecycle", 403, denial), "lifecycle=warning"},
		"stale reads":         {newOverwriteDropper(), "read_after_write=failed"},
		"403 for missing key": {answerIf("/ten GET", 403, denial), "error_codes=failed"},
		"unchecked checksum":  {answerIf("/checksum PUT", 200, ""), "checksums=warning"},
		"write limit":         {answerIf("/overwritten PUT", 429, "<Error></Error>"), "writes_per_key=warning"},
		"no delete":           {answerIf("?delete", 403, denial), "cleanup=failed copy=warning list_and_delete=failed"},
		"archive": {
			answerWithRule("", "<Transition><StorageClass>GLACIER</StorageClass></Transition>"), "lifecycle=failed",
		},
	} {
		t.Run(name, func(t *testing.T) {
			statuses, err := runChecks(t.Context(), t, test.intercept)
			var actual []string
			for _, check := range slices.Sorted(maps.Keys(statuses)) {
				actual = append(actual, check+"="+statuses[check])
			}
			if err != nil || strings.Join(actual, " ") != test.expected {
				t.Errorf("the results are %q with the error %v, expected %q", actual, err, test.expected)
			}
		})
	}
}

func TestInterruptedCheckDeletesItsObjects(t *testing.T) {
	s3test.SetCredentials(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	statuses, err := runChecks(ctx, t, func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasSuffix(request.URL.Path, "/ten") {
			cancel()
		}
		return false
	})
	if err == nil || len(statuses) > 0 {
		t.Errorf("the results are %v with the error %v, expected none and the cancellation", statuses, err)
	}
}

func TestVersityGWFailsNoCheck(t *testing.T) {
	requireSuccess(t, contract.CheckBucket(t.Context(), contract.Options{
		StoreURL: s3test.StartVersityGW(t),
		Report: func(result contract.Result) {
			if result.Status != contract.Passed && result.Name != "lifecycle" {
				t.Error(result)
			}
		},
	}))
}

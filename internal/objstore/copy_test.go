package objstore_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
)

func TestCopySucceedsOnlyWithAResult(t *testing.T) {
	s3test.SetCredentials(t)
	for _, test := range []struct {
		status        int
		body          string
		expectedError error
	}{
		{200, "<Error><Code>InternalError</Code></Error>", nil},
		{200, "", nil},
		{200, "<CopyObjectResult/>", nil},
		{403, "<Error><Code>AccessDenied</Code></Error>", objstore.ErrCopyRefused},
		{501, "<Error><Code>NotImplemented</Code></Error>", objstore.ErrCopyRefused},
	} {
		var callCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			status, body := test.status, test.body
			if callCount.Add(1) > 1 {
				status, body = 200, "<CopyObjectResult><ETag>a</ETag></CopyObjectResult>"
			}
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, body)
		}))
		t.Cleanup(server.Close)
		source := openStore(t, "s3://source?endpoint="+server.URL, objstore.Options{})
		target := openStore(t, "s3://target?endpoint="+server.URL, objstore.Options{})
		err := objstore.CopyObject(t.Context(), source, target, "key", 1)
		if !errors.Is(err, test.expectedError) || (err == nil) != (callCount.Load() == 2) {
			t.Errorf("response %d %q: error %v after %d calls", test.status, test.body, err, callCount.Load())
		}
		other := openStore(t, "s3://source?endpoint="+server.URL+"/other", objstore.Options{})
		if err := objstore.CopyObject(t.Context(), other, target, "key", 1); !errors.Is(err, objstore.ErrCopyRefused) {
			t.Errorf("a copy between two endpoints returned %v", err)
		}
	}
}

func TestProfileOfTheURLReplacesTheEnvironmentCredentials(t *testing.T) {
	s3test.SetCredentials(t)
	path := filepath.Join(t.TempDir(), "credentials")
	const profile = "[backups]\naws_access_key_id=backup-key\naws_secret_access_key=secret\n"
	requireSuccess(t, os.WriteFile(path, []byte(profile), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", "a")
		_, _ = io.WriteString(writer, request.Header.Get("Authorization"))
	}))
	defer server.Close()
	url := "s3://bucket?endpoint=" + server.URL
	for suffix, expected := range map[string]string{"": "=test-access-key/", "&profile=backups": "=backup-key/"} {
		header, err := openStore(t, url+suffix, objstore.Options{}).Get(t.Context(), "key", 0, objstore.WholeObject)
		if err != nil || !strings.Contains(string(header), expected) {
			t.Errorf("URL suffix %q: the header is %q, %v; expected %q in it", suffix, header, err, expected)
		}
	}
	if _, err := objstore.Open(t.Context(), url+"&profile=absent", objstore.Options{}); err == nil {
		t.Error("a profile that does not exist was accepted")
	}
}

package objstore_test

import (
	"bytes"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/pacing"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

func TestTransfersFollowScheduleAndUseBufferOfContext(t *testing.T) {
	endpoint := startFakeStore(t, fakestore.Options{}).Endpoint()
	store := openStore(t, "s3://qcommit/a?endpoint="+endpoint, objstore.Options{})
	data := generateBytes(pacing.MinRate / 8)
	buffer := make([]byte, len(data))
	schedule := pacing.NewSchedule(sched.NewSystemRuntime(), pacing.MinRate, pacing.NoDeadline)
	ctx := objstore.WithBuffer(pacing.WithSchedule(t.Context(), schedule), buffer)
	startTime := time.Now()
	requireSuccess(t, store.Put(ctx, "key", data))
	stored, err := store.Get(ctx, "key", 0, int64(len(data)))
	requireSuccess(t, err)
	if elapsed := time.Since(startTime); elapsed < 200*time.Millisecond {
		t.Errorf("two transfers of 125 ms took %v", elapsed)
	}
	_, err = store.Get(ctx, "key", 1, 100)
	requireSuccess(t, err)
	if &stored[0] != &buffer[0] || !bytes.Equal(buffer, data) {
		t.Error("the buffer does not hold the result of the GET with its length")
	}
}

func TestFakeStoreNeedsNoMD5(t *testing.T) {
	endpoint, err := url.Parse(startFakeStore(t, fakestore.Options{}).Endpoint())
	requireSuccess(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.In.Header.Get("Content-MD5") != "" {
			t.Error("the upload fell back to MD5")
		}
		request.SetURL(endpoint)
	}})
	defer proxy.Close()
	store := openStore(t, "s3://qcommit/a?endpoint="+proxy.URL, objstore.Options{})
	requireSuccess(t, store.Put(t.Context(), "key", generateBytes(100)))
}

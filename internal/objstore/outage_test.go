package objstore_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

// The third timeout would end the operation, so only an earlier restart of that attempt lets it succeed.
func TestHungUploadStartsAgainWhenTheStoreReturns(t *testing.T) {
	var putCount atomic.Int64
	store, _ := openMockStore(t, objstore.Options{StallTimeout: 500 * time.Millisecond},
		func(_ int64, _ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			isHung := putCount.Load() < 3
			if request.Method == http.MethodPut {
				putCount.Add(1)
			}
			if isHung {
				<-request.Context().Done()
			}
		})
	requireSuccess(t, store.Put(t.Context(), "key", generateBytes(32<<10)))
}

func TestSlowUploadIsNotRestartedWithoutAnOutage(t *testing.T) {
	var putCount atomic.Int64
	probes := make(chan struct{}, 100)
	store, _ := openMockStore(t, objstore.Options{}, func(_ int64, _ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.Method == http.MethodHead {
			probes <- struct{}{}
		} else if putCount.Add(1) == 1 {
			for range 4 {
				<-probes
			}
		}
	})
	requireSuccess(t, store.Put(t.Context(), "key", generateBytes(8<<20)))
	if putCount.Load() != 1 {
		t.Fatalf("got %d PUTs, expected 1", putCount.Load())
	}
}

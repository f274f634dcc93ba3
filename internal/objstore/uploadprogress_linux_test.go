package objstore_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

func TestSlowPutReportsProgressBeforeItEnds(t *testing.T) {
	reported, recordReport := context.WithCancel(t.Context())
	defer recordReport()
	store, _ := openMockStore(t, objstore.Options{}, func(_ int64, _ http.ResponseWriter, request *http.Request) {
		for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, 64<<10) {
			select {
			case <-reported.Done():
			case <-time.After(50 * time.Millisecond):
			}
		}
	})
	ctx := objstore.WithUploadProgress(t.Context(), func(addedSize, objectSize int) {
		if addedSize > 0 && addedSize < objectSize {
			recordReport()
		}
	})
	if err := store.Put(ctx, "key", make([]byte, 16<<20)); err != nil || reported.Err() == nil {
		t.Fatalf("Put returned the error %v, expected nil and a report of a part of the object", err)
	}
}

package objstore_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

func TestSummaryOfHangingCallNamesTheTimeout(t *testing.T) {
	store, _ := openMockStore(t, objstore.Options{StallTimeout: 20 * time.Millisecond},
		func(_ int64, _ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	_, err := store.Get(t.Context(), "key", 0, objstore.WholeObject)
	summary := objstore.SummarizeError(err.Error())
	if !strings.HasPrefix(summary, "GET: ") || !strings.Contains(summary, "time") || len(summary) > 80 {
		t.Errorf("the summary of %q is %q; expected the operation and the timeout", err, summary)
	}
}

package http

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/qcommit/qcommit/internal/frontend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestHTTPRefusesDebugOnInsecureListener(t *testing.T) {
	ctx := context.WithValue(t.Context(), loopbackListenerKey{}, false)
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/debug/pprof/", nil)
	_, err := (&Server{pipeline: new(frontend.Pipeline)}).authorizeHTTP(request, accessDebug)
	if err.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		t.Errorf("got %v, expected permission_denied", err)
	}
}

func TestEveryErrorCodeHasAnHTTPStatus(t *testing.T) {
	for code, name := range pb.ErrorCode_name {
		// Only a stream's request can name the preceding commits that OUT_OF_ORDER is about.
		isStreamOnly := pb.ErrorCode(code) == pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER
		if code != 0 && !isStreamOnly && httpStatuses[pb.ErrorCode(code)] == 0 {
			t.Errorf("%s has no HTTP status", name)
		}
	}
}

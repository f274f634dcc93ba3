package client

import (
	"errors"
	"math"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestLongPollWithMaximumTimeoutWaits(t *testing.T) {
	cluster, c := startClient(t, 1, Options{Timeout: math.MaxInt64})
	cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
		if request.TimeoutMs != math.MaxUint32 {
			t.Errorf("timeout_ms = %d; expected the maximum", request.TimeoutMs)
		}
		return execute()
	})
	_, err := c.Read(t.Context(), &ReadRequest{SessionId: "s", AfterVersion: new(uint64), WaitMs: 200})
	if !errors.Is(err, ErrNotFound) {
		t.Errorf("error = %v; expected not_found after the wait", err)
	}
}

package server

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/admission"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func exceedConcurrencyLimit(tenant *admission.Tenant, backlog int64) {
	for range backlog + 2 {
		tenant.TryAcquire(backlog)
	}
	// These times are in the future, so that the limit stays as it is.
	tenant.Complete(100*time.Hour, time.Second, 1)
	tenant.Complete(101*time.Hour, time.Second, 1)
}

func TestTokenAtItsConcurrencyLimitIsRefusedWithoutEffect(t *testing.T) {
	const backlog = 1000
	f := startSecuredFixture(t)
	tenant := f.server.tenants.GetTenant("writer")
	exceedConcurrencyLimit(tenant, backlog)
	exceedConcurrencyLimit(tenant.Unary, backlog)

	greedy, other := f.openFramedStream(f.tokens["writer"]), f.openFramedStream(f.tokens["reader"])
	stat := &pb.Request{Id: 1, Stat: &pb.StatRequest{SessionId: "a"}}
	requests := []*pb.Request{newCommit(0, "a"), stat, {Id: 2, Read: &pb.ReadRequest{SessionId: "a"}}, newCommit(3, "")}
	sendRequests(t, greedy, requests...)
	for id, response := range receiveResponses(t, greedy, len(requests)) {
		if response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || response.Error.RetryAfterMs == 0 {
			t.Errorf("request %d got %v, expected unavailable with a retry hint", id, response)
		}
	}
	sendRequests(t, other, stat)
	if response := receiveResponses(t, other, 1)[1]; response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
		t.Errorf("another token got %v, expected not_found", response)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if f.server.waitForConcurrency(ctx, tenant.Unary) {
		t.Error("a unary request was admitted beyond the limit")
	}
	var isReleased atomic.Bool
	time.AfterFunc(100*time.Millisecond, func() {
		isReleased.Store(true)
		tenant.Release(backlog)
		tenant.Unary.Release(backlog)
	})
	f.post("commit", `{"session_id":"a"}`, "Authorization", "Bearer "+f.tokens["writer"]).expect(t, 200, "")
	if !isReleased.Load() {
		t.Fatal("an HTTP commit did not wait for the limit")
	}

	// A request that kept its share of the limit would exhaust it here.
	for range 500 {
		sendRequests(t, greedy, requests...)
		for id, response := range receiveResponses(t, greedy, len(requests)) {
			if response.Error.GetRetryAfterMs() > 0 {
				t.Fatalf("request %d got %v without a backlog", id, response)
			}
		}
	}
}

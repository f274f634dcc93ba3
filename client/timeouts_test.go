package client

import (
	"errors"
	"math"
	"testing"
	"time"
	"unsafe"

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

func TestCallAgeIncludesSuspension(t *testing.T) {
	// timeLayout is that of time.Time, whose API cannot advance only the wall clock.
	type timeLayout struct{ _, monotonic int64 }
	sendTime := time.Now()
	resumeTime := sendTime.Add(time.Hour)
	(*timeLayout)(unsafe.Pointer(&resumeTime)).monotonic -= int64(time.Hour)
	if duration := resumeTime.Sub(sendTime); duration != 0 {
		t.Fatalf("the monotonic duration is %v; expected 0", duration)
	}
	retry := &call{hasCallerCommitID: true, isOutcomeUnknown: true, firstSendTime: sendTime}
	retry.attempt.stream = &stream{connection: &connection{startTime: resumeTime}}
	var request pb.Request
	retry.fillRequest(&request, resumeTime)
	if request.Age.CallMs != 3_600_000 {
		t.Errorf("call_ms = %d; expected 3600000", request.Age.CallMs)
	}
}

func TestLeaderSearchEndsAtHalfOfTheTimeout(t *testing.T) {
	forwarder, startTime := &Client{isForwarder: true}, time.Now()
	for _, test := range []struct {
		state      callState
		connection *connection
		ageMs      int
		expected   bool
	}{
		{callWaiting, nil, 499, false}, {callWaiting, nil, 501, true},
		{callInFlight, nil, 501, true}, {callInFlight, &connection{}, 999, false},
	} {
		forwarded := &call{state: test.state, startTime: startTime, deadline: startTime.Add(time.Second)}
		forwarded.attempt.stream = &stream{connection: test.connection}
		now := startTime.Add(time.Duration(test.ageMs) * time.Millisecond)
		if forwarder.isLeaderSearchExpired(forwarded, now) != test.expected {
			t.Errorf("%+v: isLeaderSearchExpired = %t", test, !test.expected)
		}
	}
}

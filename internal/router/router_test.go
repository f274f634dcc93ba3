package router

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestOverlappingConnectKeepsTheBoundCluster(t *testing.T) {
	routes := []*pb.Route{{LastHash: math.MaxUint64, Addresses: []string{"node:1"}}}
	var r *Router
	var fetchCount uint64
	r = New(Options{Runtime: sched.NewSystemRuntime(), GetRoutes: func() *pb.Routes {
		fetchCount++
		result := &pb.Routes{Routes: routes, ClusterId: fetchCount, OriginId: fetchCount}
		if fetchCount == 1 {
			if err := r.Connect(t.Context()); err != nil {
				t.Error(err)
			}
		}
		return result
	}})
	defer r.Close()
	err := r.Connect(t.Context())
	if cluster := r.dispatcher.refresher.getCluster(); err != nil || cluster.id != 2 {
		t.Errorf("cluster = %v, error = %v; expected cluster 2, which answered first", cluster, err)
	}
}

func TestCallAgeIsTheGreaterOfBothClocks(t *testing.T) {
	for clockJump, expectedMs := range map[time.Duration]uint64{time.Hour: 3_600_000, -time.Hour: 1000} {
		process := simsched.New(1).NewProcess("client")
		retry := &call{hasCallerCommitID: true}
		retry.attempt.stream = &stream{dispatcher: &dispatcher{runtime: process}}
		var request pb.Request
		retry.fillRequest(&request, 0)
		retry.isOutcomeUnknown = true
		process.JumpClock(clockJump)
		retry.fillRequest(&request, time.Second)
		if request.Age.CallMs != expectedMs {
			t.Errorf("call_ms = %d after a jump of %v; expected %d", request.Age.CallMs, clockJump, expectedMs)
		}
	}
}

func TestLeaderSearchEndsAtHalfOfTheTimeout(t *testing.T) {
	forwarder, startTime := &dispatcher{isForwarder: true}, time.Hour
	for _, test := range []struct {
		state      callState
		connection Connection
		ageMs      int
		expected   bool
	}{
		{callWaiting, nil, 499, false}, {callWaiting, nil, 501, true},
		{callInFlight, nil, 501, true}, {callInFlight, struct{ Connection }{}, 999, false},
	} {
		forwarded := &call{state: test.state, startTime: startTime, deadline: startTime + time.Second}
		forwarded.attempt.stream = &stream{connection: test.connection}
		now := startTime + time.Duration(test.ageMs)*time.Millisecond
		if forwarder.isLeaderSearchExpired(forwarded, now) != test.expected {
			t.Errorf("%+v: isLeaderSearchExpired = %t", test, !test.expected)
		}
	}
}

func TestRefusedPeerIsNotDialed(t *testing.T) {
	routes := &pb.Routes{Routes: []*pb.Route{{LastHash: math.MaxUint64, Addresses: []string{"node:1"}}}}
	if err := simsched.New(1).Run(time.Minute, func(main *simsched.Process) {
		r := NewForwarder(Options{
			Runtime: main, GetRoutes: func() *pb.Routes { return routes },
			CheckPeer: func(context.Context, string) error { return errors.New("the release is too old") },
		}, "")
		_, err := r.ForwardQuery(context.Background(), &pb.StatRequest{SessionId: "s"})
		if !errors.Is(err, CodeError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)) || !strings.Contains(err.Error(), "old") {
			t.Errorf("error = %v; expected unavailable with the reason of CheckPeer", err)
		}
		r.Close()
	}); err != nil {
		t.Fatal(err)
	}
}

// silentTransport records each dial, and fails it after the handshake's timeout.
type silentTransport struct {
	runtime   sched.Runtime
	addresses []string
}

func (t *silentTransport) Dial(ctx context.Context, request DialRequest) (Connection, *pb.Routes, error) {
	t.addresses = append(t.addresses, request.Address)
	return nil, nil, cmp.Or(sched.Sleep(ctx, t.runtime, timeouts.ClientHandshake), sched.ErrTimeout)
}

func TestRareCallsWithShortTimeoutsLeaveSilentAddresses(t *testing.T) {
	if err := simsched.New(1).Run(time.Hour, func(main *simsched.Process) {
		transport, addresses := &silentTransport{runtime: main}, []string{"old:1", "old:2", "old:3"}
		r := New(Options{Runtime: main, Transport: transport, Timeout: 2 * time.Second, GetRoutes: func() *pb.Routes {
			return &pb.Routes{Routes: []*pb.Route{{LastHash: math.MaxUint64, Addresses: addresses}}}
		}})
		for range 4 {
			_, _ = r.Stat(context.Background(), &pb.StatRequest{SessionId: "s"}) // No address answers.
			addresses = []string{"new:1"}
			_ = sched.Sleep(context.Background(), main, 3*time.Second)
		}
		if !slices.Contains(transport.addresses, "new:1") {
			t.Errorf("the router has dialed %v; expected new:1 too", transport.addresses)
		}
		r.Close()
	}); err != nil {
		t.Fatal(err)
	}
}

func TestConcurrentClosesReturn(t *testing.T) {
	if err := simsched.New(1).Run(time.Minute, func(main *simsched.Process) {
		r := New(Options{
			Runtime: main, Transport: &silentTransport{runtime: main}, Endpoints: []string{"a:1"}, Timeout: time.Second,
		})
		_, _ = r.Stat(context.Background(), &pb.StatRequest{SessionId: "s"}) // Its fetch of the routes continues.
		_ = sched.RunConcurrently(main, 0, 10, func(int) error {
			r.Close()
			return nil
		})
	}); err != nil {
		t.Fatal(err)
	}
}

type discardingConnection struct{ Connection }

func (discardingConnection) SendBatch(*pb.RequestBatch) error { return nil }

func TestRelayedMetadataUsesTheFieldThatOldNodesRefuse(t *testing.T) {
	plain, withMetadata := &pb.CommitRequest{}, &pb.CommitRequest{Metadata: []byte("1")}
	requests := []*pb.Request{{Commit: plain}, {Commit: withMetadata}}
	err := relayedConnection{discardingConnection{}}.SendBatch(&pb.RequestBatch{Requests: requests})
	if err != nil || requests[0].Commit != plain || requests[1].Commit != nil || requests[1].CommitV2 != withMetadata {
		t.Errorf("requests = %v, error = %v; expected commit, and then commit_v2", requests, err)
	}
}

package server

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// followerReads answers every read with NOT_LEADER at once.
type followerReads struct{ *memoryBackend }

func (followerReads) Read(context.Context, *pb.ReadRequest) (*pb.ReadResponse, error) {
	return nil, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER}
}

// startFollower returns a node that forwards every read to f.
func (f securedFixture) startFollower() *fixture {
	config, err := security.Load(f.directory)
	requireNoError(f.t, err)
	reads := followerReads{newMemoryBackend()}
	return startFixture(f.t, Options{Security: config, GetRoutes: f.getRoutes, Backend: reads})
}

func TestCanceledLongPollReleasesCapacityAtTheLeader(t *testing.T) {
	leader := startSecuredFixture(t)
	sessions := pb.NewSessionsClient(leader.startFollower().dial(leader.tokens["reader"]))
	ctx, cancel := context.WithCancel(t.Context())
	poll := &pb.ReadRequest{SessionId: "a", AfterVersion: new(uint64), WaitMs: 60_000}
	go func() { _, _ = sessions.Read(ctx, poll) }()
	leader.backend.waitUntil(t, "the long poll waits", func() bool { return leader.backend.pollCount > 0 })
	cancel()
	leader.waitUntilReleased(t)
}

func TestForwardedLongPollTakesTheCapacityOfItsToken(t *testing.T) {
	leader := startSecuredFixture(t)
	key := admission.Key{Token: "node", Group: operationLongPoll}
	nodeCalls, _ := leader.server.streamResources.calls.tryAcquire(key, callCapacity/2)
	defer nodeCalls.release()
	leader.startFollower().post("read", `{"session_id":"a","after_version":0,"wait_ms":1}`,
		"Authorization", "Bearer "+leader.tokens["reader"]).expect(t, 404, "not_found")
}

func TestForwardingIsNotLimitedByTheDefaultsOfTheSDK(t *testing.T) {
	f := startFixture(t, Options{GetRoutes: func() *pb.Routes { return &pb.Routes{} }})
	for index := range client.DefaultMaxInFlightCount {
		request := &pb.CommitRequest{SessionId: strconv.Itoa(index), Messages: [][]byte{{0}}}
		f.server.forwarder.CommitAsync(t.Context(), request, func(*pb.CommitResponse, error) {})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := f.server.forwarder.Delete(ctx, &pb.DeleteRequest{SessionId: "a"})
	if err == nil || strings.Contains(err.Error(), "MaxInFlightCount") {
		t.Errorf("got error %v, expected a timeout without routes", err)
	}
}

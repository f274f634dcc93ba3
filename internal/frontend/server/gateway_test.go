package server

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func newTestRoutes(nodeCount int) *pb.Routes {
	routes := new(pb.Routes)
	width := math.MaxUint64 / uint64(nodeCount)
	for index := range nodeCount {
		route := &pb.Route{FirstHash: uint64(index) * width, LastHash: uint64(index+1)*width - 1}
		for offset := range 3 {
			route.Addresses = append(route.Addresses, fmt.Sprint((index+offset)%nodeCount))
		}
		route.LeaderAddress = route.Addresses[0]
		routes.Routes = append(routes.Routes, route)
	}
	return routes
}

// startGateway returns a node whose own backend refuses everything.
func startGateway(t *testing.T, leader *fixture) *fixture {
	f := startFixture(t, fixtureOptions{
		ClientRouting: routing.ModeGateway, GetRoutes: leader.getRoutes,
		Security: leader.server.Pipeline.Options.Security,
	})
	f.backend.update(func() { f.backend.refusal = pb.NewError(pb.ErrorCode_ERROR_CODE_DATA_LOSS, "not forwarded") })
	return f
}

func executeRequest(t *testing.T, stream framedStream, request *pb.Request) *pb.Response {
	t.Helper()
	request.Id = 77
	requireNoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{request}}))
	return receiveResponses(t, stream, 1)[request.Id]
}

func requireResponseCode(t *testing.T, response *pb.Response, expected pb.ErrorCode) {
	t.Helper()
	if response == nil || response.Error.GetCode() != expected || response.Error.GetRoute() != nil {
		t.Fatalf("response = %v; expected %s without a route", response, expected)
	}
}

func newGatewayCommit(sessionID string, size int) *pb.Request {
	return &pb.Request{
		Commit: &pb.CommitRequest{SessionId: sessionID, Messages: [][]byte{bytes.Repeat([]byte("m"), size)}},
	}
}

func TestGatewayChecksTokens(t *testing.T) {
	leader := startSecuredFixture(t)
	gateway := startGateway(t, leader.fixture)
	tenant := gateway.openFramedStream(leader.tokens["tenant"])
	requireResponseCode(t, executeRequest(t, tenant, newGatewayCommit("t/a", 1<<20)), 0)
	page := executeRequest(t, tenant, &pb.Request{Read: &pb.ReadRequest{SessionId: "t/a"}}).GetRead()
	if len(page.GetMessages()) != 1 || len(page.Messages[0]) != 1<<20 {
		t.Errorf("the page has %d messages; expected one of 1 MiB", len(page.GetMessages()))
	}
	for _, request := range []*pb.Request{
		newGatewayCommit("u", 1), {Delete: &pb.DeleteRequest{SessionId: "u"}}, {Read: &pb.ReadRequest{SessionId: "u"}},
		{Stat: &pb.StatRequest{SessionId: "u"}}, {ListPartition: &pb.ListPartitionRequest{}},
	} {
		requireResponseCode(t, executeRequest(t, tenant, request), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	}
	reader := gateway.openFramedStream(leader.tokens["reader"])
	requireResponseCode(t, executeRequest(t, reader, newGatewayCommit("t/a", 1)),
		pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)

	direct := leader.openFramedStreamWith(&pb.Hello{Token: leader.tokens["writer"], TokenName: "tenant"})
	requireResponseCode(t, executeRequest(t, direct, newGatewayCommit("a", 1)), 0)
	leader.requireMetrics(t, `token_requests_total{token="writer"} 1\n`) // A token cannot select another's capacity.
}

func TestGatewayPassesOnRefusalsWithoutRoutes(t *testing.T) {
	leader := startFixture(t, fixtureOptions{})
	stream := startGateway(t, leader).openFramedStream("")
	requireResponseCode(t, executeRequest(t, stream, newGatewayCommit("s", 1)), 0)
	for _, refusal := range []*pb.Error{
		{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, RetryAfterMs: 10},
		{Code: pb.ErrorCode_ERROR_CODE_BUFFER_FULL, RetryAfterMs: 40},
		{Code: pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER}, {
			Code: pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT, CurrentVersion: 3,
		},
		{
			Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, IsExpired: true,
		}, {Code: pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN},
	} {
		leader.backend.update(func() { leader.backend.refusal = refusal })
		if actual := executeRequest(t, stream, newGatewayCommit("s", 1)).Error; actual.String() != refusal.String() {
			t.Errorf("error = %v; expected %v", actual, refusal)
		}
	}
	notLeader := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Route: leader.getRoutes().Routes[0]}
	leader.backend.update(func() { leader.backend.refusal = notLeader })
	requireResponseCode(t, executeRequest(t, stream, newGatewayCommit("s", 1)), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestGatewayReportsUnknownOutcomeOnlyForSentWrite(t *testing.T) {
	leader := startFixture(t, fixtureOptions{})
	gateway := startGateway(t, leader)
	stream := gateway.openFramedStream("")
	leader.backend.update(func() { leader.backend.isPaused = true })
	requireNoError(t, stream.Send(&pb.RequestBatch{Requests: []*pb.Request{newGatewayCommit("s", 1)}}))
	leader.backend.waitUntil(t, "the leader has the write", func() bool { return leader.backend.queuedCount == 1 })
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_ = leader.server.Shutdown(ended)
	requireResponseCode(t, receiveResponses(t, stream, 1)[0], pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	requireResponseCode(t, executeRequest(t, stream, newGatewayCommit("s", 1)), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	gateway.waitUntilReleased(t)
}

func TestGatewayRefusesWritesBeyondItsCapacityOrLimits(t *testing.T) {
	gateway := startGateway(t, startFixture(t, fixtureOptions{}))
	stream := gateway.openFramedStream("")
	requireResponseCode(t, executeRequest(t, stream, newGatewayCommit("s", 20<<20)), pb.ErrorCode_ERROR_CODE_TOO_LARGE)
	request := newGatewayCommit("s", 1)
	request.PrecedingCommitIds = []string{string(make([]byte, 1000))}
	requireResponseCode(t, executeRequest(t, stream, request), pb.ErrorCode_ERROR_CODE_TOO_LARGE)

	execution := gateway.limiter.Gateway.Execution
	held, _ := execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	request = newGatewayCommit("s", 1)
	request.TimeoutMs = 10
	if actual := executeRequest(t, stream, request).Error; !report.IsOverload(actual) {
		t.Errorf("error = %v; expected %v", actual, execution.Refusal)
	}
	held.Release()
	requireResponseCode(t, executeRequest(t, stream, newGatewayCommit("s", 1)), 0)
}

func TestGatewayForwardsQueuedWritesAfterTheirBatchIsReleased(t *testing.T) {
	const count = 100
	gateway := startGateway(t, startFixture(t, fixtureOptions{}))
	execution := gateway.limiter.Gateway.Execution
	held, _ := execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	stream := gateway.openFramedStream("")
	sendCommits(t, stream, "a", count, 1, longTimeoutMs)
	waitUntil(t, "all commits wait", func() bool { return execution.CountWaiters() == count })
	held.Release()
	for _, response := range receiveResponses(t, stream, count) {
		requireResponseCode(t, response, 0)
	}
}

func TestTokensThatShareAForwarderHaveTheirOwnQueues(t *testing.T) {
	leader := startSecuredFixture(t)
	config, err := security.Load(leader.directory) // Two nodes cannot watch the files with one Config.
	requireNoError(t, err)
	gateway := startFixture(t, fixtureOptions{
		ClientRouting: routing.ModeGateway, GetRoutes: leader.getRoutes, Security: config,
	})
	for index := range maxForwarderCount {
		principal := security.Principal{Name: fmt.Sprint("token", index), Role: security.RoleReadWrite}
		token, err := security.AddToken(leader.directory, principal)
		requireNoError(t, err)
		requireNoError(t, config.Reload())
		requireResponseCode(t, executeRequest(t, gateway.openFramedStream(token), newGatewayCommit("a", 1)), 0)
	}
	execution := leader.limiter.Leader.Execution
	held, _ := execution.TryAcquire(admission.Key{Token: "writer"}, admission.ExecutionCapacity/2)
	writer, request := gateway.openFramedStream(leader.tokens["writer"]), newGatewayCommit("a", 1)
	request.TimeoutMs, request.TokenName = longTimeoutMs, "tenant" // A client cannot choose its queue.
	sendRequests(t, writer, request)
	waitUntil(t, "the commit waits for its token's capacity", func() bool { return execution.CountWaiters() == 1 })
	tenant := gateway.openFramedStream(leader.tokens["tenant"])
	requireResponseCode(t, executeRequest(t, tenant, newGatewayCommit("t/a", 1)), 0)
	held.Release()
	requireResponseCode(t, receiveResponses(t, writer, 1)[0], 0)
}

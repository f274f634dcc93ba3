package client

import (
	"context"
	"crypto/tls"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// leaderSearchTimeout bounds a forwarded request's wait for a connected leader, as does half of its timeout. The
// original client then tries other gateways.
const leaderSearchTimeout = time.Second

// Forwarder is the part of a gateway node that sends other clients' requests to the leaders. Applications use Client.
//
// It follows leader changes as a Client does, but leaves call order and all other errors to the original client.
type Forwarder struct{ client *Client }

// NewForwarder returns a Forwarder whose requests wait in the fair queue of tokenName.
// The caller bounds the requests in flight.
func NewForwarder(getRoutes func() *pb.Routes, tlsConfig *tls.Config, tokenName string) *Forwarder {
	c := buildClient(Options{
		GetRoutes: getRoutes, TLS: tlsConfig, DisableGateways: true,
		MaxInFlightCount: 1 << 18, MaxInFlightBytes: 1 << 44,
	})
	c.isForwarder = true
	c.dialer.hello.TokenName = tokenName
	return &Forwarder{c}
}

// ForwardWrite copies request, a commit or a delete, and does not block. Unless it returns an error, it calls
// callback once.
func (f *Forwarder) ForwardWrite(ctx context.Context, request *pb.Request, callback func(*pb.Response, error)) error {
	call, err := newForwardedWrite(request)
	if err != nil {
		return err
	}
	if err := backend.ValidatePredecessorCount(len(request.PrecedingCommitIds)); err != nil {
		return err
	}
	for _, commitID := range request.PrecedingCommitIds {
		if err := validateWrite(call.sessionID, commitID); err != nil {
			return err
		}
		call.request.PrecedingCommitIds = append(call.request.PrecedingCommitIds, strings.Clone(commitID))
	}
	call.request.TimeoutMs = request.TimeoutMs
	if request.TokenName != f.client.dialer.hello.TokenName {
		call.request.TokenName = strings.Clone(request.TokenName)
	}
	call.callback = func(_ *CommitResponse, err error) { callback(call.response, err) }
	return f.client.submit(ctx, call)
}

func newForwardedWrite(request *pb.Request) (*call, error) {
	if deletion := request.Delete; deletion != nil {
		return newDeleteCall(&DeleteRequest{
			SessionId: strings.Clone(deletion.SessionId), CommitId: strings.Clone(deletion.CommitId),
			ExpectedVersion: deletion.ExpectedVersion, IgnoresAppends: deletion.IgnoresAppends,
		})
	}
	commit := request.Commit
	commit.SessionId = strings.Clone(commit.SessionId)
	commit.CommitId = strings.Clone(commit.CommitId)
	return newCommitCall(commit)
}

// ForwardQuery waits for the response to query, which is a validated operation of a Request other than a write.
func (f *Forwarder) ForwardQuery(ctx context.Context, query any) (*pb.Response, error) {
	call := &call{class: reads}
	switch query := query.(type) {
	case *pb.ReadRequest:
		call.request.Read = query
		call.setSession(query.SessionId, reads)
		if query.SizeLimit > 0 && query.SizeLimit <= largeCommitSize && query.WaitMs == 0 {
			call.class = smallWrites
		}
	case *pb.StatRequest:
		call.request.Stat = query
		call.setSession(query.SessionId, smallWrites)
	case *pb.ListPartitionRequest:
		call.request.ListPartition, call.hash = query, query.FirstHash
	case *pb.FlushPartitionRequest:
		call.request.FlushPartition, call.hash = query, query.FirstHash
	}
	return f.client.execute(ctx, call)
}

// IsFailing reports whether the last attempts for the partition of hash have found no leader.
func (f *Forwarder) IsFailing(hash uint64) bool {
	f.client.mutex.Lock()
	defer f.client.mutex.Unlock()
	return f.client.partitions.findPartition(hash).failureCount > 0
}

// Close fails the incomplete requests and closes all connections.
func (f *Forwarder) Close() { f.client.Close() }

// isQueuedBySession is false for a forwarded write, whose order only its preceding commit IDs determine.
func (c *Client) isQueuedBySession(call *call) bool { return call.isWrite() && !c.isForwarder }

func (c *Client) isLeaderSearchExpired(call *call, now time.Time) bool {
	if !c.isForwarder {
		return false
	}
	isSearching := call.state == callWaiting || call.state == callInFlight && call.attempt.stream.connection == nil
	return isSearching && now.Sub(call.startTime) > min(leaderSearchTimeout, call.deadline.Sub(call.startTime)/2)
}

// failForwardedCallLocked passes on a leader's error without its route, so that the client keeps its gateways.
func (c *Client) failForwardedCallLocked(call *call, details *Error) {
	if call.isOutcomeUnknown && details.Code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		c.failLocked(call, call.newFailedRetryError(details))
		return
	}
	details = details.CloneVT()
	details.Route = nil
	c.failLocked(call, newRequestError(details))
}

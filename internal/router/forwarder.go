package router

import (
	"context"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// NewForwarder returns the Router with which a gateway sends other clients' requests to the leaders, where they wait in
// the fair queue of tokenName. It follows leader changes, but leaves call order and all other errors to the original
// client. The caller bounds the requests in flight.
func NewForwarder(options Options, tokenName string) *Router {
	options.DisableGateways, options.MaxInFlightCount, options.MaxInFlightBytes = true, 1<<18, 1<<44
	r := New(options)
	r.dispatcher.isForwarder, r.dispatcher.dialer.hello.TokenName = true, tokenName
	return r
}

// ForwardWrite copies request, a commit or a delete, and does not block. Unless it returns an error, it calls
// callback once.
func (r *Router) ForwardWrite(ctx context.Context, request *pb.Request, callback func(*pb.Response, error)) error {
	call, err := r.newForwardedWrite(request)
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
	if request.TokenName != r.dispatcher.dialer.hello.TokenName {
		call.request.TokenName = strings.Clone(request.TokenName)
	}
	call.callback = func(_ *pb.CommitResponse, err error) { callback(call.response, err) }
	return r.dispatcher.submit(ctx, call)
}

func (r *Router) newForwardedWrite(request *pb.Request) (*call, error) {
	if deletion := request.Delete; deletion != nil {
		return r.newDeleteCall(&pb.DeleteRequest{
			SessionId: strings.Clone(deletion.SessionId), CommitId: strings.Clone(deletion.CommitId),
			ExpectedVersion: deletion.ExpectedVersion, IgnoresAppends: deletion.IgnoresAppends,
			WriterEpoch: deletion.WriterEpoch,
		})
	}
	commit := request.Commit
	commit.SessionId = strings.Clone(commit.SessionId)
	commit.CommitId, commit.ExpectedCommitId = strings.Clone(commit.CommitId), strings.Clone(commit.ExpectedCommitId)
	return r.newCommitCall(commit)
}

// ForwardQuery waits for the response to query, which is a validated operation of a Request other than a write.
func (r *Router) ForwardQuery(ctx context.Context, query any) (*pb.Response, error) {
	return r.dispatcher.execute(ctx, newQueryCall(query))
}

func newQueryCall(query any) *call {
	call := &call{class: reads}
	switch query := query.(type) {
	case *pb.ReadRequest:
		call.request.Read = query
		call.setSession(query.SessionId, reads)
		if query.SizeLimit > 0 && query.SizeLimit <= largeCommitSize && (query.WaitMs == 0 || query.PushCredit > 0) {
			call.class = smallWrites
		}
	case *pb.StatRequest:
		call.request.Stat = query
		call.setSession(query.SessionId, smallWrites)
	case *pb.ListPartitionRequest:
		call.request.ListPartition, call.hash = query, query.FirstHash
	case *pb.FlushPartitionRequest:
		call.request.FlushPartition, call.hash = query, query.FirstHash
	case *pb.ListChangesRequest:
		call.request.ListChanges, call.hash = query, query.Position.FirstHash
	case *pb.WatchPrefixRequest:
		// Any node can execute the request. The hash spreads different prefixes over the nodes.
		call.request.WatchPrefix, call.hash = query, uint64(keyspace.HashSessionID(query.Prefix))
	}
	return call
}

// IsFailing reports whether the last attempts for the partition of hash have found no leader.
func (r *Router) IsFailing(hash uint64) bool {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	return r.dispatcher.partitions.findPartition(hash).failureCount > 0
}

// IsLeaderMissing is IsFailing for the partition of a session.
func (r *Router) IsLeaderMissing(sessionID string) bool {
	return r.IsFailing(uint64(keyspace.HashSessionID(sessionID)))
}

// isQueuedBySession is false for a forwarded write, whose order only its preceding commit IDs determine.
func (d *dispatcher) isQueuedBySession(call *call) bool { return call.isWrite() && !d.isForwarder }

func (d *dispatcher) isLeaderSearchExpired(call *call, now time.Duration) bool {
	if !d.isForwarder {
		return false
	}
	isSearching := call.state == callWaiting || call.state == callInFlight && call.attempt.stream.connection == nil
	return isSearching && now-call.startTime > min(timeouts.LeaderSearch, (call.deadline-call.startTime)/2)
}

// failForwardedCallLocked passes on a leader's error without its route, so that the client keeps its gateways.
func (d *dispatcher) failForwardedCallLocked(call *call, details *pb.Error) {
	if call.isOutcomeUnknown && details.Code != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		d.failLocked(call, call.newFailedRetryError(details))
		return
	}
	details = details.CloneVT()
	details.Route = nil
	d.failLocked(call, NewRequestError(details))
}

// Package prefixdelete deletes the sessions with a prefix, one bounded page per request. It is the only implementation:
// HTTP, gRPC, the SDKs and the command line all send their requests to it.
//
// An operation deletes the sessions that existed at its start. Two rules keep a repeated or delayed request from
// deleting more:
//
//  1. A session that was updated after the start is skipped, unless its oldest message is from before the start.
//  2. Every delete has the operation's ID as its commit ID, so it takes effect at most once per session ID. That
//     protects a session that was recreated after another attempt had deleted it. An expected version would do so
//     too, but would never delete a session that gets commits continuously.
package prefixdelete

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// pageSessionCount bounds the sessions of one request, which are deleted concurrently.
	pageSessionCount = 1000
	// A session that was updated after the start needs a read, which may load a large message from the object store.
	// A request has at most maxReadCount of them, and readParallelism at once.
	maxReadCount    = 64
	readParallelism = 4
)

// Cluster executes requests on any partition, and retries them. The Go SDK's client implements it.
type Cluster interface {
	List(context.Context, *pb.ListRequest) (*pb.ListResponse, error)
	Read(context.Context, *pb.ReadRequest) (*pb.ReadResponse, error)
	Delete(context.Context, *pb.DeleteRequest) (*pb.DeleteResponse, error)
}

// operation is a prefix delete, as far as one request needs it.
type operation struct {
	cursor
	cluster  Cluster
	isDryRun bool
}

// sessionResult is the outcome for one listed session. The zero value means that it no longer exists.
type sessionResult struct {
	isMatched, isDeleted, isSkipped bool
	err                             *pb.Error
}

// DeletePage executes request, which has passed backend.ValidateDeletePrefix. now is the start of a new operation.
func DeletePage(
	ctx context.Context, cluster Cluster, request *pb.DeletePrefixRequest, now time.Time,
) (*pb.DeletePrefixResponse, error) {
	o := operation{cluster: cluster, isDryRun: request.DryRun}
	if request.Cursor != "" {
		var err error
		o.cursor, err = parseCursor(request.Cursor, request.Prefix)
		if err != nil {
			return nil, err
		}
	}
	page, err := cluster.List(ctx, &pb.ListRequest{Prefix: request.Prefix, Cursor: o.afterID, Limit: pageSessionCount})
	if err != nil {
		return nil, err
	}
	if request.Cursor == "" {
		o.prefixHash, o.startTime, o.nonce = backend.HashSessionID(request.Prefix), now.UnixMicro(), rand.Uint64()
		// Update times come from the leaders' clocks, which may be ahead of this node's.
		for _, session := range page.Sessions {
			o.startTime = max(o.startTime, session.UpdateTime)
		}
	}
	return o.summarizeResults(page, o.deleteSessions(ctx, page.Sessions))
}

// deleteSessions returns the results of the first sessions, as many as maxReadCount allows.
func (o operation) deleteSessions(ctx context.Context, sessions []*pb.SessionSummary) []sessionResult {
	results := make([]sessionResult, len(sessions))
	var unchanged sync.WaitGroup
	var updated errgroup.Group
	updated.SetLimit(readParallelism)
	count := 0
	for readCount := 0; count < len(sessions) && readCount < maxReadCount; count++ {
		session, result := sessions[count], &results[count]
		if session.UpdateTime <= o.startTime {
			unchanged.Go(func() { *result = o.deleteSession(ctx, session.SessionId) })
			continue
		}
		readCount++
		updated.Go(func() error {
			*result = o.deleteUpdatedSession(ctx, session.SessionId)
			return nil
		})
	}
	unchanged.Wait()
	_ = updated.Wait() // The errors are in results.
	return results[:count]
}

func (o operation) deleteUpdatedSession(ctx context.Context, sessionID string) sessionResult {
	page, readError := o.cluster.Read(ctx, &pb.ReadRequest{SessionId: sessionID, Limit: 1, WithCommitTimes: true})
	err := backend.ConvertError(readError)
	switch {
	case err.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_FOUND:
		return sessionResult{}
	case err.GetCode() == pb.ErrorCode_ERROR_CODE_DATA_LOSS:
		// No retry can determine this session's age, and it must not block the sessions after it.
		return sessionResult{isSkipped: true}
	case err != nil:
		return sessionResult{err: err}
	case len(page.CommitTimes) == 0 || page.CommitTimes[0] > o.startTime:
		return sessionResult{isSkipped: true}
	}
	return o.deleteSession(ctx, sessionID)
}

func (o operation) deleteSession(ctx context.Context, sessionID string) sessionResult {
	if o.isDryRun {
		return sessionResult{isMatched: true}
	}
	request := &pb.DeleteRequest{SessionId: sessionID, CommitId: o.formatOperationID()}
	response, deleteError := o.cluster.Delete(ctx, request)
	err := backend.ConvertError(deleteError)
	if err.GetCode() == pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED {
		// This operation has deleted the session before the deduplication window, and it was recreated.
		return sessionResult{isSkipped: true}
	}
	return sessionResult{isMatched: response.GetDeleted(), isDeleted: response.GetDeleted(), err: err}
}

// summarizeResults returns an error only if no session is known to be deleted, so that every error other than
// OUTCOME_UNKNOWN still means that the request had no effect. Otherwise the cursor ends before the first failure.
func (o operation) summarizeResults(page *pb.ListResponse, results []sessionResult) (*pb.DeletePrefixResponse, error) {
	response := &pb.DeletePrefixResponse{StartCursor: o.formatText()}
	var failure *pb.Error
	next := o.cursor
	for index, result := range results {
		if result.err != nil && failure.GetCode() != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			failure = result.err
		}
		if failure == nil {
			next.afterID = page.Sessions[index].SessionId
		}
		if result.isMatched {
			response.MatchedCount++
		}
		if result.isDeleted {
			response.DeletedCount++
		}
		// The next request visits the skipped sessions after a failure again, and counts them.
		if result.isSkipped && failure == nil {
			response.SkippedCount++
		}
	}
	if failure != nil && response.DeletedCount == 0 {
		return nil, failure
	}
	if failure == nil && len(results) == len(page.Sessions) {
		if page.Cursor == "" {
			return response, nil
		}
		next.afterID = page.Cursor
	}
	response.Cursor = next.formatText()
	return response, nil
}

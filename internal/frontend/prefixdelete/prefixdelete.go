// Package prefixdelete deletes the sessions with a prefix, one bounded page per request. It is the only implementation:
// HTTP, gRPC, the SDKs and the command line all send their requests to it.
//
// An operation deletes the sessions that existed at its start. Two rules keep a repeated or delayed request from
// deleting more:
//
//  1. A session that was created or truncated after the start is skipped. The start is a version of each partition,
//     so no clock is involved. Each delete is conditional on the history that was compared with the start, so the
//     leader refuses it if that history was replaced meanwhile. Appends do not fail the condition.
//  2. Every delete has the operation's ID as its commit ID, so it takes effect at most once per session ID.
package prefixdelete

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// pageSessionCount bounds the sessions of one request, which are deleted concurrently.
const pageSessionCount = 1000

// Cluster executes requests on any partition, and retries them. A router.Router implements it.
type Cluster interface {
	FetchVersionBounds(ctx context.Context, prefix string) (backend.VersionBounds, error)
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

// DeletePage executes request, which has passed backend.ValidateDeletePrefix.
func DeletePage(
	ctx context.Context, runtime sched.Runtime, cluster Cluster, clusterID uint64, request *pb.DeletePrefixRequest,
) (_ *pb.DeletePrefixResponse, err error) {
	o := operation{cluster: cluster, isDryRun: request.DryRun}
	if request.Cursor != "" {
		o.cursor, err = parseCursor(request.Cursor, request.Prefix, clusterID)
		if err == nil && o.clusterID == 0 {
			err = o.checkVersionContinuity(ctx, request.Prefix)
		}
	} else {
		o.prefixHash = uint64(keyspace.HashSessionID(request.Prefix))
		o.nonce, o.clusterID = runtime.Uint64(), clusterID
		o.start, err = cluster.FetchVersionBounds(ctx, request.Prefix)
	}
	if err != nil {
		return nil, err
	}
	page, err := cluster.List(ctx, &pb.ListRequest{Prefix: request.Prefix, Cursor: o.afterID, Limit: pageSessionCount})
	if err != nil {
		return nil, err
	}
	results := make([]sessionResult, len(page.Sessions))
	_ = sched.RunConcurrently(runtime, 0, len(results), func(index int) error {
		results[index] = o.deleteEarlierSession(ctx, page.Sessions[index])
		return nil // Each result has its own error.
	})
	return o.summarizeResults(page, results)
}

// checkVersionContinuity refuses a cursor without a cluster ID if a version counter has decreased or jumped since
// its start. A restore adds at least 2^40 to the counters of the restored state.
func (o operation) checkVersionContinuity(ctx context.Context, prefix string) error {
	const maxVersionAdvance = 1 << 39
	current, err := o.cluster.FetchVersionBounds(ctx, prefix)
	if err != nil {
		return err
	}
	for _, start := range o.start {
		for len(current) > 0 && current[0].LastHash < start.LastHash {
			current = current[1:]
		}
		if len(current) == 0 || current[0].NextVersion < start.NextVersion ||
			current[0].NextVersion-start.NextVersion > maxVersionAdvance {
			return backend.NewInvalidArgumentError("cursor has version %d, which is from another cluster or from "+
				"before a restore or recovery; start a new operation without a cursor", start.NextVersion)
		}
	}
	return nil
}

// deleteEarlierSession deletes session if its history began before the operation.
func (o operation) deleteEarlierSession(ctx context.Context, session *pb.SessionSummary) sessionResult {
	id, version := session.SessionId, session.Version
	for needsRead := !o.start.IsEarlier(id, version); ; needsRead = true {
		if needsRead {
			// A read of no message returns the rewrite version, and does not need the object store.
			head, readError := o.cluster.Read(ctx, &pb.ReadRequest{SessionId: id, LastCount: new(uint64)})
			err := backend.ConvertError(readError)
			switch {
			case err.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_FOUND:
				return sessionResult{}
			case err != nil:
				return sessionResult{err: err}
			case !o.start.IsEarlier(id, head.RewriteVersion):
				return sessionResult{isSkipped: true}
			}
			version = head.Version
		}
		result := o.deleteSession(ctx, id, version)
		if result.err.GetCode() != pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT {
			return result
		}
	}
}

// deleteSession deletes the session only if it still has the history that it had at version.
func (o operation) deleteSession(ctx context.Context, sessionID string, version uint64) sessionResult {
	if o.isDryRun {
		return sessionResult{isMatched: true}
	}
	response, deleteError := o.cluster.Delete(ctx, &pb.DeleteRequest{
		SessionId: sessionID, CommitId: o.formatOperationID(), ExpectedVersion: &version, IgnoresAppends: true,
	})
	err := backend.ConvertError(deleteError)
	if err.GetCode() == pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED {
		// Another attempt of this operation has deleted the session, and it may have been recreated.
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

package router

import (
	"context"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// DeletePrefix implements client.Client.DeletePrefix.
func (r *Router) DeletePrefix(ctx context.Context, request *pb.DeletePrefixRequest) (*pb.DeletePrefixResponse, error) {
	// A dry run fixes the operation's start before any session is deleted, so that every request can be retried.
	page, err := r.deletePrefixPage(ctx, request.Prefix, request.Cursor, true)
	if err != nil {
		return nil, err
	}
	total := &pb.DeletePrefixResponse{StartCursor: page.StartCursor, Cursor: page.StartCursor}
	for cursor := total.Cursor; cursor != ""; cursor = page.Cursor {
		// A continuation starts at the first page with a skipped session, so that its result has the whole count.
		if total.SkippedCount == 0 {
			total.Cursor = cursor
		}
		page, err = r.deletePrefixPage(ctx, request.Prefix, cursor, request.DryRun)
		if err != nil && request.DryRun {
			return nil, err
		} else if err != nil {
			details := pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
				"the prefix delete is incomplete after at least %d sessions: %v", total.DeletedCount, err)
			total.SkippedCount = 0
			return total, &requestError{details: details, cause: ctx.Err()}
		}
		total.MatchedCount += page.MatchedCount
		total.DeletedCount += page.DeletedCount
		total.SkippedCount += page.SkippedCount
	}
	total.Cursor = ""
	return total, nil
}

func (r *Router) deletePrefixPage(
	ctx context.Context, prefix, cursor string, isDryRun bool,
) (*pb.DeletePrefixResponse, error) {
	request := &pb.DeletePrefixRequest{Prefix: prefix, Cursor: cursor, DryRun: isDryRun}
	if err := backend.ValidateDeletePrefix(request); err != nil {
		return nil, NewRequestError(err)
	}
	// Any node can execute the request. The hash spreads different prefixes over the nodes.
	response, err := r.dispatcher.execute(ctx, &call{
		request: pb.Request{DeletePrefix: request}, hash: uint64(keyspace.HashSessionID(prefix)), class: reads,
	})
	return response.GetDeletePrefix(), err
}

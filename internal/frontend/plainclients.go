package frontend

import (
	"cmp"
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// An SDK of release 0.4.0 computes the plain hash of every session. For its streams, a node behaves as if the sessions
// with routing keys were in the partitions of their plain hashes. All other sessions keep their direct path.

// usesGateway reports whether the node forwards r to its leader, even if that is this node.
func (r *request) usesGateway() bool { return r.isMisrouted || r.caller.isGateway() }

// getHop keeps a forwarded request from holding the execution capacity that it needs at a leader.
func (r *request) getHop() *capacity.Hop {
	if r.isMisrouted {
		return r.caller.pipeline.Limiter.Gateway
	}
	return r.caller.hop
}

func (r *request) getForwarder() *router.Router {
	if r.caller.forwarder != nil {
		return r.caller.forwarder
	}
	return r.caller.pipeline.routers.getForwarder(r.principal.Name)
}

// adaptToPlainHashes takes a partition's result. That, unlike the node's map, is certain of the scheme.
func (q *query) adaptToPlainHashes(ctx context.Context, result message) (message, error) {
	p := q.caller.pipeline
	switch response := result.(type) {
	case *pb.ListPartitionResponse:
		list := q.operation.(*pb.ListPartitionRequest)
		if response.HasRoutingKeys && keyspace.MayHaveRoutingKey(list.Prefix) {
			return q.listPlainRange(ctx, list, keyspace.Range{First: list.FirstHash, Last: response.LastHash})
		}
	case *pb.FlushPartitionResponse:
		// A hash inside a partition stands for a session, which can be in any other.
		flush := q.operation.(*pb.FlushPartitionRequest)
		route := p.Options.GetRoutes().FindRoute(flush.FirstHash)
		if response.HasRoutingKeys && flush.SessionId == "" && route.GetFirstHash() != flush.FirstHash {
			_, err := p.routers.entry.Flush(backend.WithTokenName(ctx, q.token.Name), &pb.FlushRequest{})
			return response, err
		}
	}
	return result, nil
}

// listPlainRange selects the sessions whose plain hashes are in hashes from a list of the whole cluster.
func (q *query) listPlainRange(
	ctx context.Context, request *pb.ListPartitionRequest, hashes keyspace.Range,
) (*pb.ListPartitionResponse, error) {
	p, sessions := q.caller.pipeline, keyspace.SessionRange{Range: hashes, Scheme: keyspace.Plain}
	slot, err := q.waitForPool(ctx, p.Limiter.Entry.Lists, capacity.WaitingRequestSize)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	limit := int(cmp.Or(request.Limit, backend.DefaultListLimit))
	list := &pb.ListRequest{
		Prefix: request.Prefix, Order: request.Order, Cursor: request.AfterSessionId,
		Limit: uint32(min(float64(limit)/sessions.GetShare(""), backend.MaxListLimit)),
	}
	isRecent := request.Order == pb.ListOrder_LIST_ORDER_RECENT
	if isRecent && list.Cursor != "" {
		list.Cursor = backend.RecentCursorMarker + list.Cursor
	}
	response := &pb.ListPartitionResponse{LastHash: hashes.Last, HasMore: true}
	// A client makes progress with an empty page only if that may be short.
	for isShortPage := false; response.HasMore && len(response.Sessions) < limit && !isShortPage; {
		page, err := p.routers.entry.List(backend.WithTokenName(ctx, q.token.Name), list)
		if err != nil {
			return nil, err
		}
		response.Sessions = append(response.Sessions, slices.DeleteFunc(page.Sessions,
			func(session *pb.SessionSummary) bool { return !sessions.ContainsID(session.SessionId) })...)
		response.HasMore, list.Cursor = page.Cursor != "", page.Cursor
		isShortPage = request.AcceptsShortPage && !isRecent && len(page.Sessions) < int(list.Limit)
	}
	if len(response.Sessions) >= limit {
		response.HasMore = response.HasMore || len(response.Sessions) > limit
		response.Sessions = response.Sessions[:limit]
	} else {
		response.LastScannedId = list.Cursor
	}
	return response, nil
}

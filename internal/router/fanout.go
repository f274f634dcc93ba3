package router

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// fanOutParallelism bounds the concurrent partition requests of one List or Flush.
const fanOutParallelism = 128

// visitPartitions calls visit concurrently until the calls have covered every hash once. visit
// covers a prefix of its range, less than all of it after a split, and returns the last hash covered.
func (r *Router) visitPartitions(
	ctx context.Context, visit func(context.Context, keyspace.Range) (lastHash uint64, err error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for remaining := []keyspace.Range{keyspace.AllHashes}; len(remaining) > 0; {
		ranges := r.divideRanges(remaining)
		lastHashes := make([]uint64, len(ranges))
		var firstError error
		var failure sync.Once
		if sched.RunConcurrently(r.dispatcher.runtime, fanOutParallelism, len(ranges), func(index int) (err error) {
			if lastHashes[index], err = visit(ctx, ranges[index]); err != nil {
				// The calls that this cancels can return before this one.
				failure.Do(func() { firstError = err })
				cancel()
			}
			return err
		}) != nil {
			return firstError
		}
		remaining = nil
		for index, hashes := range ranges {
			if lastHashes[index] < hashes.Last {
				remaining = append(remaining, keyspace.Range{
					First: lastHashes[index] + 1, Last: hashes.Last,
				})
			}
		}
		if len(remaining) > 0 {
			// Without the new boundaries, the rest of a split range would be visited sequentially.
			r.dispatcher.mutex.Lock()
			r.dispatcher.refresher.refreshRoutesLocked(r.dispatcher.runtime.Elapsed(), timeouts.MinMapRefreshInterval)
			r.dispatcher.mutex.Unlock()
		}
	}
	return nil
}

// divideRanges cuts ranges at the known partition boundaries.
func (r *Router) divideRanges(ranges []keyspace.Range) (divided []keyspace.Range) {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	for _, hashes := range ranges {
		for _, target := range r.dispatcher.partitions.findPartitions(hashes.First, hashes.Last) {
			divided = append(divided, keyspace.Range{
				First: max(hashes.First, target.firstHash), Last: min(hashes.Last, target.lastHash),
			})
		}
	}
	return divided
}

// Flush implements client.Client.Flush.
func (r *Router) Flush(ctx context.Context, request *pb.FlushRequest) (*pb.FlushResponse, error) {
	var err error
	if request.SessionId == "" {
		err = r.visitPartitions(ctx, func(ctx context.Context, hashes keyspace.Range) (uint64, error) {
			return r.flushPartition(ctx, hashes.First, "")
		})
	} else if details := backend.ValidateSessionID(request.SessionId); details != nil {
		err = NewRequestError(details)
	} else {
		_, err = r.flushPartition(ctx, uint64(keyspace.HashSessionID(request.SessionId)), request.SessionId)
	}
	if err != nil {
		return nil, err
	}
	return &pb.FlushResponse{}, nil
}

func (r *Router) flushPartition(ctx context.Context, hash uint64, sessionID string) (lastHash uint64, err error) {
	response, err := r.dispatcher.execute(ctx, &call{
		request:   pb.Request{FlushPartition: &pb.FlushPartitionRequest{FirstHash: hash}},
		sessionID: sessionID, hash: hash, class: reads,
	})
	return response.GetFlushPartition().GetLastHash(), err
}

// List implements client.Client.List.
func (r *Router) List(ctx context.Context, request *pb.ListRequest) (*pb.ListResponse, error) {
	if err := backend.ValidateList(request.Prefix, request.Limit); err != nil {
		return nil, NewRequestError(err)
	}
	afterKey, refusal := backend.ParseListCursor(request.Order, request.Cursor)
	if refusal != nil {
		return nil, NewRequestError(refusal)
	}
	limit := int(cmp.Or(request.Limit, backend.DefaultListLimit))
	response := &pb.ListResponse{Cursor: afterKey}
	for {
		round, err := r.listAfter(ctx, request, response.Cursor, limit-len(response.Sessions), 0)
		isRecent := request.Order == pb.ListOrder_LIST_ORDER_RECENT
		if err == nil && isRecent && round.lastKey != "" && len(round.sessions) < limit {
			// A page by recency is one round, because a session that changes between two would be in neither.
			round, err = r.listAfter(ctx, request, response.Cursor, limit, limit)
		}
		if err != nil {
			return nil, err
		}
		response.Sessions, response.Cursor = append(response.Sessions, round.sessions...), round.lastKey
		if len(response.Sessions) > limit {
			response.Sessions, response.Cursor = response.Sessions[:limit], getSortKey(response.Sessions[limit-1])
		}
		if isRecent && response.Cursor != "" {
			response.Cursor = backend.RecentCursorMarker + response.Cursor
		}
		if len(response.Sessions) == limit || round.lastKey == "" || round.isShort || isRecent {
			return response, nil
		}
	}
}

func getSortKey(session *pb.SessionSummary) string { return session.SortPrefix + session.SessionId }

// listRound has all sessions with a sort key above the requested one and at most lastKey.
type listRound struct {
	sessions []*pb.SessionSummary
	// lastKey is empty if there is no upper bound.
	lastKey string
	// isShort is true if a partition has ended its scan at lastKey because of deleted sessions.
	isShort bool
}

func (r *listRound) addPage(page *pb.ListPartitionResponse, hashes keyspace.Range) {
	lastKey := page.GetLastScannedId()
	for _, session := range page.GetSessions() {
		// The partition can be wider than the range that the call covers.
		if hashes.ContainsSession(keyspace.HashSessionID(session.SessionId)) {
			r.sessions = append(r.sessions, session)
		}
		lastKey = max(lastKey, getSortKey(session))
	}
	if page.GetHasMore() && (r.lastKey == "" || lastKey < r.lastKey) {
		r.lastKey, r.isShort = lastKey, page.LastScannedId != ""
	}
}

// listAfter chooses the round's lastKey for about expectedCount sessions. It asks each partition for at least minLimit.
func (r *Router) listAfter(
	ctx context.Context, list *pb.ListRequest, afterKey string, expectedCount, minLimit int,
) (round listRound, err error) {
	var mutex sync.Mutex // guards round
	err = r.visitPartitions(ctx, func(ctx context.Context, hashes keyspace.Range) (uint64, error) {
		// IDs are spread evenly over the hashes, so a partition needs little more than its share.
		share := float64(expectedCount) * float64(hashes.Last-hashes.First) / math.MaxUint64
		request := &pb.ListPartitionRequest{
			FirstHash: hashes.First, Prefix: list.Prefix, Order: list.Order,
			AfterSessionId: afterKey, AcceptsShortPage: true,
			Limit: uint32(min(max(int(share+4*math.Sqrt(share))+8, minLimit), expectedCount)),
		}
		response, err := r.dispatcher.execute(ctx, &call{
			request: pb.Request{ListPartition: request}, hash: hashes.First, class: reads,
		})
		if err != nil {
			return 0, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		round.addPage(response.GetListPartition(), hashes)
		return response.GetListPartition().GetLastHash(), nil
	})
	round.sessions = slices.DeleteFunc(round.sessions, func(session *pb.SessionSummary) bool {
		return round.lastKey != "" && getSortKey(session) > round.lastKey
	})
	slices.SortFunc(round.sessions, func(a, b *pb.SessionSummary) int {
		return cmp.Or(strings.Compare(a.SortPrefix, b.SortPrefix), strings.Compare(a.SessionId, b.SessionId))
	})
	return round, err
}
